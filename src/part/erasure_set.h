// The erasures of a shard, in memory. All classes are immutable, so any thread may use them.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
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

// The erasures of one part, in 58 bytes each.
class ErasureRun {
 public:
  struct Entry {
    static constexpr int64_t kNoReorder = INT64_MAX;

    bool IsReorder() const { return order_version != kNoReorder; }

    uint64_t hash = 0;
    TimeRange time_range;
    Fingerprint key;  // Of the event's row, or else of the shipment_id, whose hash may be shared.
    uint64_t commit_version = 0;
    int64_t order_version = kNoReorder;
  };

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

  std::vector<Entry> entries_;  // By hash, and then by time_range.last.
  std::vector<FilterBucket> hash_filter_;
  // The hulls over entries_.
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
  // The tie breakers of the retracted events with hash and time_us.
  std::vector<Fingerprint> ListRetractions(std::string_view shipment_id, int64_t time_us) const;

 private:
  // Stops, and returns true, when is_match does.
  bool FindEntry(uint64_t hash, int64_t time_us, VersionRange versions,
                 absl::FunctionRef<bool(const ErasureRun::Entry&)> is_match) const;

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
