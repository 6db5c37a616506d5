#pragma once

#include <bit>
#include <cstdint>
#include <memory>

#include "common/status.h"
#include "proto/query.pb.h"

namespace waybill {

// A sum of doubles without rounding, so the order and the grouping of its terms do not matter.
//
// Usual values are added to a 128-bit fixed-point number. The others, and any overflow, go to an
// integer of arbitrary size, which is allocated on demand.
class ExactSum {
 public:
  // An upper bound of the memory of that integer.
  static constexpr size_t kWideSumBytes = 640;

  // number must be finite. The methods that add return how many bytes they allocated.
  size_t AddNumber(double number) {
    const auto bits = std::bit_cast<uint64_t>(number);
    const unsigned shift = unsigned(bits >> kFractionBits & 0x7ff) - kMinFixedExponentField;
    const auto magnitude = int64_t((bits & (kImplicitBit - 1)) | kImplicitBit);
    const int64_t significand = int64_t(bits) < 0 ? -magnitude : magnitude;
    __int128 sum = 0;
    if (shift > kMaxShift ||
        __builtin_add_overflow(fixed_sum_, __int128{significand} << shift, &sum)) [[unlikely]] {
      return number == 0 ? 0 : AddWideNumber(number);
    }
    fixed_sum_ = sum;
    return 0;
  }
  // Fails if message is not the sum of at most 2^64 doubles.
  StatusOr<size_t> AddMessage(const proto::BinaryNumber& message);

  void StoreMessage(proto::BinaryNumber& message) const;
  // Returns the double nearest to the sum divided by divisor. It is infinite past a double's range.
  double ComputeQuotient(uint64_t divisor) const;

 private:
  struct WideSum;
  struct WideSumDeleter {
    void operator()(WideSum* sum) const;
  };

  static constexpr int kFractionBits = 52;
  static constexpr uint64_t kImplicitBit = uint64_t{1} << kFractionBits;
  // The unit of fixed_sum_ is 2^kFixedExponent. It holds the doubles from 2^-20 to 2^54.
  static constexpr int kFixedExponent = -72;
  static constexpr unsigned kMinFixedExponentField = 1023 + kFractionBits + kFixedExponent;
  static constexpr unsigned kMaxShift = 73;

  size_t AddWideNumber(double number);
  size_t AddWideSum(const WideSum& addend);
  WideSum ComputeTotal() const;

  __int128 fixed_sum_ = 0;
  std::unique_ptr<WideSum, WideSumDeleter> wide_sum_;
};

}  // namespace waybill
