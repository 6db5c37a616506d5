#include "event/json_number.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <utility>

namespace waybill {
namespace {

// Beyond these counts of padding zeros, the canonical spelling has an exponent.
constexpr int64_t kMaxTrailingZeros = 64;
constexpr int64_t kMaxLeadingZeros = 6;
constexpr int64_t kSaturatedExponent = 1000 * kMaxDecimalExponent;

// A double holds every integer of this many digits, and these powers of ten, exactly. So their
// quotient is the correctly rounded value of the decimal that they spell.
constexpr size_t kMaxExactDigits = 15;
constexpr std::array<double, kMaxExactDigits> kPowersOfTen = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14};

bool ConsumeCharacter(std::string_view& text, char expected) {
  if (!text.starts_with(expected)) return false;
  text.remove_prefix(1);
  return true;
}

std::string_view ConsumeDigits(std::string_view& text) {
  size_t count = 0;
  while (count < text.size() && absl::ascii_isdigit(text[count])) ++count;
  const std::string_view digits(text.data(), count);
  text.remove_prefix(count);
  return digits;
}

std::optional<int64_t> ConsumeExponent(std::string_view& text) {
  const bool is_negative = !ConsumeCharacter(text, '+') && ConsumeCharacter(text, '-');
  const std::string_view digits = ConsumeDigits(text);
  if (digits.empty()) return std::nullopt;
  int64_t exponent = 0;
  for (const char digit : digits) {
    exponent = std::min(exponent * 10 + (digit - '0'), kSaturatedExponent);
  }
  return is_negative ? -exponent : exponent;
}

void AppendWithPoint(std::string_view digits, size_t point_index, std::string& output) {
  output += digits.substr(0, point_index);
  if (point_index == digits.size()) return;
  output += '.';
  output += digits.substr(point_index);
}

// Handles the usual numbers, with few digits and no exponent, in one pass.
std::optional<double> ParseShortDecimal(std::string_view token) {
  if (token.empty() || token.size() > kMaxExactDigits) return std::nullopt;
  const bool is_negative = token[0] == '-';
  token.remove_prefix(is_negative);
  int64_t significand = 0;
  size_t point_index = token.size();
  for (size_t index = 0; index < token.size(); ++index) {
    if (absl::ascii_isdigit(token[index])) {
      significand = significand * 10 + (token[index] - '0');
    } else if (token[index] != '.' || std::exchange(point_index, index) != token.size()) {
      return std::nullopt;
    }
  }
  if (point_index == 0 || token.back() == '.' || (token[0] == '0' && point_index > 1)) {
    return std::nullopt;
  }
  const size_t fraction_size = token.size() - std::min(point_index + 1, token.size());
  return std::copysign(double(significand) / kPowersOfTen[fraction_size], -int(is_negative));
}

// Handles the usual numbers, below 10^9 and with up to six decimals. Returns null for the others.
char* StoreShortDecimal(char* destination, double number) {
  constexpr uint32_t kScale = 1'000'000;
  const double magnitude = std::abs(number);
  if (!(magnitude > 0 && magnitude < 1e9)) return nullptr;
  // NOLINTNEXTLINE(bugprone-incorrect-roundings): the next line checks the result.
  const auto scaled = int64_t(magnitude * kScale + 0.5);
  if (double(scaled) / kScale != magnitude) return nullptr;
  *destination = '-';
  destination += number < 0;
  destination = fmt::format_to(destination, FMT_COMPILE("{}"), uint32_t(scaled / kScale));
  const auto fraction = uint32_t(scaled % kScale);
  if (fraction == 0) return destination;
  // The leading 1 pads the fraction with zeros, and the point then overwrites it.
  char* end = fmt::format_to(destination, FMT_COMPILE("{}"), kScale + fraction);
  *destination = '.';
  while (end[-1] == '0') --end;
  return end;
}

}  // namespace

std::optional<JsonNumber> ParseJsonNumber(std::string_view token) {
  JsonNumber number;
  number.is_negative = ConsumeCharacter(token, '-');
  number.integer_digits = ConsumeDigits(token);
  if (number.integer_digits.empty()) return std::nullopt;
  if (number.integer_digits.size() > 1 && number.integer_digits[0] == '0') return std::nullopt;
  if (ConsumeCharacter(token, '.')) {
    number.fraction_digits = ConsumeDigits(token);
    if (number.fraction_digits.empty()) return std::nullopt;
  }
  if (ConsumeCharacter(token, 'e') || ConsumeCharacter(token, 'E')) {
    number.exponent = ConsumeExponent(token);
    if (!number.exponent) return std::nullopt;
  }
  if (!token.empty()) return std::nullopt;
  return number;
}

// simdjson 3.0's get_double misreads numbers below 1 that have more than 19 digits.
std::optional<double> ParseJsonDouble(std::string_view token) {
  if (const auto number = ParseShortDecimal(token)) return number;
  double number = 0;
  if (!ParseJsonNumber(token) ||
      std::from_chars(token.data(), token.data() + token.size(), number).ec != std::errc()) {
    return std::nullopt;
  }
  return number;
}

char* StoreJsonDouble(char* destination, double number) {
  if (char* const end = StoreShortDecimal(destination, number)) return end;
  // Many JSON libraries read -0 as the integer 0.
  if (number == 0 && std::signbit(number)) return std::copy_n("-0.0", 4, destination);
  return fmt::format_to(destination, FMT_COMPILE("{}"), number);
}

bool IsCanonicalNumber(const JsonNumber& number) {
  return !number.exponent && number.integer_digits[0] != '0' &&
         std::ssize(number.integer_digits) <= kMaxTrailingZeros &&
         !number.fraction_digits.ends_with('0');
}

Decimal NormalizeNumber(const JsonNumber& number) {
  std::string digits(number.integer_digits);
  digits += number.fraction_digits;
  const size_t leading_zero_count = digits.find_first_not_of('0');
  if (leading_zero_count == std::string::npos) return {};
  digits.erase(digits.find_last_not_of('0') + 1);
  digits.erase(0, leading_zero_count);
  return {.is_negative = number.is_negative,
          .digits = std::move(digits),
          .point_index = std::ssize(number.integer_digits) - int64_t(leading_zero_count) +
                         number.exponent.value_or(0)};
}

bool AppendDecimal(const Decimal& decimal, std::string& output) {
  const auto& [is_negative, digits, point_index] = decimal;
  if (std::abs(point_index - 1) > kMaxDecimalExponent) return false;
  if (is_negative) output += '-';
  const int64_t trailing_zero_count = point_index - std::ssize(digits);
  if (digits.empty()) {
    output += '0';
  } else if (trailing_zero_count > kMaxTrailingZeros || -point_index > kMaxLeadingZeros) {
    AppendWithPoint(digits, 1, output);
    output.append("e").append(std::to_string(point_index - 1));
  } else if (trailing_zero_count >= 0) {
    output.append(digits).append(trailing_zero_count, '0');
  } else if (point_index > 0) {
    AppendWithPoint(digits, point_index, output);
  } else {
    output.append("0.").append(-point_index, '0').append(digits);
  }
  return true;
}

}  // namespace waybill
