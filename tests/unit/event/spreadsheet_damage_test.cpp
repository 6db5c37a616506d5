#include "event/input/spreadsheet_damage.h"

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

TEST(SpreadsheetDamageTest, RefusesControlFormatAndWhiteSpaceCharactersOnlyAtTheEnds) {
  using namespace std::string_literals;
  for (const std::string& character :
       {"\0"s, "\t"s, "\n"s, "\r"s, "\x1d"s, " "s, "\x7f"s, "\u0085"s, "\u00a0"s, "\u00ad"s,
        "\u2003"s, "\u200b"s, "\u200e"s, "\u2028"s, "\u2060"s, "\u3000"s, "\ufeff"s,
        "\U000e0001"s}) {
    for (const std::string& id : {character + "A1", "A1" + character, "7" + character, character}) {
      EXPECT_FALSE(CheckIdSpelling(id).ok()) << id;
    }
    EXPECT_EQ(CheckIdSpelling("\u00c4" + character + "\u00df"), OkStatus());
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
                               "a b",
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
