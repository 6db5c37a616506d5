#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

inline constexpr std::string_view kCsvDelimiters = ",;\t|";
// As in Excel.
inline constexpr size_t kMaxCsvColumnCount = 16'384;

// Padding surrounds a cell, and is not part of its value.
constexpr bool IsCsvPadding(char character, char delimiter) {
  return (character == ' ' || character == '\t') && character != delimiter;
}

// The cells of one CSV row. Reuse one for many rows.
class CsvCells {
 public:
  // Fails if a quoted cell does not end at a delimiter. The cells borrow from text and this object.
  Status SplitCells(std::string_view text, char delimiter);
  // The same for CsvEscapes::kBackslash, in which a quote is text. Fails at an unknown escape.
  Status SplitEscapedCells(std::string_view text, char delimiter);
  // Applies CheckNoEscapes to the unquoted cells of the last SplitCells, which had these arguments.
  Status CheckUnquotedCells(std::string_view text, char delimiter) const;

  // At most kMaxCsvColumnCount of them, without quotes and padding.
  std::span<const std::string_view> GetCells() const { return cells_; }
  size_t GetCellCount() const { return cell_count_; }
  size_t GetMemorySize() const {
    return cells_.capacity() * sizeof(std::string_view) + unescaped_cells_.capacity();
  }

 private:
  // offset is at the opening quote, and moves to the end of the cell.
  Status ReadQuotedCell(std::string_view text, char delimiter, size_t& offset,
                        std::string_view& cell);

  std::vector<std::string_view> cells_;
  size_t cell_count_ = 0;
  std::string unescaped_cells_;  // Is not reallocated within a row, so that views stay valid.
};

}  // namespace waybill
