#include "query/json_cell.h"

#include <gtest/gtest.h>

#include <cmath>

#include "part/column_batch.h"

namespace waybill {
namespace {

TEST(JsonCellTest, FindsOnlyTopLevelMembers) {
  constexpr std::string_view kMembers =
      R"("a":{"b":1,"c":[2,"]"]},"a\":":"\\","b":"x,\"c\":3","d":-1.5)";
  EXPECT_EQ(FindJsonMember(kMembers, R"("a")"), R"({"b":1,"c":[2,"]"]})");
  EXPECT_EQ(FindJsonMember(kMembers, R"("a\":")"), R"("\\")");
  EXPECT_EQ(FindJsonMember(kMembers, R"("b")"), R"("x,\"c\":3")");
  EXPECT_EQ(FindJsonMember(kMembers, R"("d")"), "-1.5");
  EXPECT_TRUE(IsAbsent(FindJsonMember(kMembers, R"("c")")));
  for (size_t size = 0; size < kMembers.size(); ++size) {
    EXPECT_TRUE(IsAbsent(FindJsonMember(kMembers.substr(0, size), R"("e")")));
  }
}

TEST(JsonCellTest, OrdersByTypeAndThenByExactValue) {
  const std::vector<std::string_view> cells = {"false",
                                               "true",
                                               "-2e400",
                                               "-1e400",
                                               "-9007199254740993",
                                               "-9007199254740992",
                                               "-1e-400",
                                               "0",
                                               "1e-400",
                                               "2",
                                               "10",
                                               "10.000000000000000000001",
                                               "1e400",
                                               "1e401",
                                               R"("")",
                                               R"("\u0001")",
                                               R"("\n")",
                                               R"(" ")",
                                               R"("\"")",
                                               R"("10")",
                                               R"("2")",
                                               R"("2 ")",
                                               R"("\\")",
                                               R"("é")",
                                               "[1]",
                                               R"({"a":1})"};
  for (size_t left = 0; left < cells.size(); ++left) {
    for (size_t right = 0; right < cells.size(); ++right) {
      EXPECT_TRUE(CompareJsonCells(cells[left], cells[right]) == (left <=> right))
          << cells[left] << " and " << cells[right];
    }
  }
}

TEST(JsonCellTest, ConvertsOnlyNumbers) {
  EXPECT_EQ(ConvertJsonCellToDouble("-2.5"), -2.5);
  EXPECT_EQ(ConvertJsonCellToDouble("1e-400"), 0);
  EXPECT_EQ(ConvertJsonCellToDouble("-1e400"), -INFINITY);
  for (const std::string_view cell : {"", "true", R"("1")", "[1]"}) {
    EXPECT_TRUE(std::isnan(ConvertJsonCellToDouble(cell)));
  }
}

TEST(JsonCellTest, RecognizesLocalizedNumbers) {
  for (const std::string text : {"12,5", "-0,25", ",5", "1,5E+03", "1,250", "1,250.5", "1.250,5",
                                 "1.250.000", "1,250,000", "+1 250,5", "1\u00a0250", "1'250.50"}) {
    EXPECT_TRUE(IsLocalizedNumber('"' + text + '"')) << text;
  }
  for (const std::string text : {"", "-", ",", "12", "1.250", "007", "1,", "1,2,3", "1, 2",
                                 "10.0.0.1", "05.03.2026", "2026-03-05", "A1,5", "12 34"}) {
    EXPECT_FALSE(IsLocalizedNumber('"' + text + '"')) << text;
  }
  EXPECT_FALSE(IsLocalizedNumber("[1,5]"));
}

TEST(JsonCellTest, ConvertsALocalizedNumberForEachDecimalMark) {
  EXPECT_EQ(ConvertLocalizedNumber(R"("1,250")", ','), "1.25");
  EXPECT_EQ(ConvertLocalizedNumber(R"("1,250")", '.'), "1250");
  EXPECT_EQ(ConvertLocalizedNumber(R"("-1.250,50")", ','), "-1250.5");
  EXPECT_EQ(ConvertLocalizedNumber(R"(",5E+03")", ','), "500");
  EXPECT_EQ(ConvertLocalizedNumber(R"("12,5")", '.'), std::nullopt);
}

}  // namespace
}  // namespace waybill
