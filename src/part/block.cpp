#include "part/block.h"

#include <algorithm>
#include <utility>

namespace waybill {

Range<size_t> ShipmentTimes::FindRows(TimeRange time_range) const {
  const auto begin = std::ranges::lower_bound(times, time_range.first);
  const auto end = std::upper_bound(begin, times.end(), time_range.last);
  if (begin == end) return Range<size_t>::MakeEmpty();
  return {first_row + (begin - times.begin()), first_row + (end - times.begin()) - 1};
}

StatusOr<ShipmentTimes> BlockDecoder::FindShipment(std::string_view shipment_id, uint64_t hash,
                                                   HashRange block_range) {
  // The hashes are not stored. They are uniform, so interpolation decodes about three ids.
  for (size_t low = 0, high = GetRunCount(); low < high;) {
    const size_t index = low + EstimateEntryIndex(high - low, block_range, hash);
    ASSIGN_OR_RETURN(const ShipmentRun run, ReadRun(index));
    if (run.shipment_id == shipment_id) {
      ASSIGN_OR_RETURN(const auto times, ReadTimes(run.begin, run.end));
      return ShipmentTimes{run.begin, times};
    }
    const uint64_t run_hash = HashShipmentId(run.shipment_id);
    if (std::pair(run_hash, run.shipment_id) < std::pair(hash, shipment_id)) {
      low = index + 1;
      block_range.first = run_hash;
    } else {
      high = index;
      block_range.last = run_hash;
    }
  }
  return ShipmentTimes{};
}

Status BlockDecoder::VisitRows(const RowSelection& rows, DecodedRows& buffer,
                               absl::FunctionRef<void(const StampedRow&)> visitor) {
  // Decoding this many rows that are not selected costs about as much as another DecodeRows call.
  constexpr int kMaxGapRows = 32;
  for (size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
    while (end < rows.size() && rows[end] - rows[end - 1] <= kMaxGapRows) ++end;
    RETURN_IF_ERROR(DecodeRows(rows[begin], rows[end - 1] + 1, buffer));
    for (size_t index = begin; index < end; ++index)
      visitor(buffer.rows[rows[index] - rows[begin]]);
  }
  return OkStatus();
}

void BlockColumns::VisitRows(const RowSelection& rows,
                             absl::FunctionRef<void(const StampedRow&)> visitor) {
  const StatusOr<BlockDecoder*> decoder = OpenDecoder();
  if (!decoder.ok()) return UpdateStatus(decoder.status());
  UpdateStatus((*decoder)->VisitRows(rows, decoded_rows_, visitor));
}

}  // namespace waybill
