#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <vector>

#include "replica/state/search_index.h"

namespace waybill {

// The parts of a manifest, indexed so that a lookup, a duplicate check and a merge plan each visit
// a small share of them. Pointers stay valid until their part is erased.
class PartIndex {
 public:
  static constexpr int64_t kMixedDays = SearchIndex::kMixedDays;

  using PartList = SearchIndex::PartList;

  // After a shard merge, two parts may have one insert version.
  using InsertPartMap = absl::btree_map<std::pair<LogIndex, PartId>, const LivePart*>;

  struct Day {
    PartList parts;
    uint64_t revision = 0;  // Changes whenever parts does, and never repeats in the process.
    LogIndex last_insert_version = 0;
    TimePoint last_insert_time;  // When last_insert_version last rose.
  };

  static int64_t GetDayKey(const ManifestEntry& entry) { return SearchIndex::GetDayKey(entry); }

  LivePart& InsertPart(const ManifestEntry& entry, TimePoint now);
  void AttachStoredPart(LivePart& part, std::shared_ptr<const StoredPart> stored);
  // The part must exist.
  void ErasePart(PartId id);

  LivePart* FindPart(PartId id);
  const LivePart* FindPart(PartId id) const;

  const SearchIndex& GetSearchIndex() const { return search_index_; }
  const std::map<PartId, LivePart>& GetParts() const { return parts_; }
  const absl::btree_map<int64_t, Day>& GetDays() const { return days_; }
  // The parts of level 0, by insert version.
  const InsertPartMap& GetInsertParts() const { return insert_parts_; }
  uint64_t GetInsertPartBytes() const { return insert_part_bytes_; }

 private:
  std::map<PartId, LivePart> parts_;
  SearchIndex search_index_;
  absl::btree_map<int64_t, Day> days_;
  InsertPartMap insert_parts_;
  uint64_t insert_part_bytes_ = 0;
};

}  // namespace waybill
