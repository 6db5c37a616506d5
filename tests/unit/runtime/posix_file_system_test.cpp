#include "runtime/posix_file_system.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <future>

#include "common/bytes.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

std::string MakeContents(size_t size) {
  std::string contents;
  for (uint32_t index = 0; contents.size() < size; ++index) AppendValue(contents, index);
  return contents;
}

StatusOr<std::string> ReadBytes(const File& file, uint64_t offset, size_t size,
                                ReadMode mode = ReadMode::kBlocking) {
  std::string bytes(size, '?');
  RETURN_IF_ERROR(file.ReadAt(offset, bytes, mode));
  return bytes;
}

class PosixFileSystemTest : public testing::Test {
 protected:
  std::unique_ptr<File> OpenFile(OpenMode mode) {
    return file_system_.OpenFile(path_, mode).value();
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() + "/file";
  PosixFileSystem file_system_;
};

TEST_F(PosixFileSystemTest, ListsAnEntryWithoutAttributesOnlyOnRequest) {
  ASSERT_EQ(symlink(path_.c_str(), path_.c_str()), 0);  // stat fails with ELOOP.
  EXPECT_EQ(file_system_.ListDirectory(directory_.GetPath()).status().code(), StatusCode::kUnknown);
  const auto entries = file_system_.ListDirectoryWithErrors(directory_.GetPath()).value();
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].name, "file");
  EXPECT_THAT(entries[0].status.ToString(), HasSubstr(path_));
}

TEST_F(PosixFileSystemTest, DetectsAWriter) {
  auto writer = OpenFile(OpenMode::kWrite);
  EXPECT_TRUE(OpenFile(OpenMode::kRead)->HasWriter());
  writer.reset();
  EXPECT_FALSE(OpenFile(OpenMode::kRead)->HasWriter());
}

TEST_F(PosixFileSystemTest, WritesWithoutSyncFileRange) {
  // sync_file_range refuses a character device.
  const auto file = file_system_.OpenFile("/dev/null", OpenMode::kTruncate).value();
  EXPECT_EQ(file->WriteAt(0, MakeContents(kMiB)), OkStatus());
}

TEST_F(PosixFileSystemTest, OpenModesKeepOrTruncateTheContents) {
  const Status missing = file_system_.OpenFile(path_, OpenMode::kRead).status();
  EXPECT_EQ(missing.code(), StatusCode::kNotFound);
  EXPECT_THAT(missing.ToString(), HasSubstr(path_));
  ASSERT_TRUE(OpenFile(OpenMode::kWrite)->WriteAt(0, "abcd").ok());
  ASSERT_TRUE(OpenFile(OpenMode::kWrite)->WriteAt(3, "XY").ok());
  EXPECT_EQ(ReadBytes(*OpenFile(OpenMode::kRead), 0, 5).value(), "abcXY");
  EXPECT_EQ(OpenFile(OpenMode::kRead)->WriteAt(0, "a").code(), StatusCode::kUnknown);
  EXPECT_EQ(OpenFile(OpenMode::kTruncate)->GetSize().value(), 0);
}

TEST_F(PosixFileSystemTest, ReadPastTheEndIsDataLoss) {
  ASSERT_TRUE(OpenFile(OpenMode::kWrite)->WriteAt(0, "abcd").ok());
  for (const OpenMode mode : {OpenMode::kRead, OpenMode::kWriteDirect}) {
    EXPECT_EQ(ReadBytes(*OpenFile(mode), 1, 3).value(), "bcd");
    EXPECT_EQ(ReadBytes(*OpenFile(mode), 1, 4).status().code(), StatusCode::kDataLoss);
    EXPECT_EQ(ReadBytes(*OpenFile(mode), 9000, 1).status().code(), StatusCode::kDataLoss);
  }
}

TEST_F(PosixFileSystemTest, ExclusiveLockWaitsUntilTheOtherHandleIsClosed) {
  auto holder = OpenFile(OpenMode::kWriteDirect);
  ASSERT_TRUE(holder->LockExclusively().ok());
  auto result = std::async(std::launch::async, [file = OpenFile(OpenMode::kWriteDirect)] {
    return file->LockExclusively();
  });
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  holder.reset();
  EXPECT_TRUE(result.get().ok());
}

TEST_F(PosixFileSystemTest, DirectFileAcceptsUnalignedMemoryAndReads) {
  const std::string storage = "x" + MakeContents(2 * kMiB + kDiskBlockSize);
  const std::string_view contents = std::string_view(storage).substr(1);
  const auto file = OpenFile(OpenMode::kWriteDirect);
  ASSERT_TRUE(file->WriteAt(0, contents).ok());
  ASSERT_TRUE(file->SyncData().ok());
  EXPECT_TRUE(ReadBytes(*OpenFile(OpenMode::kRead), 0, contents.size()).value() == contents);
  EXPECT_TRUE(ReadBytes(*file, 5, contents.size() - 9).value() ==
              contents.substr(5, contents.size() - 9));
  EXPECT_TRUE(IsWouldBlock(ReadBytes(*file, 0, 1, ReadMode::kCachedOnly).status()));
  EXPECT_THAT(file->WriteAt(512, contents).ToString(), HasSubstr("multiples of 4096"));
}

// Whether a read blocks is the kernel's decision, but a short read must never pass as complete.
TEST_F(PosixFileSystemTest, CachedOnlyReadOfAPartlyEvictedFileIsCompleteOrWouldBlock) {
  const std::string contents = MakeContents(16 * kMiB);
  const auto file = OpenFile(OpenMode::kWrite);
  ASSERT_TRUE(file->WriteAt(0, contents).ok());
  ASSERT_TRUE(file->SyncData().ok());
  const int descriptor = open(path_.c_str(), O_RDONLY);
  ASSERT_EQ(posix_fadvise(descriptor, 4 * kMiB, 0, POSIX_FADV_DONTNEED), 0);
  close(descriptor);
  const StatusOr<std::string> bytes = ReadBytes(*file, 0, contents.size(), ReadMode::kCachedOnly);
  EXPECT_TRUE(bytes.ok() ? *bytes == contents : IsWouldBlock(bytes.status()));
  EXPECT_TRUE(ReadBytes(*file, 0, contents.size()).value() == contents);
}

TEST_F(PosixFileSystemTest, CreatesListsRenamesAndRemoves) {
  const std::string& root = directory_.GetPath();
  ASSERT_TRUE(file_system_.CreateDirectories(root + "/a/b/").ok());
  ASSERT_TRUE(file_system_.CreateDirectories(root + "/a/b").ok());
  const auto file = OpenFile(OpenMode::kWrite);
  ASSERT_TRUE(file->WriteAt(0, "abc").ok());
  EXPECT_EQ(file_system_.CreateDirectories(path_).code(), StatusCode::kUnknown);
  ASSERT_TRUE(file_system_.RenameFile(path_, root + "/a/a").ok());
  ASSERT_TRUE(file_system_.SyncDirectory(root + "/a").ok());
  EXPECT_THAT(
      file_system_.ListDirectory(root + "/a").value(),
      ElementsAre(FieldsAre("a", 3, false, OkStatus()), FieldsAre("b", 0, true, OkStatus())));

  ASSERT_TRUE(file_system_.RemoveFile(root + "/a/a").ok());
  EXPECT_EQ(ReadBytes(*file, 0, 3).value(), "abc");
  EXPECT_EQ(file_system_.RemoveFile(path_).code(), StatusCode::kNotFound);
  EXPECT_EQ(file_system_.ListDirectory(path_).status().code(), StatusCode::kNotFound);
  EXPECT_GT(file_system_.GetAvailableBytes(root).value(), 0);
}

TEST_F(PosixFileSystemTest, SequentialWritesMayCrossWritebackBoundaries) {
  const std::string contents = MakeContents(3 * kMiB + 4);
  const auto file = OpenFile(OpenMode::kTruncate);
  ASSERT_TRUE(file->WriteAt(0, contents.substr(0, 5)).ok());
  ASSERT_TRUE(file->WriteAt(5, contents.substr(5)).ok());
  ASSERT_TRUE(file->SyncData().ok());
  EXPECT_TRUE(ReadBytes(*OpenFile(OpenMode::kReadDirect), 0, contents.size()).value() == contents);
}

TEST_F(PosixFileSystemTest, UnlinkedFileIsFreedInSteps) {
  ASSERT_TRUE(OpenFile(OpenMode::kWrite)->WriteAt(0, MakeContents(2 * kMiB + 4)).ok());
  const auto file = file_system_.UnlinkFile(path_).value();
  EXPECT_EQ(file_system_.UnlinkFile(path_).status().code(), StatusCode::kNotFound);
  ASSERT_NE(file, nullptr);
  EXPECT_TRUE(file->FreeBytes(kMiB));
  EXPECT_TRUE(file->FreeBytes(kMiB));
  EXPECT_FALSE(file->FreeBytes(kMiB));
}

TEST_F(PosixFileSystemTest, UnlinkingNeverTruncatesAFileThatIsStillReachable) {
  const std::string other_path = directory_.GetPath() + "/other";
  ASSERT_TRUE(OpenFile(OpenMode::kWrite)->WriteAt(0, "abc").ok());
  for (const auto create_link : {link, symlink}) {
    ASSERT_EQ(create_link(path_.c_str(), other_path.c_str()), 0);
    EXPECT_EQ(file_system_.UnlinkFile(other_path).value(), nullptr);
  }
  const auto reader = OpenFile(OpenMode::kRead);
  EXPECT_EQ(file_system_.UnlinkFile(path_).value(), nullptr);
  EXPECT_EQ(ReadBytes(*reader, 0, 3).value(), "abc");
}

TEST_F(PosixFileSystemTest, DirectoryLockIsExclusiveAndCreatesNoFile) {
  const std::string& root = directory_.GetPath();
  auto lock = file_system_.LockDirectory(root).value();
  EXPECT_EQ(file_system_.LockDirectory(root).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(file_system_.ListDirectory(root).value().empty());
  lock.reset();
  EXPECT_TRUE(file_system_.LockDirectory(root).ok());
}

}  // namespace
}  // namespace waybill
