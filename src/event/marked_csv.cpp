#include "event/marked_csv.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "event/event_parser.h"
#include "event/json_number.h"
#include "event/spreadsheet_damage.h"

namespace waybill {

bool IsFormula(std::string_view text) {
  // Some spreadsheets skip leading spaces.
  const size_t index = text.find_first_not_of(' ');
  return index != std::string_view::npos && text.find_first_of("=+-@\t\r\n") == index &&
         !ParseJsonNumber(text);
}

bool IsEscapedFormula(std::string_view cell) {
  return cell.starts_with('\'') && IsFormula(cell.substr(1));
}

bool NeedsLiteralCell(size_t field_index, std::string_view value) {
  return value.empty() || IsEscapedFormula(value) ||
         (IsIdField(field_index) && !IsFormula(value) && !CheckIdSpelling(value).ok());
}

bool IsLiteralCell(std::string_view marker_cell, std::string_view field_name) {
  const auto names = absl::StrSplit(absl::string_view(marker_cell.data(), marker_cell.size()), ' ');
  return std::find(names.begin(), names.end(),
                   absl::string_view(field_name.data(), field_name.size())) != names.end();
}

}  // namespace waybill
