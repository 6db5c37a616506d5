#include "replica/transfer/fetch_plan.h"

#include <algorithm>

#include "replica/merge/merge_planner.h"

namespace waybill {
namespace {

// A longer list of live parts would make each plan expensive.
constexpr size_t kMaxLiveBacklogParts = 256;

bool IsSmallBacklog(const PartIndex::PartList& parts, const ReplicaOptions& options) {
  return parts.size() <= kMaxLiveBacklogParts &&
         SumPartBytes(parts) <= options.max_live_backlog_bytes;
}

void AppendIds(const PartIndex::PartList& parts, std::vector<PartId>& ids) {
  for (const LivePart* part : parts) ids.push_back(part->entry.part.id);
}

}  // namespace

FetchPlan PlanFetches(const PartIndex::PartList& missing_parts, const ShardState& state,
                      const NodeContext& context, bool is_seeding) {
  PartIndex::PartList live_parts;
  PartIndex::PartList new_parts;
  PartIndex::PartList old_parts;
  for (const LivePart* part : missing_parts) {
    if (part->entry.level == 0 || !part->merge_inputs.empty()) {
      live_parts.push_back(part);
    } else {
      (state.PredatesStart(part->entry) ? old_parts : new_parts).push_back(part);
    }
  }
  PartIndex::PartList bulk_parts;
  const auto append_parts = [&](const PartIndex::PartList& parts, bool can_be_live) {
    auto& list = can_be_live && IsSmallBacklog(parts, context.options) ? live_parts : bulk_parts;
    list.insert(list.end(), parts.begin(), parts.end());
  };
  append_parts(new_parts, true);
  append_parts(old_parts, !is_seeding);

  SortByStability(bulk_parts, state.GetIndex(), context.options.merge, context.GetTime());
  // An interrupted download is finished first, so that partial files do not accumulate.
  const auto& partial_files = context.transfers->GetPartialFiles();
  std::ranges::stable_partition(bulk_parts, [&](const LivePart* part) {
    return partial_files.contains(part->entry.part.id);
  });
  // Parts that have been refused before go last, so that they cannot starve the others.
  const auto is_available = [](const LivePart* part) { return !part->is_unavailable; };
  std::ranges::stable_partition(live_parts, is_available);
  std::ranges::stable_partition(bulk_parts, is_available);

  FetchPlan plan;
  AppendIds(live_parts, plan.live_parts);
  AppendIds(bulk_parts, plan.bulk_parts);
  return plan;
}

}  // namespace waybill
