#include "replica/state/directory_coverage.h"

namespace waybill {

void DirectoryCoverage::AddPart(const LivePart& part) {
  uncovered_slices_[part.entry.visible_range].push_back({part.entry.part.time_range, &part});
  generation_ = 0;
}

void DirectoryCoverage::RemovePart(const LivePart& part) {
  if (const auto number = numbers_by_part_.extract(&part)) {
    parts_by_number_.erase(number.mapped());
    return;
  }
  const auto slice = uncovered_slices_.find(part.entry.visible_range);
  std::erase_if(slice->second, [&](const Entry& entry) { return entry.part == &part; });
  if (slice->second.empty()) uncovered_slices_.erase(slice);
}

void DirectoryCoverage::FollowDirectory(const LocalIndex& directory) {
  if (reset_count_ != directory.GetResetCount()) {
    reset_count_ = directory.GetResetCount();
    for (const auto& [number, part] : std::exchange(parts_by_number_, {})) AddPart(*part);
    numbers_by_part_.clear();
  }
  if (generation_ == directory.GetGeneration()) return;
  generation_ = directory.GetGeneration();
  const auto move_if_covered = [&](const Entry& entry) {
    const IndexedPart* indexed = directory.FindPart(entry.part->entry.part);
    if (indexed == nullptr) return false;
    parts_by_number_.emplace(indexed->number, entry.part);
    numbers_by_part_.emplace(entry.part, indexed->number);
    return true;
  };
  for (auto slice = uncovered_slices_.begin(); slice != uncovered_slices_.end();) {
    std::erase_if(slice->second, move_if_covered);
    slice = slice->second.empty() ? uncovered_slices_.erase(slice) : std::next(slice);
  }
}

const LivePart* DirectoryCoverage::FindCoveredPart(const IndexValue& value) const {
  const auto part = parts_by_number_.find(+value.group);
  return part == parts_by_number_.end() ? nullptr : part->second;
}

void DirectoryCoverage::AppendCoveredParts(uint64_t hash, TimeRange time_range,
                                           ShipmentLocation& location,
                                           std::vector<const LivePart*>& parts) const {
  for (const IndexValue& value : *location.match) {
    const LivePart* part = FindCoveredPart(value);
    if (part == nullptr || !part->entry.visible_range.Contains(hash) ||
        !part->entry.part.time_range.Overlaps(time_range)) {
      continue;
    }
    parts.push_back(part);
    if (const auto block = GetBlockAddress(value)) location.blocks[part->entry.part.id] = *block;
  }
}

void DirectoryCoverage::AppendUncoveredParts(uint64_t hash, TimeRange time_range,
                                             std::vector<const LivePart*>& parts) const {
  for (const auto& [slice, entries] : uncovered_slices_) {
    if (slice.first > hash) break;
    if (slice.last < hash) continue;
    for (const Entry& entry : entries) {
      if (entry.time_range.Overlaps(time_range)) parts.push_back(entry.part);
    }
  }
}

}  // namespace waybill
