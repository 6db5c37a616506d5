#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

struct CsvColumn {
  size_t cell_index = 0;
  size_t field_index = 0;  // As FindEventField returns it.
  std::string name;        // Empty for a column that must have no values.

  bool operator==(const CsvColumn&) const = default;
};

// The columns that a mapping reads instead of shipment_id and event_time.
struct CsvKeyNames {
  std::string id;
  std::string time;
};

struct CsvHeader {
  char delimiter = ',';
  // In the order of their names, which is about how a row stores extra fields.
  std::vector<CsvColumn> columns;
  size_t time_index = 0;               // The cell of event_time.
  std::optional<size_t> marker_index;  // The cell of the column kCsvMarkerName.
  std::optional<CsvKeyNames> key_names;
  std::string text;
  uint64_t line_count = 1;  // Of text.

  // Returns lines that give this header when they start an input.
  std::string FormatLines() const { return fmt::format("sep={}\n{}\n", delimiter, text); }
  uint64_t GetFormattedLineCount() const { return 1 + line_count; }
};

// Returns the delimiter that a line such as "sep=;" declares for Excel, or nothing for other text.
StatusOr<std::optional<char>> ParseDelimiterLine(std::string_view text);

// Without a declared delimiter, uses the one of kCsvDelimiters that yields the required columns.
// With key_names, those are required, and every name keeps its spelling.
StatusOr<CsvHeader> ParseCsvHeader(std::string_view text, std::optional<char> declared_delimiter,
                                   const std::optional<CsvKeyNames>& key_names = std::nullopt);

// Whether cell has a valid time, if a time zone is given.
bool IsTimeCell(std::string_view cell);

// Fails if the malformed row text contains a header, as when a file without a final line end is
// concatenated with another.
Status CheckNoAppendedHeader(std::string_view text, const CsvHeader& header);

// Concatenated files have a header each. Returns whether the row text is one, and fails if its
// columns differ from those of header, since the next rows would then fill the wrong fields.
// cells are those of text, or those before a misplaced quote.
StatusOr<bool> IsRepeatedHeader(std::string_view text, std::span<const std::string_view> cells,
                                const CsvHeader& header);

}  // namespace waybill
