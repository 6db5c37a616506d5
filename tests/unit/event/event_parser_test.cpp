#include "event/event_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "event/event_limits.h"
#include "event/event_renderer.h"

namespace waybill {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kRequiredMembers =
    R"({"shipment_id":"S1","event_time":"2026-03-05T13:18:00.000000Z")";

// Returns the event as it is rendered, or "error: " and the message.
std::string NormalizeEvent(std::string_view text) {
  std::string row;
  if (const Status status = EventParser().ParseEvent(text, row); !status.ok()) {
    EXPECT_EQ(row, "");
    return fmt::format("error: {}", status);
  }
  EXPECT_TRUE(ParseRows(row).ok());
  std::string json;
  AppendEventJson(RowView(row.data()), json);
  return json;
}

// The same, for the members after the required ones.
std::string NormalizeMembers(std::string_view members) {
  std::string json = NormalizeEvent(fmt::format("{},{}}}", kRequiredMembers, members));
  if (json.starts_with(kRequiredMembers)) {
    json.pop_back();
    json.erase(0, kRequiredMembers.size() + 1);
  }
  return json;
}

std::string NormalizeId(std::string_view id) {
  return NormalizeEvent(fmt::format(R"({{"shipment_id":{},"event_time":1772716680000}})", id));
}

TEST(EventParserTest, RendersKnownFieldsInOrderAndThenExtraFields) {
  EXPECT_EQ(NormalizeMembers(R"("z":1,"weight_kg":2.50,"city":"","a":[],"event_id":"e")"),
            R"("event_id":"e","city":"","weight_kg":2.5,"a":[],"z":1)");
}

TEST(EventParserTest, SortsKeysAndDropsOnlyTopLevelNulls) {
  EXPECT_EQ(NormalizeMembers(R"( "b" : { "y" : null , "x" : [ null , { "q":true, "p":{} } ] } ,
                                 "a":null, "status":null, "c":"," )"),
            R"("b":{"x":[null,{"p":{},"q":true}],"y":null},"c":",")");
  EXPECT_EQ(NormalizeMembers(R"("a":null)"), "");
}

TEST(EventParserTest, GivesStringsOneSpelling) {
  EXPECT_EQ(NormalizeMembers(R"("\u0063ity":"\u00e9\/\ud83d\ude00","\u006b\"":"\u000A\u001F\\")"),
            R"("city":"é/😀","k\"":"\n\u001f\\")");
  EXPECT_EQ(NormalizeMembers(R"("status":"a\u0000b")"), R"("status":"a\u0000b")");
}

TEST(EventParserTest, GivesExtraNumbersOneSpelling) {
  const std::string large_integer = "1" + std::string(64, '0');
  for (const auto& [input, expected] : std::vector<std::pair<std::string, std::string>>{
           {"1.0", "1"},
           {"10e-1", "1"},
           {"0.01E+2", "1"},
           {"-0.0", "0"},
           {"0e999999999999999999999", "0"},
           {"-12.3400", "-12.34"},
           {"1e-7", "0.0000001"},
           {"0.000000015", "1.5e-8"},
           {"0.1000000000000000000000001", "0.1000000000000000000000001"},
           {"123456789012345678901234567890", "123456789012345678901234567890"},
           {"1e64", large_integer},
           {large_integer + "0", "1e65"},
           {"-25e999999998", "-2.5e999999999"}}) {
    EXPECT_EQ(NormalizeMembers("\"n\":" + input), "\"n\":" + expected);
  }
  EXPECT_THAT(NormalizeMembers(R"("n":10e999999999)"), HasSubstr("exponent"));
}

TEST(EventParserTest, KeepsDoublesExactly) {
  for (const auto& [input, expected] : std::vector<std::pair<std::string, std::string>>{
           {"1", "1"},
           {"-0", "-0.0"},
           {"-33.1180", "-33.118"},
           {"0.30000000000000004", "0.30000000000000004"},
           {"0.12345678901234567890123", "0.12345678901234568"},
           {"9007199254740993", "9007199254740992"},
           {"5e-324", "5e-324"},
           {"1.7976931348623157e308", "1.7976931348623157e+308"}}) {
    EXPECT_EQ(NormalizeMembers("\"latitude\":" + input), "\"latitude\":" + expected);
  }
  EXPECT_THAT(NormalizeMembers(R"("latitude":1e309)"), HasSubstr("range of a double"));
}

TEST(EventParserTest, ReadsIntegerShipmentIds) {
  EXPECT_EQ(NormalizeId("9400100000000000731582"), NormalizeId(R"("9400100000000000731582")"));
  EXPECT_THAT(NormalizeId("12.0"), StartsWith(R"({"shipment_id":"12",)"));
  for (const char* id : {"1.5", "9.4e21", "true", "[]", "012"}) {
    EXPECT_THAT(NormalizeId(id), StartsWith(R"(error: field "shipment_id": expected a string)"));
  }
}

TEST(EventParserTest, LimitsTheShipmentId) {
  EXPECT_THAT(NormalizeId('"' + std::string(256, 'x') + '"'), StartsWith("{"));
  EXPECT_THAT(NormalizeId('"' + std::string(257, 'x') + '"'), HasSubstr("xxx...\" has 257"));
  EXPECT_THAT(NormalizeId(R"("")"), HasSubstr("1 to 256 bytes"));
}

TEST(EventParserTest, NamesTheFieldAndTheValue) {
  EXPECT_EQ(
      NormalizeMembers(R"("status":7.5)"),
      R"(error: field "status": expected a string or an integer without an exponent, got 7.5)");
  EXPECT_EQ(NormalizeMembers(R"("weight_kg":"2 kg")"),
            R"(error: field "weight_kg": expected a number, got "2 kg")");
  EXPECT_THAT(NormalizeId("null"), HasSubstr(R"("shipment_id": required)"));
  EXPECT_THAT(NormalizeEvent(R"({"shipment_id":"a"})"), HasSubstr(R"("event_time": required)"));
  EXPECT_THAT(NormalizeEvent(R"({"shipment_id":"a","event_time":{}})"),
              AllOf(HasSubstr("event_time"), HasSubstr("RFC 3339"), HasSubstr("an object")));
}

TEST(EventParserTest, RefusesDuplicateKeys) {
  for (const char* members :
       {R"("shipment_id":"S1")", R"("city":null,"city":"a")", R"("a":1,"b":2,"\u0061":1)",
        R"("a":null,"a":1)", R"("a":[{"k":1,"k":1}])"}) {
    EXPECT_THAT(NormalizeMembers(members), HasSubstr("duplicate key")) << members;
  }
}

TEST(EventParserTest, RefusesInvalidJson) {
  for (const char* value :
       {"",         "tru",       "truex",       "nul",         "NaN",
        "-",        "+1",        "01",          "1.",          ".5",
        "1e",       "1 2",       "1\"a\"",      "'a'",         R"("a"b)",
        R"("a":1)", R"("a)",     "\"\t\"",      "\"\xff\"",    "\"\xed\xa0\x80\"",
        R"("\x")",  R"("\u12")", R"("\ud800")", R"("\udc00")", R"("\ud800\u0041")",
        "[1,]",     "[,1]",      "[1 2]",       "[1}",         "[",
        "{",        R"({"k"})",  R"({"k":1,})", "{1:2}",       "1,",
        "1}",       "1}{",       "1} x"}) {
    EXPECT_THAT(NormalizeMembers(std::string("\"a\":") + value), StartsWith("error: ")) << value;
  }
  for (const char* text : {"", "[]", "1", "null", R"("text")", "{"}) {
    EXPECT_THAT(NormalizeEvent(text), StartsWith("error: ")) << text;
  }
}

TEST(EventParserTest, LimitsNesting) {
  const auto make_member = [](size_t depth) {
    return "\"a\":" + std::string(depth - 1, '[') + std::string(depth - 1, ']');
  };
  EXPECT_EQ(NormalizeMembers(make_member(64)), make_member(64));
  EXPECT_THAT(NormalizeMembers(make_member(65)), HasSubstr("limit of 64 levels"));
  EXPECT_THAT(NormalizeMembers(make_member(400'000)), HasSubstr("limit of 64 levels"));
}

TEST(EventParserTest, LimitsTheGrowthOfNumbers) {
  std::string members = R"("a":[1)";
  while (members.size() < kMaxEventSize / 8) members += ",1e64";
  EXPECT_THAT(NormalizeMembers(members + "]"), HasSubstr("the limit is 1048576"));
}

}  // namespace
}  // namespace waybill
