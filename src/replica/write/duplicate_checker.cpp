#include "replica/write/duplicate_checker.h"

#include <algorithm>

#include "manifest/lookup_slices.h"
#include "replica/write/conditional_erasures.h"
#include "replica/write/erased_row_check.h"

namespace waybill {
namespace {

// A new writer may lack the last part of the old one for the duration of a fetch.
constexpr Duration kMissingPartTimeout = 150ms;
constexpr Duration kMaxEventLoopTime = 500us;
// A check of fewer candidate rows is cheap, and has a job of its own.
constexpr size_t kMinCostlyRowCount = 256;
// A job that finishes no step in one such interval has stalled. Two fit in a gateway's retry
// window.
constexpr Duration kProgressCheckInterval = 300ms;
// A few late rows may each need the disk, so their parts are divided among this many workers. The
// rows of costly checks are divided among half as many.
constexpr size_t kMaxWorkersPerJob = 8;
// It stands for the work of one kProgressCheckInterval, and admits from 4 to 32 costly checks.
constexpr size_t kQueueCapacity = 32;

}  // namespace

DuplicateChecker::DuplicateChecker(NodeContext& context, ShardState& state, PeerGroup& peers,
                                   Reconciler& reconciler)
    : context_(context),
      state_(state),
      peers_(peers),
      reconciler_(reconciler),
      queue_(context.runtime.clock, "the duplicate check", kQueueCapacity, 2s),
      // Lookups yield to a few reads, but not to many. A backlog also yields CPU time to commits.
      groups_{{{Lane::kBackground, kQueueCapacity / 4}, {Lane::kRead, kQueueCapacity / 4}}} {}

Task<Status> DuplicateChecker::CheckBatch(std::shared_ptr<RowBatch> batch,
                                          LogIndex& checked_version, bool is_live,
                                          TimePoint deadline) {
  CheckGroup& group = groups_[is_live];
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
    const AdmissionRequest request{is_cheap ? kQueueCapacity / 16 : group.cost,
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
      const Future<Status> result;
      std::vector<Check> checks;
      (is_cheap ? checks : group.waiting_checks)
          .emplace_back(batch, std::move(parts), deadline, std::move(ticket), result);
      if (is_cheap) {
        tasks_.Spawn(RunJob(Lane::kDuplicateCheck, std::move(checks)));
      } else if (!group.has_job) {
        tasks_.Spawn(RunGroupJobs(group));
      }
      CO_RETURN_IF_ERROR(co_await result.TakeValue());
    }
    checked_version = version;
    break;
  }
  // Most reinserted erasures are duplicates, which need no scan of their shipments.
  if (batch->erasure_check_version) {
    ticket = {};
    CO_RETURN_IF_ERROR(co_await DropCoveringErasures(
        context_, state_, *batch, std::bind_front(&Reconciler::ReportReadError, &reconciler_)));
  }
  co_return OkStatus();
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

Task<> DuplicateChecker::RunGroupJobs(CheckGroup& group) {
  group.has_job = true;
  while (!group.waiting_checks.empty()) {
    const TimePoint start_time = context_.GetTime();
    const int64_t check_count = std::ssize(group.waiting_checks);
    co_await RunJob(group.lane, std::exchange(group.waiting_checks, {}));
    const Duration check_time = (context_.GetTime() - start_time) / check_count;
    group.cost = std::min<size_t>(1 + kQueueCapacity * check_time / kProgressCheckInterval,
                                  kQueueCapacity / 4);
    const Status role_status = CheckWriterRole();
    std::erase_if(group.waiting_checks, [&](const Check& check) {
      if (!role_status.ok()) {
        check.result.SetValue(role_status);
      } else if (check.deadline <= context_.GetTime()) {
        check.result.SetValue(
            MakeRefusal(ErrorReason::kOverloaded, "the duplicate check has reached its deadline"));
      }
      return check.result.IsReady();
    });
  }
  group.has_job = false;
}

Task<> DuplicateChecker::RunJob(Lane lane, std::vector<Check> checks) {
  const auto search = std::make_shared<CombinedSearch>();
  for (Check& check : checks) search->AddBatch(check.batch, std::exchange(check.parts, {}));
  const bool divides_parts = lane == Lane::kDuplicateCheck;
  std::vector<Future<Matches>> workers(
      divides_parts ? std::min(search->GetPartCount(), kMaxWorkersPerJob) : kMaxWorkersPerJob / 2);
  TaskScope jobs;
  for (size_t index = 0; index < workers.size(); ++index) {
    const CombinedSearch::Share share =
        divides_parts
            ? CombinedSearch::Share{.first_part_index = index, .part_step = workers.size()}
            : CombinedSearch::Share{GetLookupSlice(state_.GetHashRange(), workers.size(), index)};
    jobs.Spawn([](Task<Matches> job,
                  Future<Matches> worker) -> Task<> {
      worker.SetValue(co_await std::move(job));
    }(RunOnWorker(context_.runtime.workers, lane,
                                          [search, share] { return search->FindMatches(share); }),
                                          workers[index]));
  }
  Matches matches(checks.size());
  for (const Future<Matches>& worker : workers) {
    if (const Status status = co_await WaitForWorker(*search, worker); !status.ok()) {
      for (const Check& check : checks) check.result.SetValue(status);
      co_return;
    }
    const Matches share_matches = co_await worker.TakeValue();
    for (size_t index = 0; index < checks.size(); ++index) matches[index].Add(share_matches[index]);
  }
  for (size_t index = 0; index < checks.size(); ++index) {
    const auto& [row_indexes, status, failed_part] = matches[index];
    checks[index].batch->RemoveRows(row_indexes);
    // Before the queue's waiters wake, so that this batch reaches the commit chain first.
    checks[index].result.SetValue(
        status.ok()
            ? status
            : MakeError(StatusCode::kUnavailable, "cannot check for duplicates: {}", status));
    if (!status.ok()) reconciler_.ReportReadError(failed_part, status);
  }
}

// A writer whose reads hang still answers probes and heartbeats, so only it can notice the stall.
Task<Status> DuplicateChecker::WaitForWorker(const CombinedSearch& search, Future<Matches> worker) {
  while (true) {
    const size_t previous_count = search.GetStepCount();
    const TimePoint deadline = context_.GetTime() + kProgressCheckInterval;
    if (co_await worker.WaitUntil(context_.runtime.clock, deadline)) co_return OkStatus();
    if (search.GetStepCount() != previous_count) continue;
    peers_.MarkDegraded("a duplicate check has stalled");
    CO_RETURN_IF_ERROR(CheckWriterRole());
  }
}

Status DuplicateChecker::CheckWriterRole() {
  const Peer* writer = peers_.FindPeer(peers_.ChooseWriter());
  if (writer == nullptr) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "node {} is now the writer of shard {}",
                   writer->node_id, state_.GetShardId());
}

bool DuplicateChecker::RecheckBatch(RowBatch& batch, LogIndex& checked_version) {
  if (batch.erasure_check_version && !TryDropCoveringErasures(state_, batch)) return false;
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
