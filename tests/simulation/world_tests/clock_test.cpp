#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace waybill {
namespace {

TEST(SimulatedClockTest, DriftChangesTheDurationOfASleep) {
  for (const auto& [drift_ppm, expected_time] :
       {std::pair<int64_t, Duration>{250'000, 800ms}, {-200'000, 1250ms}}) {
    World world;
    SimulatedProcess& process = world.AddProcess("node");
    process.SetClockOptions({.drift_ppm = drift_ppm});
    Clock& clock = process.GetRuntime().clock;
    const TimePoint start_time = clock.GetTime();
    bool has_fired = false;
    clock.StartTimer(start_time + 1s, [&] { has_fired = true; });
    EXPECT_TRUE(world.RunUntil([&] { return has_fired; }));
    EXPECT_EQ(clock.GetTime() - start_time, 1s);
    EXPECT_EQ(world.GetElapsedTime(), expected_time);
  }
}

TEST(SimulatedClockTest, ReadingsAdvanceWithinOneEvent) {
  World world;
  SimulatedProcess& process = world.AddProcess("node");
  process.SetClockOptions({.min_reading_step = 50ns});
  const Clock& clock = process.GetRuntime().clock;
  const TimePoint first_reading = clock.GetTime();
  EXPECT_EQ(clock.GetTime() - first_reading, 50ns);
}

}  // namespace
}  // namespace waybill
