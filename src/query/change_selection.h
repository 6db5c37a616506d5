// Finds the blocks that a page of the change feed needs within one shipment hash. A part sorts that
// hash's rows by time, and the feed by commit version first. See journal/change-feed.md.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "part/part.h"

namespace waybill {

// A commit version and a time, which are the first members of a change's key.
using ChangeKeyPrefix = std::pair<uint64_t, int64_t>;

struct ChangeSelectionRequest {
  uint64_t hash = 0;
  VersionRange commit_versions;
  ChangeKeyPrefix first_key;
  uint64_t row_count = 0;  // The selection has more stored rows than this, or all remaining ones.
};

struct ChangeSelection {
  bool OverlapsTimes(TimeRange time_range) const;

  std::optional<ChangeKeyPrefix> last_key;  // Absent if the selection has all remaining rows.
  // Sorted and disjoint. They contain the time of each row from first_key to last_key, so a scan of
  // them also meets the duplicates and the ties of those rows.
  std::vector<TimeRange> time_ranges;
};

// Blocks. It decodes only blocks that have other hashes too. If reading a part fails, failed_part
// is set to its id.
StatusOr<ChangeSelection> SelectChanges(std::span<const VisiblePart> parts,
                                        const ChangeSelectionRequest& request, PartId& failed_part);

}  // namespace waybill
