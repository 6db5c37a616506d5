#pragma once

#include <absl/container/btree_map.h>

#include <limits>
#include <map>
#include <memory>
#include <vector>

#include "manifest/manifest.h"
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

  VisiblePart Pin() const { return {stored->part, entry.visible_range}; }
};

// The parts of a manifest, indexed so that a lookup, a duplicate check and a merge plan each visit
// a small share of them. Pointers stay valid until their part is erased.
class PartIndex {
 public:
  // The key of the parts that span more than one UTC day.
  static constexpr int64_t kMixedDays = std::numeric_limits<int64_t>::min();

  using PartList = std::vector<const LivePart*>;

  // After a shard merge, two parts may have one insert version.
  using InsertPartMap = absl::btree_map<std::pair<LogIndex, PartId>, const LivePart*>;

  struct Day {
    PartList parts;
    uint64_t revision = 0;  // Changes whenever parts does, and never repeats.
    LogIndex last_insert_version = 0;
    TimePoint last_insert_time;  // When last_insert_version last rose.
  };

  static int64_t GetDayKey(const ManifestEntry& entry);

  LivePart& InsertPart(const ManifestEntry& entry, TimePoint now);
  // The part must exist.
  void ErasePart(PartId id);

  LivePart* FindPart(PartId id);
  const LivePart* FindPart(PartId id) const;
  PartList SelectParts(HashRange hash_range, TimeRange time_range) const;

  const std::map<PartId, LivePart>& GetParts() const { return parts_; }
  const absl::btree_map<int64_t, Day>& GetDays() const { return days_; }
  // The parts of level 0, by insert version.
  const InsertPartMap& GetInsertParts() const { return insert_parts_; }
  uint64_t GetInsertPartBytes() const { return insert_part_bytes_; }

 private:
  std::map<PartId, LivePart> parts_;
  absl::btree_map<HashRange, PartList> slices_;
  absl::btree_map<int64_t, Day> days_;
  InsertPartMap insert_parts_;
  uint64_t insert_part_bytes_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace waybill
