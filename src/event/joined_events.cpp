#include "event/joined_events.h"

#include <simdjson.h>

#include <algorithm>

#include "event/byte_search.h"
#include "event/json_text.h"

namespace waybill {
namespace {

constexpr std::string_view kIdKey = "\"shipment_id\"";

// Splits at every delimiter, which is exact for a line that lies within a quoted cell.
bool HasEventCells(std::string_view line, const CsvHeader& header) {
  if (std::ranges::count(line, header.delimiter) + 1 != std::ssize(header.columns)) return false;
  for (size_t index = 0; index < header.time_index; ++index) {
    line.remove_prefix(line.find(header.delimiter) + 1);
  }
  line = line.substr(0, line.find(header.delimiter));
  constexpr std::string_view kPadding = " \t\"";
  line.remove_prefix(std::min(line.find_first_not_of(kPadding), line.size()));
  return IsTimeCell(line.substr(0, line.find_last_not_of(kPadding) + 1));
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
  simdjson::dom::parser parser;
  if (text.starts_with('{') && !parser.parse(text.data(), text.size()).error()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "invalid JSON: the {} that starts here contains other events; look for an "
                   "unescaped quote or an unbalanced bracket",
                   text.empty() ? "oversized value" : "value");
}

Status CheckSingleCsvRow(std::string_view text, const CsvHeader& header, bool is_header) {
  size_t event_line_count = is_header ? 1 : 0;
  for (size_t offset = 0; offset < text.size();) {
    const size_t end = FindAnyByte(text, offset, '\n', '\r');
    const std::string_view line = text.substr(offset, end - offset);
    const bool is_inner_line = offset > 0 && end < text.size();
    if (HasEventCells(line, header) && (is_inner_line || ++event_line_count > 1)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a quoted cell extends into the row {}; look for a stray quote, or send "
                       "the event as JSON if that text belongs to the cell",
                       QuoteText(line));
    }
    offset = end + 1;
  }
  return OkStatus();
}

}  // namespace waybill
