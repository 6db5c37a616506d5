#include "replica/merge/occupied_ranges.h"

#include <algorithm>

namespace waybill {

void OccupiedRanges::Update(const Manifest& manifest) {
  if (manifest.GetVersion() <= checked_version_) return;
  for (const auto& [id, entry] : manifest.GetEntries()) {
    if (entry.insert_versions.last <= checked_version_ || attached_ids_.erase(id) > 0) continue;
    AddBox({entry.visible_range, entry.part.time_range});
  }
  checked_version_ = manifest.GetVersion();
}

bool OccupiedRanges::Overlaps(HashRange hash_range, TimeRange time_range) const {
  return std::ranges::any_of(boxes_, [&](const Box& box) {
    return box.hash_range.Overlaps(hash_range) && box.time_range.Overlaps(time_range);
  });
}

// The boxes that share a day are joined, which bounds their count.
void OccupiedRanges::AddBox(Box box) {
  const auto get_days = [](const Box& other) {
    return Range<int64_t>{GetDay(other.time_range.first), GetDay(other.time_range.last)};
  };
  const Range<int64_t> days = get_days(box);
  std::erase_if(boxes_, [&](const Box& other) {
    if (!get_days(other).Overlaps(days)) return false;
    box.hash_range.Include(other.hash_range);
    box.time_range.Include(other.time_range);
    return true;
  });
  boxes_.push_back(box);
}

}  // namespace waybill
