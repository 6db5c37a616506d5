#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "part/column_batch.h"
#include "query/field_path.h"

namespace waybill {

struct RowCell {
  uint16_t row_index = 0;
  std::string_view cell;
};

// Gives the rows that lack a known field the value of an extra field with its name in another
// letter case, as JSON input with "Status" is stored. It reads the extra fields only if one of the
// given rows lacks the field. A result is valid until the next call, and only for those rows.
class KnownFieldFallback {
 public:
  explicit KnownFieldFallback(std::string quoted_name) : quoted_name_(std::move(quoted_name)) {}

  // Takes a string, or the text of a number.
  StringColumn FillStrings(ColumnBatch& batch, const RowSelection& rows, StringColumn column);
  // Takes a number, or a string that spells one.
  std::span<const double> FillNumbers(ColumnBatch& batch, const RowSelection& rows,
                                      std::span<const double> numbers);
  // The cells that the last FillNumbers has skipped although IsTextWithDigit accepts them.
  std::span<const RowCell> GetSkippedNumbers() const { return skipped_numbers_; }
  // The ascending rows that are absent in the last result although they have a value, whose type
  // the known field cannot hold.
  std::span<const uint16_t> GetUnconvertedRows() const { return unconverted_rows_; }

 private:
  // Sets found_cells_, and returns whether there is one.
  template <typename Predicate>
  bool FindCells(ColumnBatch& batch, const RowSelection& rows, Predicate lacks_field);

  std::string quoted_name_;
  PathValues values_;
  std::vector<RowCell> found_cells_;
  std::deque<std::string> unescaped_strings_;  // Its elements never move.
  std::vector<std::string_view> strings_;
  std::vector<uint16_t> codes_;
  std::vector<double> numbers_;
  std::vector<RowCell> skipped_numbers_;
  std::vector<uint16_t> unconverted_rows_;
};

}  // namespace waybill
