#include "part/block_columns.h"

#include <limits>
#include <numeric>

namespace waybill {
namespace {

// The codes of a column that stores a value for each row.
constexpr auto kIdentityCodes = [] {
  std::array<uint16_t, kMaxBlockRows> codes{};
  std::iota(codes.begin(), codes.end(), 0);
  return codes;
}();

// Each takes a cell whose size MeasureCell has checked.

std::string_view ParseStringCell(const char* cell, size_t size) {
  if (size <= 0x80) [[likely]]
    return {cell + 1, size - 1};
  return ByteReader({cell, size}).ReadLengthPrefixed();
}

double ParseNumberCell(const char* cell, size_t /*size*/) { return LoadValue<double>(cell); }

}  // namespace

Status BlockColumns::OpenBlock(std::string_view block, const RowBounds& bounds) {
  row_count_ = bounds.row_count;
  decoded_column_mask_ = 0;
  return decoder_.OpenBlock(block, bounds);
}

bool BlockColumns::MarkAsDecoded(size_t column) {
  const uint32_t bit = 1U << column;
  return (std::exchange(decoded_column_mask_, decoded_column_mask_ | bit) & bit) == 0;
}

std::span<const int64_t> BlockColumns::ReadTimes() {
  if (MarkAsDecoded(kTimeColumn)) {
    times_.resize(row_count_);
    decoder_.DecodeTimes(times_);
  }
  return times_;
}

StringColumn BlockColumns::ReadShipmentIds() {
  if (MarkAsDecoded(kShipmentIdColumn)) {
    shipment_ids_.clear();
    run_indexes_.clear();
    for (const ShipmentRun& run : decoder_.GetRuns()) {
      run_indexes_.resize(run.end, uint16_t(shipment_ids_.size()));
      shipment_ids_.push_back(run.shipment_id);
    }
  }
  return {shipment_ids_, run_indexes_};
}

StringColumn BlockColumns::ReadCells(size_t column) {
  if (MarkAsDecoded(column)) {
    DecodeColumn(
        column, std::string_view(),
        [](const char* cell, size_t size) { return ParseStringCell(cell, size); },
        strings_[column]);
  }
  return {strings_[column], std::span(kIdentityCodes).first(row_count_)};
}

std::span<const double> BlockColumns::ReadNumbers(size_t field_index) {
  const size_t column = kStringFieldNames.size() + field_index;
  if (MarkAsDecoded(column)) {
    DecodeColumn(
        column, std::numeric_limits<double>::quiet_NaN(),
        [](const char* cell, size_t size) { return ParseNumberCell(cell, size); },
        numbers_[field_index]);
  }
  return numbers_[field_index];
}

template <typename Value, typename Parser>
void BlockColumns::DecodeColumn(size_t column, Value absent_value, Parser parse,
                                std::vector<Value>& output) {
  output.assign(row_count_, absent_value);
  const StatusOr<std::string_view> payload = decoder_.LoadPayload();
  if (!payload.ok()) return status_.Update(payload.status());
  const auto store_cell = [parse, values = output.data()](size_t row_index, const char* cell,
                                                          size_t size) {
    values[row_index] = parse(cell, size);
  };
  const bool is_well_formed =
      decoder_.GetLayout() == PayloadLayout::kRows
          ? RowPayloadReader(*payload, row_count_).VisitColumn(column, row_count_, store_cell)
          : ColumnPayloadReader(*payload, row_count_).VisitColumn(column, row_count_, store_cell);
  if (!is_well_formed) {
    status_.Update(
        MakeCorruptionError("column {} of a block of {} rows is malformed", column, row_count_));
  }
}

void BlockColumns::VisitRows(const RowSelection& rows, absl::FunctionRef<void(RowView)> visitor) {
  status_.Update(decoder_.DecodeRows(rows.front(), rows.back() + 1, decoded_rows_));
  if (!status_.ok()) return;
  for (const uint16_t row_index : rows) visitor(decoded_rows_.rows[row_index - rows.front()]);
}

}  // namespace waybill
