// Reads one JSON object with simdjson's On Demand API. Unlike its DOM, that API exposes each
// number's text, so no digit is lost. It does not validate a value that it skips: the caller must
// read each value that it visits, or check its whole token.
#pragma once

#include <simdjson.h>

#include <string>
#include <string_view>

#include "common/status.h"
#include "event/json_text.h"

namespace waybill {

struct JsonValue {
  simdjson::ondemand::value handle;
  // Never empty. A string includes its quotes; an object or array is only its opening bracket.
  std::string_view token;

  bool IsString() const { return token[0] == '"'; }
  bool IsObject() const { return token[0] == '{'; }
  bool IsArray() const { return token[0] == '['; }
  bool IsNull() const { return token == "null"; }
};

// Returns the error for a value that is not what `expected` describes, such as "a string".
Status MakeTypeError(std::string_view expected, const JsonValue& value);

// The views that it returns are valid until the next ReadDocument.
class JsonReader {
 public:
  // Calls Status visit(std::string_view key, JsonValue& value) for each member of the object in
  // text. readable_size is the count of readable bytes from the start of text; text is copied if
  // too few follow it.
  template <typename Visitor>
  Status ReadDocument(std::string_view text, size_t readable_size, Visitor visit) {
    simdjson::ondemand::object object;
    RETURN_IF_ERROR(StartDocument(text, readable_size, object));
    RETURN_IF_ERROR(VisitMembers(object, visit));
    return FinishDocument();
  }

  // As ReadDocument, for a value that is an object.
  template <typename Visitor>
  Status ReadMembers(JsonValue& value, Visitor visit) {
    simdjson::ondemand::object object;
    if (const auto error = value.handle.get_object().get(object)) return MakeSyntaxError(error);
    return VisitMembers(object, visit);
  }

  // Calls Status visit(JsonValue& element) for each element of value.
  template <typename Visitor>
  Status ReadElements(JsonValue& value, Visitor visit) {
    simdjson::ondemand::array array;
    if (value.handle.get_array().get(array)) return MakeTypeError("an array", value);
    for (auto result : array) {
      JsonValue element;
      if (const auto error = result.get(element.handle)) return MakeSyntaxError(error);
      if (!LoadToken(element)) return MakeSyntaxError(simdjson::TAPE_ERROR);
      RETURN_IF_ERROR(visit(element));
    }
    return OkStatus();
  }

  // Sets text to the object value as it is spelled, without validating it.
  static Status ReadObjectText(JsonValue& value, std::string_view& text) {
    simdjson::ondemand::object object;
    if (value.handle.get_object().get(object) || object.raw_json().get(text)) {
      return MakeTypeError("an object", value);
    }
    return OkStatus();
  }

  // Appends the text of each object in the array value, and a newline. No number loses a digit.
  Status AppendObjectLines(JsonValue& value, std::string& lines) {
    return ReadElements(value, [&lines](JsonValue& element) {
      std::string_view text;
      RETURN_IF_ERROR(ReadObjectText(element, text));
      lines.append(text).push_back('\n');
      return OkStatus();
    });
  }

  // Sets text to the unescaped contents of value.
  Status ReadString(JsonValue& value, std::string_view& text) {
    simdjson::ondemand::raw_json_string raw_string;
    if (value.handle.get_raw_json_string().get(raw_string)) return MakeTypeError("a string", value);
    text = {value.token.data() + 1, value.token.size() - 2};
    return MayHaveEscape(text) ? UnescapeString(raw_string, text) : OkStatus();
  }

  // The size of the longest text so far. The buffers take several times as much.
  size_t GetCapacity() const { return parser_.capacity(); }

 private:
  static Status MakeSyntaxError(simdjson::error_code error);

  static bool LoadToken(JsonValue& value) {
    value.token = TrimTrailingWhitespace(value.handle.raw_json_token());
    return !value.token.empty();
  }

  template <typename Visitor>
  Status VisitMembers(simdjson::ondemand::object& object, Visitor& visit) {
    for (auto result : object) {
      simdjson::ondemand::field field;
      if (const auto error = std::move(result).get(field)) return MakeSyntaxError(error);
      JsonValue value{.handle = field.value()};
      if (!LoadToken(value)) return MakeSyntaxError(simdjson::TAPE_ERROR);
      // Only a colon and white space lie between the key's closing quote and the value.
      const char* key_end = value.token.data() - 2;
      while (*key_end != '"') --key_end;
      std::string_view key(field.key().raw(), key_end);
      if (MayHaveEscape(key)) RETURN_IF_ERROR(UnescapeString(field.key(), key));
      RETURN_IF_ERROR(visit(key, value));
    }
    return OkStatus();
  }

  Status StartDocument(std::string_view text, size_t readable_size,
                       simdjson::ondemand::object& object);
  Status FinishDocument();
  bool MayHaveEscape(std::string_view text) const {
    return next_escape_ < text.data() + text.size();
  }
  void FindNextEscape(size_t offset);
  // Replaces text, the contents of raw_string.
  Status UnescapeString(simdjson::ondemand::raw_json_string raw_string, std::string_view& text);

  simdjson::ondemand::parser parser_;
  simdjson::ondemand::document document_;
  std::string_view text_;
  std::string padded_copy_;
  const char* next_escape_ = nullptr;  // The first backslash not yet read, or the end of text_.
  std::string unescaped_strings_;      // Never grows within a document, so that views stay valid.
  uint8_t* unescaped_end_ = nullptr;
};

}  // namespace waybill
