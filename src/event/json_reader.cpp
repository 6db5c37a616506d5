#include "event/json_reader.h"

#include <algorithm>

#include "event/utf8.h"

namespace waybill {
namespace {

std::string_view DescribeSyntaxError(simdjson::error_code error) {
  switch (error) {
    case simdjson::UNCLOSED_STRING:
      return "a string has no closing quote";
    case simdjson::UNESCAPED_CHARS:
      return "a string has an unescaped control character";
    case simdjson::INCOMPLETE_ARRAY_OR_OBJECT:
      return "the object is incomplete, or other text follows it";
    case simdjson::TAPE_ERROR:
      return "a key, value, colon, comma or bracket is missing or misplaced";
    default:
      return simdjson::error_message(error);
  }
}

}  // namespace

Status MakeTypeError(std::string_view expected, const JsonValue& value) {
  const std::string actual = value.IsObject()  ? "an object"
                             : value.IsArray() ? "an array"
                                               : TruncateText(value.token);
  return MakeError(StatusCode::kInvalidArgument, "expected {}, got {}", expected, actual);
}

Status JsonReader::MakeSyntaxError(simdjson::error_code error) {
  return MakeError(StatusCode::kInvalidArgument, "invalid JSON: {}", DescribeSyntaxError(error));
}

Status JsonReader::StartDocument(std::string_view text, size_t readable_size,
                                 simdjson::ondemand::object& object) {
  const size_t padded_size = text.size() + simdjson::SIMDJSON_PADDING;
  // In a truncated document, simdjson takes the byte after the text for the next token.
  if (readable_size < padded_size || !IsJsonWhitespace(*(text.data() + text.size()))) {
    padded_copy_.assign(text).resize(padded_size);
    text = {padded_copy_.data(), text.size()};
  }
  text_ = text;
  FindNextEscape(0);
  if (MayHaveEscape(text)) {
    if (unescaped_strings_.size() < padded_size) unescaped_strings_.resize(padded_size);
    unescaped_end_ = reinterpret_cast<uint8_t*>(unescaped_strings_.data());
  }
  auto error = parser_.iterate(text.data(), text.size(), padded_size).get(document_);
  if (!error) error = document_.get_object().get(object);
  if (!error) return OkStatus();
  if (error == simdjson::UTF8_ERROR) return AddContext(ValidateUtf8(text), "invalid JSON");
  if (error == simdjson::INCORRECT_TYPE || error == simdjson::EMPTY) {
    return MakeError(StatusCode::kInvalidArgument, "expected a JSON object, got {}",
                     QuoteText(text));
  }
  return MakeError(StatusCode::kInvalidArgument, "{}: {}", MakeSyntaxError(error),
                   TruncateText(text));
}

Status JsonReader::FinishDocument() {
  const char* location = nullptr;
  if (document_.current_location().get(location) == simdjson::OUT_OF_BOUNDS) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "invalid JSON: text follows the object: {}",
                   TruncateText(text_.substr(location == nullptr ? 0 : location - text_.data())));
}

void JsonReader::FindNextEscape(size_t offset) {
  next_escape_ = text_.data() + std::min(text_.find('\\', offset), text_.size());
}

Status JsonReader::UnescapeString(simdjson::ondemand::raw_json_string raw_string,
                                  std::string_view& text) {
  FindNextEscape(text.data() + text.size() - text_.data());
  std::string_view unescaped;
  if (parser_.unescape(raw_string, unescaped_end_).get(unescaped)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "invalid JSON: unknown escape or unpaired surrogate in \"{}\"",
                     TruncateText(text));
  }
  text = unescaped;
  return OkStatus();
}

}  // namespace waybill
