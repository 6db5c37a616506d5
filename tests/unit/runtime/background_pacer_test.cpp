#include "runtime/background_pacer.h"

#include <gmock/gmock.h>

#include <deque>

#include "simulation/world/world.h"

namespace waybill {
namespace {

constexpr BackgroundPacerOptions kOptions{
    .target_delay = 250us, .max_pause_ratio = 127, .max_pause = 1s};
constexpr Duration kStepDuration = 2ms;

// Its timers are punctual, and its scheduling delay is what the test reports.
class ReportingClock final : public Clock {
 public:
  explicit ReportingClock(Clock& base) : base_(base) {}

  TimePoint GetTime() const override { return base_.GetTime(); }
  int64_t GetWallTimeUs() const override { return base_.GetWallTimeUs(); }
  TimerId StartTimer(TimePoint deadline, Callback callback) override {
    return base_.StartTimer(deadline, std::move(callback));
  }
  void CancelTimer(TimerId timer) override { base_.CancelTimer(timer); }
  void ReportDelay(Duration delay) { RecordTimerDelay(delay, GetTime()); }

 private:
  Clock& base_;
};

class BackgroundPacerTest : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration kSampleInterval = 10ms;
  static constexpr double kCpuCount = 32;
  static constexpr double kForegroundCpuCount = 17;

  BackgroundPacer& AddPacer() {
    return pacers_.emplace_back(clock_, kOptions, [this] { return has_recent_writes_; });
  }

  Task<> RunSteps(BackgroundPacer& pacer, Duration start_delay = {}) {
    co_await SleepFor(clock_, start_delay);
    while (true) {
      co_await pacer.WaitForStart();
      co_await SleepFor(clock_, kStepDuration);
      ++step_count_;
      pacer.AddCpuTime(kStepDuration);
    }
  }

  Task<> StartLongStep(BackgroundPacer& pacer, int index, TimePoint deadline) {
    if (!co_await pacer.WaitForStart(deadline)) co_return;
    started_indexes_.push_back(index);
    pacer.AddCpuTime(1h);
  }

  void RunWithDelay(Duration delay, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kSampleInterval) {
      world_.RunFor(kSampleInterval);
      clock_.ReportDelay(delay);
    }
  }

  World world_;
  ReportingClock clock_{world_.AddProcess("node").GetRuntime().clock};
  bool has_recent_writes_ = true;
  std::deque<BackgroundPacer> pacers_;
  int step_count_ = 0;
  std::vector<int> started_indexes_;
  TaskScope tasks_;
};

TEST_F(BackgroundPacerTest, WorkPausesOnlyWhileWritesAreDelayed) {
  tasks_.Spawn(RunSteps(AddPacer()));
  RunWithDelay(200us, 4s);
  EXPECT_GT(step_count_, 1900);

  RunWithDelay(5ms, 1s);
  step_count_ = 0;
  RunWithDelay(5ms, 4s);
  EXPECT_THAT(step_count_, testing::AllOf(testing::Ge(12), testing::Le(20)));

  has_recent_writes_ = false;
  step_count_ = 0;
  RunWithDelay(5ms, 4s);
  EXPECT_GT(step_count_, 1800);
}

TEST_F(BackgroundPacerTest, WaitersStartInArrivalOrderOrFailAtTheirDeadlines) {
  BackgroundPacer& pacer = AddPacer();
  RunWithDelay(5ms, 2s);
  pacer.AddCpuTime(1h);
  TaskScope cancelled_waiter;
  cancelled_waiter.Spawn(StartLongStep(pacer, 0, TimePoint::max()));
  for (int index = 1; index <= 4; ++index) {
    tasks_.Spawn(StartLongStep(pacer, index, clock_.GetTime() + (index == 2 ? 1500ms : 1min)));
  }
  world_.RunFor(500ms);
  cancelled_waiter.CancelTasks();
  world_.RunFor(3s);
  EXPECT_THAT(started_indexes_, testing::ElementsAre(1, 3, 4));
}

// The machine's delay is that of a queue, from 60 us when it is half idle to 10 ms when saturated.
TEST_P(BackgroundPacerTest, NodesOfOneMachineLeaveCpuTimeIdle) {
  for (int index = 0; index < GetParam(); ++index) {
    tasks_.Spawn(RunSteps(AddPacer(), index * 7ms));
  }
  const auto run_machine = [this](int sample_count) {
    double utilization_sum = 0;
    for (int index = 0; index < sample_count; ++index) {
      step_count_ = 0;
      world_.RunFor(kSampleInterval);
      const double background_cpu_count = 1.0 * step_count_ * kStepDuration / kSampleInterval;
      const double utilization =
          std::min((kForegroundCpuCount + background_cpu_count) / kCpuCount, 0.994);
      clock_.ReportDelay(std::chrono::duration_cast<Duration>(60us / (1 / utilization - 1)));
      utilization_sum += utilization;
    }
    return utilization_sum / sample_count;
  };
  run_machine(500);
  const double utilization = run_machine(300);
  EXPECT_LT(utilization, 0.9);
  EXPECT_GT(utilization * kCpuCount - kForegroundCpuCount, std::min(0.9 * GetParam(), 4.0));
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, BackgroundPacerTest, testing::Values(1, 12, 144));

}  // namespace
}  // namespace waybill
