#include "part/block_columns.h"

#include <algorithm>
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

constexpr auto kParseString = [](std::string_view cell) {
  if (cell.size() <= 0x80) [[likely]]
    return std::string_view(cell.data() + 1, cell.size() - 1);
  return ByteReader(cell).ReadLengthPrefixed();
};

constexpr auto kParseNumber = [](std::string_view cell) { return LoadValue<double>(cell.data()); };

}  // namespace

Status BlockColumns::OpenBlock(std::string_view block, const RowBounds& bounds) {
  row_count_ = bounds.row_count;
  decoded_column_mask_ = 0;
  return decoder_.OpenColumns(block, bounds);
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

bool BlockColumns::LoadRuns() {
  if (MarkAsDecoded(kRunColumn)) status_.Update(decoder_.LoadRuns());
  return status_.ok();
}

StringColumn BlockColumns::ReadShipmentIds() {
  if (MarkAsDecoded(kShipmentIdColumn)) {
    shipment_ids_.assign(1, {});
    run_indexes_.assign(row_count_, 0);
    for (const ShipmentRun& run :
         LoadRuns() ? decoder_.GetRuns() : std::span<const ShipmentRun>()) {
      std::fill(&run_indexes_[run.begin], run_indexes_.data() + run.end, shipment_ids_.size());
      shipment_ids_.push_back(run.shipment_id);
    }
  }
  return {shipment_ids_, run_indexes_};
}

void BlockColumns::ReportMalformedColumn(size_t column) {
  status_.Update(
      MakeCorruptionError("column {} of a block of {} rows is malformed", column, row_count_));
}

const Dictionary* BlockColumns::LoadDictionary(size_t column) {
  if (decoder_.GetLayout() == PayloadLayout::kRows || !IsDictionaryColumn(column)) return nullptr;
  const Dictionary* const dictionary = decoder_.LoadDictionary(column);
  if (dictionary == nullptr) ReportMalformedColumn(column);
  return dictionary;
}

StringColumn BlockColumns::ReadCells(size_t column) {
  std::vector<std::string_view>& strings = strings_[column];
  std::vector<uint16_t>& codes = codes_[column];
  if (MarkAsDecoded(column)) {
    if (const Dictionary* const dictionary = LoadDictionary(column)) {
      codes.assign(dictionary->codes.begin(), dictionary->codes.end());
      strings.resize(dictionary->cells.size());
      strings[0] = {};
      std::transform(dictionary->cells.begin() + 1, dictionary->cells.end(), strings.begin() + 1,
                     kParseString);
    } else {
      codes.clear();
      DecodeColumn(column, std::string_view(), kParseString, strings);
    }
  }
  return {strings, codes.empty() ? std::span(kIdentityCodes).first(row_count_) : codes};
}

std::span<const double> BlockColumns::ReadNumbers(size_t field_index) {
  constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();
  const size_t column = kStringFieldNames.size() + field_index;
  std::vector<double>& numbers = numbers_[field_index];
  if (!MarkAsDecoded(column)) return numbers;
  if (const Dictionary* const dictionary = LoadDictionary(column)) {
    numbers.resize(row_count_);
    std::ranges::transform(dictionary->codes, numbers.begin(),
                           [cells = dictionary->cells.data()](uint8_t code) {
                             return code == 0 ? kAbsent : kParseNumber(cells[code]);
                           });
  } else {
    DecodeColumn(column, kAbsent, kParseNumber, numbers);
  }
  return numbers;
}

template <typename Value, typename Parser>
void BlockColumns::DecodeColumn(size_t column, Value absent_value, Parser parse,
                                std::vector<Value>& output) {
  output.assign(row_count_, absent_value);
  if (!status_.ok()) return;
  const StatusOr<std::string_view> payload = decoder_.LoadPayload();
  if (!payload.ok()) return status_.Update(payload.status());
  const auto store_cell = [parse, values = output.data()](size_t row_index, const char* cell,
                                                          size_t size) {
    values[row_index] = parse({cell, size});
  };
  const bool is_well_formed =
      decoder_.GetLayout() == PayloadLayout::kRows
          ? RowPayloadReader(*payload, row_count_).VisitColumn(column, row_count_, store_cell)
          : ColumnPayloadReader(*payload, row_count_).VisitColumn(column, row_count_, store_cell);
  if (!is_well_formed) ReportMalformedColumn(column);
}

void BlockColumns::VisitRows(const RowSelection& rows,
                             absl::FunctionRef<void(const StampedRow&)> visitor) {
  if (!LoadRuns()) return;
  status_.Update(decoder_.DecodeRows(rows.front(), rows.back() + 1, decoded_rows_));
  if (!status_.ok()) return;
  for (const uint16_t row_index : rows)
    visitor(decoded_rows_.rows[row_index - rows.front()].ResolveStamp(insert_stamp_));
}

}  // namespace waybill
