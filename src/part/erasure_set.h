// The erasures of a shard, in memory. All classes are immutable, so any thread may use them.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "event/erasure.h"
#include "part/bloom_filter.h"
#include "part/part_info.h"
#include "part/row_stamp.h"

namespace waybill {

// A merge drops an erasure once all of its times are this far below the retention cutoff. The
// parts that had such events have been rewritten by then.
inline constexpr int64_t kErasureExpiryDelayUs = 7 * kMicrosecondsPerDay;

inline bool HasErasureRows(const PartInfo& part) { return part.time_range.Contains(kErasureTime); }

// The erasures of one part, in about 50 bytes each. Every search bisects them.
class ErasureRun {
 public:
  class Builder {
   public:
    // Ignores a row that is not an erasure. The rows may be in any order.
    void AddRow(const StampedRow& row);
    std::shared_ptr<const ErasureRun> FinishRun();

   private:
    std::shared_ptr<ErasureRun> run_ = std::make_shared<ErasureRun>();
  };

 private:
  friend class ErasureSet;

  using Position = std::pair<uint64_t, int64_t>;  // A shipment's hash and a time.

  // A retraction or a reorder.
  struct EventEntry {
    Position position;
    Fingerprint event_digest;
    uint64_t commit_version = 0;
    int64_t order_version = 0;
  };

  struct RangeEntry {
    uint64_t hash = 0;
    TimeRange time_range;
    Fingerprint shipment_digest;  // Of the shipment_id, whose hash may be shared.
    uint64_t commit_version = 0;
    // The sorted entries are an interval tree, in which the middle one of a span is its root.
    Position max_subtree_end;
  };

  // Sets max_subtree_end in each of entries, and returns that of their root.
  static Position BuildIntervalTree(std::span<RangeEntry> entries);
  // Visits the entries that start at or before max_start and end at or after min_end, until
  // is_match returns true.
  static bool FindRange(std::span<const RangeEntry> entries, Position max_start, Position min_end,
                        absl::FunctionRef<bool(const RangeEntry&)> is_match);
  // Whether one kErase row contains all of time_range.
  bool ErasesTimes(std::string_view shipment_id, uint64_t hash, TimeRange time_range,
                   VersionRange versions) const;

  // Both by position, and then by event_digest.
  std::vector<EventEntry> retractions_;
  std::vector<EventEntry> reorders_;
  std::vector<RangeEntry> ranges_;  // By hash, and then by time_range.first.
  std::vector<FilterBucket> hash_filter_;
  // The hulls over all entries.
  TimeRange time_range_ = TimeRange::MakeEmpty();
  VersionRange commit_versions_ = VersionRange::MakeEmpty();
  int64_t min_last_time_us_ = TimeRange().last;
  uint64_t reorder_version_ = 0;
};

// Each versions parameter selects the erasures by their commit versions.
class ErasureSet {
 public:
  explicit ErasureSet(std::vector<std::shared_ptr<const ErasureRun>> runs = {});
  // Their union.
  ErasureSet(const ErasureSet& left, const ErasureSet& right);

  // The highest commit version, or 0.
  uint64_t GetVersion() const { return version_; }
  // The highest commit version of a kReorder row, or 0.
  uint64_t GetReorderVersion() const { return reorder_version_; }
  // The earliest time at which an erasure ends.
  int64_t GetMinLastTime() const { return min_last_time_us_; }

  // A kReorder row counts as its event. No other row of an erasure is covered.
  bool CoversRow(RowView row, VersionRange versions = {}) const;
  // The lowest of row's own order version and those of the kReorder rows that name it.
  uint64_t ComputeOrderVersion(const StampedRow& row, VersionRange versions = {}) const;
  // Returns false only if no event within both ranges is covered or reordered.
  bool MayCover(HashRange hash_range, TimeRange time_range, VersionRange versions = {}) const;
  // Returns true only if every row of the shipment within time_range is covered.
  bool CoversTimes(std::string_view shipment_id, uint64_t hash, TimeRange time_range,
                   VersionRange versions = {}) const;
  // The lowest max_count tie breakers of the shipment's retracted events with time_us, sorted. A
  // reorder of such an event shows as the zero digest.
  std::vector<Fingerprint> ListRetractions(std::string_view shipment_id, int64_t time_us,
                                           size_t max_count = SIZE_MAX) const;

 private:
  // Visits the runs that may have an entry with hash within both ranges, until is_match returns
  // true.
  bool FindRun(uint64_t hash, TimeRange time_range, VersionRange versions,
               absl::FunctionRef<bool(const ErasureRun&)> is_match) const;

  // A copy of the hulls of a run, so that a search touches few of the runs themselves.
  struct RunBounds {
    TimeRange time_range;
    VersionRange commit_versions;
    std::shared_ptr<const ErasureRun> run;
  };

  std::vector<RunBounds> runs_;
  uint64_t version_ = 0;
  uint64_t reorder_version_ = 0;
  int64_t min_last_time_us_ = TimeRange().last;
};

// The erasures that a reader must apply to one part.
struct PartErasures {
  std::shared_ptr<const ErasureSet> set;  // Null if the shard has none.
  VersionRange versions;          // The earlier ones were applied when the part was written.
  int64_t cutoff_us = kNoCutoff;  // Of a merge, which also drops the expired erasures.
  bool should_reorder = true;

  // False if no row is covered or reordered.
  explicit operator bool() const {
    return set != nullptr && (set->GetVersion() >= versions.first || HasExpiredErasures());
  }
  bool HasReorders() const {
    return should_reorder && set != nullptr && set->GetReorderVersion() >= versions.first;
  }
  // Returns row with the order version that a reader must see.
  StampedRow ReorderRow(const StampedRow& row) const {
    if (!HasReorders()) return row;
    return {row, {row.stamp.commit_version, set->ComputeOrderVersion(row, versions)}};
  }
  // Both need a set.
  bool CoversRow(RowView row) const;
  bool MayCover(HashRange hash_range, TimeRange time_range) const;

 private:
  bool HasExpiredErasures() const;
};

// Whether an erasure that ends at last_time_us may be dropped.
constexpr bool IsErasureExpired(int64_t last_time_us, int64_t cutoff_us) {
  return cutoff_us != kNoCutoff && last_time_us < cutoff_us - kErasureExpiryDelayUs;
}

}  // namespace waybill
