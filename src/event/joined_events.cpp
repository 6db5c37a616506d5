#include "event/joined_events.h"

#include <algorithm>
#include <optional>

#include "event/byte_search.h"
#include "event/event_limits.h"
#include "event/json_text.h"

namespace waybill {
namespace {

constexpr std::string_view kIdKey = "\"shipment_id\"";

// Splits at every delimiter, which is exact for a line that lies within a quoted cell. The first
// and the last line may have other quoted cells, whose delimiters add to the count.
bool HasEventCells(std::string_view line, const CsvHeader& header, bool is_inner_line) {
  const size_t cell_count = std::ranges::count(line, header.delimiter) + 1;
  if (cell_count < header.columns.size()) return false;
  const size_t surplus_count = cell_count - header.columns.size();
  if (is_inner_line && surplus_count > 0) return false;
  for (size_t index = 0; index <= header.time_index + surplus_count; ++index) {
    std::string_view cell = line.substr(0, line.find(header.delimiter));
    line.remove_prefix(std::min(cell.size() + 1, line.size()));
    constexpr std::string_view kPadding = " \t\"";
    cell.remove_prefix(std::min(cell.find_first_not_of(kPadding), cell.size()));
    cell = cell.substr(0, cell.find_last_not_of(kPadding) + 1);
    if (index >= header.time_index && IsTimeCell(cell)) return true;
  }
  return false;
}

size_t CountLineEnds(std::string_view text) {
  size_t count = 0;
  char previous = 0;
  for (const char character : text) {
    count += character == '\r' || (character == '\n' && previous != '\r');
    previous = character;
  }
  return count;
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
  std::optional<size_t> time_line_index;
  if (!cells.empty()) {
    time_line_index = 0;
    for (const std::string_view cell : cells.first(header.time_index)) {
      *time_line_index += CountLineEnds(cell);
    }
  }
  for (size_t offset = 0, line_index = 0; offset < text.size(); ++line_index) {
    const size_t end = FindAnyByte(text, offset, '\n', '\r');
    const std::string_view line = text.substr(offset, end - offset);
    const bool is_inner_line = offset > 0 && end < text.size();
    if (line_index != time_line_index && HasEventCells(line, header, is_inner_line)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a quoted cell extends into the row {}; look for a stray quote, or send "
                       "the event as JSON if that text belongs to the cell",
                       QuoteText(line));
    }
    offset = end + (text.substr(end).starts_with("\r\n") ? 2 : 1);
  }
  return OkStatus();
}

}  // namespace waybill
