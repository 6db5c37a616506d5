#include "cli/client/batch_reader.h"

#include <gmock/gmock.h>

#include "event/input/batch_parser.h"
#include "support/encoded_text.h"
#include "support/input_sources.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

BatchReader OpenText(std::string_view text, size_t max_event_count,
                     std::optional<BatchFormat> format = std::nullopt) {
  return {
      OpenDescriptorSource(CreateMemoryFile(text)), "input", {.format = format}, max_event_count};
}

// Every seventh event is invalid. Some events and the header span lines, and some lines are blank.
std::string MakeInput(BatchFormat format) {
  std::string text = format == BatchFormat::kCsv    ? "\r\nshipment_id;event_time;\"a\nb\"\r\n"
                     : format == BatchFormat::kJson ? "[7\n"
                                                    : "";
  for (size_t index = 0; index < 3000; ++index) {
    const char* const time = index % 7 == 0 ? "1" : "1772716680000";
    const std::string value(index * 7919 % 3001, 'x');
    const char* const newline = index % 3 == 0 && format != BatchFormat::kNdjson ? "\n" : "";
    if (format == BatchFormat::kJson) text += ',';
    text += format == BatchFormat::kCsv
                ? fmt::format("{};{};\"{}{}\"", index, time, value, newline)
                : fmt::format(R"({{"shipment_id":{},{}"event_time":{},"a":"{}"}})", index, newline,
                              time, value);
    text += index % 5 == 0 ? "\r\n\n" : format == BatchFormat::kJson ? "" : "\n";
  }
  return format == BatchFormat::kJson ? text + ']' : text;
}

TEST(BatchReaderTest, BatchesGiveTheRowsAndLinesOfTheWholeInput) {
  for (const BatchFormat format : {BatchFormat::kNdjson, BatchFormat::kJson, BatchFormat::kCsv}) {
    const BatchOptions options{.format = format, .should_report_invalid = true};
    const std::string text = MakeInput(format);
    const ParsedBatch expected = ParseBatch(text, options).value();
    for (const auto& [input, max_event_count] : std::vector<std::pair<std::string, size_t>>{
             {text, 1}, {CompressGzip(text), 10}, {CompressZstd(EncodeUnicode(text)), 10'000}}) {
      BatchReader reader = OpenText(input, max_event_count);
      std::string rows;
      size_t rejected_count = 0;
      while (!reader.IsAtEnd()) {
        const InputBatch batch = reader.ReadBatch().value();
        ASSERT_LE(batch.positions.GetRecordCount(), max_event_count);
        ASSERT_LE(batch.body.size(), kTargetBatchBytes + 3100);
        const ParsedBatch parsed = ParseBatch(batch.body, options).value();
        rows += parsed.rows;
        for (const RejectedEvent& event : parsed.rejected) {
          ASSERT_THAT(expected.rejected.at(rejected_count++).message,
                      StartsWith(batch.positions.FindPosition(event.line).FormatText() + ": "));
        }
      }
      EXPECT_TRUE(rows == expected.rows);
      EXPECT_EQ(rejected_count, expected.rejected.size());
      EXPECT_EQ(reader.GetReadByteCount(), input.size());
    }
  }
}

// Returns each body or error.
std::vector<std::string> ListBatches(BatchReader& reader) {
  std::vector<std::string> listing;
  while (!reader.IsAtEnd()) {
    const StatusOr<InputBatch> batch = reader.ReadBatch();
    const Status error = batch.ok() ? batch->event_error : batch.status();
    const std::string_view text = error.ok() ? batch->body : GetMessage(error);
    if (!text.empty()) listing.emplace_back(text);
    if (!batch.ok()) break;
  }
  return listing;
}

TEST(BatchReaderTest, OversizedEventsAreRefused) {
  const std::string endless_text(kMaxBatchSize + 2 * kMaxExportedEventSize, 'x');
  BatchReader reader = OpenText("a\n" + std::string(7 * kMiB, 'x') + "\nb\n" + endless_text + "\nc",
                                1, BatchFormat::kNdjson);
  EXPECT_THAT(ListBatches(reader),
              ElementsAre("  a\n", "the event has 7340032 bytes; the limit is 1048576", "  b\n",
                          StartsWith("the event has no end within"), "  c\n"));
  BatchReader json_reader = OpenText("[\"" + endless_text, 1);
  EXPECT_THAT(ListBatches(json_reader),
              ElementsAre(StartsWith("input: line 1, array index 0: the event has no end within")));
}

TEST(BatchReaderTest, InvalidFirstLineDoesNotSelectTheEncodingOfABatch) {
  const std::string event = "{\"shipment_id\":1,\"event_time\":1772716680000}\n";
  for (const std::string& line :
       {EncodeUnicode("{}"), std::string("PK\3\4"), std::string("\x1f\x8b")}) {
    BatchReader reader = OpenText(fmt::format("{0}{0}{1}\n{0}", event, line), 2);
    const std::vector<std::string> bodies = ListBatches(reader);
    ASSERT_FALSE(bodies.empty());
    uint32_t row_count = 0;
    for (const std::string& body : bodies) {
      row_count += ParseBatch(body, {.should_report_invalid = true}).value().row_count;
    }
    EXPECT_EQ(row_count, 3);
  }
}

TEST(BatchReaderTest, EventsPrecedeTheErrorThatFollowsThem) {
  BatchReader reader = OpenText("[{},\n{", 10);
  EXPECT_THAT(ListBatches(reader), ElementsAre("[{}]", StartsWith("input: line 2: invalid JSON")));
}

TEST(BatchReaderTest, IdlePipeYieldsItsCompleteEvents) {
  for (const auto& [input, expected_body] : std::vector<std::pair<std::string, std::string>>{
           {"{ }\n{", "  { }\n"},
           {"[{ }", "[{ }]"},
           {CompressZstd("{ }\n{"), "  { }\n"},
           {"shipment_id,event_time\r1,2\r3,", "sep=,\nshipment_id,event_time\n1,2\n"}}) {
    SourcePipe pipe;
    BatchReader reader(std::move(pipe.source), "pipe", {}, 10);
    pipe.WriteBytes(input);
    std::string body;
    // On a loaded machine, the delay of a batch can pass before its input is decoded.
    for (int count = 0; count < 100 && body.empty(); ++count) body = reader.ReadBatch()->body;
    EXPECT_EQ(body, expected_body);
    EXPECT_EQ(reader.ReadBatch().value().body, "");
    EXPECT_FALSE(reader.IsAtEnd());
  }
}

TEST(BatchReaderTest, LastCsvRowNeedsALineEndOnlyInAPipe) {
  const std::string complete_rows = "event_time,shipment_id\n1,2\n";
  const std::string input = complete_rows + "3,4";
  SourcePipe pipe;
  BatchReader reader(std::move(pipe.source), "pipe", {}, 1);
  pipe.WriteBytes(input);
  pipe.CloseWriter();
  EXPECT_THAT(ListBatches(reader), ElementsAre("sep=,\n" + complete_rows,
                                               StartsWith("pipe: line 3: the pipe has ended")));
  BatchReader file_reader = OpenText(input, 1);
  EXPECT_THAT(ListBatches(file_reader), ElementsAre(testing::_, testing::EndsWith("\n3,4\n")));
}

TEST(BatchReaderTest, QuoteOrCompressionDoesNotCompleteTheLastRowOfAPipe) {
  const std::string header = "event_time,shipment_id\n";
  for (const std::string& input :
       {header + R"(1,"half of an escaped ")", CompressZstd(header + "1,2")}) {
    SourcePipe pipe;
    BatchReader reader(std::move(pipe.source), "pipe", {}, 1);
    pipe.WriteBytes(input);
    pipe.CloseWriter();
    EXPECT_THAT(ListBatches(reader), ElementsAre(StartsWith("pipe: line 2: the pipe has ended")));
  }
}

TEST(BatchReaderTest, AnyChangeOfAFileEndsItBeforeANewByteIsReturned) {
  std::string text = "shipment_id,event_time\n";
  while (text.size() < 3 * InputSource::kReadSize) text += "old,1\n";
  for (const size_t offset : {size_t{0}, InputSource::kReadSize, text.size() - 4, text.size()}) {
    const FileDescriptor file = CreateMemoryFile(text);
    BatchReader reader(OpenDescriptorSource(file), "input", {}, 1000);
    ASSERT_TRUE(reader.ReadBatch().ok());
    ASSERT_EQ(WriteFileRange(file, "input", offset, "NEW"), OkStatus());
    const std::vector<std::string> listing = ListBatches(reader);
    EXPECT_THAT(listing.back(), HasSubstr("the file is still being written"));
    EXPECT_THAT(listing, testing::Each(testing::Not(HasSubstr("NEW"))));
  }
}

TEST(BatchReaderTest, NulRangeOfAnySizeEndsCsv) {
  const std::string rows = "shipment_id,event_time,city\na,1,Bonn\n";
  for (const size_t size : {size_t{2}, 2 * kMiB, 8 * kMiB, kMaxBatchSize + kMiB}) {
    for (const char* const suffix : {"", "nn\nc,3,Kiel\n"}) {
      BatchReader reader = OpenText(rows + "b,2,Bo" + std::string(size, '\0') + suffix, 10);
      EXPECT_THAT(ListBatches(reader),
                  ElementsAre("sep=,\n" + rows, StartsWith("input: line 3: a range of NUL")));
    }
  }
  BatchReader reader = OpenText(rows + "b,2,Bonn" + '\0', 10);
  EXPECT_THAT(ListBatches(reader).back(), StartsWith("input: line 3: a range of NUL"));
}

TEST(BatchReaderTest, NulRangeInNdjsonRejectsItsLine) {
  for (const size_t size : {size_t{2}, 8 * kMiB}) {
    BatchReader reader = OpenText("{}\n{" + std::string(size, '\0') + "}\n{ }\n", 10);
    EXPECT_THAT(ListBatches(reader),
                ElementsAre("  {}\n", StartsWith("a range of NUL"), "  { }\n"));
  }
}

TEST(BatchReaderTest, AmbiguousCellIsWithheldIfTheRowsThatDecideItAreUnreadable) {
  const std::string first_rows = "shipment_id,event_time,weight_kg\na,1,2\n";
  const std::string rows = first_rows + "b,1,1.250\n";
  for (const std::string& input : {rows + "c,1,\"3\n", CompressGzip(rows) + "\x1f\x8b"}) {
    BatchReader reader = OpenText(input, 10);
    EXPECT_THAT(ListBatches(reader), ElementsAre("sep=,\n" + first_rows,
                                                 HasSubstr("rows from line 3 on were not sent")));
  }
}

TEST(BatchReaderTest, AmbiguousCellIsWithheldIfItsPipeEndsWithinARow) {
  SourcePipe pipe;
  pipe.WriteBytes("shipment_id,event_time,weight_kg\na,1,1.250\nb,1,");
  pipe.CloseWriter();
  BatchReader reader(std::move(pipe.source), "pipe", {}, 1);
  EXPECT_THAT(ListBatches(reader), ElementsAre(StartsWith("pipe: line 3: the pipe has ended")));
}

TEST(BatchReaderTest, NextLineStaysAtTheStartOfJoinedRecords) {
  for (const char* const input :
       {"shipment_id,event_time\n1,2\n\"3,4\n5,6\n7,8\"\n",
        "[\n{},\n{\"a\":\"5\"\"},\n{\"shipment_id\":1},\n{\"a\":\"5\"\"}]"}) {
    BatchReader reader = OpenText(input, 10);
    EXPECT_THAT(ListBatches(reader), testing::Contains(StartsWith("input: line 3")));
    EXPECT_EQ(reader.GetNextLine(), 3);
  }
}

}  // namespace
}  // namespace waybill
