#include "part/format2/delta_column.h"

#include <algorithm>
#include <bit>

#include "common/range.h"
#include "part/format2/packed_integers.h"

namespace waybill {
namespace {

// Returns false, and appends nothing, unless all differences between values are multiples of kUnit.
// It is a constant, so that no division instruction is needed.
template <uint64_t kUnit>
bool AppendInUnits(std::span<const int64_t> values, Range<int64_t> range,
                   std::span<const uint64_t> shipment_lengths, std::string& output) {
  const auto base = uint64_t(range.first);
  if (std::ranges::any_of(values, [base](uint64_t value) { return (value - base) % kUnit != 0; }))
    return false;
  // A negative difference wraps around within the width of the values, not within 64 bits.
  const size_t width = std::bit_width((uint64_t(range.last) - base) / kUnit);
  const uint64_t mask = MakeBitMask(width);

  const ScratchLease<ScratchArray<uint64_t>> buffer;
  const std::span integers(buffer->Reserve(values.size()), values.size());
  uint64_t* first_value = integers.data();
  uint64_t* difference = first_value + shipment_lengths.size();
  const int64_t* value = values.data();
  for (const uint64_t length : shipment_lengths) {
    uint64_t previous = *first_value++ = (uint64_t(*value++) - base) / kUnit;
    for (size_t index = 1; index < length; ++index) {
      const uint64_t current = (uint64_t(*value++) - base) / kUnit;
      *difference++ = (current - previous) & mask;
      previous = current;
    }
  }
  AppendValue(output, base);
  AppendVarint(output, kUnit);
  AppendValue(output, uint8_t(width));
  AppendPackedIntegers(integers.first(shipment_lengths.size()), output);
  AppendPackedIntegers(integers.subspan(shipment_lengths.size()), output);
  return true;
}

}  // namespace

void AppendDeltaColumn(std::span<const int64_t> values, std::span<const uint64_t> shipment_lengths,
                       std::string& output) {
  auto range = Range<int64_t>::MakeEmpty();
  for (const int64_t value : values) range.Include(value);
  // Minutes, seconds, milliseconds and microseconds.
  for (const auto append : {AppendInUnits<60'000'000>, AppendInUnits<1'000'000>,
                            AppendInUnits<1000>, AppendInUnits<1>}) {
    if (append(values, range, shipment_lengths, output)) return;
  }
}

std::span<const int64_t> DeltaColumnReader::ReadRows(std::string_view bytes, size_t row_count,
                                                     const RunReader& shipments, IndexRange rows) {
  ByteReader reader(bytes);
  const auto base = reader.ReadValue<uint64_t>();
  const uint64_t unit = reader.ReadVarint();
  const uint64_t mask = MakeBitMask(reader.ReadValue<uint8_t>());
  PackedIntegers first_values;
  PackedIntegers differences;
  if (!first_values.Parse(reader, shipments.GetRunCount()) ||
      !differences.Parse(reader, row_count - shipments.GetRunCount())) {
    return {};
  }

  const IndexRange runs = shipments.FindRuns(rows);
  const size_t first_row = shipments.GetRows(runs.begin).begin;
  uint64_t* first_value = integers_.Reserve(rows.end - first_row);
  uint64_t* difference = first_value + runs.GetSize();
  first_values.DecodeRange(runs.begin, runs.end, first_value);
  differences.DecodeRange(first_row - runs.begin, rows.end - runs.end, difference);

  int64_t* output = values_.Reserve(rows.end - first_row);
  for (size_t run_index = runs.begin; run_index < runs.end; ++run_index) {
    const IndexRange run = shipments.GetRows(run_index);
    uint64_t value = *first_value++;
    *output++ = int64_t(base + value * unit);
    for (size_t row = run.begin + 1, end = std::min(run.end, rows.end); row < end; ++row) {
      value += *difference++;
      *output++ = int64_t(base + (value & mask) * unit);
    }
  }
  return {output - rows.GetSize(), output};
}

}  // namespace waybill
