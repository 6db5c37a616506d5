#include "event/input/csv_header.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "event/byte_search.h"
#include "event/event_parser.h"
#include "event/input/csv_cells.h"
#include "event/input/marked_csv.h"
#include "event/input/spreadsheet_damage.h"
#include "event/utf8.h"

namespace waybill {
namespace {

CsvHeader MakeHeader(const CsvCells& row, std::string_view text, char delimiter,
                     const SharedRecordLayout& layout) {
  CsvHeader header{.delimiter = delimiter, .layout = layout, .text = std::string(text)};
  for (std::string_view name : row.GetCells()) {
    name = TrimTrailingWhitespace(name);
    while (name.starts_with(' ')) name.remove_prefix(1);
    const size_t field_index =
        layout->is_native ? FindEventFieldInAnySpelling(name) : kExtraFieldIndex;
    header.columns.push_back(
        {.cell_index = header.columns.size(),
         .field_index = field_index,
         .name = std::string(field_index == kExtraFieldIndex ? name : kFieldNames[field_index])});
  }
  return header;
}

// Capitals in a required name show that the header's letter case is a matter of style, so the extra
// fields then get the same names as from a header in lower case.
void NormalizeExtraNames(const CsvCells& row, std::vector<CsvColumn>& columns) {
  const bool is_capitalized = std::ranges::any_of(columns, [&](const CsvColumn& column) {
    return column.field_index < kFirstStringIndex &&
           std::ranges::any_of(row.GetCells()[column.cell_index], absl::ascii_isupper);
  });
  if (!is_capitalized) return;
  for (CsvColumn& column : columns) absl::AsciiStrToLower(&column.name);
}

// Returns the number of columns if none has that name.
size_t FindCellIndex(const CsvHeader& header, const std::string& name) {
  const auto column = std::ranges::find(header.columns, name, &CsvColumn::name);
  return column == header.columns.end() ? header.columns.size() : column->cell_index;
}

// A longer number is more likely an id that has lost its name.
bool IsRowNumber(std::string_view cell) {
  constexpr size_t kMaxDigitCount = 9;
  return cell.size() <= kMaxDigitCount && (cell == "0" || !cell.starts_with('0')) &&
         std::ranges::all_of(cell, absl::ascii_isdigit);
}

// The name as it appears on a screen.
std::string GetVisibleName(std::string_view name) {
  return absl::StrReplaceAll(std::string(TrimInvisibleCharacters(name)), {{"\u00a0", " "}});
}

// Earlier releases stored such names as they are, so repairing one would store a resent row twice.
Status CheckColumnName(const CsvColumn& column) {
  std::string_view cause;
  if (column.name.find('\0') != std::string::npos) {
    cause = "a NUL byte; if the input is a tar archive, extract it first";
  } else if (RemoveByteOrderMark(column.name).size() < column.name.size()) {
    cause = "a byte order mark (U+FEFF) that does not start the input; remove it";
  } else if (column.field_index == kExtraFieldIndex &&
             FindEventFieldInAnySpelling(GetVisibleName(column.name)) != kExtraFieldIndex) {
    cause = "an invisible character, such as a no-break space, beside a known name; remove it";
  } else {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument, "column {} of the CSV header, {}, has {}",
                   column.cell_index + 1, QuoteText(column.name), cause);
}

Status SortColumns(std::vector<CsvColumn>& columns) {
  std::ranges::sort(columns, {}, [](const CsvColumn& column) {
    return std::tie(column.name, column.cell_index);
  });
  const auto named = std::ranges::find_if_not(columns, &std::string::empty, &CsvColumn::name);
  const auto duplicate = std::ranges::adjacent_find(named, columns.end(), {}, &CsvColumn::name);
  if (duplicate == columns.end()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "duplicate name in the CSV header: columns {} and {} are both {}",
                   duplicate[0].cell_index + 1, duplicate[1].cell_index + 1,
                   QuoteText(duplicate->name));
}

// header has the required columns, in the order of their cells.
Status IndexColumns(const CsvCells& row, CsvHeader& header) {
  const RecordLayout& layout = *header.layout;
  for (const CsvColumn& column : header.columns) {
    if (layout.is_native) RETURN_IF_ERROR(CheckColumnName(column));
    header.normalized_names.push_back(NormalizeFieldName(column.name));
  }
  std::ranges::sort(header.normalized_names);
  NormalizeExtraNames(row, header.columns);
  RETURN_IF_ERROR(SortColumns(header.columns));
  if (!layout.required_columns.empty()) {
    header.id_index = FindCellIndex(header, layout.required_columns.front());
  }
  for (const std::string& name : layout.time_columns) {
    header.time_indexes.push_back(FindCellIndex(header, name));
  }
  const auto marker = std::ranges::find(header.columns, kCsvMarkerName, &CsvColumn::name);
  if (marker != header.columns.end()) header.marker_index = marker->cell_index;
  return OkStatus();
}

// Whether cell is the name of a known field, or of one of header's columns, in any spelling.
bool IsColumnName(std::string_view cell, const CsvHeader& header) {
  if (cell.empty()) return false;
  const std::string name = NormalizeFieldName(cell);
  return FindEventField(name) != kExtraFieldIndex ||
         std::ranges::binary_search(header.normalized_names, name);
}

// Whether text has the required names between any delimiters. One of several may be joined to the
// last cell of a row.
bool HasRequiredNames(std::string_view text, const RecordLayout& layout) {
  const std::string normalized_text = NormalizeFieldName(text);
  const auto is_boundary = [&](size_t index) {
    return index >= normalized_text.size() ||
           std::string_view(",;\t|\"\r\n").find(normalized_text[index]) != std::string_view::npos;
  };
  bool has_whole_name = false;
  for (const std::string& column : layout.required_columns) {
    const std::string name = NormalizeFieldName(column);
    bool has_name = false;
    for (size_t index = normalized_text.find(name); index != std::string::npos;
         index = normalized_text.find(name, index + 1)) {
      // Padding has become underscores.
      if (!is_boundary(normalized_text.find_first_not_of('_', index + name.size()))) continue;
      has_name = true;
      has_whole_name |= index == 0 || is_boundary(normalized_text.find_last_not_of('_', index - 1));
    }
    if (!has_name) return false;
  }
  return has_whole_name;
}

// Another file's header may rename columns, and may have another encoding. One name suffices only
// without any digit in the row, since an invalid event may have a name as a value.
bool HasColumnNames(std::string_view text, std::span<const std::string_view> cells,
                    const CsvHeader& header) {
  if (cells.size() != header.columns.size() ||
      (!header.time_indexes.empty() && cells[header.time_indexes.front()].empty()))
    return false;
  const auto name_count = std::ranges::count_if(
      cells, [&](std::string_view cell) { return IsColumnName(cell, header); });
  return name_count >= (std::ranges::any_of(text, absl::ascii_isdigit) ? 2 : 1);
}

// Runs for every row, so it mostly decides by the digits of a year or of epoch milliseconds.
bool HasTime(std::span<const std::string_view> cells, const CsvHeader& header) {
  constexpr size_t kYearSize = 4;
  if (header.time_indexes.empty()) return false;
  const size_t index = header.time_indexes.front();
  const std::string_view cell = index < cells.size() ? cells[index] : "";
  return (cell.size() > kYearSize &&
          std::ranges::all_of(cell.substr(0, kYearSize), absl::ascii_isdigit)) ||
         header.HasValidTime(cells);
}

}  // namespace

bool CsvHeader::HasValidTime(std::span<const std::string_view> cells) const {
  absl::InlinedVector<std::string_view, 4> time_cells;
  for (const size_t index : time_indexes) {
    time_cells.push_back(index < std::min(cells.size(), columns.size()) ? cells[index] : "");
  }
  return !time_cells.empty() && layout->is_time({time_cells.data(), time_cells.size()});
}

StatusOr<std::optional<char>> ParseDelimiterLine(std::string_view text) {
  constexpr std::string_view kPrefix = "sep=";
  if (text.size() > 1 && text.starts_with('"') && text.ends_with('"')) {
    text = text.substr(1, text.size() - 2);
  }
  if (!absl::StartsWithIgnoreCase({text.data(), text.size()}, kPrefix.data())) return std::nullopt;
  const std::string_view value = text.substr(kPrefix.size());
  // A spreadsheet may pad the line with delimiters.
  if (value.find_first_of(kCsvDelimiters) == 0 &&
      TrimTrailingWhitespace(value).find_first_not_of(value[0]) == std::string_view::npos) {
    return value[0];
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} declares an unsupported delimiter; expected a comma, semicolon, tab or |",
                   QuoteText(text));
}

StatusOr<CsvHeader> ParseCsvHeader(std::string_view text, std::optional<char> declared_delimiter,
                                   const SharedRecordLayout& layout) {
  RETURN_IF_ERROR(ValidateUtf8(text));
  std::vector<std::string> missing_columns = layout->required_columns;
  CsvCells row;
  for (const char delimiter : kCsvDelimiters) {
    if (declared_delimiter.value_or(delimiter) != delimiter) continue;
    if (!row.SplitCells(text, delimiter).ok()) continue;
    if (row.GetCellCount() > kMaxCsvColumnCount) {
      return MakeError(StatusCode::kOutOfRange, "the CSV header has {} columns; the limit is {}",
                       row.GetCellCount(), kMaxCsvColumnCount);
    }
    CsvHeader header = MakeHeader(row, text, delimiter, layout);
    std::vector<std::string> names = layout->required_columns;
    std::erase_if(names, [&](const std::string& name) {
      return FindCellIndex(header, name) < header.columns.size();
    });
    if (names.empty()) {
      RETURN_IF_ERROR(IndexColumns(row, header));
      return header;
    }
    if (names.size() < layout->required_columns.size()) missing_columns = std::move(names);
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "the CSV header lacks {}; the first row must name the columns, separated by {}, "
      "but it is {}",
      fmt::join(missing_columns, " and "),
      declared_delimiter ? "the delimiter of the sep= line" : "commas, semicolons, tabs or |",
      QuoteText(text));
}

Status CheckUnnamedCell(const CsvColumn& column, std::string_view cell) {
  // pandas and R write the numbers of the rows there.
  if (cell.empty() || (column.cell_index == 0 && IsRowNumber(cell))) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "column {} has the value {}, but no name in the CSV header",
                   column.cell_index + 1, QuoteText(cell));
}

// An id has its own check, which is optional.
const CsvColumn* FindColumnWithByteOrderMark(std::string_view row_text, const CsvHeader& header) {
  if (header.marker_index || RemoveByteOrderMark(row_text).size() == row_text.size())
    return nullptr;
  const CsvColumn& column = *std::ranges::find(header.columns, size_t{0}, &CsvColumn::cell_index);
  return IsIdField(column.field_index) || column.name.empty() ? nullptr : &column;
}

Status MakeByteOrderMarkError(const CsvColumn& column) {
  return MakeError(
      StatusCode::kInvalidArgument,
      "field {}: the row starts with a byte order mark (U+FEFF), as an appended file does; "
      "remove it, or quote the cell to store it",
      QuoteText(column.name));
}

Status CheckNoAppendedHeader(std::string_view text, const CsvHeader& header) {
  // The row is malformed, so its quotes say nothing about its cells.
  size_t name_count = 0;
  for (size_t offset = 0; offset < text.size() && name_count < 2;) {
    const size_t end = FindAnyByte(text, offset, header.delimiter, '"');
    name_count += IsColumnName(text.substr(offset, end - offset), header);
    offset = end + 1;
  }
  if (name_count < 2 && !HasRequiredNames(text, *header.layout)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the row {} contains a second CSV header; send each file separately",
                   QuoteText(text));
}

StatusOr<bool> IsRepeatedHeader(std::string_view text, std::span<const std::string_view> cells,
                                const CsvHeader& header) {
  if (HasTime(cells, header)) return false;
  const StatusOr<CsvHeader> other = ParseCsvHeader(text, header.delimiter, header.layout);
  if (other.ok() && other->columns == header.columns) return true;
  if (!other.ok() && !HasColumnNames(text, cells, header)) return false;
  return MakeError(
      StatusCode::kInvalidArgument,
      "the row is a second CSV header with other columns, {}; send each file separately",
      QuoteText(text));
}

}  // namespace waybill
