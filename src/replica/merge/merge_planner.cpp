#include "replica/merge/merge_planner.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

namespace waybill {
namespace {

constexpr size_t kMaxTinyInsertParts = 160;
// Slicing rarely cuts an output below this fraction of the target size.
constexpr uint64_t kSmallPartDivisor = 8;

// The parts with these row counts hold seconds or minutes of a busy shard, so a shipment is rarely
// in two of them. Twice the fan-in there saves each row one rewrite (journal/merge-fan-in.md).
constexpr Range<uint64_t> kWideMergeRowCounts{1 << 12, (1 << 20) - 1};

size_t GetFanIn(uint64_t row_count, const MergePolicy& policy) {
  return kWideMergeRowCounts.Contains(row_count) ? 2 * policy.fan_in : policy.fan_in;
}

// The lowest row count of the tier. A merge of one tier's parts gives a part of the next.
uint64_t GetTier(uint64_t row_count, const MergePolicy& policy) {
  uint64_t tier = 1;
  while (row_count / GetFanIn(tier, policy) >= tier) tier *= GetFanIn(tier, policy);
  return tier;
}

size_t GetFanIn(const PartIndex::PartList& group, const MergePolicy& policy) {
  return GetFanIn(GetTier(group.front()->entry.part.row_count, policy), policy);
}

bool IsIdle(const PartIndex::Day& day, const MergePolicy& policy, TimePoint now) {
  return now - day.last_insert_time >= policy.idle_merge_delay;
}

// Groups the merged parts of one day by tier and hash range. A partly visible part is a group of
// its own, because a shard merge has to wait for its rewrite.
std::vector<PartIndex::PartList> GroupParts(const PartIndex::PartList& parts,
                                            const MergePolicy& policy) {
  std::vector<PartIndex::PartList> groups;
  // Within a tier, a range precedes those that it contains.
  std::vector<std::pair<std::tuple<uint64_t, uint64_t, uint64_t>, const LivePart*>> sorted_parts;
  for (const LivePart* part : parts) {
    const ManifestEntry& entry = part->entry;
    // Slicing cannot divide one shipment, so the parts of a huge one stop growing here.
    const bool is_oversized = entry.part.byte_count > 2 * policy.target_part_bytes;
    if (entry.level == 0) continue;
    if (!entry.IsWhollyVisible()) {
      groups.push_back({part});
    } else if (!is_oversized) {
      sorted_parts.emplace_back(std::tuple(GetTier(entry.part.row_count, policy),
                                           entry.visible_range.first, ~entry.visible_range.last),
                                part);
    }
  }
  std::ranges::stable_sort(sorted_parts, {}, &decltype(sorted_parts)::value_type::first);

  // The indexes of this tier's groups whose ranges contain the current part's, widest first.
  std::vector<size_t> enclosing_groups;
  const auto get_range = [&](size_t index) { return groups[index].front()->entry.visible_range; };
  uint64_t current_tier = 0;
  for (const auto& [key, part] : sorted_parts) {
    const HashRange range = part->entry.visible_range;
    if (std::exchange(current_tier, std::get<0>(key)) != std::get<0>(key)) enclosing_groups.clear();
    std::erase_if(enclosing_groups,
                  [&](size_t index) { return !get_range(index).Contains(range); });
    // A small part is narrow not because it was sliced, but because its shard was narrower. No more
    // parts of its range will come, so it joins those of a wider one.
    const bool is_small =
        part->entry.part.byte_count <= policy.target_part_bytes / kSmallPartDivisor;
    if (enclosing_groups.empty() || (!is_small && get_range(enclosing_groups.back()) != range)) {
      enclosing_groups.push_back(groups.size());
      groups.emplace_back();
    }
    groups[enclosing_groups.back()].push_back(part);
  }
  return groups;
}

bool IsDue(const PartIndex::PartList& group, bool is_idle, const MergePolicy& policy) {
  return group.size() >= (is_idle ? 2 : GetFanIn(group, policy)) ||
         !group.front()->entry.IsWhollyVisible();
}

// A greater value predicts a later merge.
struct Stability {
  enum class Level : uint8_t { kDue, kIncompleteGroup, kSinglePart, kNeverMerged };

  Level level = Level::kNeverMerged;
  uint64_t byte_count = 0;

  auto operator<=>(const Stability&) const = default;
};

Stability EstimateStability(const PartIndex::PartList& group, bool is_idle,
                            const MergePolicy& policy) {
  const uint64_t byte_count = SumPartBytes(group);
  const size_t fan_in = GetFanIn(group, policy);
  // Of the merges that are due, the smallest runs first.
  if (IsDue(group, is_idle, policy)) {
    return {Stability::Level::kDue, byte_count * std::min(group.size(), fan_in) / group.size()};
  }
  // The bytes that the group has yet to receive. A single part also survives an idle merge.
  return {group.size() == 1 ? Stability::Level::kSinglePart : Stability::Level::kIncompleteGroup,
          byte_count * (fan_in - group.size()) / group.size()};
}

}  // namespace

// Shards fill at the same rate. With one delay they would start every tier's merges together, so
// each gets its own, from 60% to 140% of the policy's (journal/merge-scheduling.md).
MergePlanner::MergePlanner(const MergePolicy& policy, ShardId shard_id)
    : policy_(policy), delay_percent_(60 + int64_t{shard_id} * 50 % 81) {}

Duration MergePlanner::GetInsertMergeDelay(const PartIndex& index) const {
  // Each part slows every lookup, and these are too small for a longer delay to save a rewrite.
  if (index.GetInsertParts().size() >= kMaxTinyInsertParts &&
      index.GetInsertPartBytes() < policy_.min_busy_bytes / 2) {
    return {};
  }
  const bool is_busy = index.GetInsertPartBytes() >= policy_.min_busy_bytes;
  return (is_busy ? policy_.busy_insert_merge_delay : policy_.insert_merge_delay) * delay_percent_ /
         100;
}

uint64_t SumPartBytes(const PartIndex::PartList& parts) {
  uint64_t byte_count = 0;
  for (const LivePart* part : parts) byte_count += part->entry.part.byte_count;
  return byte_count;
}

PartIndex::PartList MergePlanner::PlanMerge(MergeClass merge_class, const PartIndex& index,
                                            const std::set<PartId>& busy_parts, TimePoint now,
                                            std::set<PartId> excluded_parts) {
  if (merge_class == MergeClass::kInsert) {
    return PlanInsertMerge(index, busy_parts, excluded_parts, now);
  }
  excluded_parts.insert(busy_parts.begin(), busy_parts.end());
  PartIndex::PartList best_inputs;
  uint64_t best_byte_count = std::numeric_limits<uint64_t>::max();
  for (const auto& [day_key, day] : index.GetDays()) {
    const DayStamp stamp{day.revision, IsIdle(day, policy_, now)};
    if (settled_days_[day_key] == stamp) continue;
    const auto merges = ListTierMerges(day, stamp.is_idle, excluded_parts);
    // A missing or busy part can become eligible without a new revision.
    if (merges.empty() && std::ranges::all_of(day.parts, [&](const LivePart* part) {
          return part->stored && !excluded_parts.contains(part->entry.part.id);
        })) {
      settled_days_[day_key] = stamp;
    }
    for (const PartIndex::PartList& inputs : merges) {
      const uint64_t byte_count = SumPartBytes(inputs);
      if (GetMergeClass(byte_count) == merge_class && byte_count < best_byte_count) {
        best_inputs = inputs;
        best_byte_count = byte_count;
      }
    }
  }
  return best_inputs.empty() ? PlanExpiryRewrite(merge_class, index, excluded_parts) : best_inputs;
}

MergeClass MergePlanner::GetMergeClass(uint64_t byte_count) const {
  return byte_count <= policy_.target_part_bytes / 2 ? MergeClass::kSmall : MergeClass::kLarge;
}

void MergePlanner::SetCutoff(int64_t cutoff_us, Duration cleanup_delay, TimePoint now) {
  if (cutoff_us == kNoCutoff) return;
  if (std::exchange(cutoff_us_, cutoff_us) != cutoff_us) cutoff_time_ = now;
  // The cutoff stops for a long time after a change to a longer duration.
  const bool has_stopped = now - cutoff_time_ >= cleanup_delay;
  rewrite_limit_us_ = has_stopped ? cutoff_us : cutoff_us - cleanup_delay / 1us;
}

PartIndex::PartList MergePlanner::PlanExpiryRewrite(MergeClass merge_class, const PartIndex& index,
                                                    const std::set<PartId>& busy_parts) const {
  if (rewrite_limit_us_ == kNoCutoff) return {};
  // The parts that span several days come first.
  for (const auto& [day_key, day] : index.GetDays()) {
    if (day_key > GetDay(rewrite_limit_us_)) break;
    for (const LivePart* part : day.parts) {
      const PartInfo& info = part->entry.part;
      if (info.time_range.first < rewrite_limit_us_ && part->stored &&
          GetMergeClass(info.byte_count) == merge_class && !busy_parts.contains(info.id)) {
        return {part};
      }
    }
  }
  return {};
}

uint64_t MergePlanner::ComputeBacklogBytes(const PartIndex& index, TimePoint now) {
  std::erase_if(day_backlogs_,
                [&](const auto& entry) { return !index.GetDays().contains(entry.first); });
  uint64_t byte_count = 0;
  for (const auto& [day_key, day] : index.GetDays()) {
    DayBacklog& backlog = day_backlogs_[day_key];
    if (const DayStamp stamp{day.revision, IsIdle(day, policy_, now)}; backlog.stamp != stamp) {
      backlog = {stamp};
      for (const PartIndex::PartList& group : GroupParts(day.parts, policy_)) {
        if (IsDue(group, stamp.is_idle, policy_)) backlog.byte_count += SumPartBytes(group);
      }
    }
    byte_count += backlog.byte_count;
  }
  return byte_count;
}

PartIndex::PartList MergePlanner::PlanInsertMerge(const PartIndex& index,
                                                  const std::set<PartId>& busy_parts,
                                                  const std::set<PartId>& excluded_parts,
                                                  TimePoint now) const {
  PartIndex::PartList inputs;
  uint64_t byte_count = 0;
  const Duration delay = GetInsertMergeDelay(index);
  const bool is_below_limits = index.GetInsertParts().size() < policy_.max_insert_merge_parts &&
                               index.GetInsertPartBytes() < policy_.max_insert_merge_bytes;
  for (const auto& [version, part] : index.GetInsertParts()) {
    if (!part->stored || excluded_parts.contains(part->entry.part.id)) continue;
    // A second merge runs only for a backlog.
    if (busy_parts.contains(part->entry.part.id)) {
      if (is_below_limits) return {};
      continue;
    }
    // Most calls end here, without visiting hundreds of parts.
    if (inputs.empty() && is_below_limits && part->entry.IsWhollyVisible() &&
        now - part->listed_time < delay) {
      return {};
    }
    inputs.push_back(part);
    byte_count += part->entry.part.byte_count;
    if (inputs.size() >= policy_.max_insert_merge_parts ||
        byte_count >= policy_.max_insert_merge_bytes) {
      return inputs;
    }
  }
  if (!inputs.empty() && !inputs.front()->entry.IsWhollyVisible()) return inputs;
  if (inputs.size() < 2 || now - inputs.front()->listed_time < delay) return {};
  return inputs;
}

std::vector<PartIndex::PartList> MergePlanner::ListTierMerges(
    const PartIndex::Day& day, bool is_idle, const std::set<PartId>& busy_parts) const {
  PartIndex::PartList parts = day.parts;
  std::erase_if(parts, [&](const LivePart* part) {
    return !part->stored || busy_parts.contains(part->entry.part.id);
  });
  std::vector<PartIndex::PartList> groups = GroupParts(parts, policy_);
  std::erase_if(groups, [&](const auto& group) { return !IsDue(group, is_idle, policy_); });
  for (PartIndex::PartList& group : groups) {
    group.resize(std::min(group.size(), GetFanIn(group, policy_)));
  }
  return groups;
}

void SortByStability(PartIndex::PartList& parts, const PartIndex& index, const MergePolicy& policy,
                     TimePoint now) {
  std::set<int64_t> day_keys;
  for (const LivePart* part : parts) day_keys.insert(PartIndex::GetDayKey(part->entry));
  absl::flat_hash_map<const LivePart*, Stability> stabilities;
  for (const int64_t day_key : day_keys) {
    const PartIndex::Day& day = index.GetDays().at(day_key);
    for (const PartIndex::PartList& group : GroupParts(day.parts, policy)) {
      const Stability stability = EstimateStability(group, IsIdle(day, policy, now), policy);
      for (const LivePart* part : group) stabilities.emplace(part, stability);
    }
  }
  std::vector<std::pair<Stability, const LivePart*>> ranking;
  ranking.reserve(parts.size());
  // A part that is in no group is never merged, and gets the default.
  for (const LivePart* part : parts) ranking.emplace_back(stabilities[part], part);
  std::ranges::stable_sort(ranking, std::greater(), &decltype(ranking)::value_type::first);
  std::ranges::copy(ranking | std::views::values, parts.begin());
}

}  // namespace waybill
