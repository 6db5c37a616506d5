#include "router/shifted_rows.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

#include "manifest/used_offsets.h"
#include "part/row_order.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// Bounds the requests, and the work between two suspensions.
constexpr size_t kMaxStepBytes = 2 * kMiB;
// No stored row has an order version as low as this.
constexpr uint64_t kLowestOrder = uint64_t{1} << 63;

using DigestSet = absl::flat_hash_set<uint64_t>;

// Earlier rules may have predicted any offset that the zone has had, or a summer time that it
// lacks.
std::set<int> ListEarlierOffsets(std::set<int> zone_offsets, int offset_seconds) {
  for (const int change : {-3600, -1800, 1800, 3600}) zone_offsets.insert(offset_seconds + change);
  zone_offsets.erase(offset_seconds);
  return zone_offsets;
}

Task<> AddRowsAboveOrder(ReplicaReader& reader, proto::CompareOrderRequest request,
                         DigestSet& digests, Status& error) {
  const HashRange hash_range = FromProto(request.hash_range());
  const auto response =
      co_await reader.ReadShard(kCompareOrderMethod, hash_range, std::move(request), kScanPolicy);
  error.Update(response.status());
  if (!response.ok()) co_return;
  for (const proto::OrderChange& change : response->changes()) digests.insert(change.row_digest());
}

// Returns the digests of the rows that are stored with an order version above order_version.
Task<StatusOr<DigestSet>> FindRowsAboveOrder(ReplicaReader& reader, const SharedTopology& topology,
                                             std::span<const RowView> rows,
                                             uint64_t order_version) {
  while (true) {
    std::map<size_t, proto::CompareOrderRequest> requests;
    for (const RowView row : rows) {
      proto::CompareOrderRequest& request = requests[topology->GetShardIndex(row.GetHash())];
      request.mutable_rows()->append(row.GetBytes());
      request.add_order_versions(order_version);
    }
    DigestSet digests;
    Status error;
    TaskGroup calls;
    for (auto& [shard_index, request] : requests) {
      *request.mutable_hash_range() = topology->GetMessage().shards(int(shard_index)).hash_range();
      calls.Spawn(AddRowsAboveOrder(reader, std::move(request), digests, error));
    }
    co_await calls.WaitForAll();
    if (IsMisrouted(error)) continue;  // A shard was split.
    CO_RETURN_IF_ERROR(error);
    co_return digests;
  }
}

// Rows of the batch, each followed by its shifted copies.
struct Candidates {
  std::string rows;
  std::vector<size_t> copy_counts;
};

void AddCandidates(const ShiftedRowSearch& search, const std::set<int>& zone_offsets, RowView row,
                   Candidates& candidates) {
  const int offset_seconds = search.time_zone.At(absl::FromUnixMicros(row.GetTime())).offset;
  size_t copy_count = 0;
  for (const int earlier_offset : ListEarlierOffsets(zone_offsets, offset_seconds)) {
    const TimeRange time =
        ShiftTimes({row.GetTime(), row.GetTime()}, offset_seconds - earlier_offset);
    const auto contains_time = [&](TimeRange times) { return times.Contains(time); };
    if (std::ranges::none_of(search.unrecorded_times, contains_time)) continue;
    if (copy_count++ == 0) candidates.rows += row.GetBytes();
    const size_t time_position = candidates.rows.size() + RowView::kTimeOffset;
    candidates.rows += row.GetBytes();
    std::memcpy(&candidates.rows[time_position], &time.first, sizeof(time.first));
  }
  if (copy_count > 0) candidates.copy_counts.push_back(copy_count);
}

Task<Status> AddShiftedTimes(ReplicaReader& reader, const SharedTopology& topology,
                             Candidates candidates, TimeCover& times) {
  const std::vector<RowView> rows = SplitRows(candidates.rows);
  CO_ASSIGN_OR_RETURN(const DigestSet stored,
                      co_await FindRowsAboveOrder(reader, topology, rows, kLowestOrder));
  std::vector<RowView> stored_copies;
  std::vector<int64_t> row_times;  // For each of stored_copies.
  auto next_row = rows.begin();
  for (const size_t copy_count : candidates.copy_counts) {
    const RowView row = *next_row++;
    const bool is_new = !stored.contains(row.ComputeDigest());
    for (const auto end = next_row + ptrdiff_t(copy_count); next_row != end; ++next_row) {
      if (!is_new || !stored.contains(next_row->ComputeDigest())) continue;
      stored_copies.push_back(*next_row);
      row_times.push_back(row.GetTime());
    }
  }
  CO_ASSIGN_OR_RETURN(
      const DigestSet recorded,
      co_await FindRowsAboveOrder(reader, topology, stored_copies, kFirstClockOrder - 1));
  for (size_t index = 0; index < stored_copies.size(); ++index) {
    if (!recorded.contains(stored_copies[index].ComputeDigest())) times.AddTime(row_times[index]);
  }
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<TimeCover>> FindShiftedRows(ReplicaReader& reader, const SharedTopology& topology,
                                          ShiftedRowSearch search) {
  std::set<int> zone_offsets;
  for (const auto& period : search.zone_offsets.periods()) {
    // The others are local mean times, which no zone has used since 1972.
    if (period.offset_seconds() % 900 == 0) zone_offsets.insert(period.offset_seconds());
  }
  TimeCover times;
  Candidates candidates;
  for (std::string_view rows = search.rows; !rows.empty();) {
    const RowView row(rows.data());
    rows.remove_prefix(row.GetBytes().size());
    AddCandidates(search, zone_offsets, row, candidates);
    if (candidates.rows.size() < kMaxStepBytes && !rows.empty()) continue;
    CO_RETURN_IF_ERROR(
        co_await AddShiftedTimes(reader, topology, std::exchange(candidates, {}), times));
  }
  co_return times;
}

}  // namespace waybill
