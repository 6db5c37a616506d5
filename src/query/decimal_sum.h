#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "event/json_number.h"

namespace waybill {

// A sum of decimal numbers without rounding. Usual values are added to a 128-bit fixed-point
// number. The others, and any overflow, go to an integer of arbitrary size.
class DecimalSum {
 public:
  // The digits of a term before and after the point. They suffice for the exact value of a double.
  static constexpr int kMaxIntegerDigits = 309;
  static constexpr int kMaxFractionDigits = 1074;

  // Both return how many bytes they allocated, or nothing if the term is past a limit.
  std::optional<size_t> AddNumber(const JsonNumber& number);
  // text is a result of FormatSum.
  std::optional<size_t> AddPartialSum(std::string_view text);

  std::string FormatSum() const;
  // Returns a JSON number, or nothing past the range of a double. It is exact if the quotient has
  // a finite decimal form, and otherwise the nearest double or, from 2^53 on, the nearest integer.
  std::optional<std::string> FormatQuotient(uint64_t divisor) const;

 private:
  struct WideSum;
  struct WideSumDeleter {
    void operator()(WideSum* sum) const;
  };

  std::optional<size_t> AddTerm(const JsonNumber& number, int max_integer_digits);
  bool TryAddFixed(const JsonNumber& number);
  WideSum ComputeTotal() const;

  __int128 fixed_sum_ = 0;
  std::unique_ptr<WideSum, WideSumDeleter> wide_sum_;
};

}  // namespace waybill
