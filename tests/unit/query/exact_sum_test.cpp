#include "query/exact_sum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <random>

namespace waybill {
namespace {

double ComputeQuotient(const std::vector<double>& numbers, uint64_t divisor = 1) {
  ExactSum sum;
  for (const double number : numbers) sum.AddNumber(number);
  return sum.ComputeQuotient(divisor);
}

// Half of the numbers are near the range of the fixed-point sum.
double DrawNumber(std::mt19937_64& random) {
  const int exponent = random() % 2 == 0 ? int(random() % 100) - 90 : int(random() % 2070) - 1120;
  return std::ldexp(double(int64_t(random())), exponent);
}

TEST(ExactSumTest, RoundsOnlyOnce) {
  EXPECT_EQ(ComputeQuotient({}), 0);
  EXPECT_EQ(ComputeQuotient(std::vector(10, 0.1)), 1);
  EXPECT_EQ(ComputeQuotient({1e300, 1e-300, -1e300}), 1e-300);
  EXPECT_EQ(ComputeQuotient({0x1p53, 1}), 0x1p53);
  EXPECT_EQ(ComputeQuotient({0x1p53, 1, DBL_TRUE_MIN}), 0x1p53 + 2);
  EXPECT_EQ(ComputeQuotient(std::vector(1000, -0x1p53)), -0x1p53 * 1000);
  EXPECT_EQ(ComputeQuotient({DBL_MAX, DBL_MAX}), INFINITY);
  EXPECT_EQ(ComputeQuotient({DBL_MAX, DBL_MAX}, 2), DBL_MAX);
}

TEST(ExactSumTest, AgreesWithSingleOperationsOfTheProcessor) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const double first = DrawNumber(random);
    const double second = DrawNumber(random);
    const uint64_t divisor = 1 + random() % 1000;
    ASSERT_EQ(ComputeQuotient({first, second}), first + second);
    ASSERT_EQ(ComputeQuotient({first}, divisor), first / double(divisor));
  }
}

TEST(ExactSumTest, DoesNotDependOnTheOrderOrThePartition) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 300; ++round) {
    const double expected = DrawNumber(random);
    std::vector<double> numbers = {expected};
    for (int index = 0; index < 50; ++index) {
      const double number = DrawNumber(random);
      numbers.insert(numbers.end(), {number, -number});
    }
    std::ranges::shuffle(numbers, random);
    std::vector<ExactSum> partial_sums(1 + random() % 60);
    for (const double number : numbers) {
      partial_sums[random() % partial_sums.size()].AddNumber(number);
    }
    ExactSum total;
    proto::BinaryNumber message;
    for (const ExactSum& sum : partial_sums) {
      sum.StoreMessage(message);
      ASSERT_TRUE(total.AddMessage(message).ok());
    }
    ASSERT_EQ(total.ComputeQuotient(1), expected);
  }
}

TEST(ExactSumTest, RefusesAMessageThatNoSumCouldGive) {
  proto::BinaryNumber message;
  message.set_magnitude("\1");
  for (const int exponent : {-1075, 1100, INT32_MAX}) {
    message.set_exponent(exponent);
    EXPECT_FALSE(ExactSum().AddMessage(message).ok());
  }
}

}  // namespace
}  // namespace waybill
