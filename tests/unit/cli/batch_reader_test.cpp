#include "cli/client/batch_reader.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace waybill {
namespace {

using NumberedBatch = std::pair<uint64_t, std::string>;
using testing::ElementsAre;

StatusOr<std::vector<NumberedBatch>> ReadBatches(std::string_view text, BatchFormat format,
                                                 size_t max_line_count) {
  FileDescriptor file(memfd_create("input", MFD_CLOEXEC));
  EXPECT_EQ(pwrite(file.Get(), text.data(), text.size(), 0), ssize_t(text.size()));
  BatchReader reader(std::move(file), "input", format, max_line_count);
  std::vector<NumberedBatch> batches;
  while (!reader.IsAtEnd()) {
    const uint64_t line_number = reader.GetNextLineNumber();
    ASSIGN_OR_RETURN(std::string body, reader.ReadBatch());
    if (!body.empty()) batches.emplace_back(line_number, std::move(body));
  }
  return batches;
}

TEST(BatchReaderTest, BatchesAreNumberedWholeLines) {
  std::string text;
  for (size_t index = 0; index < 4000; ++index)
    text += std::string(index * 7919 % 3001, 'x') + '\n';
  text += "no final newline";
  for (const size_t max_line_count : {1, 7, 10'000}) {
    const auto batches = ReadBatches(text, BatchFormat::kNdjson, max_line_count);
    ASSERT_TRUE(batches.ok());
    std::string joined_text;
    uint64_t expected_line_number = 1;
    for (const auto& [line_number, body] : *batches) {
      ASSERT_EQ(line_number, expected_line_number);
      const size_t line_count = std::ranges::count(body, '\n');
      ASSERT_LE(line_count, max_line_count);
      ASSERT_LE(body.size(), BatchReader::kTargetBatchBytes + 3001);
      ASSERT_TRUE(joined_text.empty() || joined_text.back() == '\n');
      expected_line_number += line_count;
      joined_text += body;
    }
    EXPECT_TRUE(joined_text == text);
  }
}

TEST(BatchReaderTest, JsonDocumentIsOneBatch) {
  EXPECT_THAT(ReadBatches("[\n{},\n{}\n]\n", BatchFormat::kJson, 1).value(),
              ElementsAre(NumberedBatch{1, "[\n{},\n{}\n]\n"}));
}

TEST(BatchReaderTest, OversizedInputIsRefused) {
  const std::string text = "a\nb\n" + std::string(kMaxBatchSize + 1, 'x');
  EXPECT_EQ(GetMessage(ReadBatches(text, BatchFormat::kNdjson, 10).status()),
            "input: line 3: longer than 64 MiB");
  EXPECT_EQ(ReadBatches(text, BatchFormat::kJson, 10).status().code(), StatusCode::kOutOfRange);
}

TEST(BatchReaderTest, IdlePipeYieldsItsCompleteLines) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor writer(ends[1]);
  BatchReader reader(FileDescriptor{ends[0]}, "pipe", BatchFormat::kNdjson, 10);
  ASSERT_EQ(write(writer.Get(), "a\nb", 3), 3);
  EXPECT_EQ(reader.ReadBatch().value(), "a\n");
  EXPECT_EQ(reader.ReadBatch().value(), "");
  EXPECT_FALSE(reader.IsAtEnd());
}

}  // namespace
}  // namespace waybill
