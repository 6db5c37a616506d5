// The members of Merger that lower order versions, each with a merge of one input.
#include <algorithm>

#include "replica/merge/merger.h"

namespace waybill {
namespace {

// No further rewrite starts after it, so that the caller sees progress.
constexpr Duration kRewriteDuration = 10s;
constexpr Duration kBusyPartPollInterval = 20ms;

Task<> StoreResult(Task<StatusOr<bool>> task, Future<StatusOr<bool>> result) {
  result.SetValue(co_await std::move(task));
}

}  // namespace

// A merge must run to its end, even if the request is cancelled.
Task<StatusOr<bool>> Merger::LowerOrder(std::shared_ptr<const OrderChanges> changes) {
  Future<StatusOr<bool>> result;
  tasks_.Spawn(StoreResult(RewriteParts(std::move(changes)), result));
  co_return co_await result.TakeValue();
}

Task<StatusOr<bool>> Merger::RewriteParts(std::shared_ptr<const OrderChanges> changes) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  const TimePoint deadline = context_.GetTime() + kRewriteDuration;
  const LogIndex start_version = state_.GetVersion();
  // Merges move the rows meanwhile, so it ends only with a manifest of which each part is checked.
  std::set<PartId> checked_ids;
  while (true) {
    CO_RETURN_IF_ERROR(state_.CheckServing());
    std::vector<PartId> ids;
    for (const auto& [id, entry] : state_.GetManifest().GetEntries()) {
      if (entry.insert_versions.first > start_version || checked_ids.contains(id)) continue;
      if (changes->FindHashRange(entry.visible_range, entry.part.time_range).IsEmpty()) {
        checked_ids.insert(id);
      } else {
        ids.push_back(id);
      }
    }
    if (ids.empty()) co_return true;
    for (const PartId id : ids) {
      CO_ASSIGN_OR_RETURN(const bool is_affected, co_await RewritePart(id, changes));
      if (!is_affected) {
        checked_ids.insert(id);
      } else if (context_.GetTime() >= deadline) {
        co_return false;
      }
    }
  }
}

Task<StatusOr<bool>> Merger::RewritePart(PartId id, std::shared_ptr<const OrderChanges> changes) {
  const auto find_stored_part = [&]() -> StatusOr<const LivePart*> {
    RETURN_IF_ERROR(state_.CheckServing());
    const LivePart* const part = state_.GetIndex().FindPart(id);
    if (part == nullptr || part->stored) return part;
    return MakeError(StatusCode::kUnavailable, "part {} of shard {} is missing", id,
                     state_.GetShardId());
  };
  CO_ASSIGN_OR_RETURN(const LivePart* part, find_stored_part());
  if (part == nullptr) co_return false;
  const StatusOr<bool> is_affected =
      co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                           [changes, visible = part->Pin(), cutoff_us = state_.GetCutoff()] {
                             return changes->AffectsPart(visible, cutoff_us);
                           });
  if (!is_affected.ok()) {
    reconciler_.ReportReadError(id, is_affected.status());
    co_return MakeError(StatusCode::kUnavailable, "cannot read part {}: {}", id,
                        is_affected.status());
  }
  if (!*is_affected) co_return false;
  while (busy_parts_.contains(id)) co_await SleepFor(context_.runtime.clock, kBusyPartPollInterval);
  CO_ASSIGN_OR_RETURN(part, find_stored_part());
  if (part == nullptr) co_return true;
  const MergeClass merge_class = part->entry.level == 0 ? MergeClass::kInsert : MergeClass::kLarge;
  PartIndex::PartList inputs = {part};
  const Status status = co_await RunMerge(merge_class, std::move(inputs), std::move(changes));
  // If a peer has merged the part first, the next pass finds its rows.
  if (status.ok() || state_.GetIndex().FindPart(id) == nullptr) co_return true;
  co_return MakeError(StatusCode::kUnavailable, "cannot rewrite part {}: {}", id, status);
}

}  // namespace waybill
