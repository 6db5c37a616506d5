#include "runtime/wake_up_delay.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

class WakeUpClock final : public Clock {
 public:
  TimePoint GetTime() const override { return TimePoint(1h); }
  int64_t GetWallTimeUs() const override { return 0; }
  TimePoint GetWakeUpTime() const override { return TimePoint(1min); }
  TimerId StartTimer(TimePoint /*deadline*/, Callback /*callback*/) override { return {}; }
  void CancelTimer(TimerId /*timer*/) override {}
};

void AddSamples(WakeUpDelay& mean, int sample_count, Duration delay) {
  const WakeUpClock clock;
  for (int index = 0; index < sample_count; ++index) {
    mean.AddSample(clock, clock.GetWakeUpTime() - delay);
  }
}

TEST(WakeUpDelayTest, IsUnknownUntilTheWindowIsFull) {
  WakeUpDelay mean(/*window_size=*/4);
  AddSamples(mean, 3, 80us);
  EXPECT_EQ(mean.GetMeanUs(), 0);
  AddSamples(mean, 1, 80us);
  EXPECT_EQ(mean.GetMeanUs(), 81);
}

TEST(WakeUpDelayTest, IgnoresTimersThatWereDueWhileTheLoopWasBusy) {
  WakeUpDelay mean(/*window_size=*/4);
  AddSamples(mean, 4, 80us);
  AddSamples(mean, 100, -5ms);
  EXPECT_EQ(mean.GetMeanUs(), 81);
}

TEST(WakeUpDelayTest, OneLongPauseMovesNoRole) {
  WakeUpDelay mean(/*window_size=*/64);
  AddSamples(mean, 64, 60us);
  AddSamples(mean, 1, 10s);
  EXPECT_FALSE(ShouldMoveRole({"a:1", mean.GetMeanUs()}, {"b:1", 60}));
}

TEST(WakeUpDelayTest, ComparesOnlyKnownDelaysOfDifferentHosts) {
  EXPECT_TRUE(ShouldMoveRole({"[::1]:1", 900}, {"[::2]:1", 60}));
  EXPECT_FALSE(ShouldMoveRole({"[::1]:1", 900}, {"[::1]:2", 60}));
  EXPECT_FALSE(ShouldMoveRole({"a:1", 900}, {"b:1", 0}));
  EXPECT_TRUE(MayMoveRole({"a:1", 60}, {"a:2", 900}));
  EXPECT_TRUE(MayMoveRole({"a:1", 0}, {"b:1", 900}));
}

TEST(WakeUpDelayTest, NoAllowedMoveIsUndone) {
  for (uint64_t first_us = 1; first_us <= 1001; first_us += 10) {
    for (uint64_t second_us = 1; second_us <= 1001; second_us += 10) {
      const MachineDelay first{"a:1", first_us};
      const MachineDelay second{"b:1", second_us};
      ASSERT_FALSE(MayMoveRole(first, second) && ShouldMoveRole(second, first));
    }
  }
}

}  // namespace
}  // namespace waybill
