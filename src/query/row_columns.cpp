#include "query/row_columns.h"

#include <cmath>
#include <functional>
#include <string>

namespace waybill {

void RowColumns::AddRow(const RowFields& fields) {
  WAYBILL_CHECK(!IsFull());
  codes_.push_back(uint16_t(rows_.size()));
  rows_.push_back(fields);
}

void RowColumns::ClearRows() {
  rows_.clear();
  codes_.clear();
  times_.clear();
  shipment_ids_.clear();
  for (auto& column : strings_) column.clear();
  for (auto& column : numbers_) column.clear();
  extra_fields_.clear();
}

template <typename Value, typename ValueGetter>
std::span<const Value> RowColumns::FillColumn(std::vector<Value>& column, ValueGetter get_value) {
  while (column.size() < rows_.size()) {
    column.push_back(std::invoke(get_value, rows_[column.size()]));
  }
  return column;
}

std::span<const int64_t> RowColumns::ReadTimes() { return FillColumn(times_, &RowFields::time_us); }

StringColumn RowColumns::ReadShipmentIds() {
  return {FillColumn(shipment_ids_, &RowFields::shipment_id), codes_};
}

StringColumn RowColumns::ReadStrings(size_t field_index) {
  const auto get_string = [field_index](const RowFields& row) {
    return row.presence_mask & GetStringFieldBit(field_index) ? row.strings[field_index]
                                                              : std::string_view();
  };
  return {FillColumn(strings_[field_index], get_string), codes_};
}

std::span<const double> RowColumns::ReadNumbers(size_t field_index) {
  return FillColumn(numbers_[field_index], [field_index](const RowFields& row) {
    return row.presence_mask & GetNumberFieldBit(field_index) ? row.numbers[field_index] : NAN;
  });
}

StringColumn RowColumns::ReadExtraFields() {
  return {FillColumn(extra_fields_, &RowFields::extra_fields), codes_};
}

void RowColumns::VisitRows(const RowSelection& rows,
                           absl::FunctionRef<void(const StampedRow&)> visitor) {
  std::string bytes;
  for (const uint16_t row_index : rows) {
    bytes.clear();
    AppendRow(rows_[row_index], bytes);
    visitor({RowView(bytes.data())});
  }
}

}  // namespace waybill
