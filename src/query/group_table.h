#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "query/accumulator.h"
#include "query/group_key.h"
#include "query/query_limits.h"

namespace waybill {

// The groups of an aggregate query. A replica adds rows and encodes the groups; the gateway merges
// the replicas' groups and renders them. A method that would pass kMaxGroupCount or kMaxGroupBytes
// fails with kOutOfRange, and the table is then of no further use.
class GroupTable {
 public:
  // Fails if grouping is malformed or past a limit.
  static StatusOr<GroupTable> Create(const proto::Grouping& grouping);

  // rows must not be empty.
  Status AddBatch(ColumnBatch& batch, const RowSelection& rows);
  // Adds rows that are known only by their number and time range. Returns false if that is not
  // enough for the query.
  StatusOr<bool> TryAddBounds(TimeRange time_range, uint64_t row_count);
  // groups is a result of EncodeGroups, for the same grouping.
  Status MergeGroups(std::string_view groups);

  size_t GetMemoryBytes() const;
  // As AggregateResponse::groups.
  StatusOr<std::string> EncodeGroups() const;
  // Returns the body of the HTTP response, with the groups sorted by their keys.
  StatusOr<std::string> RenderJson() const;

 private:
  // Numbers the distinct pairs of an id for the preceding keys and an id of the next key.
  class PairIds {
   public:
    using Pair = std::pair<uint32_t, uint32_t>;

    uint32_t AssignId(Pair pair);
    // Replaces each element of ids with the id of its pair with the same element of next_ids.
    void AssignIds(std::span<uint32_t> ids, std::span<const uint32_t> next_ids);
    Pair GetPair(uint32_t id) const { return pairs_[id]; }
    size_t GetMemoryBytes() const;

   private:
    absl::flat_hash_map<uint64_t, uint32_t> ids_;
    std::vector<Pair> pairs_;
    std::vector<uint32_t> cached_ids_;  // A guess for each slot, which pairs_ confirms.
  };

  using KeyIds = std::array<uint32_t, kMaxGroupKeyCount>;

  // Returns the id of the group whose key i has the cell get_cell(i).
  template <typename CellGetter>
  uint32_t AssignGroupId(CellGetter get_cell);
  // Makes room for the groups up to max_group_id.
  void IncludeGroup(uint32_t max_group_id);
  KeyIds GetKeyIds(uint32_t group_id) const;
  Status MergeGroup(const proto::Group& group);
  Status CheckLimits() const;
  Status CheckZoneRules() const;
  std::vector<uint32_t> SortGroups() const;

  std::vector<std::string> column_names_;  // As JSON strings: the keys, then the aggregates.
  std::string zone_name_;
  std::vector<TimeRange> disputed_times_;
  std::vector<GroupKey> keys_;
  std::vector<PairIds> pair_ids_;  // For each key but the first.
  std::vector<Accumulator> accumulators_;
  size_t group_count_ = 0;
  std::vector<uint32_t> group_ids_;  // Of the current batch.
  std::vector<uint32_t> key_ids_;
};

}  // namespace waybill
