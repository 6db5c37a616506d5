#include "cli/client/input_spool.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <random>

#include "cli/client/batch_reader.h"
#include "support/encoded_text.h"
#include "support/input_sources.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

std::string ReadSpoolFile(const TemporaryDirectory& directory) {
  return ReadWholeFile(std::filesystem::directory_iterator(directory.GetPath())->path()).value();
}

void AppendRecords(const InputBatch& batch, std::vector<std::string>& records) {
  for (size_t index = 0; index < batch.record_offsets.size(); ++index) {
    records.push_back(std::string(batch.GetPrefix()).append(batch.GetRecordText(index)));
  }
}

std::string MakeText(BatchFormat format, size_t record_count, std::mt19937& random) {
  std::string text = format == BatchFormat::kCsv    ? "shipment_id;event_time;note\r\n"
                     : format == BatchFormat::kJson ? "["
                                                    : "";
  for (size_t index = 0; index < record_count; ++index) {
    if (format == BatchFormat::kCsv) {
      text += fmt::format("S{};1772716680000;\"ä\n\"\"𝄞\"\r\n", index);
      continue;
    }
    const std::string object = fmt::format(R"({{"shipment_id":"S{}","note":"ä𝄞"}})", index);
    if (format == BatchFormat::kNdjson) {
      text += (index > 0 && random() % 4 == 0 ? "\ufeff" : "") + object + "\r\n";
    } else if (index == 0) {
      text += random() % 4 == 0 ? fmt::format("]{0}[{0}", object) : object;
    } else {
      text += ",\n" + object;
    }
  }
  return format == BatchFormat::kJson ? text + "]" : text;
}

TEST(InputSpoolTest, FileAndUnreadInputAlwaysHaveEveryUnconfirmedRecord) {
  constexpr size_t kRecordCount = 60;
  for (uint32_t seed = 0; seed < 45; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto encoding = ContentEncoding(seed / 3 % 3);
    std::string bytes = MakeText(BatchFormat(seed % 3), kRecordCount, random);
    const uint32_t charset_index = seed / 9 % 5;
    if (charset_index > 0) {
      bytes = charset_index <= 2 ? EncodeUnicode<char16_t>(bytes, charset_index == 2)
                                 : EncodeUnicode<char32_t>(bytes, charset_index == 4);
    }
    // The frames end within records and characters.
    std::string input;
    for (size_t offset = 0, size = 0; offset < bytes.size(); offset += size) {
      size = 1 + random() % 200;
      input += CompressText(bytes.substr(offset, size), encoding);
      if (random() % 4 == 0) input += CompressText("", encoding);
    }
    const auto read_records = [](const std::string& contents) {
      const FileDescriptor file = CreateMemoryFile(contents);
      BatchReader reader(OpenDescriptorSource(file), "file", {}, 1000);
      std::vector<std::string> records;
      while (!reader.IsAtEnd()) AppendRecords(reader.ReadBatch().value(), records);
      return records;
    };
    const std::vector<std::string> expected_records = read_records(input);

    const TemporaryDirectory directory;
    SourcePipe pipe(directory.GetPath());
    BatchReader reader(std::move(pipe.source), "pipe", {}, 1, /*checkpoint_interval=*/1);
    std::vector<std::string> records;
    std::vector<size_t> record_counts = {0};  // Before each batch.
    size_t written_size = 0;
    size_t confirmed_count = 0;
    while (!reader.IsAtEnd()) {
      // The pipe has more than a record and its frames, so that ReadBatch does not wait.
      if (written_size == reader.GetReadByteCount() && written_size < input.size()) {
        const std::string chunk = input.substr(written_size, 900 + random() % 100);
        pipe.WriteBytes(chunk);
        written_size += chunk.size();
        if (written_size == input.size()) pipe.CloseWriter();
      }
      AppendRecords(reader.ReadBatch().value(), records);
      record_counts.push_back(records.size());
      confirmed_count += random() % (reader.GetBatchIndex() - confirmed_count + 1);
      ASSERT_EQ(reader.ReleaseBatches(confirmed_count), OkStatus());
      if (random() % 16 != 0 && !reader.IsAtEnd()) continue;
      const auto kept_records =
          read_records(ReadSpoolFile(directory) + input.substr(reader.GetReadByteCount()));
      ASSERT_GE(kept_records.size() + record_counts[confirmed_count], expected_records.size());
      ASSERT_LE(kept_records.size(), expected_records.size());
      ASSERT_TRUE(
          std::equal(kept_records.rbegin(), kept_records.rend(), expected_records.rbegin()));
      if (reader.IsAtEnd()) EXPECT_LT(kept_records.size(), kRecordCount);
    }
    EXPECT_EQ(records, expected_records);
  }
}

TEST(InputSpoolTest, FileKeepsTheRowThatShowsADecimalComma) {
  const TemporaryDirectory directory;
  SourcePipe pipe(directory.GetPath());
  BatchReader reader(std::move(pipe.source), "pipe", {}, 1, /*checkpoint_interval=*/1);
  const std::string first_lines = "shipment_id,event_time,weight_kg\na,1772716680000,\"12,5\"\n";
  pipe.WriteBytes(first_lines);
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(reader.ReadBatch().status(), OkStatus());
    ASSERT_EQ(reader.ReleaseBatches(reader.GetBatchIndex()), OkStatus());
    pipe.WriteBytes(fmt::format("S{},1772716680000,7\n", index));
  }
  EXPECT_EQ(ReadSpoolFile(directory), "sep=,\n" + first_lines + "S8,1772716680000,7\n");
}

TEST(InputSpoolTest, ClosingAPipeThatWasOpenedByItsPathDisconnectsTheProducer) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);  // Without O_CLOEXEC, as an inherited descriptor.
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  OpenDescriptorSource(read_end)->Close();
  pollfd request{.fd = write_end.Get(), .events = POLLOUT};
  ASSERT_EQ(poll(&request, 1, 0), 1);
  EXPECT_NE(request.revents & POLLERR, 0);
}

TEST(InputSpoolTest, ReturnsItsBytesInOrderAcrossReleasesAndAFullFile) {
  const TemporaryDirectory directory;
  rlimit previous_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &previous_limit), 0);
  const rlimit limit{.rlim_cur = 4 * kMiB, .rlim_max = previous_limit.rlim_max};
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  std::mt19937 random(1);
  std::string appended_bytes;
  std::string taken_bytes;
  {
    InputSpool spool({directory.GetPath()});
    for (int step = 0; step < 100; ++step) {
      const std::string bytes(random() % (256 * kKiB), char(step));
      spool.AppendBytes(bytes);
      appended_bytes += bytes;
      if (step % 5 != 4) continue;
      const size_t size = appended_bytes.size() - taken_bytes.size();
      EXPECT_EQ(spool.TakeBytes(step % 2 == 1 ? size : size / 3, taken_bytes), OkStatus());
      if (step < 40) spool.ReleaseBytes(taken_bytes.size(), "prefix");
    }
  }
  setrlimit(RLIMIT_FSIZE, &previous_limit);
  std::signal(SIGXFSZ, previous_handler);
  EXPECT_TRUE(taken_bytes == appended_bytes);
  EXPECT_TRUE(std::filesystem::is_empty(directory.GetPath()));
}

}  // namespace
}  // namespace waybill
