#include "coordinator/cluster_clock.h"

#include <gtest/gtest.h>

#include "proto/coordinator.pb.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

TEST(ClusterClockTest, PrefersAnyMedianAndForgetsTheConflictUnderAnOlderCoordinator) {
  World world;
  ClusterClock clock(world.AddProcess("node").GetRuntime().clock);
  proto::SyncResponse conflict;
  conflict.set_has_conflicting_clocks(true);
  proto::SyncResponse provisional;
  provisional.set_provisional_wall_time_us(1000);
  proto::SyncResponse median;
  median.set_median_wall_time_us(2000);

  for (const proto::SyncResponse& response : {proto::SyncResponse(), provisional}) {
    clock.ApplyResponse(conflict);
    EXPECT_TRUE(clock.HasConflict());
    clock.ApplyResponse(response);
    EXPECT_FALSE(clock.HasConflict());
  }
  EXPECT_EQ(clock.GetWallTimeUs(), 1000);
  for (const proto::SyncResponse& response : {median, provisional, conflict}) {
    clock.ApplyResponse(response);
    EXPECT_FALSE(clock.HasConflict());
    EXPECT_EQ(clock.GetWallTimeUs(), 2000);
  }
}

TEST(ClusterClockTest, OlderAppenderGetsOnlyATimeThatIsSafeForTheCutoff) {
  World world;
  const Clock& own_clock = world.AddProcess("node").GetRuntime().clock;
  ClusterClock clock(own_clock);
  proto::Retention retention;
  retention.set_cutoff_us(1000);
  retention.set_duration_us(500);
  const auto get_reported_time = [&] {
    proto::SyncRequest heartbeat;
    clock.FillHeartbeat(retention, heartbeat);
    return heartbeat.wall_time_us();
  };

  clock.ApplyResponse(proto::RegisterResponse());
  EXPECT_EQ(get_reported_time(), 1500);
  clock.ApplySurvey({.is_running_median_safe = true});
  EXPECT_EQ(get_reported_time(), own_clock.GetWallTimeUs());
  clock.ApplySurvey({});
  EXPECT_EQ(get_reported_time(), 1500);
  clock.ApplySurvey({.majority_time_us = 2000});
  EXPECT_EQ(get_reported_time(), 2000);

  proto::SyncResponse upgraded_response;
  upgraded_response.set_has_conflicting_clocks(true);
  clock.ApplyResponse(upgraded_response);
  EXPECT_EQ(get_reported_time(), own_clock.GetWallTimeUs());
}

}  // namespace
}  // namespace waybill
