#include "runtime/clock.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace waybill {
namespace {

class SchedulingDelayTest : public testing::Test {
 protected:
  SchedulingDelayTest() {
    tasks_.Spawn(RunTicks());
    world_.RunFor(1s);
  }

  Task<> RunTicks() {
    while (true) co_await SleepUntilTick(clock_);
  }

  void PauseProcess(Duration duration) {
    process_.Pause();
    world_.RunFor(duration);
    process_.Resume();
    world_.RunFor(4ms);
  }

  void StarveProcess() {
    for (int count = 0; count < 20; ++count) PauseProcess(70ms);
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Clock& clock_ = process_.GetRuntime().clock;
  TaskScope tasks_;
};

TEST_F(SchedulingDelayTest, ContentionStartsWithLongWaitsAndEndsWithNormalOnes) {
  const auto is_contended = [this](Duration run_queue_delay) {
    process_.SetRunQueueDelay(run_queue_delay);
    world_.RunFor(2s);
    EXPECT_EQ(clock_.GetExcessRunQueueDelay() > 0s, clock_.IsCpuContended());
    return clock_.IsCpuContended();
  };
  EXPECT_FALSE(is_contended(600us));
  EXPECT_TRUE(is_contended(2ms));
  EXPECT_TRUE(is_contended(600us));
  EXPECT_FALSE(is_contended(100us));
}

TEST_F(SchedulingDelayTest, OnePauseDelaysNoCheck) {
  PauseProcess(1min);
  EXPECT_GT(clock_.GetSchedulingDelay(), 0s);
  EXPECT_EQ(clock_.GetCheckInterval(100ms), 100ms);
}

TEST_F(SchedulingDelayTest, ChecksAreRareOnlyWhileTheProcessIsStarved) {
  StarveProcess();
  EXPECT_GT(clock_.GetCheckInterval(100ms), 1s);
  EXPECT_EQ(clock_.GetCheckInterval(1min), 1min);
  world_.RunFor(2s);
  EXPECT_EQ(clock_.GetCheckInterval(100ms), 100ms);
}

}  // namespace
}  // namespace waybill
