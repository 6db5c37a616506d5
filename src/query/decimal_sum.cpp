#include "query/decimal_sum.h"

#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <vector>

#include "query/json_cell.h"

namespace waybill {
namespace {

using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                              boost::multiprecision::et_off>;

// The unit of the fixed-point sum is 10^-kFixedScale, and a term has at most kMaxFixedDigits.
constexpr int kFixedScale = 18;
constexpr size_t kMaxFixedDigits = 19;
constexpr auto kPowersOfTen = [] {
  std::array<uint64_t, kFixedScale + 1> powers = {1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

// An upper bound of the memory of a WideSum.
constexpr size_t kWideSumBytes = 1280;
// A sum of 2^64 terms has at most this many more digits than its greatest term.
constexpr int kMaxCarryDigits = 20;
// A finite quotient by a 64-bit divisor has at most this many more decimals than the dividend.
constexpr int kQuotientDigits = 64;

// The greatest difference of two exponents, that of a quotient included.
constexpr int kMaxShift = DecimalSum::kMaxIntegerDigits + kMaxCarryDigits +
                          DecimalSum::kMaxFractionDigits + kQuotientDigits;

const Integer& ComputePowerOfTen(int64_t exponent) {
  static const auto powers = [] {
    std::vector<Integer> table = {1};
    while (table.size() <= kMaxShift) table.push_back(table.back() * 10);
    return table;
  }();
  return powers.at(exponent);
}

std::string FormatDecimal(const Integer& coefficient, int64_t exponent) {
  const std::string digits = abs(coefficient).str();
  std::string text;
  AppendDecimal(
      NormalizeNumber(
          {.is_negative = coefficient < 0, .integer_digits = digits, .exponent = exponent}),
      text);
  return text;
}

}  // namespace

// The value coefficient x 10^exponent.
struct DecimalSum::WideSum {
  Integer coefficient;
  int64_t exponent = 0;  // Never positive.

  void AddValue(const Integer& other_coefficient, int64_t other_exponent) {
    if (other_exponent < exponent) {
      coefficient *= ComputePowerOfTen(exponent - other_exponent);
      exponent = other_exponent;
    }
    coefficient += other_coefficient * ComputePowerOfTen(other_exponent - exponent);
  }
};

void DecimalSum::WideSumDeleter::operator()(WideSum* sum) const { delete sum; }

std::optional<size_t> DecimalSum::AddNumber(const JsonNumber& number) {
  return AddTerm(number, kMaxIntegerDigits);
}

std::optional<size_t> DecimalSum::AddPartialSum(std::string_view text) {
  const std::optional<JsonNumber> number = ParseJsonNumber(text);
  return number ? AddTerm(*number, kMaxIntegerDigits + kMaxCarryDigits) : std::nullopt;
}

bool DecimalSum::TryAddFixed(const JsonNumber& number) {
  const int64_t shift =
      kFixedScale + number.exponent.value_or(0) - std::ssize(number.fraction_digits);
  if (shift < 0 || shift > kFixedScale ||
      number.integer_digits.size() + number.fraction_digits.size() > kMaxFixedDigits) {
    return false;
  }
  uint64_t coefficient = 0;
  for (const std::string_view digits : {number.integer_digits, number.fraction_digits}) {
    for (const char digit : digits) coefficient = coefficient * 10 + uint64_t(digit - '0');
  }
  const __int128 magnitude = __int128{coefficient} * kPowersOfTen[shift];
  __int128 sum = 0;
  if (__builtin_add_overflow(fixed_sum_, number.is_negative ? -magnitude : magnitude, &sum)) {
    return false;
  }
  fixed_sum_ = sum;
  return true;
}

std::optional<size_t> DecimalSum::AddTerm(const JsonNumber& number, int max_integer_digits) {
  if (TryAddFixed(number)) return 0;
  const Decimal decimal = NormalizeNumber(number);
  if (decimal.digits.empty()) return 0;
  const int64_t exponent = decimal.point_index - std::ssize(decimal.digits);
  if (decimal.point_index > max_integer_digits || -exponent > kMaxFractionDigits) {
    return std::nullopt;
  }
  const bool is_new = wide_sum_ == nullptr;
  if (is_new) wide_sum_.reset(new WideSum);
  const Integer magnitude(decimal.digits);
  wide_sum_->AddValue(decimal.is_negative ? -magnitude : magnitude, exponent);
  return is_new ? kWideSumBytes : 0;
}

DecimalSum::WideSum DecimalSum::ComputeTotal() const {
  WideSum total{.coefficient = fixed_sum_, .exponent = -kFixedScale};
  if (wide_sum_ != nullptr) total.AddValue(wide_sum_->coefficient, wide_sum_->exponent);
  return total;
}

std::string DecimalSum::FormatSum() const {
  const WideSum total = ComputeTotal();
  return FormatDecimal(total.coefficient, total.exponent);
}

std::optional<std::string> DecimalSum::FormatQuotient(uint64_t divisor) const {
  const WideSum total = ComputeTotal();
  const Integer dividend = total.coefficient * ComputePowerOfTen(kQuotientDigits);
  const Integer quotient = dividend / divisor;
  const int64_t exponent = total.exponent - kQuotientDigits;
  std::string text = FormatDecimal(quotient, exponent);
  const double nearest_double = ConvertJsonCellToDouble(text);
  if (std::isinf(nearest_double)) return std::nullopt;
  if (quotient * divisor == dividend) return text;
  if (std::abs(nearest_double) >= 0x1p53) {
    const Integer& unit = ComputePowerOfTen(-exponent);
    return FormatDecimal((quotient + quotient.sign() * unit / 2) / unit, 0);
  }
  char buffer[kMaxDoubleTextSize];
  return std::string(buffer, StoreJsonDouble(buffer, nearest_double));
}

}  // namespace waybill
