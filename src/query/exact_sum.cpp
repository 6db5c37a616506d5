#include "query/exact_sum.h"

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

namespace waybill {
namespace {

using Integer = boost::multiprecision::cpp_int;

// Every double is a multiple of 2^kMinExponent, and every sum is below 2^kMaxSumExponent.
constexpr int kMinExponent = -1074;
constexpr int kMaxSumExponent = 1024 + 64;
constexpr int kSignificandBits = 53;

Integer MultiplyByPowerOfTwo(const Integer& value, int exponent) {
  const Integer magnitude = abs(value);
  const Integer product =
      exponent >= 0 ? Integer(magnitude << exponent) : Integer(magnitude >> -exponent);
  return value < 0 ? Integer(-product) : product;
}

}  // namespace

struct ExactSum::WideSum {
  Integer units;  // Of 2^kMinExponent.
};

void ExactSum::WideSumDeleter::operator()(WideSum* sum) const { delete sum; }

size_t ExactSum::AddWideNumber(double number) {
  int exponent = 0;
  const auto significand = int64_t(std::ldexp(std::frexp(number, &exponent), kSignificandBits));
  return AddWideSum(
      {MultiplyByPowerOfTwo(significand, exponent - kSignificandBits - kMinExponent)});
}

size_t ExactSum::AddWideSum(const WideSum& addend) {
  const bool is_new = wide_sum_ == nullptr;
  if (is_new) wide_sum_.reset(new WideSum);
  wide_sum_->units += addend.units;
  return is_new ? kWideSumBytes : 0;
}

StatusOr<size_t> ExactSum::AddMessage(const proto::BinaryNumber& message) {
  const std::string& bytes = message.magnitude();
  if (bytes.empty()) return 0;
  const int64_t end_exponent = int64_t{message.exponent()} + 8 * std::ssize(bytes);
  if (message.exponent() < kMinExponent || end_exponent > kMaxSumExponent + 8) {
    return MakeError(StatusCode::kInvalidArgument, "a sum of {} bytes has the exponent {}",
                     bytes.size(), message.exponent());
  }
  Integer value;
  const auto* const data = reinterpret_cast<const uint8_t*>(bytes.data());
  import_bits(value, data, data + bytes.size());
  if (message.is_negative()) value = -value;

  if (message.exponent() >= kFixedExponent && end_exponent - kFixedExponent < 127) {
    const auto addend =
        MultiplyByPowerOfTwo(value, message.exponent() - kFixedExponent).convert_to<__int128>();
    if (__int128 sum = 0; !__builtin_add_overflow(fixed_sum_, addend, &sum)) {
      fixed_sum_ = sum;
      return 0;
    }
  }
  return AddWideSum({MultiplyByPowerOfTwo(value, message.exponent() - kMinExponent)});
}

ExactSum::WideSum ExactSum::ComputeTotal() const {
  WideSum total{MultiplyByPowerOfTwo(fixed_sum_, kFixedExponent - kMinExponent)};
  if (wide_sum_ != nullptr) total.units += wide_sum_->units;
  return total;
}

void ExactSum::StoreMessage(proto::BinaryNumber& message) const {
  message.Clear();
  const Integer units = ComputeTotal().units;
  if (units == 0) return;
  const Integer magnitude = abs(units);
  const size_t zero_bit_count = lsb(magnitude);
  message.set_is_negative(units < 0);
  message.set_exponent(kMinExponent + int(zero_bit_count));
  export_bits(Integer(magnitude >> zero_bit_count),
              std::back_inserter(*message.mutable_magnitude()), 8);
}

double ExactSum::ComputeQuotient(uint64_t divisor) const {
  const Integer units = ComputeTotal().units;
  const Integer dividend = abs(units);
  const Integer truncated = dividend / divisor;
  // The result is a multiple of 2^shift units, with at most kSignificandBits bits.
  const int shift = truncated == 0 ? 0 : std::max(0, int(msb(truncated)) + 1 - kSignificandBits);
  const Integer step = Integer(divisor) << shift;
  auto significand = Integer(truncated >> shift).convert_to<uint64_t>();
  const Integer twice_remainder = (dividend - step * significand) * 2;
  if (twice_remainder > step || (twice_remainder == step && significand % 2 == 1)) ++significand;
  const double magnitude = std::ldexp(double(significand), shift + kMinExponent);
  return units < 0 ? -magnitude : magnitude;
}

}  // namespace waybill
