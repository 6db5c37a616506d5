#include "event/input/record_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/encoded_text.h"
#include "support/record_listing.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

// Also checks that chunks of several sizes give the same records.
std::vector<std::string> ListInChunks(std::string_view input, std::optional<BatchFormat> format) {
  std::vector<std::string> listing = ListRecords(input, format);
  for (const size_t chunk_size : {1, 2, 3, 17}) {
    EXPECT_EQ(ListRecords(input, format, chunk_size), listing) << chunk_size;
  }
  return listing;
}

TEST(RecordReaderTest, EveryKindOfLineEndCountsOnce) {
  EXPECT_THAT(ListInChunks("\ufeffa\r\nb\rc\n\r\n \t\r\r\n d \n\ufeffe", BatchFormat::kNdjson),
              ElementsAre("line 1: a", "line 2: b", "line 3: c", "line 7: d", "line 8: e"));
}

TEST(RecordReaderTest, JsonValuesEndAtTheirOwnBracket) {
  const std::string value =
      R"({"a text longer than a block":"]}\\\"{[ and more of it \\","b":[{}]})";
  EXPECT_THAT(ListInChunks("[\r\n" + value + ",{\r\n},\r7 ]\n{}[]", BatchFormat::kJson),
              ElementsAre("line 2, array index 0: " + value, "line 2, array index 1: {\r\n}",
                          "line 4, array index 2: 7 ", "line 5: {}"));
}

TEST(RecordReaderTest, TruncatedJsonIsAnError) {
  EXPECT_THAT(ListInChunks("[{},\n", BatchFormat::kJson),
              ElementsAre(testing::_, StartsWith("line 2: invalid JSON: expected the rest")));
  EXPECT_THAT(ListInChunks("[\n{\"a\n\n", BatchFormat::kJson),
              ElementsAre(StartsWith("line 2: invalid JSON: expected an object with closed")));
}

TEST(RecordReaderTest, CsvRowsSpanLinesOnlyWithinQuotedCells) {
  EXPECT_THAT(ListInChunks("\nsep=;\r\nshipment_id;event_time;\"a\nb\"\n"
                           "1; \"x\r\n\"\"\ny\";z\r2;5\" pipe,\"\n;;\n\"\";\"\"\n3",
                           BatchFormat::kCsv),
              ElementsAre("line 5: 1; \"x\r\n\"\"\ny\";z", "line 8: 2;5\" pipe,\"", "line 11: 3"));
  EXPECT_THAT(ListInChunks("shipment_id,event_time\n1,2\n3,\"4\n5,6\n", BatchFormat::kCsv),
              ElementsAre("line 2: 1,2", "line 3: a quoted cell has no closing quote"));
}

TEST(RecordReaderTest, FirstCharacterSelectsTheFormat) {
  EXPECT_THAT(ListInChunks("\n {,\n}", std::nullopt), ElementsAre("line 2: {,", "line 3: }"));
  EXPECT_THAT(ListInChunks("\n[{\n}]", std::nullopt), ElementsAre("line 2, array index 0: {\n}"));
  EXPECT_THAT(ListInChunks("shipment_id,event_time\na", std::nullopt), ElementsAre("line 2: a"));
  EXPECT_THAT(ListInChunks(" \n", std::nullopt), ElementsAre());
}

TEST(RecordReaderTest, EveryEncodingGivesTheSameText) {
  const std::string text = "K\u00f6ln\r\n\U0001f4e6 \u6df1\u5733";
  for (const std::string& bytes :
       {text, "\ufeff" + text, EncodeUnicode(text), EncodeUnicode(text, true),
        EncodeUnicode<char32_t>(text), EncodeUnicode<char32_t>(text, true)}) {
    // Members and frames may end within a character or a byte order mark.
    const std::string head = bytes.substr(0, 1);
    const std::string tail = bytes.substr(1);
    for (const std::string& input :
         {bytes, CompressGzip(bytes), CompressZstd(bytes),
          CompressGzip(head) + CompressGzip("") + CompressGzip(tail),
          std::string("\x5f\x2a\x4d\x18\1\0\0\0x", 9) + CompressZstd(head) + CompressZstd(tail),
          std::string("\x50\x2a\x4d\x18\1\0\0\0x", 9) + CompressZstd(head) + CompressZstd(tail)}) {
      EXPECT_THAT(ListInChunks(input, BatchFormat::kNdjson),
                  ElementsAre("line 1: K\u00f6ln", "line 2: \U0001f4e6 \u6df1\u5733"));
    }
  }
}

TEST(RecordReaderTest, DecodingErrorFollowsTheRecordsBeforeIt) {
  const std::string utf16 = EncodeUnicode("a\nb\nc");
  const std::string gzip = CompressGzip("a\nb\nc");
  const std::string zstd = CompressZstd("a\nb\nc");
  for (const auto& [input, expected_cause] : std::vector<std::pair<std::string, std::string>>{
           {utf16 + "x", "not valid UTF-16: it ends within a character"},
           {utf16 + "\x01\xdc", "not valid UTF-16: it has an invalid code point"},
           {gzip.substr(0, gzip.size() - 1), "invalid gzip data: it is truncated"},
           {zstd.substr(0, zstd.size() - 1), "invalid zstd data: it is truncated"},
           {gzip + "trailer", "invalid gzip data"},
           {zstd + "trailer", "invalid zstd data"}}) {
    EXPECT_THAT(ListInChunks(input, BatchFormat::kNdjson),
                ElementsAre("line 1: a", "line 2: b",
                            testing::AllOf(StartsWith("line 3: "), HasSubstr(expected_cause))));
  }
}

TEST(RecordReaderTest, NamesAnUnsupportedFormat) {
  for (const auto& [input, expected_cause] : std::vector<std::pair<std::string, std::string>>{
           {EncodeUnicode("{}").substr(2), "UTF-16 without a byte order mark"},
           {EncodeUnicode("{}", true).substr(2), "UTF-16 without a byte order mark"},
           {"PK\3\4....", ".xlsx"},
           {CompressGzip(CompressZstd("{}")), "compressed twice"}}) {
    EXPECT_THAT(ListInChunks(input, std::nullopt), ElementsAre(HasSubstr(expected_cause)));
  }
}

TEST(RecordReaderTest, SkipsAnOversizedRecord) {
  std::string text(9 * kMiB, 'x');
  EXPECT_THAT(ListRecords(text + "\nb", BatchFormat::kNdjson),
              ElementsAre("line 1: 9437184 bytes", "line 2: b"));
  EXPECT_THAT(ListRecords("shipment_id,event_time\n\"" + text + "\"\nb", BatchFormat::kCsv),
              ElementsAre("line 2: 9437186 bytes", "line 3: b"));
  text.replace(7 * kMiB, 3, "\r\n}");
  EXPECT_THAT(ListRecords("{\"" + text + "\"}\n{}", BatchFormat::kJson),
              ElementsAre("line 1: 9437188 bytes", "line 3: {}"));
  EXPECT_THAT(ListRecords("shipment_id,event_time\n\"" + text + "\"\nb", BatchFormat::kCsv),
              ElementsAre(StartsWith("line 2: the event has 9437186 bytes")));
}

TEST(RecordReaderTest, JoinedJsonEventsAreFoundInChunksOfAnySize) {
  EXPECT_THAT(ListInChunks(R"([{"a":"5""}, {"shipment_id":1},{"a":"5""}])", BatchFormat::kJson),
              ElementsAre(HasSubstr("contains other events")));
}

TEST(RecordReaderTest, LineOfByteOrderMarksIsBlank) {
  EXPECT_THAT(ListInChunks("a\n\ufeff \ufeff\nb", BatchFormat::kNdjson),
              ElementsAre("line 1: a", "line 3: b"));
}

}  // namespace
}  // namespace waybill
