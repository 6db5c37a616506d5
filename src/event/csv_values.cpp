#include "event/csv_values.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>

#include "event/json_number.h"
#include "event/json_text.h"

namespace waybill {
namespace {

bool HasOnlyDigits(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

// Whether magnitude has the form of 1,234.
bool CouldGroupThousands(std::string_view magnitude) {
  const size_t index = magnitude.find(',');
  return index >= 1 && index <= 3 && magnitude.size() == index + 4 && magnitude[0] != '0' &&
         HasOnlyDigits(magnitude.substr(index + 1));
}

std::optional<double> ParseMagnitude(std::string_view text) {
  std::string magnitude(text);
  std::ranges::replace(magnitude, ',', '.');
  if (const auto number = ParseJsonDouble(magnitude); number && magnitude[0] != '-') return number;
  // from_chars would also take a second sign, "inf" and "nan".
  if (!absl::ascii_isdigit(magnitude[0]) && magnitude[0] != '.') return std::nullopt;
  double number = 0;
  const char* const end = magnitude.data() + magnitude.size();
  const auto result = std::from_chars(magnitude.data(), end, number);
  return result.ec == std::errc() && result.ptr == end ? std::optional(number) : std::nullopt;
}

}  // namespace

Status ParseCsvNumber(std::string_view text, CommaRule comma_rule, double& number) {
  if (comma_rule == CommaRule::kDeclaredDecimal) {
    if (text.find('.') != std::string_view::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has a point, which is ambiguous with decimal_comma=true",
                       QuoteText(text));
    }
  } else if (const auto parsed = ParseJsonDouble(text)) {
    number = *parsed;
    return OkStatus();
  }
  const bool is_negative = text.starts_with('-');
  const std::string_view magnitude = text.substr(is_negative || text.starts_with('+'));
  const std::optional<double> parsed = ParseMagnitude(magnitude);
  if (!parsed) {
    return MakeError(StatusCode::kInvalidArgument,
                     "expected a number within the range of a double, such as -1234.5, without "
                     "thousands separators or units, got {}",
                     QuoteText(text));
  }
  if (comma_rule == CommaRule::kUnlessAmbiguous && CouldGroupThousands(magnitude)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is ambiguous: the comma may be a decimal or a thousands separator; set "
                     "decimal_comma=true (--decimal-comma), or remove the thousands separators",
                     QuoteText(text));
  }
  number = is_negative ? -*parsed : *parsed;
  return OkStatus();
}

Status CheckCsvShipmentId(std::string_view text) {
  if (text.size() < 2 || (text[1] != '.' && text[1] != ',' && text[1] != 'E')) return OkStatus();
  if (text.find("E+") == std::string_view::npos || !ParseMagnitude(text)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is in scientific notation, so a spreadsheet has rounded the id; format the "
                   "column as text and export it again",
                   QuoteText(text));
}

}  // namespace waybill
