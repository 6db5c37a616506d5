// The CSV in which the command prints whole events, and which ingestion decodes to the same rows.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"

namespace waybill {

// The column that marks such a file. Its cell lists, separated by spaces, the known fields whose
// cells are literal: present even if empty, with any apostrophe, and not checked as ids.
inline constexpr std::string_view kCsvMarkerName = "waybill_csv_v1";
// In a marked file, the column that holds the extra fields as one JSON object.
inline constexpr std::string_view kCsvExtraFieldsName = "extra_fields";
// In a marker cell, it says that the row's control characters were replaced for a terminal.
inline constexpr std::string_view kCsvEscapedWord = "escaped";

// Whether a spreadsheet would run text. CSV output puts an apostrophe before such a cell.
bool IsFormula(std::string_view text);
// Whether cell is a formula after such an apostrophe.
bool IsEscapedFormula(std::string_view cell);

// Whether the marker must list the field kFieldNames[field_index] for value to be read back.
bool NeedsLiteralCell(size_t field_index, std::string_view value);
// Returns a bit for each index of kFieldNames that it lists. Fails if it has kCsvEscapedWord.
StatusOr<uint32_t> ParseMarkerCell(std::string_view marker_cell);

}  // namespace waybill
