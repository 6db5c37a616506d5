#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <limits>
#include <span>
#include <vector>

#include "replica/state/directory_coverage.h"
#include "replica/state/live_part.h"
#include "replica/state/recent_rows.h"

namespace waybill {

// What the duplicate check needs of a row to exclude a part.
struct RowKey {
  int64_t time_us = 0;
  uint64_t hash = 0;
  uint64_t digest = 0;
};

// Finds the parts that may hold a shipment or a row. A search runs with cold processor caches, so
// it scans contiguous copies of the parts' ranges and of the insert parts' filters, and follows
// pointers only for the parts that these do not exclude. See journal/lookup-index.md.
class SearchIndex {
 public:
  // The key of the parts that span more than one UTC day.
  static constexpr int64_t kMixedDays = std::numeric_limits<int64_t>::min();
  static int64_t GetDayKey(const ManifestEntry& entry);

  using PartList = std::vector<const LivePart*>;

  struct RowMatches {
    PartList parts;
    size_t key_count = 0;  // Of the keys that may be in one of parts. An estimate.
    std::vector<PartId> parts_without_buckets;  // They are worth their LivePart::time_buckets.
  };

  // part must keep its address until it is removed.
  void AddPart(const LivePart& part);
  void RemovePart(const LivePart& part);
  // Call it once part is stored. It only makes searches faster.
  void CopyFilters(const LivePart& part);

  DirectoryCoverage& GetCoverage() const { return coverage_; }

  // Each result may include missing parts.

  PartList SelectByRanges(HashRange hash_range, TimeRange time_range) const;
  // If recent_rows is set, it may get the rows of some insert parts, which the result then omits.
  // shard_range contains hash, and is the same in every call. If location has a match,
  // GetCoverage() must have followed its directory.
  PartList SelectByShipment(uint64_t hash, TimeRange time_range, HashRange shard_range = {},
                            StampedRowList* recent_rows = nullptr,
                            ShipmentLocation* location = nullptr) const;
  // keys must be sorted by time. Omits the parts with no row inserted after checked_version. The
  // filter probes of one call are limited, and further parts are selected by their ranges alone.
  RowMatches SelectByRows(std::span<const RowKey> keys, LogIndex checked_version) const;

 private:
  class RowSearch;

  struct Entry {
    explicit Entry(const LivePart& live_part);

    TimeRange time_range;
    HashRange visible_range;
    LogIndex last_insert_version;
    const LivePart* part;
  };

  // A position in a vector of buckets. The count is zero if the filter has not been copied.
  struct FilterCopy {
    uint32_t offset = 0;
    uint32_t count = 0;

    static FilterCopy AppendFilter(BloomFilter filter, std::vector<FilterBucket>& buckets);
    BloomFilter GetFilter(const std::vector<FilterBucket>& buckets) const {
      return BloomFilter({buckets.data() + offset, count});
    }
  };

  // With three replicas, the gateways send each the lookups of one slice.
  static constexpr size_t kSliceCount = 3;

  // After its removal, an entry has no part and an empty time range.
  struct InsertEntry : Entry {
    FilterCopy shipment_filter;
    FilterCopy row_filter;
    mutable std::array<RecentRows::ChunkId, kSliceCount> chunk_ids{};  // 0: not decoded.
  };

  size_t CountInsertsThrough(LogIndex version) const;
  InsertEntry& FindInsert(const LivePart& part);
  void CompactInserts();
  // The entries whose rows recent_rows_[slice_index] lacks, newest first.
  template <typename Visitor>
  void VisitUndecodedInserts(size_t slice_index, Visitor visit) const;
  // visit_entries calls its argument with each entry to test.
  template <typename Iteration>
  void AppendInsertParts(uint64_t hash, TimeRange time_range, Iteration visit_entries,
                         PartList& parts) const;
  // parts is empty. Returns false, and appends nothing, if the shipment has too many recent rows.
  bool AppendRecentRows(uint64_t hash, TimeRange time_range, HashRange shard_range,
                        StampedRowList& rows, PartList& parts) const;
  void AppendMergedParts(HashRange hash_range, TimeRange time_range, PartList& parts) const;

  // The parts of level 0, by insert version.
  std::vector<InsertEntry> inserts_;
  size_t removed_insert_count_ = 0;
  std::vector<FilterBucket> shipment_buckets_;
  std::vector<FilterBucket> row_buckets_;
  mutable std::array<RecentRows, kSliceCount> recent_rows_;  // A cache, which lookups fill.

  // Both hold every other part.
  absl::btree_map<HashRange, std::vector<Entry>> slices_;
  absl::btree_map<int64_t, std::vector<Entry>> days_;
  mutable DirectoryCoverage coverage_;  // A selection brings it up to date.
  LogIndex last_merged_version_ = 0;    // At least the last insert version of each.
};

}  // namespace waybill
