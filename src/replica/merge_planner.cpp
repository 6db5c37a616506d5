#include "replica/merge_planner.h"

#include <algorithm>

namespace waybill {
namespace {

// Merging fan_in parts of one tier gives a part of the next.
int GetTier(uint64_t row_count, size_t fan_in) {
  int tier = 0;
  for (; row_count >= fan_in; row_count /= fan_in) ++tier;
  return tier;
}

}  // namespace

// Shards fill at the same rate. With one delay they would start every tier's merges together, so
// each gets its own, from 60% to 140% of the policy's (journal/merge-scheduling.md).
MergePlanner::MergePlanner(const MergePolicy& policy, ShardId shard_id)
    : policy_(policy),
      insert_merge_delay_(policy.insert_merge_delay * (60 + uint64_t{shard_id} * 50 % 81) / 100) {}

uint64_t SumPartBytes(const PartIndex::PartList& parts) {
  uint64_t byte_count = 0;
  for (const LivePart* part : parts) byte_count += part->entry.part.byte_count;
  return byte_count;
}

PartIndex::PartList MergePlanner::PlanMerge(MergeClass merge_class, const PartIndex& index,
                                            const std::set<PartId>& busy_parts, TimePoint now) {
  if (merge_class == MergeClass::kInsert) return PlanInsertMerge(index, now);
  PartIndex::PartList best_inputs;
  uint64_t best_byte_count = std::numeric_limits<uint64_t>::max();
  for (const auto& [day_key, day] : index.GetDays()) {
    const DayStamp stamp{day.revision, now - day.last_insert_time >= policy_.idle_merge_delay};
    if (settled_days_[day_key] == stamp) continue;
    const auto merges = ListTierMerges(day, stamp.is_idle, busy_parts);
    // A missing or busy part can become eligible without a new revision.
    if (merges.empty() && std::ranges::all_of(day.parts, [&](const LivePart* part) {
          return part->stored && !busy_parts.contains(part->entry.part.id);
        })) {
      settled_days_[day_key] = stamp;
    }
    for (const PartIndex::PartList& inputs : merges) {
      const uint64_t byte_count = SumPartBytes(inputs);
      const bool is_small = byte_count <= policy_.target_part_bytes / 2;
      if (is_small == (merge_class == MergeClass::kSmall) && byte_count < best_byte_count) {
        best_inputs = inputs;
        best_byte_count = byte_count;
      }
    }
  }
  return best_inputs;
}

PartIndex::PartList MergePlanner::PlanInsertMerge(const PartIndex& index, TimePoint now) const {
  PartIndex::PartList inputs;
  uint64_t byte_count = 0;
  for (const auto& [version, part] : index.GetInsertParts()) {
    if (!part->stored) continue;
    inputs.push_back(part);
    byte_count += part->entry.part.byte_count;
    if (inputs.size() >= policy_.max_insert_merge_parts ||
        byte_count >= policy_.max_insert_merge_bytes) {
      return inputs;
    }
  }
  if (inputs.size() < 2 || now - inputs.front()->listed_time < insert_merge_delay_) return {};
  return inputs;
}

std::vector<PartIndex::PartList> MergePlanner::ListTierMerges(
    const PartIndex::Day& day, bool is_idle, const std::set<PartId>& busy_parts) const {
  std::map<std::pair<HashRange, int>, PartIndex::PartList> groups;
  for (const LivePart* part : day.parts) {
    const ManifestEntry& entry = part->entry;
    // Slicing cannot divide one shipment, so the parts of a huge one stop growing here.
    const bool is_oversized = entry.part.byte_count > 2 * policy_.target_part_bytes;
    if (entry.level == 0 || is_oversized || !part->stored || busy_parts.contains(entry.part.id)) {
      continue;
    }
    auto& group = groups[{entry.visible_range, GetTier(entry.part.row_count, policy_.fan_in)}];
    if (group.size() < policy_.fan_in) group.push_back(part);
  }
  std::vector<PartIndex::PartList> merges;
  for (auto& [key, group] : groups) {
    if (group.size() >= (is_idle ? 2 : policy_.fan_in)) merges.push_back(std::move(group));
  }
  return merges;
}

}  // namespace waybill
