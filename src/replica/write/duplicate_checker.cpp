#include "replica/write/duplicate_checker.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "replica/write/erased_row_check.h"

namespace waybill {
namespace {

// A new writer may lack the last part of the old one for the duration of a fetch.
constexpr Duration kMissingPartTimeout = 150ms;
constexpr Duration kMaxEventLoopTime = 500us;
// A check of fewer candidate rows is cheap, and counts as a quarter of a job.
constexpr size_t kMinCostlyRowCount = 256;
// A job that finishes no step in one such interval has stalled. Two fit in a gateway's retry
// window.
constexpr Duration kProgressCheckInterval = 300ms;

// A few late rows may each need the disk, so their parts are divided among this many workers.
constexpr size_t kMaxWorkersPerJob = 8;

struct SearchResult {
  std::vector<uint32_t> row_indexes;
  PartId failed_part;
  Status status;
};

// Without should_remove, it lists the stored rows, and other workers may read batch meanwhile.
SearchResult SearchParts(RowBatch& batch, std::span<const VisiblePart> parts, bool should_remove,
                         std::atomic<size_t>& step_count) {
  SearchResult result;
  for (const VisiblePart& visible : parts) {
    result.failed_part = visible.part->GetInfo().id;
    result.status = batch.FindStoredRows(
        *visible.part, ReadMode::kBlocking, [&] { ++step_count; }, result.row_indexes);
    if (!result.status.ok()) break;
    if (should_remove) batch.RemoveRows(std::exchange(result.row_indexes, {}));
  }
  return result;
}

}  // namespace

DuplicateChecker::DuplicateChecker(NodeContext& context, ShardState& state, PeerGroup& peers,
                                   Reconciler& reconciler)
    : context_(context),
      state_(state),
      peers_(peers),
      reconciler_(reconciler),
      queue_(context.runtime.clock, "the duplicate check", /*capacity=*/16, 2s) {}

Task<Status> DuplicateChecker::CheckBatch(std::shared_ptr<RowBatch> batch,
                                          LogIndex& checked_version, bool is_live,
                                          TimePoint deadline) {
  AdmissionQueue::Ticket ticket;
  while (true) {
    CO_ASSIGN_OR_RETURN(CandidateParts candidates,
                        co_await WaitForCandidates(*batch, checked_version));
    bucket_loader_.RequestBuckets(candidates.parts_without_buckets);
    const LogIndex version = state_.GetVersion();
    const bool is_cheap = candidates.row_count < kMinCostlyRowCount;
    std::vector<VisiblePart>& parts = candidates.parts;
    if (is_cheap && !ticket) CheckCachedParts(*batch, parts);
    // Behind the first checks, each commit would outdate a repeated one again.
    const AdmissionRequest request{is_cheap ? 1U : 4U,
                                   is_live + 2U * (checked_version > 0) + 4U * is_cheap, deadline};
    if (!parts.empty() && !ticket) ticket = queue_.TryAcquire(request);
    if (!parts.empty() && !ticket) {
      // The selection would be outdated after the wait, and would keep retired parts in memory.
      parts.clear();
      auto result = co_await queue_.Acquire(request);
      CO_RETURN_IF_ERROR(CheckWriterRole());
      CO_ASSIGN_OR_RETURN(ticket, std::move(result));
      continue;
    }
    if (!parts.empty()) {
      const auto job = std::make_shared<Job>();
      job->ticket = std::move(ticket);
      // Lookups yield to a few reads, but not to many. A backlog also yields CPU time to commits.
      const Lane costly_lane = is_live ? Lane::kRead : Lane::kBackground;
      tasks_.Spawn(
          RunJob(is_cheap ? Lane::kDuplicateCheck : costly_lane, job, batch, std::move(parts)));
      CO_RETURN_IF_ERROR(co_await job->result.TakeValue());
    }
    checked_version = version;
    co_return OkStatus();
  }
}

Task<StatusOr<CandidateParts>> DuplicateChecker::WaitForCandidates(RowBatch& batch,
                                                                   LogIndex checked_version) {
  StatusOr<CandidateParts> candidates;
  co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kMissingPartTimeout, [&] {
        const Status status = DropErasedRows(state_, batch);
        candidates =
            status.ok() ? batch.SelectCandidates(state_.GetIndex(), checked_version) : status;
        return candidates.ok();
      });
  // Another writer would lack an unavailable part too.
  const auto is_held_by_peer = [this](PartId id) {
    const LivePart& part = *state_.GetIndex().FindPart(id);
    return !part.stored && !part.is_unavailable;
  };
  if (!candidates.ok() && std::ranges::any_of(state_.GetIncompleteParts(), is_held_by_peer)) {
    peers_.MarkDegraded(GetMessage(candidates.status()));
  }
  co_return candidates;
}

// Removes the parts that it has checked.
void DuplicateChecker::CheckCachedParts(RowBatch& batch, std::vector<VisiblePart>& parts) const {
  if (batch.GetRows().size() > context_.options.write.max_inline_rows) return;
  const TimePoint deadline = context_.GetTime() + kMaxEventLoopTime;
  std::erase_if(parts, [&](const VisiblePart& part) {
    return context_.GetTime() < deadline &&
           batch.RemoveStoredRows(*part.part, ReadMode::kCachedOnly).ok();
  });
}

Task<> DuplicateChecker::RunJob(Lane lane, std::shared_ptr<Job> job,
                                std::shared_ptr<RowBatch> batch, std::vector<VisiblePart> parts) {
  // A job that outlives the checker must not release its ticket.
  const absl::Cleanup release_ticket = [&job] { job->ticket = {}; };
  TaskScope monitor;
  monitor.Spawn(MonitorJob(*job));
  const size_t worker_count =
      lane == Lane::kDuplicateCheck ? std::min(parts.size(), kMaxWorkersPerJob) : 1;
  std::vector<std::vector<VisiblePart>> shares(worker_count);
  for (size_t index = 0; index < parts.size(); ++index) {
    shares[index % worker_count].push_back(std::move(parts[index]));
  }
  std::vector<Task<SearchResult>> searches;
  searches.reserve(worker_count);
  for (std::vector<VisiblePart>& share : shares) {
    searches.push_back(
        RunOnWorker(context_.runtime.workers, lane,
                    [job, batch, share = std::move(share), should_remove = worker_count == 1] {
                      return SearchParts(*batch, share, should_remove, job->step_count);
                    }));
  }
  std::vector<uint32_t> row_indexes;
  PartId failed_part;
  Status status;
  for (Task<SearchResult>& search : searches) {
    const SearchResult result = co_await search;
    row_indexes.insert(row_indexes.end(), result.row_indexes.begin(), result.row_indexes.end());
    if (status.ok()) failed_part = result.failed_part;
    status.Update(result.status);
  }
  batch->RemoveRows(row_indexes);
  // Before the waiters wake, so that this batch reaches the commit chain first.
  job->result.SetValue(
      status.ok() ? status
                  : MakeError(StatusCode::kUnavailable, "cannot check for duplicates: {}", status));
  if (!status.ok()) reconciler_.ReportReadError(failed_part, status);
}

// A writer whose reads hang still answers probes and heartbeats, so only it can notice the stall.
Task<> DuplicateChecker::MonitorJob(Job& job) {
  while (true) {
    const size_t previous_count = job.step_count;
    co_await SleepFor(context_.runtime.clock, kProgressCheckInterval);
    if (job.step_count != previous_count) continue;
    peers_.MarkDegraded("a duplicate check has stalled");
    if (const Status status = CheckWriterRole(); !status.ok()) {
      job.result.SetValue(status);
      job.ticket = {};  // The waiting requests leave for the new writer too.
    }
  }
}

Status DuplicateChecker::CheckWriterRole() {
  const Peer* writer = peers_.FindPeer(peers_.ChooseWriter());
  if (writer == nullptr) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "node {} is now the writer of shard {}",
                   writer->node_id, state_.GetShardId());
}

bool DuplicateChecker::RecheckBatch(RowBatch& batch, LogIndex& checked_version) {
  if (checked_version < state_.GetManifest().GetHeadVersion()) {
    if (!DropErasedRows(state_, batch).ok()) return false;
    const auto candidates = batch.SelectCandidates(state_.GetIndex(), checked_version);
    if (!candidates.ok()) return false;
    for (const VisiblePart& part : candidates->parts) {
      if (!batch.RemoveStoredRows(*part.part, ReadMode::kCachedOnly).ok()) return false;
    }
  }
  checked_version = state_.GetVersion();
  return true;
}

}  // namespace waybill
