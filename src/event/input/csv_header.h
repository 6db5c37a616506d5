#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "event/input/record_layout.h"

namespace waybill {

struct CsvColumn {
  size_t cell_index = 0;
  size_t field_index = 0;  // As FindEventField returns it.
  std::string name;        // Empty for a column that must have no values.

  bool operator==(const CsvColumn&) const = default;
};

struct CsvHeader {
  char delimiter = ',';
  // In the order of their names, which is about how a row stores extra fields.
  std::vector<CsvColumn> columns;
  std::vector<std::string> normalized_names;  // Sorted results of NormalizeFieldName.
  size_t id_index = 0;                        // The cell of the first required column.
  // The cells of layout->time_columns. A column that the header lacks has columns.size().
  std::vector<size_t> time_indexes;
  std::optional<size_t> marker_index;  // The cell of the column kCsvMarkerName.
  SharedRecordLayout layout;
  std::string text;
  uint64_t line_count = 1;  // Of text.

  // Returns lines that give this header when they start an input.
  std::string FormatLines() const { return fmt::format("sep={}\n{}\n", delimiter, text); }
  uint64_t GetFormattedLineCount() const { return 1 + line_count; }
  // Whether a row with these cells, which may be too few, has a valid time.
  bool HasValidTime(std::span<const std::string_view> cells) const;
};

// Returns the delimiter that a line such as "sep=;" declares for Excel, or nothing for other text.
StatusOr<std::optional<char>> ParseDelimiterLine(std::string_view text);

// Without a declared delimiter, uses the one of kCsvDelimiters that yields the required columns.
StatusOr<CsvHeader> ParseCsvHeader(std::string_view text, std::optional<char> declared_delimiter,
                                   const SharedRecordLayout& layout);

// Fails if a column without a name has a value, as in a row that an unquoted delimiter has shifted.
Status CheckUnnamedCell(const CsvColumn& column, std::string_view cell);

// Earlier releases stored the byte order mark of an appended file in the first cell, so removing it
// would store a resent row twice. Returns that cell's column, or null.
const CsvColumn* FindColumnWithByteOrderMark(std::string_view row_text, const CsvHeader& header);
Status MakeByteOrderMarkError(const CsvColumn& column);

// Fails if the malformed row text contains a header, as when a file without a final line end is
// concatenated with another.
Status CheckNoAppendedHeader(std::string_view text, const CsvHeader& header);

// Concatenated files have a header each. Returns whether the row text is one, and fails if its
// columns differ from those of header, since the next rows would then fill the wrong fields.
// cells are those of text, or those before a misplaced quote.
StatusOr<bool> IsRepeatedHeader(std::string_view text, std::span<const std::string_view> cells,
                                const CsvHeader& header);

}  // namespace waybill
