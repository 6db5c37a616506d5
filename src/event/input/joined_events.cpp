#include "event/input/joined_events.h"

#include <algorithm>

#include "common/range.h"
#include "event/byte_search.h"
#include "event/event_limits.h"
#include "event/json_text.h"

namespace waybill {
namespace {

constexpr std::string_view kIdKey = "\"shipment_id\"";

// Whether line has the cells of an event for columns. It splits at every delimiter, which is exact
// within a quoted cell. A line that a stray quote cuts may have surplus cells.
bool HasEventCells(std::string_view line, const CsvHeader& header, Range<size_t> columns,
                   bool is_inner_line) {
  const size_t last_index = columns.first + std::ranges::count(line, header.delimiter);
  if (!columns.Contains(header.time_index) || last_index < columns.last ||
      last_index == columns.first) {
    return false;
  }
  const size_t surplus_count = last_index - columns.last;
  if (is_inner_line && surplus_count > 0) return false;
  for (size_t index = columns.first; index <= header.time_index + surplus_count; ++index) {
    std::string_view cell = line.substr(0, line.find(header.delimiter));
    line.remove_prefix(std::min(cell.size() + 1, line.size()));
    constexpr std::string_view kPadding = " \t\"";
    cell.remove_prefix(std::min(cell.find_first_not_of(kPadding), cell.size()));
    cell = cell.substr(0, cell.find_last_not_of(kPadding) + 1);
    if (index >= header.time_index && IsTimeCell(cell)) return true;
  }
  return false;
}

// text spans columns. If it has joined rows, its first line ends one and its last line starts one.
Status CheckLines(std::string_view text, const CsvHeader& header, Range<size_t> columns) {
  for (size_t offset = 0; offset < text.size();) {
    const size_t end = FindAnyByte(text, offset, '\n', '\r');
    const std::string_view line = text.substr(offset, end - offset);
    const bool is_first_line = offset == 0;
    const bool is_last_line = end == text.size();
    const Range<size_t> line_columns = {is_first_line ? columns.first : 0,
                                        is_last_line ? columns.last : header.columns.size() - 1};
    if (!(is_first_line && is_last_line) &&
        HasEventCells(line, header, line_columns, !is_first_line && !is_last_line)) {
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

void InnerEventFinder::AddText(std::string_view text) {
  while (!has_inner_object_) {
    const size_t brace_index = text.find('{');
    const std::string_view prefix = TrimTrailingWhitespace(text.substr(0, brace_index));
    if (!prefix.empty()) last_token_character_ = prefix.back();
    if (brace_index == std::string_view::npos) return;
    has_inner_object_ = last_token_character_ != ':';
    last_token_character_ = '{';
    text.remove_prefix(brace_index + 1);
  }
  for (const char character : text) {
    if (HasFoundEvent()) return;
    matched_key_size_ = character == kIdKey[matched_key_size_] ? matched_key_size_ + 1
                                                               : size_t{character == kIdKey[0]};
  }
}

bool InnerEventFinder::HasFoundEvent() const { return matched_key_size_ == kIdKey.size(); }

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
  if (cells.empty()) return CheckLines(text, header, {0, header.columns.size() - 1});
  for (size_t index = 0; index < cells.size(); ++index) {
    RETURN_IF_ERROR(CheckLines(cells[index], header, {index, index}));
  }
  return OkStatus();
}

}  // namespace waybill
