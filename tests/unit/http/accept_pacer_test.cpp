#include "http/accept_pacer.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace waybill {
namespace {

class AcceptPacerTest : public testing::Test {
 protected:
  struct RecordingListener final : Listener {
    explicit RecordingListener(Duration& destination) : interval(destination) {}
    void SetAcceptInterval(Duration value) override { interval = value; }
    Duration& interval;
  };

  AcceptPacerTest() { tasks_.Spawn(RunLoad()); }

  // Its timers also give the clock samples of the scheduling delay.
  Task<> RunLoad() {
    while (true) {
      co_await SleepFor(clock_, 100ms);
      for (int count = 0; count < wasted_count_per_tick_; ++count) pacer_.RecordWastedConnection();
    }
  }

  Task<> StarveProcess() {
    Clock& host_clock = world_.AddProcess("host").GetRuntime().clock;
    while (is_starved_) {
      process_.Pause();
      co_await SleepFor(host_clock, 145ms);
      process_.Resume();
      co_await SleepFor(host_clock, 5ms);
    }
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Clock& clock_ = process_.GetRuntime().clock;
  Duration interval_{};
  std::unique_ptr<Listener> listener_ = std::make_unique<RecordingListener>(interval_);
  AcceptPacer pacer_{clock_, listener_};
  int wasted_count_per_tick_ = 0;
  bool is_starved_ = true;
  TaskScope tasks_;
};

TEST_F(AcceptPacerTest, ProcessWithCpuTimeAcceptsAll) {
  wasted_count_per_tick_ = 1000;
  world_.RunFor(20s);
  EXPECT_EQ(interval_, 0s);
}

TEST_F(AcceptPacerTest, PortProbesDoNotPaceAStarvedProcess) {
  tasks_.Spawn(StarveProcess());
  for (int second = 0; second < 60; ++second) {
    world_.RunFor(1s);
    pacer_.RecordWastedConnection();
    ASSERT_EQ(interval_, 0s);
  }
  EXPECT_TRUE(clock_.IsStarved());
}

class PacedAcceptTest : public AcceptPacerTest {
 protected:
  PacedAcceptTest() {
    tasks_.Spawn(StarveProcess());
    wasted_count_per_tick_ = 20;
    world_.RunFor(5s);
    EXPECT_GT(interval_, 0s);
  }
};

TEST_F(PacedAcceptTest, PacingEndsWithTheStarvation) {
  is_starved_ = false;
  world_.RunFor(3s);
  EXPECT_EQ(interval_, 0s);
}

TEST_F(PacedAcceptTest, PacingOutlastsTheWasteByOneBucket) {
  wasted_count_per_tick_ = 0;
  world_.RunFor(5s);
  EXPECT_GT(interval_, 0s);
  world_.RunFor(6s);
  EXPECT_EQ(interval_, 0s);
}

}  // namespace
}  // namespace waybill
