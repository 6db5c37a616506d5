#include "query/decimal_sum.h"

#include <gtest/gtest.h>

#include <vector>

namespace waybill {
namespace {

std::string ComputeQuotient(const std::vector<std::string_view>& terms, uint64_t divisor = 1) {
  DecimalSum sum;
  for (const std::string_view term : terms) {
    if (!sum.AddNumber(ParseJsonNumber(term).value())) return "refused";
  }
  DecimalSum total;
  EXPECT_TRUE(total.AddPartialSum(sum.FormatSum()));
  return total.FormatQuotient(divisor).value_or("overflow");
}

TEST(DecimalSumTest, KeepsEveryDigit) {
  EXPECT_EQ(ComputeQuotient({"19.99", "4.99"}), "24.98");
  EXPECT_EQ(ComputeQuotient({"9007199254740993", "2"}), "9007199254740995");
  EXPECT_EQ(ComputeQuotient({"1e300", "1e-300", "-1E+300", "0e999999"}), "1e-300");
  EXPECT_EQ(ComputeQuotient({"-0.5", "0.50"}), "0");
  EXPECT_EQ(ComputeQuotient(std::vector<std::string_view>(100, "-9999999999999999999")),
            "-999999999999999999900");
}

TEST(DecimalSumTest, RoundsOnlyAQuotientWithoutAFiniteForm) {
  EXPECT_EQ(ComputeQuotient({"9007199254740993", "2"}, 2), "4503599627370497.5");
  EXPECT_EQ(ComputeQuotient({"0.1", "0.2", "0.3"}, 3), "0.2");
  EXPECT_EQ(ComputeQuotient({"-40"}, 3), "-13.333333333333334");
  EXPECT_EQ(ComputeQuotient({"-2e20"}, 3), "-66666666666666666667");
}

TEST(DecimalSumTest, RefusesValuesPastTheRangeOfADouble) {
  EXPECT_EQ(ComputeQuotient({"1e309"}), "refused");
  EXPECT_EQ(ComputeQuotient({"1e-999999999"}), "refused");
  EXPECT_EQ(ComputeQuotient({"1e308", "1e308"}), "overflow");
  EXPECT_EQ(ComputeQuotient({"1e308", "1e308"}, 2), "1e308");
}

}  // namespace
}  // namespace waybill
