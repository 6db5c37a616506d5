#include "part/format1/block_columns.h"

#include <algorithm>
#include <limits>

namespace waybill {
namespace {

// Each takes a cell whose size MeasureCell has checked.

constexpr auto kParseString = [](std::string_view cell) {
  if (cell.size() <= 0x80) [[likely]]
    return std::string_view(cell.data() + 1, cell.size() - 1);
  return ByteReader(cell).ReadLengthPrefixed();
};

constexpr auto kParseNumber = [](std::string_view cell) { return LoadValue<double>(cell.data()); };

}  // namespace

Status Format1Columns::OpenBlock(BlockBytes& bytes, const RowBounds& bounds,
                                 const PartDictionary* /*dictionary*/) {
  ASSIGN_OR_RETURN(const std::string_view block, bytes.LoadPrefix(kBlockPrefixCount));
  row_count_ = bounds.row_count;
  decoded_column_mask_ = 0;
  return decoder_.OpenColumns(block, bounds);
}

bool Format1Columns::MarkAsDecoded(size_t column) {
  const uint32_t bit = 1U << column;
  return (std::exchange(decoded_column_mask_, decoded_column_mask_ | bit) & bit) == 0;
}

std::span<const int64_t> Format1Columns::ReadTimes() {
  if (MarkAsDecoded(kTimeColumn)) times_ = decoder_.DecodeTimes(0, row_count_);
  return times_;
}

bool Format1Columns::LoadRuns() {
  if (MarkAsDecoded(kRunColumn)) UpdateStatus(decoder_.LoadRuns());
  return GetStatus().ok();
}

StringColumn Format1Columns::ReadShipmentIds() {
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

void Format1Columns::ReportMalformedColumn(size_t column) {
  UpdateStatus(
      MakeCorruptionError("column {} of a block of {} rows is malformed", column, row_count_));
}

const Dictionary* Format1Columns::LoadDictionary(size_t column) {
  if (decoder_.GetLayout() == PayloadLayout::kRows || !IsDictionaryColumn(column)) return nullptr;
  const Dictionary* const dictionary = decoder_.LoadDictionary(column);
  if (dictionary == nullptr) ReportMalformedColumn(column);
  return dictionary;
}

StringColumn Format1Columns::ReadCells(size_t column) {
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
  return {strings, codes.empty() ? std::span(kAscendingIndexes).first(row_count_) : codes};
}

std::span<const double> Format1Columns::ReadNumbers(size_t field_index) {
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
void Format1Columns::DecodeColumn(size_t column, Value absent_value, Parser parse,
                                  std::vector<Value>& output) {
  output.assign(row_count_, absent_value);
  if (!GetStatus().ok()) return;
  const StatusOr<std::string_view> payload = decoder_.LoadPayload();
  if (!payload.ok()) return UpdateStatus(payload.status());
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

StatusOr<BlockDecoder*> Format1Columns::OpenDecoder() {
  if (!LoadRuns()) return GetStatus();
  return &decoder_;
}

}  // namespace waybill
