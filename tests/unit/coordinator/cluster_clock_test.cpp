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

}  // namespace
}  // namespace waybill
