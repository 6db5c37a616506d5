#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "common/range.h"
#include "event/time_cover.h"
#include "query/field.h"
#include "query/time_bucket.h"

namespace waybill {

// One element of "group_by". It numbers its distinct values from 0, in the order of their arrival.
class GroupKey {
 public:
  static StatusOr<GroupKey> Create(std::string_view name, proto::FieldMatching matching,
                                   absl::TimeZone time_zone);

  // Sets ids[i] to the id of the value of rows[i].
  void AssignIds(ColumnBatch& batch, const RowSelection& rows, std::span<uint32_t> ids);
  // cell may be absent. The cell of a time bucket is its start.
  uint32_t AssignId(std::string_view cell);
  // Returns the cell that all rows within time_range have, if their times alone determine it.
  std::optional<std::string> FindCommonCell(TimeRange time_range);
  // Returns the times at which the buckets so far depend on the time zone's rules.
  TimeCover ListZonedTimes() const;

  FieldKind GetKind() const { return reader_.GetKind(); }
  std::string_view GetCell(uint32_t id) const { return cells_[id]; }
  size_t GetMemoryBytes() const;
  // Returns the index of each id in the sort order, in which an absent value is first.
  std::vector<uint32_t> ComputeRanks() const;
  void AppendJson(uint32_t id, std::string& output) const;

 private:
  static constexpr uint32_t kNoId = UINT32_MAX;

  struct CachedMinute {
    int64_t minute = INT64_MIN;
    uint32_t id = 0;
  };

  GroupKey(Field field, std::optional<TimeBuckets> buckets)
      : reader_(std::move(field)), buckets_(buckets) {}

  uint32_t AssignBucketId(int64_t time_us);
  uint32_t AssignUncachedBucketId(int64_t time_us, int64_t minute, CachedMinute& slot);

  FieldReader reader_;
  std::optional<TimeBuckets> buckets_;
  TimeCover bucketed_times_;
  std::deque<std::string> cell_storage_;  // Its elements never move.
  size_t cell_byte_count_ = 0;
  std::vector<std::string_view> cells_;  // By id.
  absl::flat_hash_map<absl::string_view, uint32_t>
      ids_;  // Its hash is faster than the standard one.
  uint32_t absent_id_ = kNoId;
  std::vector<uint32_t> ids_by_code_;         // Of the current batch.
  std::vector<CachedMinute> cached_minutes_;  // Saves the time zone's search for each row.
};

}  // namespace waybill
