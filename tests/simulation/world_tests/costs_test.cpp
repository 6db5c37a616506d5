#include <gtest/gtest.h>

#include <vector>

#include "simulation/world/world.h"

namespace waybill {
namespace {

class MachineCostsTest : public testing::Test {
 protected:
  MachineCostsTest() { process_.GetWorkerOptions() = {.job_delay = {}, .sync_delay = {}}; }

  Callback MakeRecorder() {
    return [this] { end_times_.push_back(world_.GetElapsedTime()); };
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Runtime& runtime_ = process_.GetRuntime();
  std::vector<Duration> end_times_;
};

TEST_F(MachineCostsTest, EventsQueueForTheEventLoopAndCanBeCancelledThere) {
  process_.SetCosts({.event = 10ms});
  const TimePoint deadline = runtime_.clock.GetTime() + 1ms;
  runtime_.clock.StartTimer(deadline, MakeRecorder());
  const TimerId timer = runtime_.clock.StartTimer(deadline, [] { ADD_FAILURE(); });
  process_.PostEvent(MakeRecorder(), 2ms);
  process_.PostEvent(MakeRecorder(), 3ms);
  world_.RunFor(5ms);
  runtime_.clock.CancelTimer(timer);
  world_.RunFor(1s);
  EXPECT_EQ(end_times_, (std::vector<Duration>{1ms, 11ms, 21ms}));
  EXPECT_EQ(process_.GetEventLoopTime(), 30ms);
}

TEST_F(MachineCostsTest, CrashDropsTheQueuedEvents) {
  process_.SetCosts({.event = 10ms});
  for (int count = 0; count < 3; ++count) process_.PostEvent(MakeRecorder());
  world_.RunFor(5ms);
  process_.Crash();
  process_.PostEvent(MakeRecorder());
  world_.RunFor(1s);
  EXPECT_EQ(end_times_, (std::vector<Duration>{0ms, 5ms}));
}

TEST_F(MachineCostsTest, JobsShareTheCores) {
  process_.SetCosts({.job = 10ms, .worker_core_count = 2});
  for (int count = 0; count < 3; ++count) {
    runtime_.workers.SubmitJob(Lane::kCompute, [] {}, MakeRecorder());
  }
  world_.RunFor(1s);
  EXPECT_EQ(end_times_, (std::vector<Duration>{10ms, 10ms, 20ms}));
}

TEST_F(MachineCostsTest, SyncsAndBytesQueueForTheDisk) {
  process_.SetCosts({.worker_core_count = 2, .disk_operation = 10ms, .disk_byte = 1ms});
  ASSERT_EQ(process_.GetDisk().CreateDirectories("/data"), OkStatus());
  const auto file = process_.GetDisk().OpenFile("/data/file", OpenMode::kWrite).value();
  const auto write = [&file] {
    EXPECT_TRUE(file->WriteAt(0, "abc").ok() && file->SyncData().ok());
  };
  for (int count = 0; count < 2; ++count) {
    runtime_.workers.SubmitJob(Lane::kSync, write, MakeRecorder());
  }
  world_.RunFor(1s);
  EXPECT_EQ(end_times_, (std::vector<Duration>{13ms, 26ms}));
}

}  // namespace
}  // namespace waybill
