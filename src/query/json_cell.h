// The values of extra fields, as the canonical JSON that rows store. Malformed text gives an
// unspecified result, but is never read out of bounds.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "event/json_number.h"
#include "event/json_tokens.h"

namespace waybill {

// In sort order.
enum class JsonType : uint8_t { kBoolean, kNumber, kString, kArray, kObject };

// cell must not be empty.
JsonType GetJsonType(std::string_view cell);

// Returns the number that cell is, or that its string spells exactly.
std::optional<JsonNumber> ParseNumericCell(std::string_view cell);
// Returns the number's cell, in buffer, for a string that spells one, and otherwise cell.
std::string_view ConvertNumericString(std::string_view cell, std::string& buffer);
// Whether cell is a string that spells a number with a decimal comma, grouped digits, or a sign or
// point that JSON lacks, such as "12,5", "1 250", "3-", "+3" or ".5". Its value may be ambiguous,
// so no result depends on it.
bool IsLocalizedNumber(std::string_view cell);
inline constexpr std::string_view kDecimalMarks = ",.";
// Returns the cell of the number that such a string spells if its decimal mark is decimal_mark.
std::optional<std::string> ConvertLocalizedNumber(std::string_view cell, char decimal_mark);

// Such a string may state an amount, as "12 kg" and "(5)" do, so a sum must not skip it.
bool IsTextWithDigit(std::string_view cell);

// Returns the value of a top-level member, or an absent cell. members is RowFields::extra_fields.
std::string_view FindJsonMember(std::string_view members, std::string_view quoted_name);

// Orders by type, then numbers by their exact value, strings by their UTF-8 bytes, and the other
// types by their text. Neither cell may be empty.
std::strong_ordering CompareJsonCells(std::string_view left, std::string_view right);

// A cell that many others are compared with. The time of a comparison does not depend on its size.
class ParsedJsonCell {
 public:
  explicit ParsedJsonCell(std::string_view cell);

  // As CompareJsonCells(left, cell).
  friend std::strong_ordering CompareJsonCells(std::string_view left, const ParsedJsonCell& right);

 private:
  JsonType type_;
  double number_;
  Decimal decimal_;
  std::string text_;  // Unquoted for a string, and empty for a number.
};

// Returns the nearest double, which may be infinite, or NaN if cell is absent or not a number.
double ConvertJsonCellToDouble(std::string_view cell);

// Whether is_accepted holds for cell or, at any depth of arrays, for one of its elements.
template <typename Predicate>
bool HasAcceptedValue(std::string_view cell, const Predicate& is_accepted) {
  if (is_accepted(cell)) return true;
  if (!cell.starts_with('[')) return false;
  for (std::string_view elements = GetJsonContents(cell); !elements.empty();) {
    const std::string_view element = ConsumeJsonToken(elements);
    if (!element.empty() && element != "null" && HasAcceptedValue(element, is_accepted)) {
      return true;
    }
  }
  return false;
}

}  // namespace waybill
