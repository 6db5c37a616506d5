#include "event/input/batch_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "event/event_renderer.h"
#include "unit/event/batch_listing.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::StartsWith;

const BatchOptions kJson{.format = BatchFormat::kJson};

TEST(BatchParserTest, IgnoresByteOrderMarkCrlfAndBlankLines) {
  const std::string text = "\xef\xbb\xbf" + MakeEvent("a") + "\r\n\r\n \t\n " + MakeEvent("b");
  EXPECT_THAT(ListIds(ParseBatch(text)), ElementsAre("a", "b"));
  EXPECT_THAT(ListIds(ParseBatch(text + "\n\nx")), ElementsAre(StartsWith("line 6: ")));
}

TEST(BatchParserTest, IgnoresTheTextAfterMaxRowCountRows) {
  EXPECT_THAT(
      ListIds(ParseBatch(MakeEvent("a") + "\n" + MakeEvent("b") + "\n{", {.max_row_count = 2})),
      ElementsAre("a", "b"));
  EXPECT_THAT(ListIds(ParseBatch("[" + MakeEvent("a") + ",{",
                                 {.format = BatchFormat::kJson, .max_row_count = 1})),
              ElementsAre("a"));
}

TEST(BatchParserTest, KeyOrderOfOneEventDoesNotAffectTheNext) {
  std::string text;
  std::string expected_rows;
  for (const char* members : {R"("c":1,"a":2,"b":null)", R"("c":3,"a":4,"b":5)",
                              R"("a":1,"c":{"y":1,"x":2},"b":{"x":3,"y":4})", R"("b":1,"a":2)"}) {
    const std::string line =
        fmt::format(R"({{"shipment_id":1,"event_time":1772716680000,{}}})", members) + "\n";
    text += line;
    expected_rows += ParseBatch(line).value().rows;
  }
  EXPECT_EQ(ParseBatch(text).value().rows, expected_rows);
  EXPECT_THAT(
      ListIds(ParseBatch(text + R"({"shipment_id":1,"event_time":1772716680000,"a":1,"a":2})")),
      ElementsAre(HasSubstr("duplicate key")));
}

TEST(BatchParserTest, AcceptsEmptyBatches) {
  EXPECT_THAT(ListIds(ParseBatch("")), ElementsAre());
  EXPECT_THAT(ListIds(ParseBatch("\n\r\n")), ElementsAre());
  EXPECT_THAT(ListIds(ParseBatch(" [\n] ", kJson)), ElementsAre());
}

TEST(BatchParserTest, ParsesAnObjectOrAnArray) {
  const std::string event = MakeEvent("b", R"(],{\"\\)");
  EXPECT_THAT(ListIds(ParseBatch("\n" + event + "\n", kJson)), ElementsAre("b"));
  EXPECT_THAT(ListIds(ParseBatch("[" + MakeEvent("a") + " ,\n" + event + "]", kJson)),
              ElementsAre("a", "b"));
}

TEST(BatchParserTest, ParsesASequenceOfObjectsAndArrays) {
  const std::string text = MakeEvent("a") + "\n" + MakeEvent("b") + "[" + MakeEvent("c") + "]";
  EXPECT_THAT(ListIds(ParseBatch(text, kJson)), ElementsAre("a", "b", "c"));
}

TEST(BatchParserTest, NamesTheLineAndIndexOfAnArrayElement) {
  const std::string text = "[\n{\"shipment_id\":1,\n\"event_time\":1772716680000},\n{}\n]";
  EXPECT_THAT(ListIds(ParseBatch(text, kJson)),
              ElementsAre(StartsWith("line 4, array index 1: field \"shipment_id\"")));
}

TEST(BatchParserTest, RefusesBrokenFraming) {
  const std::string event = MakeEvent("a");
  for (const char* pattern : {"[{0}", "[{0},", "[{0},]", "[,{0}]", "[{0} {0}]", "[{0}]]", "{0},",
                              "[{0}}}", "7", "[[{0}]]", "[{0},7]"}) {
    EXPECT_EQ(ParseBatch(fmt::format(fmt::runtime(pattern), event), kJson).status().code(),
              StatusCode::kInvalidArgument)
        << pattern;
  }
  for (const std::string& text : {"[" + event + "]", "{\n" + event.substr(1)}) {
    EXPECT_THAT(ListIds(ParseBatch(text)), ElementsAre(HasSubstr("application/json")));
  }
  EXPECT_THAT(ListIds(ParseBatch(event + event)), ElementsAre(HasSubstr("text follows")));
}

TEST(BatchParserTest, ReportsInvalidEvents) {
  const std::string text = fmt::format("{{\"a\":\"\xff\n{}\n\n{{}}\n{{\"a\":{{}}\n{}\n{}\n7",
                                       MakeEvent("a"), MakeEvent("b"), MakeEvent("c"));
  const auto batch = ParseBatch(text, {.should_report_invalid = true});
  ASSERT_THAT(ListIds(batch), ElementsAre("a", "b", "c"));
  EXPECT_THAT(batch->rejected,
              ElementsAre(FieldsAre(0, 1, std::nullopt, StartsWith("line 1: invalid JSON")),
                          FieldsAre(2, 4, "shipment_id", HasSubstr("required")),
                          FieldsAre(3, 5, std::nullopt, HasSubstr("invalid JSON")),
                          FieldsAre(6, 8, std::nullopt, HasSubstr("expected a JSON object"))));
  EXPECT_EQ(batch->GetEventIndex(0), 1);
  EXPECT_EQ(batch->GetEventIndex(1), 4);
  EXPECT_EQ(batch->GetEventIndex(2), 5);
}

TEST(BatchParserTest, LimitsTheEventSize) {
  const std::string padding(kMaxEventSize - MakeEvent("a").size(), 'x');
  EXPECT_THAT(ListIds(ParseBatch(MakeEvent("a", padding) + "\r\n")), ElementsAre("a"));
  EXPECT_EQ(ParseBatch(MakeEvent("ab", padding)).status().code(), StatusCode::kOutOfRange);
}

TEST(BatchParserTest, AcceptsTheExportOfALargestEvent) {
  // Escapes fill the text, and numbers that grow in canonical form fill the row.
  std::string growing_event = R"({"shipment_id":1,"event_time":1772716680000,"a":[1)";
  for (int index = 0; index < 13'000; ++index) growing_event += ",1e64";
  growing_event += R"(],"description":")";
  while (growing_event.size() < kMaxEventSize - 10) growing_event += "\\u0001";
  const std::string padding(kMaxEventSize - MakeEvent("a").size(), 'x');
  for (const std::string& event : {MakeEvent("a", padding), growing_event + "\"}"}) {
    const std::string row = ParseBatch(event).value().rows;
    std::string exported_text;
    AppendEventJson(RowView(row.data()), exported_text);
    ASSERT_GT(exported_text.size(), kMaxEventSize);
    EXPECT_TRUE(ParseBatch(exported_text).value().rows == row);
    EXPECT_EQ(ParseBatch(exported_text.insert(1, " ")).status().code(), StatusCode::kOutOfRange);
  }
}

TEST(BatchParserTest, LimitsTheRejectedEvents) {
  std::string text;
  for (size_t index = 0; index < kMaxRejectedEvents; ++index) text += "{}\n";
  const BatchOptions options{.should_report_invalid = true};
  EXPECT_EQ(ParseBatch(text, options).value().rejected.size(), kMaxRejectedEvents);
  EXPECT_EQ(ParseBatch(text + "{}", options).status().code(), StatusCode::kOutOfRange);
}

TEST(BatchParserTest, LimitsTheGrowthOfABatch) {
  std::string event = R"({"shipment_id":1,"event_time":1772716680000,"a":[1)";
  for (int index = 0; index < 15'000; ++index) event += ",1e64";
  std::string text;
  for (int index = 0; index < 70; ++index) text += event + "]}\n";
  EXPECT_THAT(ListIds(ParseBatch(text)), ElementsAre(HasSubstr("the batch exceeds")));
}

TEST(BatchParserTest, RejectionsEndAStep) {
  std::string text;
  for (size_t index = 0; index < kMaxRejectedEvents; ++index) text += "17\n";
  BatchParser parser(text, {.should_report_invalid = true});
  EXPECT_FALSE(parser.ParseStep().value());
}

TEST(BatchParserTest, RefusesALongIdThatIsWrittenAsADouble) {
  EXPECT_THAT(
      ListIds(ParseBatch(R"({"shipment_id":9400111899223196.0,"event_time":1772716680000})")),
      ElementsAre(HasSubstr("formatted as a number")));
}

TEST(BatchParserTest, DefectOfAScalarDoesNotMakeAnEventJoined) {
  const auto parse_value = [](std::string_view value) {
    return ParseBatch(
        fmt::format(R"({{"a":[{{"b":{}}},{{}}],"event_time":1772716680000,"shipment_id":1}})",
                    value),
        {.format = BatchFormat::kJson, .should_report_invalid = true});
  };
  for (const char* const value : {"9400111899223197428490", "1e400", R"("\"")"}) {
    EXPECT_THAT(ListIds(parse_value(value)), ElementsAre("1"));
  }
  for (const char* const value : {"NaN", "007", "\"K\xf6ln\"", R"("C:\dir")", "1,"}) {
    EXPECT_THAT(ListIds(parse_value(value)), ElementsAre());
  }
}

}  // namespace
}  // namespace waybill
