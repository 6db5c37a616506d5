#include "replica/expiry_cleanup.h"

#include <algorithm>

#include "manifest/retention.h"

namespace waybill {
namespace {

// Each cleanup costs the node its preallocated segments for a moment.
constexpr Duration kMinSegmentCleanupDelay = 10s;
constexpr int64_t kDelayStepCount = 1000;

bool IsExpiredOnNode(const NodeContext& context, const PartInfo& part) {
  bool has_replica = false;
  for (const ShardState* state : context.shard_states) {
    if (state->IsRetired() || !state->GetHashRange().Overlaps(part.hash_range)) continue;
    if (!part.IsExpired(state->GetCutoff())) return false;
    has_replica = true;
  }
  return has_replica;
}

}  // namespace

bool DeletePartIfExpired(NodeContext& context, const PartInfo& part) {
  if (!IsExpiredOnNode(context, part) || !context.store.HasPart(part.id)) return false;
  for (ShardState* state : context.shard_states) state->DetachPart(part.id);
  context.store.DeletePart(part.id);
  return true;
}

void DeleteExpiredParts(NodeContext& context, ShardState& retired) {
  if (context.topology->GetCutoff() == kNoCutoff) return;
  retired.ReleaseExpiredMergeInputs(context.topology->GetCutoff());
  std::vector<PartInfo> parts;
  for (const auto& [id, part] : retired.GetUnlistedParts()) parts.push_back(part.entry.part);
  for (const auto& [id, part] : retired.GetIndex().GetParts()) parts.push_back(part.entry.part);
  for (const PartInfo& part : parts) DeletePartIfExpired(context, part);
}

// The delay is random, so that the replicas of a shard do not replace their files together, and so
// that a node which restarts more often than the longest delay still does.
Task<> RunSegmentCleanup(NodeContext& context, Signal& topology_changed) {
  for (int64_t cleaned_cutoff_us = kNoCutoff;;) {
    while (context.topology->GetCutoff() == cleaned_cutoff_us) co_await topology_changed.Wait();
    const TimePoint start_time = context.GetTime();
    const auto step_count = int64_t(context.runtime.random() % kDelayStepCount);
    // An operator may shorten the duration meanwhile.
    const auto get_deadline = [&] {
      const Duration delay = ComputeCleanupDelay(context.topology->GetMessage().retention());
      return start_time + std::max(delay, kMinSegmentCleanupDelay) / kDelayStepCount * step_count;
    };
    while (context.GetTime() < get_deadline()) {
      co_await topology_changed.WaitUntil(context.runtime.clock, get_deadline());
    }
    cleaned_cutoff_us = context.topology->GetCutoff();
    context.store.DiscardUsedSegments();
  }
}

}  // namespace waybill
