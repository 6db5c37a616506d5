#include "replica/write/duplicate_checker.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/late_events.h"

namespace waybill {
namespace {

// A new writer may lack the last part of the old one for the duration of a fetch.
constexpr Duration kMissingPartTimeout = 150ms;
constexpr Duration kMaxEventLoopTime = 500us;
// Of each queue. It bounds a shard's share of the disk and the processors.
constexpr size_t kMaxJobs = 2;
// Repeated checks get more slots, and so precede first checks. At the end of the queue they would
// be outdated again by each commit, and an overloaded writer would do little but repeat them.
constexpr size_t kMaxJobsForRecheck = 2 * kMaxJobs;
constexpr Duration kJobSlotTimeout = 1s;
// While this many bytes of batches wait for a backfill slot, further ones are refused.
constexpr size_t kMaxWaitingBackfillBytes = 8 * kMiB;
// A job that finishes no step in one such interval has stalled. Two fit in a gateway's retry
// window.
constexpr Duration kProgressCheckInterval = 300ms;

// Whether more rows have to be read than a live feed's late events and false positives explain.
// Beside a backfill, recent rows also become candidates unprobed, so their age counts too.
bool IsBackfill(const RowBatch& batch, const CandidateParts& candidates, int64_t now_us) {
  constexpr size_t kMinBackfillRows = 8;
  constexpr size_t kMaxLiveRows = 64;
  const size_t quarter_count = batch.GetInputRowCount() / 4;
  if (candidates.row_count <= std::clamp(quarter_count, kMinBackfillRows, kMaxLiveRows)) {
    return false;
  }
  const int64_t cutoff_us = now_us - kMinLateAge / 1us;
  const auto is_late = [cutoff_us](RowView row) { return row.GetTime() < cutoff_us; };
  return size_t(std::ranges::count_if(batch.GetRows(), is_late)) > batch.GetRows().size() / 4;
}

}  // namespace

DuplicateChecker::DuplicateChecker(NodeContext& context, ShardState& state,
                                   CoordinatorSession& session, PeerGroup& peers,
                                   Reconciler& reconciler)
    : context_(context), state_(state), session_(session), peers_(peers), reconciler_(reconciler) {}

Task<Status> DuplicateChecker::CheckBatch(std::shared_ptr<RowBatch> batch,
                                          LogIndex& checked_version, bool is_live) {
  const size_t max_job_count = checked_version == 0 ? kMaxJobs : kMaxJobsForRecheck;
  const TimePoint slot_deadline = context_.GetTime() + kJobSlotTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(CandidateParts candidates,
                        co_await WaitForCandidates(*batch, checked_version));
    const LogIndex version = state_.GetVersion();
    const bool is_backfill = IsBackfill(*batch, candidates, session_.GetClusterTimeUs());
    JobQueue& queue = !is_backfill ? live_jobs_ : is_live ? partly_late_jobs_ : backfill_jobs_;
    std::vector<VisiblePart>& parts = candidates.parts;
    if (!is_backfill) CheckCachedParts(*batch, parts);
    if (!parts.empty() && queue.job_count >= max_job_count) {
      if (is_backfill && checked_version == 0 &&
          queue.waiting_byte_count >= kMaxWaitingBackfillBytes) {
        co_return MakeRefusal(ErrorReason::kOverloaded,
                              "shard {} has {} bytes of late or repeated events waiting",
                              state_.GetShardId(), queue.waiting_byte_count);
      }
      // The selection would be outdated after the wait, and would keep retired parts in memory.
      parts.clear();
      CO_RETURN_IF_ERROR(
          co_await WaitForJobSlot(queue, batch->GetByteCount(), max_job_count, slot_deadline));
      continue;
    }
    if (!parts.empty()) {
      const auto job = std::make_shared<Job>();
      tasks_.Spawn(RunJob(queue, job, batch, std::move(parts)));
      CO_RETURN_IF_ERROR(co_await job->result.TakeValue());
    }
    checked_version = version;
    co_return OkStatus();
  }
}

Task<StatusOr<CandidateParts>> DuplicateChecker::WaitForCandidates(const RowBatch& batch,
                                                                   LogIndex checked_version) {
  StatusOr<CandidateParts> candidates;
  co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kMissingPartTimeout, [&] {
        candidates = batch.SelectCandidates(state_.GetIndex(), checked_version);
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

Task<Status> DuplicateChecker::WaitForJobSlot(JobQueue& queue, size_t byte_count,
                                              size_t max_job_count, TimePoint deadline) {
  queue.waiting_byte_count += byte_count;
  const absl::Cleanup end_wait = [&] { queue.waiting_byte_count -= byte_count; };
  while (queue.job_count >= max_job_count) {
    CO_RETURN_IF_ERROR(CheckWriterRole());
    if (context_.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kResourceExhausted,
                          "shard {} could not start the duplicate check within {} ms",
                          state_.GetShardId(), kJobSlotTimeout / 1ms);
    }
    co_await queue.jobs_changed.WaitUntil(context_.runtime.clock, deadline);
  }
  co_return OkStatus();
}

// Keeps its slot until the worker returns, even if MonitorJob has failed the request.
Task<> DuplicateChecker::RunJob(JobQueue& queue, std::shared_ptr<Job> job,
                                std::shared_ptr<RowBatch> batch, std::vector<VisiblePart> parts) {
  ++queue.job_count;
  queue.running_byte_count += batch->GetByteCount();
  TaskScope monitor;
  monitor.Spawn(MonitorJob(queue, *job));
  const auto [failed_part, status] = co_await RunOnWorker(
      context_.runtime.workers, queue.lane, [job, batch, parts = std::move(parts)] {
        for (const VisiblePart& part : parts) {
          const Status error =
              batch->RemoveStoredRows(*part.part, ReadMode::kBlocking, [&] { ++job->step_count; });
          if (!error.ok()) return std::pair(part.part->GetInfo().id, error);
        }
        return std::pair(PartId(), OkStatus());
      });
  --queue.job_count;
  queue.running_byte_count -= batch->GetByteCount();
  // Before the waiters wake, so that this batch reaches the commit chain first.
  job->result.SetValue(
      status.ok() ? status
                  : MakeError(StatusCode::kUnavailable, "cannot check for duplicates: {}", status));
  queue.jobs_changed.NotifyAll();
  if (!status.ok()) reconciler_.ReportReadError(failed_part, status);
}

// A writer whose reads hang still answers probes and heartbeats, so only it can notice the stall.
Task<> DuplicateChecker::MonitorJob(JobQueue& queue, Job& job) {
  while (true) {
    const size_t previous_count = job.step_count;
    co_await SleepFor(context_.runtime.clock, kProgressCheckInterval);
    if (job.step_count != previous_count) continue;
    peers_.MarkDegraded("a duplicate check has stalled");
    if (const Status status = CheckWriterRole(); !status.ok()) job.result.SetValue(status);
    queue.jobs_changed.NotifyAll();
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
