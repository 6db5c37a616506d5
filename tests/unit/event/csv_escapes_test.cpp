#include "event/input/csv_escapes.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <rapidcheck.h>

#include "event/input/batch_parser.h"
#include "event/json_text.h"

namespace waybill {
namespace {

using testing::HasSubstr;

StatusOr<ParsedBatch> ParseCityRow(std::string_view cell, char delimiter, CsvEscapes escapes) {
  return ParseBatch(
      fmt::format("shipment_id{0}event_time{0}city\na{0}1772716680000{0}{1}\n", delimiter, cell),
      {.format = BatchFormat::kCsv, .escapes = escapes});
}

std::string MakeCityRow(const std::optional<std::string>& city) {
  std::string json = R"({"shipment_id":"a","event_time":1772716680000)";
  if (city) AppendJsonString(*city, json.append(R"(,"city":)"));
  return ParseBatch(json + "}").value().rows;
}

TEST(CsvEscapesTest, PossibleEscapeNeedsAStatedDialect) {
  for (const char* const cell : {R"(\N)", R"(d\'Alene)", R"(C:\temp)", R"(a\\b)", R"(a\)"}) {
    for (const char delimiter : {'\t', '|'}) {
      EXPECT_THAT(std::string(GetMessage(ParseCityRow(cell, delimiter, {}).status())),
                  HasSubstr("--backslash-escapes"));
      EXPECT_EQ(ParseCityRow(cell, delimiter, CsvEscapes::kNone)->rows, MakeCityRow(cell));
      EXPECT_EQ(ParseCityRow(fmt::format("\"{}\"", cell), delimiter, {})->rows, MakeCityRow(cell));
    }
  }
  EXPECT_THAT(std::string(GetMessage(ParseCityRow(R"(\N)", ',', {}).status())),
              HasSubstr("line 2: column 3: "));
}

TEST(CsvEscapesTest, BackslashThatNoDatabaseWritesIsText) {
  EXPECT_EQ(ParseCityRow(R"(C:\Users\Nils)", '\t', {})->rows, MakeCityRow(R"(C:\Users\Nils)"));
  EXPECT_EQ(ParseCityRow(R"(\\host\temp\)", ',', {})->rows, MakeCityRow(R"(\\host\temp\)"));
  EXPECT_FALSE(ParseCityRow(R"(C:\Users)", '\t', CsvEscapes::kBackslash).ok());
}

TEST(CsvEscapesTest, NullMarkerIsAbsent) {
  EXPECT_EQ(ParseCityRow(R"(\N)", '\t', CsvEscapes::kBackslash)->rows, MakeCityRow(std::nullopt));
  EXPECT_EQ(ParseCityRow(R"(\\N)", '\t', CsvEscapes::kBackslash)->rows, MakeCityRow(R"(\N)"));
}

TEST(CsvEscapesTest, PossiblyEscapedLineEndEndsTheInput) {
  EXPECT_FALSE(ParseBatch("city\tshipment_id\tevent_time\nfirst\\\nsecond\ta\t1772716680000\n",
                          {.format = BatchFormat::kCsv, .should_report_invalid = true})
                   .ok());
}

TEST(CsvEscapesTest, EscapesDoNotMixWithQuotes) {
  EXPECT_FALSE(ParseBatch("\"shipment_id\",\"event_time\"\n\"a\",1772716680000\n",
                          {.format = BatchFormat::kCsv, .escapes = CsvEscapes::kBackslash})
                   .ok());
}

TEST(CsvEscapesTest, AnyEscapedTextSurvives) {
  EXPECT_TRUE(rc::check([] {
    const auto text = *rc::gen::nonEmpty(
        rc::gen::container<std::string>(rc::gen::elementOf(std::string("Nn\"',\t\r\n\\\0", 10))));
    const std::string nul(1, '\0');
    // With letters, and with a backslash before the character itself.
    for (const std::string& cell :
         {absl::StrReplaceAll(
              text, {{"\\", "\\\\"}, {"\t", "\\t"}, {"\n", "\\n"}, {"\r", "\\r"}, {nul, "\\0"}}),
          absl::StrReplaceAll(text, {{"\\", "\\\\"},
                                     {"\t", "\\\t"},
                                     {"\n", "\\\n"},
                                     {"\r", "\\\r"},
                                     {"'", "\\'"},
                                     {nul, "\\0"}})}) {
      RC_ASSERT(ParseCityRow(cell, '\t', CsvEscapes::kBackslash).value().rows == MakeCityRow(text));
    }
  }));
}

}  // namespace
}  // namespace waybill
