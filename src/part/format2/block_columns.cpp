#include "part/format2/block_columns.h"

#include <algorithm>
#include <limits>

namespace waybill {
namespace {

constexpr double kAbsentNumber = std::numeric_limits<double>::quiet_NaN();

template <typename Value>
std::span<const Value> GetZeros(size_t count) {
  static constexpr std::array<Value, kMaxBlockRows> kZeros{};
  return std::span(kZeros).first(count);
}

}  // namespace

Status Format2Columns::OpenBlock(BlockBytes& bytes, const RowBounds& bounds,
                                 const PartDictionary* dictionary) {
  bytes_ = &bytes;
  dictionary_ = dictionary;
  decoded_ = {};
  ASSIGN_OR_RETURN(const std::string_view prefix, bytes.LoadPrefix(0));
  return reader_.OpenBlock(prefix, 0, bounds.row_count, dictionary);
}

Status Format2Columns::LoadColumn(ColumnId column) {
  const size_t column_index = std::ranges::find(kStoredColumns, column) - kStoredColumns.begin();
  const size_t prefix_index =
      std::ranges::upper_bound(kPrefixColumnCounts, column_index) - kPrefixColumnCounts.begin();
  ASSIGN_OR_RETURN(const std::string_view prefix, bytes_->LoadPrefix(prefix_index));
  return reader_.ExtendPrefix(prefix, prefix_index);
}

template <typename Value>
IndexedValues<Value> Format2Columns::UnwrapValues(const StatusOr<IndexedValues<Value>>& values) {
  if (values.ok()) return *values;
  UpdateStatus(values.status());
  static constexpr Value kDefaultValue{};
  return {{&kDefaultValue, 1}, GetZeros<uint16_t>(reader_.GetRowCount())};
}

std::span<const int64_t> Format2Columns::ReadTimes() {
  if (decoded_.times.empty()) {
    const Status status = LoadColumn(kTimeColumn);
    const auto times = status.ok() ? reader_.ReadTimes(GetAllRows()) : status;
    UpdateStatus(times.status());
    decoded_.times = times.value_or(GetZeros<int64_t>(reader_.GetRowCount()));
  }
  return decoded_.times;
}

StringColumn Format2Columns::ReadColumn(ColumnId column) {
  StringColumn& strings = decoded_.strings[column];
  if (strings.codes.empty()) {
    const Status status = LoadColumn(column);
    const auto [values, indexes] = UnwrapValues<std::string_view>(
        status.ok() ? reader_.ReadStrings(column, GetAllRows()) : status);
    strings = {values, indexes};
  }
  return strings;
}

IndexedValues<Location> Format2Columns::ReadLocations() {
  if (decoded_.locations.indexes.empty()) {
    const Status status = LoadColumn(kLocationColumn);
    decoded_.locations =
        UnwrapValues<Location>(status.ok() ? reader_.ReadLocations(GetAllRows()) : status);
  }
  return decoded_.locations;
}

StringColumn Format2Columns::ReadStrings(size_t field_index) {
  const ColumnId column = kStringFieldColumns[field_index];
  if (column != kLocationColumn) return ReadColumn(column);
  const size_t index = field_index - Location::kFirstStringField;
  StringColumn& strings = decoded_.location_strings[index];
  if (strings.codes.empty()) {
    const auto [locations, indexes] = ReadLocations();
    std::string_view* const values = location_buffers_[index].Reserve(locations.size());
    std::ranges::transform(locations, values,
                           [index](const Location& location) { return location.strings[index]; });
    strings = {{values, locations.size()}, indexes};
  }
  return strings;
}

bool Format2Columns::MayContainString(size_t field_index, std::string_view value) {
  const ColumnId column = kStringFieldColumns[field_index];
  // The test would overwrite the buffers of a decoded column.
  if (!kStringColumnTraits[column].has_suffixes || !decoded_.strings[column].codes.empty())
    return true;
  UpdateStatus(LoadColumn(column));
  return !GetStatus().ok() || reader_.MayContainString(column, value);
}

std::span<const double> Format2Columns::ReadNumbers(size_t field_index) {
  if (!decoded_.numbers[field_index].empty()) return decoded_.numbers[field_index];
  const Status status = LoadColumn(GetNumberColumn(field_index));
  const auto values = UnwrapValues<std::optional<double>>(
      status.ok() ? reader_.ReadNumbers(field_index, GetAllRows()) : status);
  const std::span numbers(number_buffers_[field_index].Reserve(reader_.GetRowCount()),
                          reader_.GetRowCount());
  for (size_t row = 0; row < numbers.size(); ++row)
    numbers[row] = values.GetValue(row).value_or(kAbsentNumber);
  if (field_index < Location::kCoordinateCount) CopyLocationCoordinates(field_index, numbers);
  return decoded_.numbers[field_index] = numbers;
}

void Format2Columns::CopyLocationCoordinates(size_t field_index, std::span<double> numbers) {
  const IndexedValues<Location> locations = ReadLocations();
  for (size_t row = 0; row < numbers.size(); ++row) {
    const Location& location = locations.GetValue(row);
    const std::string_view bytes = location.coordinate_bytes;
    if (bytes.empty()) continue;
    const bool is_present = (location.presence_mask & GetNumberFieldBit(field_index)) != 0;
    const size_t offset = field_index == 0 ? 0 : bytes.size() - sizeof(double);
    numbers[row] = is_present ? LoadValue<double>(bytes.data() + offset) : kAbsentNumber;
  }
}

StatusOr<BlockDecoder*> Format2Columns::OpenDecoder() {
  ASSIGN_OR_RETURN(const std::string_view block, bytes_->LoadPrefix(kBlockPrefixCount));
  RETURN_IF_ERROR(row_decoder_.OpenBlock(block, {.row_count = reader_.GetRowCount()}, dictionary_));
  return &row_decoder_;
}

}  // namespace waybill
