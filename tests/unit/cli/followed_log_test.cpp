// The cases of a followed log that followed_log_model_test.cpp does not draw.
#include "cli/client/followed_log.h"
#include "cli/client/first_cell_shapes.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>

#include <fstream>
#include <random>

#include "cli/client/log_prefix.h"
#include "process/system.h"
#include "support/encoded_text.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FollowedLogTest : public testing::Test, public FollowEnvironment {
 protected:
  Time GetTime() const override { return time_; }
  void Sleep(std::chrono::milliseconds duration) override { time_ += 10 * duration; }
  std::shared_ptr<void> StartPeriodicTask(std::function<void()> /*task*/) override { return {}; }

  std::optional<bool> HasWriter(const FileDescriptor& file) const override {
    return has_leases_ ? FollowEnvironment::HasWriter(file) : std::nullopt;
  }

  static void AppendText(const std::string& path, std::string_view text) {
    std::ofstream(path, std::ios::app) << text;
  }

  // Runs the command for 30 s. Returns its records, a rejected one after "!", and then its gaps.
  std::vector<std::string> FollowLog(const std::string& deleted_path = "") {
    const auto stream = OpenFollowedLog(path_, path_ + ".checkpoint", {}, 1000, *this).value();
    unlink(deleted_path.c_str());
    std::vector<std::string> records;
    for (const Time end_time = time_ + std::chrono::seconds(30); time_ < end_time;) {
      const InputBatch batch = stream->ReadBatch().value();
      for (size_t index = 0; index < batch.record_offsets.size(); ++index) {
        records.push_back((batch.event_error.ok() ? "" : "!") +
                          std::string(batch.GetRecordText(index).substr(0, 20)));
      }
    }
    EXPECT_EQ(stream->ReleaseBatches(stream->GetBatchIndex()), OkStatus());
    for (const std::string& gap : stream->TakeGaps()) records.push_back("gap: " + gap);
    return records;
  }

  Time time_;
  bool has_leases_ = true;
  TemporaryDirectory directory_;
  std::string path_ = directory_.GetPath() + "/scans.log";
};

TEST_F(FollowedLogTest, FileThatDiffersOnlyBetweenItsHeadAndTailIsRead) {
  const std::string filler = fmt::format("{{\"a\":\"{}\"}}\n", std::string(70'000, 'x'));
  AppendText(path_, filler + "{\"b\":1}\n" + filler);
  EXPECT_EQ(FollowLog().size(), 3);
  std::filesystem::rename(path_, path_ + ".1");
  AppendText(path_, filler + "{\"b\":2}\n" + filler);
  EXPECT_THAT(FollowLog(), testing::Contains("{\"b\":2}"));
}

TEST_F(FollowedLogTest, LastingNulRangeIsAGap) {
  AppendText(path_, "shipment_id,event_time\na,1\n\0\0\0\0b,2\nc,3\n"s);
  EXPECT_THAT(FollowLog(), ElementsAre("a,1", "!\0\0\0\0b,2"s, "c,3",
                                       HasSubstr("line 3: a range of NUL bytes")));
  EXPECT_THAT(FollowLog(), IsEmpty());
}

TEST_F(FollowedLogTest, FileThatIsDamagedInItsFirstBlockIsAGap) {
  AppendText(path_, "{}\n");
  FollowLog();
  const std::string bytes = CompressZstd("{\"a\":1}\n");
  AppendText(path_ + ".1.zst", bytes.substr(0, bytes.size() - 8));
  EXPECT_THAT(FollowLog(), ElementsAre("!", HasSubstr("scans.log.1.zst: line 1: invalid zstd")));
  EXPECT_THAT(FollowLog(), IsEmpty());
}

TEST_F(FollowedLogTest, EmptyFileIsFoundAfterARenameAndMissedAfterADeletion) {
  AppendText(path_, "");
  FollowLog();
  AppendText(path_, "{\"a\":1}\n");
  std::filesystem::rename(path_, directory_.GetPath() + "/archive");
  AppendText(path_, "");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":1}"));
  std::filesystem::remove(path_);
  AppendText(path_, "{\"a\":2}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}", HasSubstr("has no rotated copy")));
}

TEST_F(FollowedLogTest, LaterFileWithAnUnknownNameIsAGap) {
  AppendText(path_, "{\"a\":1}\n");
  FollowLog();
  std::filesystem::rename(path_, directory_.GetPath() + "/scans-2.log");
  AppendText(directory_.GetPath() + "/scans-1.log", "{\"a\":2}\n");
  AppendText(path_, "{\"a\":3}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":3}", HasSubstr("scans-1.log may be a later")));
}

TEST_F(FollowedLogTest, LaterFileWithAHexadecimalNumberOrAWeekdayIsAGap) {
  AppendText(path_, "");
  for (const auto& [name, later_name] :
       {std::pair("/@400000006b44056e2fb30d4c.s", "/@400000006b44056f0a1c9e21.s"),
        {"/scans.log.Mon", "/scans.log.Tue"},
        {"/scans_2026-03-05-AM.log", "/scans_2026-03-05-PM.log"}}) {
    AppendText(path_, fmt::format("{{\"{}\":1}}\n", name));
    FollowLog();
    std::filesystem::rename(path_, directory_.GetPath() + name);
    AppendText(directory_.GetPath() + later_name, "{}\n");
    AppendText(path_, "");
    EXPECT_THAT(FollowLog(), ElementsAre(HasSubstr(later_name + " may be a later"s)));
  }
}

TEST_F(FollowedLogTest, FileOfAnotherNumberedWriterIsNoGap) {
  AppendText(path_, "{}\n");
  FollowLog();
  std::filesystem::rename(path_, directory_.GetPath() + "/dock1-20260305.log");
  AppendText(directory_.GetPath() + "/dock2-20260305.log", "{\"b\":1}\n");
  AppendText(directory_.GetPath() + "/dock1-20260306.log", "{\"a\":1}\n");
  AppendText(path_, "");
  EXPECT_THAT(FollowLog(), ElementsAre(HasSubstr("dock1-20260306.log may be a later")));
}

TEST_F(FollowedLogTest, FileThatIsRotatedToAnUnknownNameBetweenTwoScansIsAGap) {
  path_ = directory_.GetPath() + "/scans1.log";
  const std::string old_directory = directory_.GetPath() + "/old";
  std::filesystem::create_directory(old_directory);
  AppendText(path_, "{\"a\":1}\n");
  const auto stream = OpenFollowedLog(path_, "", {}, 1000, *this).value();
  const auto rotate_file = [&](const std::string& name, std::string_view next_text) {
    std::filesystem::rename(path_, old_directory + name);
    AppendText(path_, next_text);
  };
  const auto read_gaps = [&] {
    for (int count = 0; count < 10; ++count) EXPECT_EQ(stream->ReadBatch().status(), OkStatus());
    return stream->TakeGaps();
  };
  rotate_file("/scans1.log.4", "{\"a\":2}\n");
  AppendText(old_directory + "/scans1.log.4.gz", CompressGzip("{\"a\":1}\n"));
  std::filesystem::remove(old_directory + "/scans1.log.4");
  AppendText(old_directory + "/scans2.log.4", "{\"b\":1}\n");
  EXPECT_THAT(read_gaps(), IsEmpty());
  rotate_file("/scans1.log.3", "{\"a\":3}\n");
  rotate_file("/scans1.log.2", "{\"a\":4}\n");
  EXPECT_THAT(read_gaps(), ElementsAre(HasSubstr("scans1.log.2 may be a later")));
  rotate_file("/scans1.log.1", "");
  EXPECT_THAT(read_gaps(), IsEmpty());
}

TEST_F(FollowedLogTest, FilesOfAnotherWriterBesideALinkAreNoGap) {
  const auto start_day = [&](int day) {
    for (const int dock : {1, 2}) {
      AppendText(fmt::format("{}/dock{}-2026-03-{}.log", directory_.GetPath(), dock, day),
                 fmt::format("{{\"{}\":{}}}\n", dock, day));
    }
    std::filesystem::remove(path_);
    std::filesystem::create_symlink(fmt::format("dock1-2026-03-{}.log", day), path_);
  };
  start_day(19);
  const auto stream = OpenFollowedLog(path_, "", {}, 1000, *this).value();
  start_day(20);
  start_day(21);
  EXPECT_EQ(stream->ReadBatch().status(), OkStatus());
  EXPECT_THAT(stream->TakeGaps(), ElementsAre(HasSubstr("dock1-2026-03-20.log may be a later")));
}

TEST_F(FollowedLogTest, CopyTruncationAndACommonHeaderAdmitNoOtherWriter) {
  const std::string header = "sep=;\r\nshipment_id;event_time\r\n";
  const std::string other_path = directory_.GetPath() + "/scans.2.log";
  AppendText(path_, header + "a;1\r\n");
  AppendText(directory_.GetPath() + "/scans.3.log", "");
  FollowLog();
  AppendText(directory_.GetPath() + "/scans.3.log", header);
  AppendText(other_path, header + "b;2\r\n");
  std::filesystem::copy_file(path_, path_ + ".1");
  std::filesystem::resize_file(path_, 0);
  EXPECT_THAT(FollowLog(), testing::Each(HasSubstr(".log is not read")));
}

TEST_F(FollowedLogTest, RowThatGrowsAfterItsRejectionIsReadWhole) {
  AppendText(path_, "shipment_id,event_time\n12");
  FollowLog();
  std::filesystem::rename(path_, path_ + ".1");
  AppendText(path_, "shipment_id,event_time\nb,2\n");
  EXPECT_THAT(FollowLog(), testing::UnorderedElementsAre("!12", "b,2"));
  AppendText(path_ + ".1", "34,1\n");
  EXPECT_THAT(FollowLog(), ElementsAre("1234,1"));
}

TEST_F(FollowedLogTest, FirstRowAfterATruncationNeedsTheShapeOfAnEarlierOne) {
  std::string rows;
  for (int count = 0; count < 100; ++count) rows += "S1234,1\n";
  AppendText(path_, "shipment_id,event_time\n" + rows + "S12,\"a\n221,b\"\n");
  FollowLog();
  int copy_number = 0;
  const auto truncate_and_follow = [&](std::string_view text) {
    std::filesystem::copy_file(path_, fmt::format("{}.{}", path_, ++copy_number));
    std::ofstream(path_) << text;
    return FollowLog();
  };
  EXPECT_THAT(truncate_and_follow("S56,3\n"), ElementsAre("S56,3"));
  EXPECT_THAT(truncate_and_follow("234,4\nS12,5\n"), ElementsAre("!234,4", "S12,5"));
  EXPECT_THAT(truncate_and_follow("345,6\n"), ElementsAre("!345,6"));
  EXPECT_THAT(truncate_and_follow("1234567,7\n"), ElementsAre("1234567,7"));
  EXPECT_THAT(truncate_and_follow("4567890,7\n45,7\n"), ElementsAre("4567890,7", "45,7"));
  EXPECT_THAT(truncate_and_follow("67,7\n"), ElementsAre("!67,7"))
      << "it may be the rest of 1234567";
  EXPECT_THAT(truncate_and_follow("S78,7\n"), ElementsAre("S78,7"));
  std::filesystem::rename(path_, path_ + ".9");
  AppendText(path_, "8,8\n");
  EXPECT_THAT(FollowLog(), ElementsAre("8,8")) << "a rename loses no text";
}

TEST(FirstCellShapesTest, ShorterCellIsSuspectOnlyIfItCanEndALongerOne) {
  for (const auto& [short_row, long_row] :
       {std::pair(R"("QA-9",1)", R"("QA-10",1)"),
        {"2026-12-01T00:00:00Z,a", "2026-12-01T00:00:00.250Z,a"},
        {"794698123456,1", "1Z999AA10123456784,1"}}) {
    FirstCellShapes shapes;
    shapes.AddRow(short_row, ',');
    shapes.AddRow(long_row, ',');
    EXPECT_FALSE(shapes.MayBeCutRow(short_row, ',')) << short_row;
    for (std::string_view rest = long_row + 1; !rest.starts_with(','); rest.remove_prefix(1)) {
      EXPECT_TRUE(shapes.MayBeCutRow(rest, ',')) << rest;
    }
  }
}

TEST_F(FollowedLogTest, DeletedFileThatWasIdleWithoutALeaseIsNoGap) {
  has_leases_ = false;
  AppendText(path_, "{}\n");
  FollowLog();
  std::filesystem::rename(path_, path_ + ".1");
  AppendText(path_, "");
  FollowLog(/*deleted_path=*/path_ + ".1");
  EXPECT_THAT(FollowLog(), IsEmpty());
}

TEST_F(FollowedLogTest, ShreddedFileIsNotRead) {
  AppendText(path_ + ".1", "{}\n");
  AppendText(path_, "");
  FollowLog();
  std::string bytes(3000, '\0');
  for (const char byte : {'\0', 'U'}) {
    std::ranges::fill(bytes, byte);
    std::ofstream(path_ + ".1") << bytes;
    EXPECT_THAT(FollowLog(), IsEmpty());
  }
  std::ranges::generate(bytes, std::mt19937(1));
  std::ofstream(path_ + ".1") << bytes;
  EXPECT_THAT(FollowLog(), IsEmpty());
  std::ofstream(path_ + ".1") << "{\"a\":1}\n";
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":1}"));
}

TEST_F(FollowedLogTest, CopyOfAFileFromBeforeTheFirstStartIsSkipped) {
  AppendText(path_ + ".1.gz", CompressGzip("{}\n"));
  FollowLog();
  std::filesystem::last_write_time(path_ + ".1.gz", {});
  EXPECT_THAT(FollowLog(), IsEmpty());
}

TEST_F(FollowedLogTest, OldCheckpointSkipsOnlyTheOlderFilesWithANewName) {
  const std::string sent_text = "{\"a\":1}\n";
  const LogPrefix prefix = MakeLogPrefix(sent_text.size(), sent_text, sent_text);
  auto time = std::filesystem::file_time_type::clock::now() - std::chrono::hours(9);
  for (const auto& [name, text] : {std::pair("/scans.3.log", "{\"a\":0}\n"s),
                                   {"/scans.2.log", sent_text + "{\"a\":2}\n"},
                                   {"/scans.1.log", "{\"a\":3}\n"}}) {
    AppendText(directory_.GetPath() + name, text);
    std::filesystem::last_write_time(directory_.GetPath() + name, time += std::chrono::hours(1));
  }
  AppendText(path_, "");
  AppendText(
      path_ + ".checkpoint",
      fmt::format(R"({{"version":1,"file":"scans.log","inode":0,"positions":[{{"size":{},)"
                  R"("head_hash":{},"tail_hash":{},"line":2,"complete":false,"csv":false}}]}})",
                  prefix.size, prefix.head_hash, prefix.tail_hash));
  const std::string checkpoint = ReadWholeFile(path_ + ".checkpoint").value();
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}", "{\"a\":3}"));
  // Without the position's file, nothing shows which of the others 4.0 has passed.
  std::ofstream(path_ + ".checkpoint") << checkpoint;
  std::filesystem::remove(directory_.GetPath() + "/scans.2.log");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":0}", "{\"a\":3}", HasSubstr("no rotated copy")));
}

TEST_F(FollowedLogTest, NumberedLogOfAnotherWriterIsOneGap) {
  const std::string other_path = directory_.GetPath() + "/scans.2.log";
  AppendText(path_, "{\"a\":1}\n");
  AppendText(other_path, "{\"b\":1}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":1}"));
  AppendText(other_path, "{\"b\":2}\n");
  EXPECT_THAT(FollowLog(), ElementsAre(HasSubstr("scans.2.log is not read")));
  AppendText(other_path, "{\"b\":3}\n");
  EXPECT_THAT(FollowLog(), IsEmpty());
  for (const std::string& path : {path_, other_path}) std::filesystem::rename(path, path + ".1");
  AppendText(path_, "{\"a\":2}\n");
  AppendText(other_path, "{\"b\":4}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}"));
  std::filesystem::remove(path_);
  AppendText(path_, "");
  std::ofstream(other_path) << "{\"b\":5}\n";
  EXPECT_THAT(FollowLog(), ElementsAre(HasSubstr("has no rotated copy")));
}

TEST_F(FollowedLogTest, EachNumberedRotationWithoutEvidenceIsAGapUntilOneHasIt) {
  const std::string first_path = directory_.GetPath() + "/scans.1.log";
  AppendText(first_path, "{}\n");
  FollowLog();
  for (const std::string_view text : {"{\"a\":1}\n", "{\"a\":2}\n"}) {
    std::ofstream(first_path) << text;
    EXPECT_THAT(FollowLog(), ElementsAre(HasSubstr("scans.1.log is not read")));
  }
  AppendText(path_, "{\"a\":3}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":3}"));
  AppendText(path_, "{\"a\":4}\n");
  std::filesystem::rename(first_path, directory_.GetPath() + "/scans.2.log");
  std::filesystem::copy_file(path_, first_path);
  std::filesystem::resize_file(path_, 0);
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}", "{\"a\":4}"));
}

TEST_F(FollowedLogTest, NumberedRotationOfALogWithoutARecordIsRead) {
  FollowLog();
  AppendText(directory_.GetPath() + "/scans.1.log", "{\"a\":1}\n");
  AppendText(path_, "{\"a\":2}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":1}", "{\"a\":2}"));
}

TEST_F(FollowedLogTest, AscendingNumberWhosePredecessorIsDeletedIsNoGap) {
  AppendText(path_ + ".1", "{\"a\":0}\n");
  AppendText(path_, "{\"a\":1}\n");
  FollowLog();
  std::filesystem::rename(path_, path_ + ".2");
  std::filesystem::remove(path_ + ".1");
  AppendText(path_, "{\"a\":2}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}"));
}

TEST_F(FollowedLogTest, AbsentNumberOfALaterFileIsAGap) {
  AppendText(path_, "shipment_id,event_time\na,1\n");
  FollowLog();
  std::filesystem::rename(path_, path_ + ".2");
  AppendText(path_, "234,2\nb,3\n");
  EXPECT_THAT(FollowLog(), ElementsAre("!234,2", "b,3", HasSubstr("has the number 1")));
  // The earlier absence now lies between older files.
  std::filesystem::rename(path_ + ".2", path_ + ".3");
  std::filesystem::rename(path_, path_ + ".1");
  AppendText(path_, "c,4\n");
  EXPECT_THAT(FollowLog(), ElementsAre("c,4"));
  std::filesystem::rename(path_ + ".3", path_ + ".6");
  std::filesystem::rename(path_ + ".1", path_ + ".4");
  std::filesystem::rename(path_, path_ + ".3");
  AppendText(path_, "shipment_id,event_time\nd,5\n");
  EXPECT_THAT(FollowLog(), ElementsAre("d,5", HasSubstr("has the number 1")));
}

TEST_F(FollowedLogTest, NumbersThatAscendOrStartLaterAreNoGap) {
  AppendText(path_, "{\"a\":0}\n");
  FollowLog();
  for (const int number : {5, 7, 9}) {
    std::filesystem::rename(path_, fmt::format("{}.{}", path_, number));
    if (number == 9) std::filesystem::remove(path_ + ".5");
    if (number == 9) std::filesystem::remove(path_ + ".7");
    AppendText(path_, fmt::format("{{\"a\":{}}}\n", number));
    EXPECT_THAT(FollowLog(), ElementsAre(fmt::format("{{\"a\":{}}}", number)));
  }
}

TEST_F(FollowedLogTest, NumberThatARunningRotationHasFreedIsNoGap) {
  AppendText(path_, "{\"a\":1}\n");
  FollowLog();
  std::filesystem::rename(path_, path_ + ".2");
  AppendText(path_, "{\"a\":2}\n");
  {
    const auto stream = OpenFollowedLog(path_, path_ + ".checkpoint", {}, 1000, *this).value();
    EXPECT_EQ(stream->ReadBatch().value().body, "");
    EXPECT_THAT(stream->TakeGaps(), IsEmpty());
  }
  std::filesystem::rename(path_, path_ + ".1");
  AppendText(path_, "");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}"));
}

TEST_F(FollowedLogTest, UnterminatedObjectOfAnOpenRotatedFileIsSentOnce) {
  std::ofstream writer(path_);
  writer << "{\"a\":1}\n{\"a\":2}" << std::flush;
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":1}"));
  std::filesystem::rename(path_, path_ + ".1");
  AppendText(path_, "{\"a\":3}\n");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}", "{\"a\":3}"));
  EXPECT_THAT(FollowLog(), IsEmpty());
  writer.close();
  EXPECT_THAT(FollowLog(), IsEmpty());
  AppendText(path_ + ".1", "\n{\"a\":4}");
  EXPECT_THAT(FollowLog(), ElementsAre("{\"a\":2}", "{\"a\":4}"));
}

TEST_F(FollowedLogTest, NewFileMayBeUnreadableAtFirst) {
  const auto stream = OpenFollowedLog(path_, "", {}, 1000, *this).value();
  AppendText(path_, "{}\n");
  chmod(path_.c_str(), 0);
  constexpr uid_t kNobodyId = 65534;
  const int user_id = setfsuid(kNobodyId);  // It has an effect only for root.
  const Status status = stream->ReadBatch().status();
  setfsuid(user_id);
  EXPECT_EQ(status, OkStatus());
  EXPECT_THAT(stream->DescribeWithheldInput(), HasSubstr("Permission denied"));
  chmod(path_.c_str(), 0600);
  EXPECT_EQ(stream->ReadBatch().value().GetRecordText(0), "{}");
}

}  // namespace
}  // namespace waybill
