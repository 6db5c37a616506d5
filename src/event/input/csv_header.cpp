#include "event/input/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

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
                     const std::optional<CsvKeyNames>& key_names) {
  CsvHeader header{.delimiter = delimiter, .key_names = key_names, .text = std::string(text)};
  for (std::string_view name : row.GetCells()) {
    name = TrimTrailingWhitespace(name);
    while (name.starts_with(' ')) name.remove_prefix(1);
    const size_t field_index = key_names ? kExtraFieldIndex : FindEventFieldInAnySpelling(name);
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

bool HasColumn(const CsvHeader& header, const std::string& name) {
  return std::ranges::count(header.columns, name, &CsvColumn::name) > 0;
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

// Whether cell is the name of a known field, or of one of header's columns.
bool IsColumnName(std::string_view cell, const CsvHeader& header) {
  if (cell.empty()) return false;
  std::string name(cell);
  const auto has_name = [&] {
    return std::ranges::binary_search(header.columns, name, {}, &CsvColumn::name);
  };
  if (FindEventFieldInAnySpelling(name) != kExtraFieldIndex || has_name()) return true;
  absl::AsciiStrToLower(&name);
  return has_name();
}

// Another file's header may rename columns, and may have another encoding. One name suffices only
// without any digit in the row, since an invalid event may have a name as a value.
bool HasColumnNames(std::string_view text, std::span<const std::string_view> cells,
                    const CsvHeader& header) {
  if (cells.size() != header.columns.size() || cells[header.time_index].empty()) return false;
  const auto name_count = std::ranges::count_if(
      cells, [&](std::string_view cell) { return IsColumnName(cell, header); });
  return name_count >= (std::ranges::any_of(text, absl::ascii_isdigit) ? 2 : 1);
}

// Runs for every row, so it mostly decides by the digits of a year or of epoch milliseconds.
bool HasTime(std::span<const std::string_view> cells, const CsvHeader& header) {
  constexpr size_t kYearSize = 4;
  if (cells.size() <= header.time_index) return false;
  const std::string_view cell = cells[header.time_index];
  return (cell.size() > kYearSize &&
          std::ranges::all_of(cell.substr(0, kYearSize), absl::ascii_isdigit)) ||
         IsTimeCell(cell);
}

}  // namespace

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
                                   const std::optional<CsvKeyNames>& key_names) {
  RETURN_IF_ERROR(ValidateUtf8(text));
  const CsvKeyNames keys = key_names.value_or(CsvKeyNames{
      std::string(kFieldNames[kShipmentIdIndex]), std::string(kFieldNames[kEventTimeIndex])});
  std::string missing_columns = keys.id + " and " + keys.time;
  CsvCells row;
  for (const char delimiter : kCsvDelimiters) {
    if (declared_delimiter.value_or(delimiter) != delimiter) continue;
    if (!row.SplitCells(text, delimiter).ok()) continue;
    if (row.GetCellCount() > kMaxCsvColumnCount) {
      return MakeError(StatusCode::kOutOfRange, "the CSV header has {} columns; the limit is {}",
                       row.GetCellCount(), kMaxCsvColumnCount);
    }
    CsvHeader header = MakeHeader(row, text, delimiter, key_names);
    const bool has_id = HasColumn(header, keys.id);
    const bool has_time = HasColumn(header, keys.time);
    if (has_id && has_time) {
      for (const CsvColumn& column : header.columns) {
        if (!key_names) RETURN_IF_ERROR(CheckColumnName(column));
      }
      NormalizeExtraNames(row, header.columns);
      RETURN_IF_ERROR(SortColumns(header.columns));
      header.time_index =
          std::ranges::find(header.columns, keys.time, &CsvColumn::name)->cell_index;
      const auto marker = std::ranges::find(header.columns, kCsvMarkerName, &CsvColumn::name);
      if (marker != header.columns.end()) header.marker_index = marker->cell_index;
      return header;
    }
    if (has_id || has_time) {
      missing_columns = has_id ? keys.time : keys.id;
    }
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "the CSV header lacks {}; the first row must name the columns, separated by {}, "
      "but it is {}",
      missing_columns,
      declared_delimiter ? "the delimiter of the sep= line" : "commas, semicolons, tabs or |",
      QuoteText(text));
}

bool IsTimeCell(std::string_view cell) {
  return !cell.empty() && absl::ascii_isdigit(cell[0]) &&
         ParseInputTime(cell, absl::UTCTimeZone()).ok();
}

Status CheckNoAppendedHeader(std::string_view text, const CsvHeader& header) {
  const std::string normalized_text = NormalizeFieldName(text);
  const bool has_required_names =
      normalized_text.find(kFieldNames[kShipmentIdIndex]) != std::string::npos &&
      normalized_text.find(kFieldNames[kEventTimeIndex]) != std::string::npos;
  // The row is malformed, so its quotes say nothing about its cells.
  size_t name_count = 0;
  for (size_t offset = 0; offset < text.size() && name_count < 2;) {
    const size_t end = FindAnyByte(text, offset, header.delimiter, '"');
    name_count += IsColumnName(text.substr(offset, end - offset), header);
    offset = end + 1;
  }
  if (!has_required_names && name_count < 2) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the row {} contains a second CSV header; send each file separately",
                   QuoteText(text));
}

StatusOr<bool> IsRepeatedHeader(std::string_view text, std::span<const std::string_view> cells,
                                const CsvHeader& header) {
  if (HasTime(cells, header)) return false;
  const StatusOr<CsvHeader> other = ParseCsvHeader(text, header.delimiter, header.key_names);
  if (other.ok() && other->columns == header.columns) return true;
  if (!other.ok() && !HasColumnNames(text, cells, header)) return false;
  return MakeError(
      StatusCode::kInvalidArgument,
      "the row is a second CSV header with other columns, {}; send each file separately",
      QuoteText(text));
}

}  // namespace waybill
