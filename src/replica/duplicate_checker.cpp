#include "replica/duplicate_checker.h"

namespace waybill {
namespace {

// A new writer may lack the last part of the old one for the duration of a fetch.
constexpr Duration kMissingPartTimeout = 150ms;
constexpr Duration kMaxEventLoopTime = 500us;
// Leaves the other threads of the read lane to lookups during a backfill.
constexpr size_t kMaxJobs = 2;

}  // namespace

DuplicateChecker::DuplicateChecker(NodeContext& context, ShardState& state, Reconciler& reconciler)
    : context_(context), state_(state), reconciler_(reconciler) {}

Task<Status> DuplicateChecker::CheckBatch(std::shared_ptr<RowBatch> batch,
                                          LogIndex& checked_version) {
  StatusOr<std::vector<VisiblePart>> candidates;
  co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kMissingPartTimeout, [&] {
        candidates = batch->SelectCandidates(state_.GetIndex(), checked_version);
        return candidates.ok();
      });
  CO_ASSIGN_OR_RETURN(std::vector<VisiblePart> parts, std::move(candidates));
  const LogIndex version = state_.GetVersion();

  if (batch->GetRows().size() <= context_.options.write.max_inline_rows) {
    const TimePoint deadline = context_.GetTime() + kMaxEventLoopTime;
    std::erase_if(parts, [&](const VisiblePart& part) {
      return context_.GetTime() < deadline &&
             batch->RemoveStoredRows(*part.part, ReadMode::kCachedOnly).ok();
    });
  }
  if (!parts.empty()) CO_RETURN_IF_ERROR(co_await CheckOnWorker(batch, std::move(parts)));
  checked_version = version;
  co_return OkStatus();
}

Task<Status> DuplicateChecker::CheckOnWorker(std::shared_ptr<RowBatch> batch,
                                             std::vector<VisiblePart> parts) {
  while (job_count_ >= kMaxJobs) co_await job_finished_.Wait();
  ++job_count_;
  const auto [failed_part, status] = co_await RunOnWorker(
      context_.runtime.workers, Lane::kRead, [batch, parts = std::move(parts)] {
        for (const VisiblePart& part : parts) {
          const Status error = batch->RemoveStoredRows(*part.part, ReadMode::kBlocking);
          if (!error.ok()) return std::pair(part.part->GetInfo().id, error);
        }
        return std::pair(PartId(), OkStatus());
      });
  --job_count_;
  job_finished_.NotifyAll();
  if (status.ok()) co_return status;
  reconciler_.ReportReadError(failed_part, status);
  co_return MakeError(StatusCode::kUnavailable, "cannot check for duplicates: {}", status);
}

bool DuplicateChecker::RecheckBatch(RowBatch& batch, LogIndex& checked_version) {
  if (checked_version < state_.GetManifest().GetHeadVersion()) {
    const auto parts = batch.SelectCandidates(state_.GetIndex(), checked_version);
    if (!parts.ok()) return false;
    for (const VisiblePart& part : *parts) {
      if (!batch.RemoveStoredRows(*part.part, ReadMode::kCachedOnly).ok()) return false;
    }
  }
  checked_version = state_.GetVersion();
  return true;
}

}  // namespace waybill
