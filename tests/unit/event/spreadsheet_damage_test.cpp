#include "event/spreadsheet_damage.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(SpreadsheetDamageTest, RefusesRoundedAndDecoratedIds) {
  for (const char* const id : {"9.400111899223197e+21",
                               "9.40011E+21",
                               "9,40011E+21",
                               "9.4E21",
                               "1E+22",
                               "94.0011e+20",
                               "-1.2E+15",
                               "1.2E-05",
                               " 9.40011E+21 ",
                               "'9.4E+21",
                               "12345.0",
                               "12345,00",
                               "1,234",
                               "1,234,567.00",
                               "1.234.567",
                               "1 234 567",
                               "1'234'567",
                               "1\u00a0234",
                               "=\"007\"",
                               "'007",
                               "'1Z999",
                               "\t007",
                               "1Z999\u00a0",
                               "\ufeffA1",
                               "'9400 1118 9922",
                               "'DE/0042",
                               "\t12.345",
                               "DE/0042\u00a0",
                               "#N/A",
                               "#DIV/0!",
                               "#####"}) {
    EXPECT_FALSE(CheckIdSpelling(id).ok()) << id;
  }
}

TEST(SpreadsheetDamageTest, AcceptsRealIds) {
  for (const char* const id : {"",
                               "007",
                               "9400111899223197428490",
                               "12E34",
                               "1234e567",
                               "4E-12",
                               "1.5E",
                               "3.0",
                               "12.345",
                               "1234.05",
                               "10.0.0.1",
                               "1,23",
                               "9400 1118 9922",
                               "1234567e-1234-4234-8234-123456789012",
                               "+4930123456",
                               "#1001",
                               "'",
                               "'quoted'",
                               "=\"",
                               "=SUM(A1)",
                               "O'Hare",
                               " a ",
                               "東京"}) {
    EXPECT_EQ(CheckIdSpelling(id), OkStatus());
  }
}

TEST(SpreadsheetDamageTest, RefusesOnlyTimesWithDroppedDigits) {
  for (const char* const time : {"1.77272E+12", "2E+12"}) {
    EXPECT_FALSE(CheckTimeSpelling(time).ok()) << time;
  }
  for (const char* const time : {"1.772716680000E+12", "1.77271668E12", "1772716680000"}) {
    EXPECT_EQ(CheckTimeSpelling(time), OkStatus());
  }
}

}  // namespace
}  // namespace waybill
