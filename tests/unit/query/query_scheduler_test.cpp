#include "query/query_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <memory>

#include "runtime/slow_reads.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

// Reports one read for each 2,048 steps, which is one for each slice.
class ReadingExecution final : public QueryExecution {
 public:
  ReadingExecution(int read_count, Duration read_latency)
      : QueryExecution({}), remaining_count_(read_count * kStepsPerRead), latency_(read_latency) {}

  size_t GetMemoryBytes() const override { return 0; }

 private:
  static constexpr int kStepsPerRead = 2048;

  StatusOr<bool> Advance() override {
    if (remaining_count_ % kStepsPerRead == 0) RecordReadLatency(latency_);
    return --remaining_count_ > 0;
  }

  int remaining_count_;
  const Duration latency_;
};

Status RunReads(int read_count, Duration read_latency, uint32_t stall_timeout_ms) {
  World world;
  QueryScheduler scheduler(world.AddProcess("node").GetRuntime());
  proto::QueryControl control;
  control.set_timeout_ms(30'000);
  control.set_stall_timeout_ms(stall_timeout_ms);
  control.set_should_leave_slow_reads(stall_timeout_ms > 0);
  const auto slot = scheduler.AdmitQuery(control).value();
  return world.RunTask(
      slot->RunQuery(std::make_shared<ReadingExecution>(read_count, read_latency)));
}

TEST(QuerySchedulerTest, GivesUpAQueryOnlyAfterManySlowReads) {
  EXPECT_TRUE(IsSlowReadError(RunReads(100, 50ms, 2000)));
  EXPECT_EQ(RunReads(10, 50ms, 2000), OkStatus());
  EXPECT_EQ(RunReads(1000, 5ms, 2000), OkStatus());
  EXPECT_EQ(RunReads(100, 50ms, 0), OkStatus()) << "no other replica can answer";
}

// Runs no job until the test calls FinishJob.
class PausedWorkers final : public WorkerPool {
 public:
  void SubmitJob(Lane /*lane*/, Callback work, Callback on_done) override {
    jobs.emplace_back(std::move(work), std::move(on_done));
  }
  void FinishJob() {
    auto [work, on_done] = std::move(jobs.front());
    jobs.pop_front();
    work();
    on_done();
    RunReadyCoroutines();
  }

  std::deque<std::pair<Callback, Callback>> jobs;
};

Task<> RunCountedQuery(QueryScheduler& scheduler, size_t& finished_count) {
  proto::QueryControl control;
  control.set_timeout_ms(30'000);
  const auto slot = scheduler.AdmitQuery(control).value();
  finished_count += (co_await slot->RunQuery(std::make_shared<ReadingExecution>(3, 0ms))).ok();
}

TEST(QuerySchedulerTest, LeavesThreadsToOtherWorkWhileNoSliceEnds) {
  World world;
  const Runtime& process_runtime = world.AddProcess("node").GetRuntime();
  PausedWorkers workers;
  Runtime runtime{process_runtime.clock, process_runtime.network, process_runtime.file_system,
                  workers, process_runtime.random};
  QueryScheduler scheduler(runtime);
  size_t finished_count = 0;
  TaskScope tasks;
  for (size_t index = 0; index < kMaxRunningQueryCount; ++index) {
    tasks.Spawn(RunCountedQuery(scheduler, finished_count));
  }
  RunReadyCoroutines();
  EXPECT_EQ(workers.jobs.size(), kMaxRunningSliceCount);
  while (!workers.jobs.empty()) {
    ASSERT_LE(workers.jobs.size(), kMaxRunningSliceCount);
    workers.FinishJob();
  }
  EXPECT_EQ(finished_count, kMaxRunningQueryCount);
}

}  // namespace
}  // namespace waybill
