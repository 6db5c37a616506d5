// The canonical spelling of JSON strings. Rows store it, so it never changes between versions.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace waybill {

constexpr bool IsJsonWhitespace(char character) {
  return character == ' ' || character == '\n' || character == '\r' || character == '\t';
}

constexpr std::string_view TrimTrailingWhitespace(std::string_view text) {
  while (!text.empty() && IsJsonWhitespace(text.back())) text.remove_suffix(1);
  return text;
}

constexpr size_t GetMaxJsonStringSize(size_t text_size) { return 6 * text_size + 2; }

// Stores text in quotes, escaping only quotes, backslashes and control characters. destination has
// room for GetMaxJsonStringSize(text.size()) bytes. Returns the address after the closing quote.
char* StoreJsonString(char* destination, std::string_view text);
void AppendJsonString(std::string_view text, std::string& output);

// Returns a short prefix of text for an error message, with "..." if it is truncated.
std::string TruncateText(std::string_view text);
// Returns TruncateText(text) as a JSON string.
std::string QuoteText(std::string_view text);

}  // namespace waybill
