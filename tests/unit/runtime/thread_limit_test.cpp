#include <gtest/gtest.h>
#include <pthread.h>

#include <cstddef>
#include <optional>

#include "runtime/event_loop.h"

namespace waybill {
namespace {

// While it exists, pthread_create fails, because no address space holds the default stack.
class ThreadCreationFailure {
 public:
  ThreadCreationFailure() {
    pthread_getattr_default_np(&original_attributes_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    EXPECT_EQ(pthread_setattr_default_np(&attributes), 0);
    pthread_attr_destroy(&attributes);
  }
  ThreadCreationFailure(const ThreadCreationFailure&) = delete;
  ThreadCreationFailure& operator=(const ThreadCreationFailure&) = delete;
  ~ThreadCreationFailure() {
    pthread_setattr_default_np(&original_attributes_);
    pthread_attr_destroy(&original_attributes_);
  }

 private:
  pthread_attr_t original_attributes_{};
};

TEST(ThreadLimitTest, EveryLaneWorksOnceTheLimitIsReached) {
  EventLoop loop;
  WorkerPool& workers = loop.GetRuntime().workers;
  EXPECT_EQ(loop.RunTask(RunOnWorker(workers, Lane::kSync, [] { return 1; })), 1);
  const ThreadCreationFailure failure;
  for (int count = 0; count < 100; ++count) workers.SubmitJob(Lane::kBackground, [] {}, nullptr);
  EXPECT_EQ(loop.RunTask(RunOnWorker(workers, Lane::kBackground, [] { return 2; })), 2);
}

TEST(ThreadLimitTest, FirstJobRunsAfterTheLimitIsRaised) {
  EventLoop loop;
  std::optional<ThreadCreationFailure> failure(std::in_place);
  auto result = RunOnWorker(loop.GetRuntime().workers, Lane::kSync, [] { return 1; });
  failure.reset();
  EXPECT_EQ(loop.RunTask(std::move(result)), 1);
}

}  // namespace
}  // namespace waybill
