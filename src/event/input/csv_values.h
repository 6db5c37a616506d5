// The numbers of CSV cells, which spreadsheets spell in their own ways.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "event/input/csv_header.h"

namespace waybill {

// What the comma and the point in a number mean.
enum class DecimalMark : uint8_t {
  kUnstated,      // Either is the decimal mark, and an error where it could group thousands.
  kAssumedPoint,  // The same, but a point is always the decimal mark.
  kPoint,         // With a stated mark, the other one groups thousands.
  kComma,
};

// Returns the mark of a file, for the one that the request states or kUnstated.
DecimalMark SelectDecimalMark(const CsvHeader& header, DecimalMark stated_mark);

// Accepts a sign, digits, one decimal mark and an exponent. field_index refers to kFieldNames.
Status ParseCsvNumber(std::string_view text, size_t field_index, DecimalMark mark, double& number);

// An extra field keeps its text, which queries read as JSON. Fails for a cell such as 1.250 if the
// point may group thousands in this file. mark is the result of SelectDecimalMark.
Status CheckExtraCell(std::string_view cell, DecimalMark mark);

// Finds a file that contradicts DecimalMark::kAssumedPoint: it has both 1.250 and "12,5".
class AssumedPointCheck {
 public:
  // Whether the rows of such a file need the check.
  static bool IsNeeded(const CsvHeader& header, DecimalMark stated_mark);

  // Ignores a row without a cell for each column.
  Status AddRow(const CsvHeader& header, std::span<const std::string_view> cells);
  bool HasAmbiguousPoint() const { return !ambiguous_cell_.empty(); }
  bool HasDecimalComma() const { return !decimal_comma_cell_.empty(); }
  bool HasFailed() const { return HasAmbiguousPoint() && HasDecimalComma(); }

 private:
  std::string ambiguous_name_;
  std::string ambiguous_cell_;
  std::string decimal_comma_cell_;
};

}  // namespace waybill
