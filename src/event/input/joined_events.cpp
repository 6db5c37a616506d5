#include "event/input/joined_events.h"

#include <algorithm>

#include "common/range.h"
#include "event/byte_search.h"
#include "event/event_limits.h"
#include "event/json_text.h"

namespace waybill {
namespace {

// Splits at every delimiter, which is exact within a quoted cell.
std::vector<std::string_view> SplitLine(std::string_view line, char delimiter) {
  constexpr std::string_view kPadding = " \t\"";
  std::vector<std::string_view> cells;
  for (size_t offset = 0; offset <= line.size();) {
    std::string_view cell = line.substr(offset, line.find(delimiter, offset) - offset);
    offset += cell.size() + 1;
    cell.remove_prefix(std::min(cell.find_first_not_of(kPadding), cell.size()));
    cells.push_back(cell.substr(0, cell.find_last_not_of(kPadding) + 1));
  }
  return cells;
}

// Whether line has the cells of an event for columns. A line that a stray quote cuts may have
// surplus cells. row_cells are those of the record, and supply the parts of a time outside columns.
bool HasEventCells(std::string_view line, const CsvHeader& header, Range<size_t> columns,
                   bool is_inner_line, std::span<const std::string_view> row_cells) {
  const size_t last_index = columns.first + std::ranges::count(line, header.delimiter);
  if (last_index < columns.last || last_index == columns.first) return false;
  const size_t surplus_count = last_index - columns.last;
  if (is_inner_line && surplus_count > 0) return false;
  // With a constant time, only the cell count remains.
  if (header.time_indexes.empty()) return true;
  std::vector<std::string_view> time_cells;
  time_cells.reserve(header.time_indexes.size());
  for (const size_t index : header.time_indexes) {
    time_cells.push_back(columns.Contains(index) || index >= row_cells.size() ? ""
                                                                              : row_cells[index]);
  }
  // A time that needs no cell of line says nothing about it.
  if (header.layout->is_time(time_cells)) return false;
  const std::vector<std::string_view> cells = SplitLine(line, header.delimiter);
  for (size_t shift = 0; shift <= surplus_count; ++shift) {
    for (size_t part_index = 0; part_index < time_cells.size(); ++part_index) {
      const size_t index = header.time_indexes[part_index];
      if (columns.Contains(index)) time_cells[part_index] = cells[index - columns.first + shift];
    }
    if (header.layout->is_time(time_cells)) return true;
  }
  return false;
}

// text spans columns. If it has joined rows, its first line ends one and its last line starts one.
Status CheckLines(std::string_view text, const CsvHeader& header, Range<size_t> columns,
                  std::span<const std::string_view> row_cells) {
  for (size_t offset = 0; offset < text.size();) {
    const size_t end = FindAnyByte(text, offset, '\n', '\r');
    const std::string_view line = text.substr(offset, end - offset);
    const bool is_first_line = offset == 0;
    const bool is_last_line = end == text.size();
    const Range<size_t> line_columns = {is_first_line ? columns.first : 0,
                                        is_last_line ? columns.last : header.columns.size() - 1};
    if (!(is_first_line && is_last_line) &&
        HasEventCells(line, header, line_columns, !is_first_line && !is_last_line, row_cells)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a quoted cell extends into the row {}; look for a stray quote, or send "
                       "the event as JSON if that text belongs to the cell",
                       QuoteText(line));
    }
    offset = end + 1;
  }
  return OkStatus();
}

// Returns the first character of the next token, or 0 at the end.
char ConsumeToken(std::string_view& text) {
  constexpr std::string_view kPunctuation = "{}[]:,";
  while (!text.empty() && IsJsonWhitespace(text[0])) text.remove_prefix(1);
  if (text.empty()) return 0;
  const char first = text[0];
  size_t size = 1;
  if (first == '"') {
    while (size < text.size() && text[size] != '"') size += text[size] == '\\' ? 2 : 1;
    ++size;
  } else if (kPunctuation.find(first) == std::string_view::npos) {
    size = text.find_first_of("{}[]:,\" \t\r\n");
  }
  text.remove_prefix(std::min(size, text.size()));
  return first;
}

// Checks only the punctuation. A defect within a number or a string cannot join events.
bool ConsumeValue(char first, std::string_view& text, int depth) {
  if (first != '{' && first != '[') {
    return first != 0 && first != '}' && first != ']' && first != ':' && first != ',';
  }
  if (depth == kMaxNestingDepth) return false;
  const char last = first == '{' ? '}' : ']';
  char token = ConsumeToken(text);
  while (token != last) {
    if (first == '{') {
      if (token != '"' || ConsumeToken(text) != ':') return false;
      token = ConsumeToken(text);
    }
    if (!ConsumeValue(token, text, depth + 1)) return false;
    token = ConsumeToken(text);
    if (token != ',') return token == last;
    token = ConsumeToken(text);
  }
  return true;
}

}  // namespace

void InnerEventFinder::AddText(std::string_view text, const RecordLayout& layout) {
  while (!has_inner_object_) {
    const size_t brace_index = text.find('{');
    const std::string_view prefix = TrimTrailingWhitespace(text.substr(0, brace_index));
    if (!prefix.empty()) last_token_character_ = prefix.back();
    if (brace_index == std::string_view::npos) return;
    has_inner_object_ = last_token_character_ != ':';
    last_token_character_ = '{';
    text.remove_prefix(brace_index + 1);
  }
  has_found_event_ |= layout.json_id_keys.empty();
  matched_key_sizes_.resize(layout.json_id_keys.size());
  for (size_t index = 0; index < matched_key_sizes_.size(); ++index) {
    const std::string_view key = layout.json_id_keys[index];
    size_t size = matched_key_sizes_[index];
    for (const char character : text) {
      if (size == key.size()) break;
      size = character == key[size] ? size + 1 : size_t{character == key[0]};
    }
    matched_key_sizes_[index] = size;
    has_found_event_ |= size == key.size();
  }
}

Status CheckSingleJsonValue(std::string_view text, const InnerEventFinder& finder) {
  if (!finder.HasFoundEvent()) return OkStatus();
  if (std::string_view unread = text; ConsumeToken(unread) == '{' && ConsumeValue('{', unread, 0)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "invalid JSON: the {} that starts here contains other events; look for an "
                   "unescaped quote or an unbalanced bracket",
                   text.empty() ? "oversized value" : "value");
}

Status CheckSingleCsvRow(std::string_view text, const CsvHeader& header,
                         std::span<const std::string_view> cells) {
  if (cells.empty()) return CheckLines(text, header, {0, header.columns.size() - 1}, cells);
  for (size_t index = 0; index < cells.size(); ++index) {
    RETURN_IF_ERROR(CheckLines(cells[index], header, {index, index}, cells));
  }
  return OkStatus();
}

}  // namespace waybill
