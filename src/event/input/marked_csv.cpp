#include "event/input/marked_csv.h"

#include <absl/strings/str_split.h>

#include "event/event_parser.h"
#include "event/input/spreadsheet_damage.h"
#include "event/json_number.h"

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

StatusOr<uint32_t> ParseMarkerCell(std::string_view marker_cell) {
  uint32_t literal_mask = 0;
  for (const absl::string_view piece :
       absl::StrSplit(absl::string_view(marker_cell.data(), marker_cell.size()), ' ')) {
    const std::string_view word(piece.data(), piece.size());
    if (word == kCsvEscapedWord) {
      return absl::InvalidArgumentError(
          "the row was printed to a terminal, which replaces its control characters; print the "
          "CSV to a file or a pipe, without ssh -t or docker -t");
    }
    if (const size_t index = FindEventField(word); index != kExtraFieldIndex) {
      literal_mask |= 1U << index;
    }
  }
  return literal_mask;
}

}  // namespace waybill
