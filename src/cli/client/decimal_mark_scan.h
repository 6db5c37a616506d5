#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cli/client/input_dialect.h"
#include "event/input/record_reader.h"

namespace waybill {

// Applies AssumedPointCheck to an input ahead of its batches, so that a weight such as 1.250 is not
// saved before a later batch shows a decimal comma.
class DecimalMarkScan {
 public:
  explicit DecimalMarkScan(const InputDialect& dialect);

  // bytes are uncompressed. is_last says that none follow them.
  void AddBytes(std::string_view bytes, bool is_last);
  // The rest of the input is unreadable, so an ambiguous cell fails with cause.
  void AbortScan(const Status& cause);

  // The line of a last row without a line end, if the result of the scan relies on its being last.
  std::optional<uint64_t> GetUnterminatedLine() const { return unterminated_line_; }
  // Whether a later row can still show that the added row at line would be misread.
  bool IsUndecided(uint64_t line) const { return reader_ && DependsOnMark(line); }
  // Fails if the row at line would be misread, or the scan has ended before it could tell.
  Status CheckLine(uint64_t line) const { return DependsOnMark(line) ? status_ : OkStatus(); }
  // Returns the first row with a decimal comma and its line end, if it starts before line. A file
  // with the rows from line on needs it too, or a cell such as 1.250 would be a fraction there.
  std::string_view GetDecimalCommaRow(uint64_t line) const {
    return decimal_comma_line_ < line ? decimal_comma_row_ : std::string_view();
  }

 private:
  // The rows after an ambiguous one wait too, to keep the order of the input.
  bool DependsOnMark(uint64_t line) const { return ambiguous_line_ && line >= *ambiguous_line_; }
  // Returns whether the scan continues.
  bool CheckDecodedRecords();

  bool is_followed_;
  std::optional<RecordReader> reader_;  // Until the scan ends.
  AssumedPointCheck check_;
  std::optional<uint64_t> ambiguous_line_;  // The first one.
  std::optional<uint64_t> unterminated_line_;
  uint64_t decimal_comma_line_ = 0;
  std::string decimal_comma_row_;
  Status status_;
};

}  // namespace waybill
