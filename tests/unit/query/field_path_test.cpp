#include "query/field_path.h"

#include <gtest/gtest.h>

#include "event/json_text.h"

namespace waybill {
namespace {

std::string ResolvePath(std::string_view members, std::string_view name,
                        LetterCase letter_case = LetterCase::kExact) {
  PathValues values;
  if (!FindPathValues(members, QuoteText(name), letter_case, values)) return "absent";
  return values.is_list ? values.FormatArray() : std::string(values.cells[0]);
}

TEST(FieldPathTest, PrefersTheLongestKeyThatHasAValue) {
  constexpr std::string_view kMembers =
      R"("a":{"b":{"c":1,"d":2},"e.f":3,"n":null},"a.b":{"c":4},"ab":5,"w[kg]":6)";
  EXPECT_EQ(ResolvePath(kMembers, "a.b.c"), "4");
  EXPECT_EQ(ResolvePath(kMembers, "a.b.d"), "2");
  EXPECT_EQ(ResolvePath(kMembers, "a.e.f"), "3");
  EXPECT_EQ(ResolvePath(kMembers, ".ab"), "5");
  EXPECT_EQ(ResolvePath(kMembers, "w[kg]"), "6");
  for (const std::string_view name : {"a.n", "a.", ".", "a..b", "ab.c", "b", "a.b.c.d", "A.b"}) {
    EXPECT_EQ(ResolvePath(kMembers, name), "absent") << name;
  }
}

TEST(FieldPathTest, SelectsOneOrAllElements) {
  constexpr std::string_view kMembers = R"("a":[{"x":1},{"y":2},[{"x":[3]}],null],"b":7)";
  for (const std::string_view name : {"a.x", "a[].x", "a[*].x"}) {
    EXPECT_EQ(ResolvePath(kMembers, name), "[1,[3]]") << name;
  }
  EXPECT_EQ(ResolvePath(kMembers, "a.x[]"), "[1,3]");
  EXPECT_EQ(ResolvePath(kMembers, "a.1.y"), "2");
  EXPECT_EQ(ResolvePath(kMembers, "a[2][0].x[0]"), "3");
  for (const std::string_view name : {"a[3]", "a[4]", "a[-1]", "a[0", "a[0]x", "a.z", "b[0]"}) {
    EXPECT_EQ(ResolvePath(kMembers, name), "absent") << name;
  }
  for (size_t size = 0; size < kMembers.size(); ++size) {
    EXPECT_EQ(ResolvePath(kMembers.substr(0, size), "a.z", LetterCase::kAny), "absent");
  }
}

TEST(FieldPathTest, IgnoresTheCaseOfAnyLetter) {
  constexpr std::string_view kMembers = R"("Übergabe":{"ZIP":1},"βάρος":2)";
  EXPECT_EQ(ResolvePath(kMembers, "übergabe.Zip", LetterCase::kAny), "1");
  EXPECT_EQ(ResolvePath(kMembers, "ΒΆΡΟΣ", LetterCase::kAny), "2");
  EXPECT_EQ(ResolvePath(kMembers, "ubergabe.zip", LetterCase::kAny), "absent");
}

}  // namespace
}  // namespace waybill
