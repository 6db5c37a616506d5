#include "repair/redundancy_checker.h"

#include <algorithm>

#include "repair/quarantine_restore.h"
#include "repair/row_search.h"
#include "replica/state/shard_state.h"

namespace waybill {
namespace {

// Most entries are small, and each waits for a strong read.
constexpr size_t kMaxWorkerCount = 4;
// Results that no request has taken are then discarded, because the live copies may be lost later.
constexpr Duration kResultLifetime = 5min;

}  // namespace

Task<StatusOr<std::map<std::string, Status>>> RedundancyChecker::FindNeededEntries(
    std::vector<QuarantineEntry> entries, TimePoint deadline) {
  if (worker_count_ == 0 && context_.GetTime() > last_check_time_ + kResultLifetime)
    results_.clear();
  for (const QuarantineEntry& entry : entries) {
    if (results_.try_emplace(entry.id).second) queue_.push_back(entry);
  }
  while (!queue_.empty() && worker_count_ < kMaxWorkerCount) tasks_.Spawn(RunChecks());
  co_await check_finished_.WaitUntil(context_.runtime.clock, deadline,
                                     [this] { return worker_count_ == 0; });

  std::map<std::string, Status> needed_entries;
  for (const QuarantineEntry& entry : entries) {
    const auto found = results_.find(entry.id);
    const std::optional<Status> result = found == results_.end() ? std::nullopt : found->second;
    if (!result) {
      co_return MakeError(StatusCode::kUnavailable,
                          "the node is still comparing {} entries with the stored events; repeat "
                          "the command",
                          queue_.size() + worker_count_);
    }
    if (!result->ok()) needed_entries.emplace(entry.id, *result);
  }
  for (const QuarantineEntry& entry : entries) results_.erase(entry.id);
  co_return needed_entries;
}

Task<> RedundancyChecker::RunChecks() {
  ++worker_count_;
  while (!queue_.empty()) {
    const QuarantineEntry entry = std::move(queue_.front());
    queue_.pop_front();
    const Status status = co_await CheckEntry(entry);
    results_[entry.id] = status;
  }
  --worker_count_;
  last_check_time_ = context_.GetTime();
  check_finished_.NotifyAll();
}

Task<Status> RedundancyChecker::CheckEntry(QuarantineEntry entry) {
  if (co_await IsCopyOfHeldPart(entry)) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(
      const RestoreCounts counts,
      co_await RestoreQuarantineEntry(
          context_.runtime, entry,
          {.cluster_id = context_.topology->GetClusterId(),
           .allows_foreign = true,
           .get_cutoff = [this] { return context_.topology->GetCutoff(); },
           .foreign_erasures = &foreign_erasures_,
           // An erasure that a restore would skip may still be the last copy of an acknowledged
           // one.
           .has_committed = true},
          [this](ReinsertedRows rows) { return RequireStoredRows(std::move(rows.bytes)); }));
  co_return counts.io_error;
}

// A damaged or unreadable copy that has been replaced needs no comparison of its rows.
Task<bool> RedundancyChecker::IsCopyOfHeldPart(QuarantineEntry entry) {
  const auto description =
      co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                           [&file_system = context_.runtime.file_system, path = entry.path] {
                             return Part::DescribeFile(file_system, path);
                           });
  for (const ShardState* shard : context_.shard_states) {
    const LivePart* part = shard->GetIndex().FindPart(entry.record.part_id);
    if (shard->IsRetired() || part == nullptr || !part->stored) continue;
    if (description.ok() ? description->info != part->entry.part : entry.record.cause.shard_id == 0)
      break;
    co_return (co_await context_.store.VerifyPartOnDisk(part->stored)).ok();
  }
  co_return false;
}

// Its errors are not retryable, so the first one ends the check of the entry.
Task<WriteResult> RedundancyChecker::RequireStoredRows(std::string rows) {
  const bool has_only_erasures = std::ranges::all_of(SplitRows(rows), IsErasureRow);
  const StatusOr<uint64_t> missing_count = co_await CountMissingRows(router_, std::move(rows));
  WriteResult result;
  if (!missing_count.ok()) {
    result.error = MakeError(StatusCode::kFailedPrecondition,
                             "no replica could look for its events: {}", missing_count.status());
  } else if (*missing_count > 0) {
    result.error = MakeError(
        StatusCode::kFailedPrecondition, "the cluster lacks at least {} of its {}", *missing_count,
        has_only_erasures ? "erasures, which a restore skips if their request may have failed"
                          : "events");
  }
  co_return result;
}

}  // namespace waybill
