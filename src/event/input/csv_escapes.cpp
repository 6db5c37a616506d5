#include "event/input/csv_escapes.h"

#include <optional>

#include "event/json_text.h"

namespace waybill {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kNullMarker = "\\N";

// Returns the byte for the character after a backslash, or nothing if no database writes it.
std::optional<char> DecodeEscape(char character, char delimiter) {
  constexpr std::string_view kEscapes = "0bfnrtv\\'\"\t\n\r";
  constexpr std::string_view kValues = "\0\b\f\n\r\t\v\\'\"\t\n\r"sv;
  if (character == delimiter) return character;
  const size_t index = kEscapes.find(character);
  return index == std::string_view::npos ? std::nullopt : std::optional(kValues[index]);
}

bool HasEscape(std::string_view cell, char delimiter) {
  for (size_t index = cell.find('\\'); index != std::string_view::npos;
       index = cell.find('\\', index + 1)) {
    // At the end of the cell, it escapes the delimiter or the line end.
    if (index + 1 == cell.size() || DecodeEscape(cell[index + 1], delimiter)) return true;
  }
  return false;
}

}  // namespace

Status CheckNoEscapes(std::string_view cell, char delimiter) {
  // With a comma or a semicolon, the databases use quotes, and keep only the null marker.
  const bool may_have_escapes = delimiter == '\t' || delimiter == '|';
  if (cell != kNullMarker && !(may_have_escapes && HasEscape(cell, delimiter))) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is ambiguous: it may be text or {} of a database dump; {}, or set "
                   "backslash_escapes=false (--no-backslash-escapes) to store it as text",
                   QuoteText(cell), cell == kNullMarker ? "the null marker" : "an escape sequence",
                   may_have_escapes
                       ? "set backslash_escapes=true (--backslash-escapes) to decode it"
                       : "export null as an empty cell");
}

Status AppendUnescapedCell(std::string_view cell, char delimiter, std::string& output) {
  if (cell == kNullMarker) return OkStatus();
  for (size_t index = 0; index < cell.size(); ++index) {
    std::optional<char> character = cell[index];
    if (character == '\\') {
      character = ++index < cell.size() ? DecodeEscape(cell[index], delimiter) : std::nullopt;
    }
    if (!character) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has an unknown escape sequence; with backslash_escapes=true, a literal "
                       "backslash must be doubled",
                       QuoteText(cell));
    }
    output += *character;
  }
  return OkStatus();
}

}  // namespace waybill
