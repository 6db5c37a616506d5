#include "router/shifted_rows.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "manifest/used_offsets.h"
#include "part/row_order.h"
#include "router/order_comparison.h"

namespace waybill {
namespace {

// Bounds the requests, and the work between two suspensions.
constexpr size_t kMaxStepBytes = 2 * kMiB;
// No stored row has an order version as low as this.
constexpr uint64_t kLowestOrder = uint64_t{1} << 63;

// Earlier rules may have predicted any offset that the zone has had, or a summer time that it
// lacks.
std::set<int> ListEarlierOffsets(std::set<int> zone_offsets, int offset_seconds) {
  for (const int change : {-3600, -1800, 1800, 3600}) zone_offsets.insert(offset_seconds + change);
  zone_offsets.erase(offset_seconds);
  return zone_offsets;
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
  CO_ASSIGN_OR_RETURN(
      const DigestSet stored,
      co_await FindRowsAboveOrder(reader, topology, rows,
                                  std::vector<uint64_t>(rows.size(), kLowestOrder)));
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
  CO_ASSIGN_OR_RETURN(const DigestSet recorded,
                      co_await FindRowsAboveOrder(
                          reader, topology, stored_copies,
                          std::vector<uint64_t>(stored_copies.size(), kFirstClockOrder - 1)));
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
