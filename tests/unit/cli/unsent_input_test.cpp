#include "cli/client/unsent_input.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "event/input/batch_parser.h"
#include "support/encoded_text.h"
#include "support/input_sources.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::Pair;

const std::string kCsvHeader = "shipment_id,event_time,note\n";

class UnsentInputTest : public testing::Test {
 protected:
  // Returns the contents of each file.
  std::map<UnsentKind, std::string> SaveRemainder(BatchReader& reader) {
    UnsentInputWriter writer({directory_.GetPath()});
    reader.CloseSource();
    EXPECT_EQ(writer.SaveRemainder(0, reader), OkStatus());
    std::map<UnsentKind, std::string> contents;
    for (const UnsentFile& file : writer.CloseFiles()) {
      contents[file.kind] = (std::ostringstream() << std::ifstream(file.path).rdbuf()).str();
      std::filesystem::remove(file.path);
    }
    return contents;
  }

  // Reads a pipe up to its first error.
  std::map<UnsentKind, std::string> SaveAfterError(const std::string& input) {
    SourcePipe pipe;
    BatchReader reader(std::move(pipe.source), "pipe", {}, 100);
    std::jthread producer([&] { pipe.WriteBytes(input); });
    while (reader.ReadBatch().ok()) continue;
    producer.join();
    return SaveRemainder(reader);
  }

  TemporaryDirectory directory_;
};

TEST_F(UnsentInputTest, SavesMappedPayloadsOnceAndInTheirOrder) {
  InputBatch payloads;
  for (const char* const text : {"{\"a\":0}", "{\"a\":1}"}) payloads.AppendLine(text, {});
  std::deque<InputBatch> pieces(2, {.payloads = std::make_shared<InputBatch>(payloads)});
  pieces[0].AppendLine("", {.payload_index = 1});
  for (const uint32_t index : {0, 1}) pieces[1].AppendLine("{}", {.payload_index = index});
  UnsentInputWriter writer({directory_.GetPath()});
  writer.SavePieces(0, pieces);
  const std::string path = writer.CloseFiles().at(0).path;
  EXPECT_EQ((std::ostringstream() << std::ifstream(path).rdbuf()).str(),
            "  {\"a\":0}\n{\"a\":1}\n");
}

TEST_F(UnsentInputTest, RepeatsTheRowThatShowsADecimalComma) {
  const std::string first_lines = "shipment_id,event_time,weight_kg\na,1772716680000,\"12,5\"\n";
  const std::string ambiguous_row = "c,1772716680000,1.250\n";
  EXPECT_THAT(SaveAfterError(first_lines + "b,1772716680000,7\n" + ambiguous_row),
              ElementsAre(Pair(UnsentKind::kUnsent, EndsWith(first_lines + ambiguous_row))));
  const std::string last_lines = "shipment_id,event_time\n" + ambiguous_row;
  EXPECT_THAT(SaveAfterError(first_lines + last_lines),
              ElementsAre(Pair(UnsentKind::kUnparsed, EndsWith(first_lines + last_lines))));
}

// The weights make the reader withhold the rows of CSV.
std::string FormatEvent(BatchFormat format, size_t index) {
  if (format == BatchFormat::kCsv) {
    return fmt::format("S{},1772716680000,{}\n", index, index == 7 ? "1.250" : "\"a\nb\"");
  }
  return fmt::format(R"({}{{"shipment_id":"S{}","event_time":1772716680000}}{})",
                     format == BatchFormat::kNdjson ? ""
                     : index == 0                   ? "["
                                                    : ",",
                     index, format == BatchFormat::kNdjson ? "\n" : "");
}

TEST_F(UnsentInputTest, BatchesAndFilesHaveEveryWholeEventOfAnyPrefixInOrder) {
  for (uint32_t seed = 0; seed < 270; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto format = BatchFormat(seed % 3);
    const auto encoding = ContentEncoding(seed / 3 % 3);
    const BatchOptions options{.format = format};
    const size_t whole_count = 1 + random() % 12;
    std::string whole_text = format == BatchFormat::kCsv ? kCsvHeader : "";
    std::string input = CompressText(whole_text, encoding);
    for (size_t index = 0; index < whole_count; ++index) {
      whole_text += FormatEvent(format, index);
      input += CompressText(FormatEvent(format, index), encoding);
    }
    const std::string next_bytes = CompressText(FormatEvent(format, whole_count), encoding);
    const std::string tail = next_bytes.substr(0, 2 + random() % (next_bytes.size() - 3));
    input += tail;

    SourcePipe pipe;
    BatchReader reader(std::move(pipe.source), "pipe", {.format = format}, 1);
    pipe.WriteBytes(input);
    if (random() % 2 == 0) pipe.CloseWriter();
    std::string rows;
    for (size_t count = random() % (std::min<size_t>(whole_count, 7) + 1); count > 0; --count) {
      rows += ParseBatch(reader.ReadBatch().value().body, options).value().rows;
    }
    auto contents = SaveRemainder(reader);
    rows += ParseBatch(contents[UnsentKind::kUnsent], options).value().rows;
    if (format == BatchFormat::kJson) whole_text += ']';
    EXPECT_EQ(rows, ParseBatch(whole_text, options).value().rows);
    if (encoding != ContentEncoding::kIdentity) {
      EXPECT_EQ(contents[UnsentKind::kUnverified], tail);
      EXPECT_EQ(contents[UnsentKind::kUnparsed], "");
      continue;
    }
    const std::string& unparsed_text = contents[UnsentKind::kUnparsed];
    EXPECT_THAT(unparsed_text, EndsWith(tail.substr(format == BatchFormat::kJson ? 1 : 0)));
    EXPECT_FALSE(ParseBatch(unparsed_text, options).ok());
  }
}

TEST_F(UnsentInputTest, RowsThatAStrayQuoteHasJoinedAreKept) {
  std::string rows = "a,1772716680000,\"stray\n";
  while (rows.size() < 2 * kMaxExportedEventSize) rows += "b,1772716680000,text\n";
  rows += "c,1772716680000,\"\n";
  auto contents = SaveAfterError(kCsvHeader + rows);
  EXPECT_EQ(contents.size(), 1);
  EXPECT_TRUE(contents[UnsentKind::kUnparsed].ends_with(kCsvHeader + rows));
}

TEST_F(UnsentInputTest, InputThatCannotBeDecodedIsKept) {
  const std::string archive = std::string("PK\3\4") + "contents";
  EXPECT_THAT(SaveAfterError(archive), ElementsAre(Pair(UnsentKind::kUnparsed, archive)));
  EXPECT_THAT(SaveAfterError(CompressGzip(archive)),
              ElementsAre(Pair(UnsentKind::kUnparsed, archive)));
  EXPECT_THAT(SaveAfterError("no,header\n1,2\n"),
              ElementsAre(Pair(UnsentKind::kUnparsed, "no,header\n1,2\n")));
  const std::string lone_surrogate("\0\xdc}\0", 4);
  EXPECT_THAT(SaveAfterError(EncodeUnicode("{}\n{") + lone_surrogate),
              ElementsAre(Pair(UnsentKind::kUnparsed, "{" + lone_surrogate)));
}

TEST(InputSourceTest, ClosedPipeGivesEveryByteWhoseWriteSucceeded) {
  const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  for (int round = 0; round < 200; ++round) {
    SourcePipe pipe;
    size_t written_size = 0;
    std::thread producer([&] {
      while (write(pipe.writer.Get(), "x", 1) == 1) ++written_size;
    });
    std::string bytes;
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
    EXPECT_EQ(pipe.source->ReadAhead(deadline, bytes), OkStatus());
    pipe.source->Close();
    producer.join();
    EXPECT_EQ(pipe.source->ReadAhead(deadline, bytes), OkStatus());
    EXPECT_EQ(bytes.size(), written_size);
  }
  std::signal(SIGPIPE, previous_handler);
}

}  // namespace
}  // namespace waybill
