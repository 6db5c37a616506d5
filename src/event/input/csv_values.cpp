#include "event/input/csv_values.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>

#include "event/event_parser.h"
#include "event/input/spreadsheet_damage.h"
#include "event/json_number.h"
#include "event/json_text.h"

namespace waybill {
namespace {

// The only number that can reach 1,000. The others are coordinates.
constexpr size_t kWeightIndex = GetFieldIndex("weight_kg");
constexpr std::string_view kDecimalMarkAdvice =
    "state the decimal mark with decimal_comma=true (--decimal-comma) or decimal_comma=false "
    "(--decimal-point)";

std::string_view RemoveSign(std::string_view text) {
  return text.substr(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
}

// Whether text has the form of 1,234, with the given mark.
bool CouldGroupThousands(std::string_view text, size_t field_index, std::string_view mark) {
  return field_index == kWeightIndex && CountThousandsSeparators(RemoveSign(text), mark) == 1;
}

// Whether queries would read text as a fraction, although its point may group thousands.
bool IsAmbiguousExtraCell(std::string_view text) {
  return CountThousandsSeparators(text.substr(text.starts_with('-') ? 1 : 0), ".") == 1;
}

std::optional<double> ParseMagnitude(std::string_view text) {
  std::string magnitude(text);
  std::ranges::replace(magnitude, ',', '.');
  if (const auto number = ParseJsonDouble(magnitude); number && magnitude[0] != '-') return number;
  // from_chars would also take a second sign, "inf" and "nan".
  if (!absl::ascii_isdigit(magnitude[0]) && magnitude[0] != '.') return std::nullopt;
  double number = 0;
  const char* const end = magnitude.data() + magnitude.size();
  const auto result = std::from_chars(magnitude.data(), end, number);
  return result.ec == std::errc() && result.ptr == end ? std::optional(number) : std::nullopt;
}

Status CheckUnambiguous(std::string_view text, size_t field_index, DecimalMark mark) {
  const bool has_comma = CouldGroupThousands(text, field_index, ",");
  if (!has_comma &&
      (mark == DecimalMark::kAssumedPoint || !CouldGroupThousands(text, field_index, "."))) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is ambiguous: the {} may be a decimal or a thousands separator; {}",
                   QuoteText(text), has_comma ? "comma" : "point", kDecimalMarkAdvice);
}

// mark is a stated one. Fails if the other mark occurs in any other way.
Status RemoveThousandsSeparators(std::string& magnitude, size_t field_index, DecimalMark mark) {
  const bool is_comma = mark == DecimalMark::kComma;
  const std::string_view separator = is_comma ? "." : ",";
  const size_t count = std::ranges::count(magnitude, separator[0]);
  if (count == 0) return OkStatus();
  const std::string integer = magnitude.substr(0, magnitude.find(is_comma ? ',' : '.'));
  if (field_index != kWeightIndex || CountThousandsSeparators(integer, separator) != count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has a {}, which is ambiguous with decimal_comma={}", QuoteText(magnitude),
                     is_comma ? "point" : "comma", is_comma);
  }
  std::erase(magnitude, separator[0]);
  return OkStatus();
}

}  // namespace

DecimalMark SelectDecimalMark(const CsvHeader& header, DecimalMark stated_mark) {
  // Where the comma is the decimal mark, files mostly have another delimiter.
  if (header.delimiter != ',') return stated_mark;
  // A marked file has points, also among files for which a comma is stated.
  const bool is_stated = header.marker_index ? stated_mark == DecimalMark::kPoint
                                             : stated_mark != DecimalMark::kUnstated;
  return is_stated ? stated_mark : DecimalMark::kAssumedPoint;
}

Status ParseCsvNumber(std::string_view text, size_t field_index, DecimalMark mark, double& number) {
  const bool is_stated = mark == DecimalMark::kPoint || mark == DecimalMark::kComma;
  if (!is_stated) RETURN_IF_ERROR(CheckUnambiguous(text, field_index, mark));
  if (const auto parsed = ParseJsonDouble(text); parsed && mark != DecimalMark::kComma) {
    number = *parsed;
    return OkStatus();
  }
  std::string magnitude(RemoveSign(text));
  if (is_stated) RETURN_IF_ERROR(RemoveThousandsSeparators(magnitude, field_index, mark));
  const std::optional<double> parsed = ParseMagnitude(magnitude);
  if (!parsed) {
    return MakeError(StatusCode::kInvalidArgument,
                     "expected a number within the range of a double, such as -1234.5, without "
                     "units, and with thousands separators only if decimal_comma is set, got {}",
                     QuoteText(text));
  }
  number = text.starts_with('-') ? -*parsed : *parsed;
  return OkStatus();
}

Status CheckExtraCell(std::string_view cell, DecimalMark mark) {
  const bool may_have_decimal_comma = mark == DecimalMark::kComma || mark == DecimalMark::kUnstated;
  if (!may_have_decimal_comma || !IsAmbiguousExtraCell(cell)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is ambiguous: an extra field keeps its text, and queries read the point as "
                   "a decimal mark; remove it if it groups thousands, and otherwise {}",
                   QuoteText(cell),
                   mark == DecimalMark::kComma ? "send the event as JSON"
                                               : "set decimal_comma=false (--decimal-point)");
}

bool AssumedPointCheck::IsNeeded(const CsvHeader& header, DecimalMark stated_mark) {
  return SelectDecimalMark(header, stated_mark) == DecimalMark::kAssumedPoint;
}

Status AssumedPointCheck::AddRow(const CsvHeader& header, std::span<const std::string_view> cells) {
  if (cells.size() != header.columns.size()) return OkStatus();
  for (const CsvColumn& column : header.columns) {
    const size_t index = column.field_index;
    if (index < kFirstNumberIndex) continue;
    const std::string_view cell = cells[column.cell_index];
    const bool is_extra = index == kExtraFieldIndex;
    if (is_extra ? IsAmbiguousExtraCell(cell) : CouldGroupThousands(cell, index, ".")) {
      ambiguous_name_ = column.name;
      ambiguous_cell_ = cell;
    }
    if (is_extra) continue;
    if (double number = 0; cell.find(',') != std::string_view::npos &&
                           !CouldGroupThousands(cell, index, ",") &&
                           ParseCsvNumber(cell, index, DecimalMark::kComma, number).ok()) {
      decimal_comma_cell_ = cell;
    }
  }
  if (!HasFailed()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "field {}: {} is ambiguous, because the file also has the decimal "
                   "comma of {}; {}",
                   QuoteText(ambiguous_name_), QuoteText(ambiguous_cell_),
                   QuoteText(decimal_comma_cell_), kDecimalMarkAdvice);
}

}  // namespace waybill
