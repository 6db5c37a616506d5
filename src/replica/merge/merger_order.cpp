// The members of Merger that store lowered order versions, each with a merge of one input.
#include <algorithm>

#include "part/erased_rows.h"
#include "replica/merge/merger.h"

namespace waybill {
namespace {

// No further rewrite starts after it, so that the caller sees progress.
constexpr Duration kRewriteDuration = 10s;
constexpr Duration kBusyPartPollInterval = 20ms;

}  // namespace

Task<StatusOr<bool>> Merger::ApplyReorders() { return RunToCompletion(RewriteReorderedParts()); }

Task<StatusOr<bool>> Merger::RewriteReorderedParts() {
  const ShardState::WorkGuard guard = state_.BeginWork();
  const TimePoint deadline = context_.GetTime() + kRewriteDuration;
  const LogIndex start_version = state_.GetVersion();
  CO_ASSIGN_OR_RETURN(const auto erasures, state_.GetErasures(state_.GetHashRange()));
  if (erasures == nullptr) co_return true;
  // Merges move the rows meanwhile, so it ends only with a manifest of which each part is checked.
  std::set<PartId> checked_ids;
  while (true) {
    CO_RETURN_IF_ERROR(state_.CheckServing());
    // A merge applies no erasure while one of their parts is missing.
    CO_RETURN_IF_ERROR(state_.GetErasures(state_.GetHashRange()).status());
    std::vector<PartId> ids;
    for (const auto& [id, entry] : state_.GetManifest().GetEntries()) {
      if (entry.insert_versions.first > start_version || checked_ids.contains(id)) continue;
      if (entry.erasure_version >= erasures->GetReorderVersion() ||
          !erasures->MayCover(entry.visible_range, entry.part.time_range)) {
        checked_ids.insert(id);
      } else {
        ids.push_back(id);
      }
    }
    if (ids.empty()) co_return true;
    for (const PartId id : ids) {
      CO_ASSIGN_OR_RETURN(const bool is_affected, co_await ReorderPart(id, erasures));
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

Task<StatusOr<bool>> Merger::ReorderPart(PartId id, std::shared_ptr<const ErasureSet> erasures) {
  CO_ASSIGN_OR_RETURN(const LivePart* const part, FindStoredPart(id));
  if (part == nullptr) co_return false;
  const StatusOr<ErasedRows> erased =
      co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                           [visible = part->Pin(erasures), cutoff_us = state_.GetCutoff()] {
                             return SummarizeErasedRows(visible, cutoff_us);
                           });
  if (!erased.ok()) {
    reconciler_.ReportReadError(id, erased.status());
    co_return MakeError(StatusCode::kUnavailable, "cannot read part {}: {}", id, erased.status());
  }
  if (erased->reordered_count == 0) co_return false;
  CO_RETURN_IF_ERROR(co_await RewritePart(id));
  co_return true;
}

Task<Status> Merger::RewritePart(PartId id) {
  while (busy_parts_.contains(id)) co_await SleepFor(context_.runtime.clock, kBusyPartPollInterval);
  CO_ASSIGN_OR_RETURN(const LivePart* const part, FindStoredPart(id));
  if (part == nullptr) co_return OkStatus();
  const MergeClass merge_class = part->entry.level == 0 ? MergeClass::kInsert : MergeClass::kLarge;
  PartIndex::PartList inputs = {part};
  const Status status = co_await RunMerge(merge_class, std::move(inputs));
  // If a peer has merged the part first, the next pass finds its rows.
  if (status.ok() || state_.GetIndex().FindPart(id) == nullptr) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "cannot rewrite part {}: {}", id, status);
}

}  // namespace waybill
