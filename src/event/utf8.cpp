#include "event/utf8.h"

#include <simdjson.h>

#include <boost/locale/utf.hpp>

#include "event/json_text.h"

namespace waybill {

Status ValidateUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  constexpr size_t kContextSize = 16;
  if (simdjson::validate_utf8(text)) return OkStatus();
  size_t context_offset = 0;
  size_t offset = 0;
  for (const char* next = text.data();; offset = next - text.data()) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) break;
    while (offset - context_offset > kContextSize) {
      context_offset += 1 + utf::utf_traits<char>::trail_length(text[context_offset]);
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the text is not valid UTF-8 at byte {:#04x} after {}; convert a legacy "
                   "encoding such as Windows-1252 to UTF-8",
                   uint8_t(text[offset]),
                   QuoteText(text.substr(context_offset, offset - context_offset)));
}

}  // namespace waybill
