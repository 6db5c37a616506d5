#include "query/known_field_fallback.h"

#include <algorithm>
#include <cmath>

#include "query/json_cell.h"

namespace waybill {

template <typename Predicate>
bool KnownFieldFallback::FindCells(ColumnBatch& batch, const RowSelection& rows,
                                   Predicate lacks_field) {
  if (std::none_of(rows.begin(), rows.end(), lacks_field)) return false;
  found_cells_.clear();
  const StringColumn members = batch.ReadExtraFields();
  for (const uint16_t row_index : rows) {
    if (!members.GetValue(row_index).empty() && lacks_field(row_index) &&
        FindPathValues(members.GetValue(row_index), quoted_name_, LetterCase::kAny, values_)) {
      found_cells_.push_back({row_index, values_.cells[0]});
    }
  }
  return !found_cells_.empty();
}

StringColumn KnownFieldFallback::FillStrings(ColumnBatch& batch, const RowSelection& rows,
                                             StringColumn column) {
  unconverted_rows_.clear();
  if (std::ranges::none_of(column.dictionary, [](auto value) { return IsAbsent(value); }) ||
      !FindCells(batch, rows, [&](size_t index) { return IsAbsent(column.GetValue(index)); })) {
    return column;
  }
  strings_.assign(rows.back() + 1, {});
  codes_.resize(rows.back() + 1);
  for (const uint16_t row_index : rows) {
    strings_[row_index] = column.GetValue(row_index);
    codes_[row_index] = row_index;
  }
  unescaped_strings_.clear();
  for (const auto& [row_index, cell] : found_cells_) {
    if (GetJsonType(cell) == JsonType::kString) {
      strings_[row_index] = UnquoteString(cell, unescaped_strings_.emplace_back());
    } else if (GetJsonType(cell) == JsonType::kNumber) {
      strings_[row_index] = cell;
    } else {
      unconverted_rows_.push_back(row_index);
    }
  }
  return {strings_, codes_};
}

std::span<const double> KnownFieldFallback::FillNumbers(ColumnBatch& batch,
                                                        const RowSelection& rows,
                                                        std::span<const double> numbers) {
  skipped_numbers_.clear();
  unconverted_rows_.clear();
  // Unlike a search, the count is vectorized.
  if (std::ranges::count_if(numbers, [](double number) { return std::isnan(number); }) == 0 ||
      !FindCells(batch, rows, [&](size_t index) { return std::isnan(numbers[index]); })) {
    return numbers;
  }
  numbers_.assign(numbers.begin(), numbers.end());
  for (const auto& [row_index, cell] : found_cells_) {
    const auto number = ParseJsonDouble(cell.starts_with('"') ? GetJsonContents(cell) : cell);
    if (number) numbers_[row_index] = *number;
    if (!number) unconverted_rows_.push_back(row_index);
    if (!number && IsTextWithDigit(cell)) skipped_numbers_.push_back({row_index, cell});
  }
  return numbers_;
}

}  // namespace waybill
