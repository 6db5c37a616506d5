// The members of Merger that lower order versions, each with a merge of one input.
#include <algorithm>

#include "replica/merge/merger.h"

namespace waybill {
namespace {

// No further rewrite starts after it, so that the caller sees progress.
constexpr Duration kRewriteDuration = 10s;
constexpr Duration kBusyPartPollInterval = 20ms;

}  // namespace

Task<StatusOr<bool>> Merger::LowerOrder(std::shared_ptr<const OrderChanges> changes) {
  return RunToCompletion(RewriteParts(std::move(changes)));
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
      CO_ASSIGN_OR_RETURN(const bool is_affected, co_await LowerOrderInPart(id, changes));
      if (!is_affected) {
        checked_ids.insert(id);
      } else if (context_.GetTime() >= deadline) {
        co_return false;
      }
    }
  }
}

StatusOr<const LivePart*> Merger::FindStoredPart(PartId id) const {
  RETURN_IF_ERROR(state_.CheckServing());
  const LivePart* const part = state_.GetIndex().FindPart(id);
  if (part == nullptr || part->stored) return part;
  return MakeError(StatusCode::kUnavailable, "part {} of shard {} is missing", id,
                   state_.GetShardId());
}

Task<StatusOr<bool>> Merger::LowerOrderInPart(PartId id,
                                              std::shared_ptr<const OrderChanges> changes) {
  CO_ASSIGN_OR_RETURN(const LivePart* const part, FindStoredPart(id));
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
  if (*is_affected) CO_RETURN_IF_ERROR(co_await RewritePart(id, std::move(changes)));
  co_return *is_affected;
}

Task<Status> Merger::RewritePart(PartId id, std::shared_ptr<const OrderChanges> changes) {
  while (busy_parts_.contains(id)) co_await SleepFor(context_.runtime.clock, kBusyPartPollInterval);
  CO_ASSIGN_OR_RETURN(const LivePart* const part, FindStoredPart(id));
  if (part == nullptr) co_return OkStatus();
  const MergeClass merge_class = part->entry.level == 0 ? MergeClass::kInsert : MergeClass::kLarge;
  PartIndex::PartList inputs = {part};
  const Status status = co_await RunMerge(merge_class, std::move(inputs), std::move(changes));
  // If a peer has merged the part first, the next pass finds its rows.
  if (status.ok() || state_.GetIndex().FindPart(id) == nullptr) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "cannot rewrite part {}: {}", id, status);
}

}  // namespace waybill
