#include <gtest/gtest.h>
#include <liburing.h>

#include <cstdlib>

#include "runtime/event_loop.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

class DurableWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    io_uring ring;
    if (io_uring_queue_init(1, &ring, 0) != 0) {
      ASSERT_EQ(secure_getenv("CI"), nullptr) << "CI is set, but this system forbids io_uring";
      GTEST_SKIP() << "this system forbids io_uring";
    }
    io_uring_queue_exit(&ring);
    ASSERT_TRUE(OpenFile(OpenMode::kWriteDirect)->WriteAt(0, zeros_ + zeros_).ok());
  }

  std::shared_ptr<File> OpenFile(OpenMode mode) {
    return loop_.GetRuntime().file_system.OpenFile(path_, mode).value();
  }
  Task<DurableWriteResult> WriteSecondBlock(EventLoop& loop, OpenMode mode) {
    return loop.GetRuntime().workers.TryWriteDurably(OpenFile(mode), kDiskBlockSize, block_);
  }
  std::string ReadContents() {
    std::string contents(2 * kDiskBlockSize, '?');
    EXPECT_TRUE(OpenFile(OpenMode::kReadDirect)->ReadAt(0, contents, ReadMode::kBlocking).ok());
    return contents;
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() + "/file";
  const std::string zeros_ = std::string(kDiskBlockSize, '\0');
  const std::string block_ = std::string(kDiskBlockSize, 'x');
  EventLoop loop_;
};

TEST_F(DurableWriteTest, ReportsAFailedWriteAndThenWritesAgain) {
  EXPECT_EQ(loop_.RunTask(WriteSecondBlock(loop_, OpenMode::kReadDirect)),
            DurableWriteResult::kNotWritten);
  EXPECT_EQ(ReadContents(), zeros_ + zeros_);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(loop_.RunTask(WriteSecondBlock(loop_, OpenMode::kWriteDirect)),
              DurableWriteResult::kDurable);
  }
  EXPECT_EQ(ReadContents(), zeros_ + block_);
}

TEST_F(DurableWriteTest, DestructionWaitsForTheWriteOfACancelledTask) {
  {
    EventLoop loop;
    std::ignore = WriteSecondBlock(loop, OpenMode::kWriteDirect);
  }
  EXPECT_EQ(ReadContents(), zeros_ + block_);
}

}  // namespace
}  // namespace waybill
