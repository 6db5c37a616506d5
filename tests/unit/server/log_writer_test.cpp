#include "server/log_writer.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>

#include "process/system.h"
#include "server/log_rotation.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

using nlohmann::json;
using testing::EndsWith;
using testing::SizeIs;

// A quote, a line break, a terminal escape, a bidirectional override and invalid UTF-8.
constexpr std::string_view kHostileText = "\"}\n{\"level\":\x1b[2J\xe2\x80\xae\xff";

std::vector<json> ParseLines(const std::string& text) {
  std::vector<json> events;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    events.push_back(json::parse(line.begin(), line.end()));
  }
  return events;
}

void WriteEvent(LogWriter& writer, LogLevel level, std::string_view message,
                LogFields fields = {}) {
  writer.WriteEvent({level, message, fields});
}

class LogWriterTest : public testing::Test {
 protected:
  std::string ReadLog() const { return *ReadWholeFile(path_); }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() + "/log";
  const FileDescriptor file_ = *OpenFileDescriptor(path_, O_WRONLY | O_CREAT | O_APPEND);
};

TEST_F(LogWriterTest, WritesTypedFieldsAsJson) {
  const PartId part_id{1, 2};
  {
    LogWriter writer(file_.Get(), "node-1", {});
    WriteEvent(writer, LogLevel::kWarning, "an event",
               {{"shard", ShardId{7}},
                {"delta", -1},
                {"ratio", 0.5},
                {"seeding", true},
                {"part", part_id},
                {"path", "/data"},
                {"error", absl::InternalError("no disk")},
                {"level", "forged"}});
  }
  json event = ParseLines(ReadLog()).at(0);
  EXPECT_THAT(event.at("time"), testing::MatchesRegex("20..-..-..T..:..:..\\.[0-9]{6}Z"));
  event.erase("time");
  EXPECT_EQ(event, json({{"level", "warning"},
                         {"process", "node-1"},
                         {"message", "an event"},
                         {"shard", 7},
                         {"delta", -1},
                         {"ratio", 0.5},
                         {"seeding", true},
                         {"part", FormatPartId(part_id)},
                         {"path", "/data"},
                         {"error", "no disk"}}));
}

TEST_F(LogWriterTest, KeepsHostileTextWithinOnePrintableLine) {
  for (const LogFormat format : {LogFormat::kJson, LogFormat::kText}) {
    ASSERT_EQ(ftruncate(file_.Get(), 0), 0);
    {
      LogWriter writer(file_.Get(), std::string(kHostileText), {.format = format});
      WriteEvent(writer, LogLevel::kInfo, "an event",
                 {{"text", kHostileText}, {"long_text", std::string(kMiB, 'x')}});
    }
    const std::string text = ReadLog();
    ASSERT_THAT(text, EndsWith("\n"));
    EXPECT_LT(text.size(), 5 * kKiB);
    EXPECT_TRUE(std::all_of(text.begin(), text.end() - 1, [](char byte) {
      return byte >= ' ' && byte <= '~';
    })) << text;
  }
}

TEST_F(LogWriterTest, WritesTextToATerminal) {
  const FileDescriptor primary(posix_openpt(O_RDWR | O_NOCTTY));
  ASSERT_EQ(unlockpt(primary.Get()), 0);
  const FileDescriptor terminal = *OpenFileDescriptor(ptsname(primary.Get()), O_WRONLY | O_NOCTTY);
  LogWriter writer(terminal.Get(), "node-1", {});
  WriteEvent(writer, LogLevel::kInfo, "an event", {{"shard", 7}, {"path", "a b"}});
  std::string text;
  while (!text.ends_with('\n')) ASSERT_TRUE(AppendFromFile(primary, "terminal", kKiB, text).ok());
  EXPECT_THAT(text, EndsWith("Z info node-1: an event shard=7 path=\"a b\"\r\n"));
}

TEST_F(LogWriterTest, LimitsEachMessageAndReportsTheOmissions) {
  uint64_t event_count = 0;
  {
    LogWriter writer(file_.Get(), "node-1", {});
    const auto write_repeat = [&] {
      ++event_count;
      const uint64_t previous_count = writer.GetCounters().suppressed_count;
      WriteEvent(writer, LogLevel::kError, "a repeated event");
      return writer.GetCounters().suppressed_count == previous_count;
    };
    while (write_repeat()) ASSERT_LT(event_count, 2 * LogWriter::kBurstSize);
    EXPECT_GT(event_count, LogWriter::kBurstSize);
    WriteEvent(writer, LogLevel::kError, "another event");
    while (!write_repeat()) std::this_thread::sleep_for(1ms);
  }
  uint64_t reported_count = 0;
  const std::vector<json> events = ParseLines(ReadLog());
  for (const json& event : events) reported_count += 1 + event.value("suppressed", 0);
  EXPECT_EQ(reported_count, event_count + 1);
  EXPECT_EQ(events.at(events.size() - 2).at("message"), "another event");
  EXPECT_GT(events.back().at("suppressed"), 0);
}

class BlockedPipeTest : public testing::TestWithParam<int> {};

TEST_P(BlockedPipeTest, DropsLinesWithoutBlockingAndReportsTheirCount) {
  constexpr uint64_t kEventCount = 4 * LogWriter::kMaxQueueBytes / kKiB;
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor read_end(ends[0]);
  std::future<std::string> output;
  {
    const FileDescriptor write_end(ends[1]);
    ASSERT_EQ(fcntl(write_end.Get(), F_SETFL, GetParam()), 0);
    LogWriter writer(write_end.Get(), "node-1", {});
    for (uint64_t index = 0; index < kEventCount; ++index) {
      WriteEvent(writer, LogLevel::kDebug, "an event", {{"text", std::string(kKiB, 'x')}});
    }
    WriteEvent(writer, LogLevel::kCritical, "the last event");
    writer.Flush();  // Returns at its timeout.
    EXPECT_GT(writer.GetCounters().dropped_count, kEventCount / 4);
    output = std::async(std::launch::async, [&] {
      std::string text;
      while (*AppendFromFile(read_end, "pipe", 64 * kKiB, text) > 0) continue;
      return text;
    });
  }
  std::map<std::string, uint64_t> counts;
  for (const json& event : ParseLines(output.get()))
    counts[event.at("level")] += event.value("count", 1);
  EXPECT_EQ(counts["debug"] + counts["warning"], kEventCount);
  EXPECT_EQ(counts["critical"], 1);
}

INSTANTIATE_TEST_SUITE_P(DescriptorFlags, BlockedPipeTest, testing::Values(0, O_NONBLOCK));

TEST_F(LogWriterTest, CountsTheLinesThatAFullDiskRefuses) {
  const FileDescriptor full_device = *OpenFileDescriptor("/dev/full", O_WRONLY);
  LogWriter writer(full_device.Get(), "node-1", {});
  WriteEvent(writer, LogLevel::kInfo, "a lost event");
  while (writer.GetCounters().dropped_count == 0) writer.Flush();
  ASSERT_GE(dup2(file_.Get(), full_device.Get()), 0);
  WriteEvent(writer, LogLevel::kInfo, "an event");
  while (ReadLog().find("\"count\":1}\n") == std::string::npos) writer.Flush();
  EXPECT_THAT(ParseLines(ReadLog()), SizeIs(2));
}

TEST_F(LogWriterTest, RotatesAFileThatStaysOpen) {
  const auto append_text = [&](std::string_view text) {
    ASSERT_EQ(write(file_.Get(), text.data(), text.size()), std::ssize(text));
    RotateLogFile(path_, 8);
  };
  append_text("first\n");
  EXPECT_EQ(ReadLog(), "first\n");
  append_text("the second line\n");
  append_text("third\n");
  EXPECT_EQ(*ReadWholeFile(path_ + ".1"), "first\nthe second line\n");
  EXPECT_EQ(ReadLog(), "third\n");
  append_text("4\n");
  EXPECT_EQ(*ReadWholeFile(path_ + ".1"), "third\n4\n");
  EXPECT_EQ(ReadLog(), "");
}

TEST_F(LogWriterTest, TruncatesAlsoIfTheCopyFails) {
  std::filesystem::create_directory(path_ + ".1");
  ASSERT_EQ(write(file_.Get(), "line\n", 5), 5);
  RotateLogFile(path_, 5);
  EXPECT_EQ(ReadLog(), "");
}

TEST_F(LogWriterTest, LogLevelDoesNotApplyToAuditLines) {
  {
    LogWriter writer(file_.Get(), "node-1", {});
    SetLogSink(&writer);
    SetLogLevel(LogLevel::kError);
    LogInfo("an ordinary line");
    LogInfo(LogMessage("an audit line", /*is_audit=*/true));
    SetLogLevel(LogLevel::kInfo);
    SetLogSink(nullptr);
  }
  const std::vector<json> events = ParseLines(ReadLog());
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].at("message"), "an audit line");
}

}  // namespace
}  // namespace waybill
