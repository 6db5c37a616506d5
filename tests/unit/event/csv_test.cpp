#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <rapidcheck.h>

#include "event/event_renderer.h"
#include "unit/event/batch_listing.h"

namespace waybill {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::StartsWith;

const BatchOptions kCsv{.format = BatchFormat::kCsv};
const BatchOptions kReportingCsv{.format = BatchFormat::kCsv, .should_report_invalid = true};
const std::string kHeader = "shipment_id,event_time,city\n";

// Returns the events as NDJSON, or the message of the error.
std::string RenderBatch(const StatusOr<ParsedBatch>& batch) {
  if (!batch.ok()) return std::string(GetMessage(batch.status()));
  std::string text;
  for (const RowView row : SplitRows(batch->rows)) {
    AppendEventJson(row, text);
    text += '\n';
  }
  return text;
}

std::string ParseNumberCell(std::string_view field, std::string_view cell,
                            DecimalMark mark = DecimalMark::kUnstated) {
  std::string text = RenderBatch(
      ParseBatch(fmt::format("shipment_id;event_time;{}\na;1772716680000;{}", field, cell),
                 {.format = BatchFormat::kCsv, .decimal_mark = mark}));
  if (!text.starts_with('{')) return text;
  return text.substr(text.rfind(':') + 1, text.rfind('}') - text.rfind(':') - 1);
}

TEST(CsvTest, SecondHeaderWithOtherColumnsEndsTheInput) {
  const std::string first_file = "shipment_id,event_time,city,status\na,1772716680000,b,c\n";
  const auto parse_after = [&](const std::string& header) {
    return ParseBatch(first_file + header + "\nd,1772716680000,e,f\n", kReportingCsv);
  };
  for (const char* const header :
       {"shipment_id,event_time,status,city", "\xef\xbb\xbfShipment ID,EVENT-TIME,city,carrier",
        "event_time,shipment_id,city,status", "shipment_id,event_time"}) {
    EXPECT_THAT(RenderBatch(parse_after(header)),
                AllOf(StartsWith("line 3: "), HasSubstr("second CSV header")));
  }
  EXPECT_THAT(ListIds(parse_after("\"Shipment ID\", Event Time,CITY,status")),
              ElementsAre("a", "d"));
  EXPECT_THAT(ListIds(parse_after("x,1772716680000,shipment_id,event_time")),
              ElementsAre("a", "x", "d"));
}

TEST(CsvTest, SpellingsOfOneTableEqualItsJson) {
  const std::string expected = RenderBatch(ParseBatch(
      R"({"shipment_id":"007","event_time":1772716680000,"weight_kg":1.5,"zip":"02108","a":"1"})"
      "\n"
      R"({"shipment_id":"b","event_time":"2026-03-05T13:18:00Z","city":"A \"B\",\n C "})"));
  const std::string clean =
      "shipment_id|event_time|zip|weight_kg|city|a$007|1772716680000|02108|1.5||1$"
      "b|2026-03-05T13:18:00Z|\"\"||\"A \"\"B\"\",\n C \"|$";
  for (const char* delimiter : {",", ";", "\t", "|", " , ", "\t;\t", " \t "}) {
    for (const char* line_end : {"\n", "\r\n", "\r", "\n\n \n"}) {
      const std::string text = absl::StrReplaceAll(clean, {{"|", delimiter}, {"$", line_end}});
      EXPECT_EQ(RenderBatch(ParseBatch(text, kCsv)), expected) << text;
    }
  }
  for (const auto& [from, to] : std::vector<std::pair<std::string, std::string>>{
           {"shipment_id", "\ufeff\"SHIPMENT_ID \""},
           {"shipment_id", "SEP=|\nShipment ID"},
           {"shipment_id", "\"sep=|\"\n|||\nshipment-id"},
           {"event_time|zip|weight_kg", "Event_Time|ZIP|WEIGHT KG"},
           {"$", "|$"},
           {"$b", "$|||||$\ufeffshipment_id|event_time|zip|weight_kg|city|a$b"}}) {
    const std::string text =
        absl::StrReplaceAll(absl::StrReplaceAll(clean, {{from, to}}), {{"$", "\n"}});
    EXPECT_EQ(RenderBatch(ParseBatch(text, kCsv)), expected) << text;
  }
}

TEST(CsvTest, ExtraNamesKeepTheirCaseBesideLowerCaseRequiredNames) {
  EXPECT_THAT(
      RenderBatch(ParseBatch("shipment_id,event_time,AT701,at701\na,1772716680000,x,y", kCsv)),
      HasSubstr(R"("AT701":"x","at701":"y")"));
}

TEST(CsvTest, RetentionCutoffApplies) {
  const BatchOptions options{.format = BatchFormat::kCsv, .cutoff_us = 1772716680001000};
  EXPECT_THAT(RenderBatch(ParseBatch(kHeader + "a,1772716680001,\nb,1772716680000,", options)),
              AllOf(StartsWith("line 3: "), HasSubstr("retention cutoff")));
}

TEST(CsvTest, AnyQuotedTextSurvives) {
  EXPECT_TRUE(rc::check([] {
    const auto generate_text = rc::gen::nonEmpty(
        rc::gen::container<std::string>(rc::gen::elementOf(std::string("a\",;\t \r\n\\\0", 10))));
    std::string csv = "shipment_id,event_time,city,note\n";
    std::string json;
    for (int index = 0; index < 3; ++index) {
      csv += "a,1772716680000";
      json += R"({"shipment_id":"a","event_time":1772716680000)";
      for (const char* name : {"city", "note"}) {
        // Consecutive NUL bytes are an unwritten range.
        const std::string text =
            absl::StrReplaceAll(*generate_text, {{std::string(1, '\0'), std::string("\0a", 2)}});
        csv += ",\"" + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
        AppendJsonString(text, json.append(fmt::format(",\"{}\":", name)));
      }
      csv += '\n';
      json += "}\n";
    }
    RC_ASSERT(RenderBatch(ParseBatch(csv, kCsv)) == RenderBatch(ParseBatch(json).value()));
  }));
}

TEST(CsvTest, HeaderErrorsNameTheCause) {
  for (const auto& [text, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"Export of March\n" + kHeader, "line 1: the CSV header lacks shipment_id and event_t"},
           {"\nshipment_id;time", "line 2: the CSV header lacks event_time;"},
           {"sep=;\n" + kHeader, "separated by the delimiter of the sep= line"},
           {"sep=:\n" + kHeader, "unsupported delimiter"},
           {"City," + kHeader, R"(columns 1 and 4 are both "city")"},
           {"x,,, x," + kHeader, R"(columns 1 and 4 are both "x")"},
           {"Gr\xf6\xdf," + kHeader, R"(not valid UTF-8 at byte 0xf6 after "Gr")"},
           {std::string(kMaxCsvColumnCount, ',') + kHeader, "16387 columns; the limit is 16384"},
           {std::string(kMaxEventSize, 'x') + kHeader, "the CSV header has 1048603 bytes"}}) {
    EXPECT_THAT(RenderBatch(ParseBatch(text, kReportingCsv)), HasSubstr(expected_message));
  }
  EXPECT_EQ(RenderBatch(ParseBatch("", kCsv)), "");
  EXPECT_EQ(RenderBatch(ParseBatch(kHeader, kCsv)), "");
}

TEST(CsvTest, ReportsInvalidRowsWithTheirFirstLine) {
  const auto batch = ParseBatch(kHeader +
                                    "a,1772716680000,\"two\r\nlines\"\n"
                                    "b,1772716680000\n"
                                    "c,1772716680000,Bonn, DE\n\n"
                                    "d,20260302 1435,\"\n\"\n"
                                    "e,1772716680000,K\xf6ln\n"
                                    ",1772716680000,\n"
                                    "f,1772716680000,\"Big\" box\n"
                                    "\"4,20021E+33\",1772716680000,\n"
                                    "1E5,1772716680000,5\" pipe",
                                kReportingCsv);
  ASSERT_THAT(ListIds(batch), ElementsAre("a", "1E5"));
  EXPECT_THAT(
      batch->rejected,
      ElementsAre(
          FieldsAre(1, 4, std::nullopt,
                    "line 4: the row has 2 cells, but the header has 3 columns"),
          FieldsAre(2, 5, std::nullopt, HasSubstr("contains the delimiter needs quotes")),
          FieldsAre(3, 7, "event_time", AllOf(HasSubstr("20260302 1435"), HasSubstr("RFC 3339"))),
          FieldsAre(4, 9, std::nullopt, HasSubstr("legacy encoding")),
          FieldsAre(5, 10, "shipment_id", HasSubstr("required")),
          FieldsAre(6, 11, std::nullopt, HasSubstr("column 3: expected a delimiter")),
          FieldsAre(7, 12, "shipment_id", HasSubstr("scientific notation"))));
}

TEST(CsvTest, UnnamedColumnMustBeEmpty) {
  EXPECT_EQ(RenderBatch(ParseBatch("," + kHeader + "x,a,1772716680000,", kCsv)),
            R"(line 2: column 1 has the value "x", but no name in the CSV header)");
}

TEST(CsvTest, ReadsUnambiguousNumbers) {
  for (const auto& [cell, expected] : std::vector<std::pair<std::string, std::string>>{
           {"0.234", "0.234"},
           {"1234.567", "1234.567"},
           {"+12,5", "12.5"},
           {"-0,250", "-0.25"},
           {"1234,567", "1234.567"},
           {"1,2345", "1.2345"},
           {".5", "0.5"},
           {"007.", "7"},
           {"1,5E+02", "150"},
           {"0.12345678901234567890123", "0.12345678901234568"}}) {
    EXPECT_EQ(ParseNumberCell("weight_kg", cell), expected);
  }
  EXPECT_EQ(ParseNumberCell("latitude", "50,937"), "50.937");
  EXPECT_EQ(ParseNumberCell("weight_kg", "1,250", DecimalMark::kComma), "1.25");
  EXPECT_EQ(ParseNumberCell("latitude", "50.937"), "50.937");
}

TEST(CsvTest, StatedMarkMakesTheOtherOneGroupThousands) {
  EXPECT_EQ(ParseNumberCell("weight_kg", "18.000", DecimalMark::kComma), "18000");
  EXPECT_EQ(ParseNumberCell("weight_kg", "-1.234.567,5", DecimalMark::kComma), "-1234567.5");
  EXPECT_EQ(ParseNumberCell("weight_kg", "1.234", DecimalMark::kPoint), "1.234");
  EXPECT_EQ(ParseNumberCell("weight_kg", "1,234.5", DecimalMark::kPoint), "1234.5");
  for (const char* cell : {"12.5", "0.250", "1234.567", "1,234.567", "1.250,1.250"}) {
    EXPECT_THAT(ParseNumberCell("weight_kg", cell, DecimalMark::kComma), HasSubstr("ambiguous"));
  }
  EXPECT_THAT(ParseNumberCell("latitude", "50.937", DecimalMark::kComma), HasSubstr("ambiguous"));
  EXPECT_THAT(ParseNumberCell("weight_kg", "12,5", DecimalMark::kPoint), HasSubstr("ambiguous"));
}

TEST(CsvTest, RefusesOtherNumbers) {
  for (const char* cell : {"1,250", "-123,456", "1.250", "+18.000"}) {
    EXPECT_THAT(ParseNumberCell("weight_kg", cell), HasSubstr("decimal_comma=true"));
  }
  for (const char* cell : {"1,234.5", "1.234,5", "1,234,567", "1 234", "NaN", "inf", "-", "+-1",
                           "--1", ",", "0x10", "2 kg", "(3)", "3-", "1e999", "1e"}) {
    EXPECT_THAT(ParseNumberCell("weight_kg", cell),
                StartsWith(R"(line 2: field "weight_kg": expected a number)"))
        << cell;
  }
}

TEST(CsvTest, LimitsApplyToTheTextAndToTheRows) {
  const std::string row = "a,1772716680000,";
  EXPECT_EQ(ParseBatch(kHeader + row + std::string(kMaxEventSize, 'x'), kCsv).status().code(),
            StatusCode::kOutOfRange);
  // Each row stores the long column name.
  std::string text = "shipment_id,event_time," + std::string(100 * kKiB, 'n') + "\n";
  for (int index = 0; index < 700; ++index) text += row + "x\n";
  BatchParser parser(text, kCsv);
  EXPECT_FALSE(parser.ParseStep().value());
  EXPECT_GE(parser.EstimateMemorySize(), kMaxBatchSize);
  EXPECT_THAT(RenderBatch(ParseBatch(text, kCsv)), HasSubstr("the batch exceeds"));
}

TEST(CsvTest, ColumnNamesOfRejectedRowsCountTowardsTheLimits) {
  std::string text = "shipment_id,event_time," + std::string(100 * kKiB, '\x01') + "\n";
  for (int index = 0; index < 200; ++index) text += ",,x\n";
  BatchParser parser(text, kReportingCsv);
  EXPECT_FALSE(parser.ParseStep().value());
  EXPECT_THAT(RenderBatch(ParseBatch(text, kReportingCsv)), HasSubstr("the batch exceeds"));
}

TEST(CsvTest, MarkedRowMayExceedTheTextLimit) {
  const std::string header = "shipment_id,event_time,city,waybill_csv_v1\n";
  const std::string row = "a,1772716680000,\"x" + std::string(3 * kMaxEventSize / 2, '"') + "\",";
  EXPECT_THAT(ListIds(ParseBatch(header + row, kCsv)), ElementsAre("a"));
}

TEST(CsvTest, ExportOfControlCharactersIsAccepted) {
  const std::string row = "a,1772716680000," + std::string(kMaxEventSize - kKiB, '\x1d');
  const auto batch = ParseBatch(kHeader + row, kCsv);
  EXPECT_TRUE(ParseBatch(RenderBatch(batch)).value().rows == batch.value().rows);
}

TEST(CsvTest, MarkedRowThatWasEscapedForATerminalIsRefused) {
  EXPECT_THAT(RenderBatch(ParseBatch(
                  "shipment_id,event_time,waybill_csv_v1\na,1772716680000,escaped city", kCsv)),
              HasSubstr("printed to a terminal"));
}

TEST(CsvTest, HeaderAfterARowWithoutALineEndEndsTheInput) {
  for (const char* const row : {"a,1772716680000,Bonn", "a,1772716680000,\"Bonn\""}) {
    const std::string text = fmt::format("{}{}Shipment ID,event_time,status\n", kHeader, row);
    EXPECT_THAT(RenderBatch(ParseBatch(text, kReportingCsv)), HasSubstr("second CSV header"));
  }
}

}  // namespace
}  // namespace waybill
