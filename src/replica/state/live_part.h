#pragma once

#include <memory>
#include <vector>

#include "manifest/manifest.h"
#include "part/time_buckets.h"
#include "storage/part_store.h"

namespace waybill {

// A manifest entry and its local copy.
struct LivePart {
  ManifestEntry entry;
  TimePoint listed_time;                     // When this process learned of the entry.
  std::shared_ptr<const StoredPart> stored;  // Null while the part is missing.
  bool is_unavailable = false;               // No reachable replica could supply it.
  // While a merge output is being fetched: retired parts, all stored, that include all of its rows.
  std::vector<LivePart> merge_inputs;
  TimePoint attach_time;  // When stored was set.
  // The entry committed after this time, at which the replica's manifest was last known as current.
  TimePoint min_commit_time;
  // The rows that duplicate checks have tested against the part in bulk. Once that has cost as much
  // as reading its times, the writer sets time_buckets.
  mutable uint64_t probe_count = 0;
  std::shared_ptr<const TimeBuckets> time_buckets;

  VisiblePart Pin() const { return {stored->part, entry.visible_range}; }
  // For a reader that must not see the rows that erasures cover. erasures may be null.
  VisiblePart Pin(const std::shared_ptr<const ErasureSet>& erasures) const {
    return {stored->part, entry.visible_range, {erasures, {.first = entry.erasure_version + 1}}};
  }
};

}  // namespace waybill
