// JSON numbers as exact decimal values, of any size and precision.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace waybill {

// The largest magnitude of a number's exponent in scientific notation.
inline constexpr int64_t kMaxDecimalExponent = 999'999'999;
inline constexpr size_t kMaxDoubleTextSize = 24;

// The components of a number as it was spelled. The views borrow from the token.
struct JsonNumber {
  bool is_negative = false;
  std::string_view integer_digits;
  std::string_view fraction_digits;
  std::optional<int64_t> exponent;  // Saturates far above kMaxDecimalExponent.
};

// The value 0.digits x 10^point_index. Equal values have equal members.
struct Decimal {
  bool is_negative = false;
  std::string digits;  // No leading or trailing zeros; empty for zero.
  int64_t point_index = 0;
};

// Returns nothing unless all of token is a number of RFC 8259.
std::optional<JsonNumber> ParseJsonNumber(std::string_view token);

// Returns the nearest double, or nothing if token is not a number or is beyond a double's range.
std::optional<double> ParseJsonDouble(std::string_view token);

// Stores a short number, of at most kMaxDoubleTextSize bytes, that parses as the same double.
// Returns the address after it.
char* StoreJsonDouble(char* destination, double number);

Decimal NormalizeNumber(const JsonNumber& number);
// True only if AppendDecimal would repeat the number's token, as it does for most numbers.
bool IsCanonicalNumber(const JsonNumber& number);

// Appends the canonical spelling, which rows store and which therefore never changes between
// versions. Returns false if the exponent exceeds kMaxDecimalExponent.
bool AppendDecimal(const Decimal& decimal, std::string& output);

}  // namespace waybill
