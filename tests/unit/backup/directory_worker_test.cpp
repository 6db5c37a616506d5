#include "backup/directory_worker.h"

#include <deque>

#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

class DirectoryWorkerTest : public testing::Test {
 protected:
  Status RunJob(const Status& result) {
    return world_.RunTask(worker_.RunJob([result] { return result; }));
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  DirectoryWorker worker_{process_.GetRuntime()};
};

TEST_F(DirectoryWorkerTest, BoundsTheJobsThatHang) {
  process_.GetWorkerOptions().disk_delay = {10h, 10h};
  for (int64_t count = 0; count < 2 * DirectoryWorker::kMaxJobCount; ++count) {
    ASSERT_THAT(RunJob(OkStatus()), IsError(StatusCode::kUnavailable, "did not answer"));
  }
  EXPECT_EQ(worker_.GetJobCount(), DirectoryWorker::kMaxJobCount);
  process_.GetWorkerOptions().disk_delay = {};
  world_.RunFor(24h);
  EXPECT_EQ(worker_.GetJobCount(), 0);
  EXPECT_EQ(RunJob(OkStatus()), OkStatus());
}

TEST_F(DirectoryWorkerTest, FullFileSystemIsNotRetryable) {
  EXPECT_THAT(RunJob(absl::ResourceExhaustedError("full")), IsError(StatusCode::kInternal, "full"));
}

TEST_F(DirectoryWorkerTest, DestroysSharedObjectsInAJob) {
  const auto resource = std::make_shared<int>();
  worker_.MakeShared<std::shared_ptr<int>>(resource).reset();
  EXPECT_EQ(resource.use_count(), 2);
  world_.RunFor(1s);
  EXPECT_EQ(resource.use_count(), 1);
}

// Counts the jobs that it is given, and never runs one.
struct HungWorkerPool final : WorkerPool {
  void SubmitJob(Lane /*lane*/, Callback /*work*/, Callback on_done) override {
    callbacks.push_back(std::move(on_done));
  }

  std::deque<Callback> callbacks;
};

TEST(LimitedWorkerPoolTest, HungJobsTakeALimitedNumberOfThreads) {
  HungWorkerPool threads;
  const auto workers = std::make_shared<LimitedWorkerPool>(threads, 2);
  for (int count = 0; count < 5; ++count) workers->SubmitJob(Lane::kBackup, [] {}, [] {});
  ASSERT_EQ(threads.callbacks.size(), 2);
  threads.callbacks.front()();
  EXPECT_EQ(threads.callbacks.size(), 3);
}

}  // namespace
}  // namespace waybill
