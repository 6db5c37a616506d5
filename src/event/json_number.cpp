#include "event/json_number.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

namespace waybill {
namespace {

// Beyond these counts of padding zeros, the canonical spelling has an exponent.
constexpr int64_t kMaxTrailingZeros = 64;
constexpr int64_t kMaxLeadingZeros = 6;
constexpr int64_t kSaturatedExponent = 1000 * kMaxDecimalExponent;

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
