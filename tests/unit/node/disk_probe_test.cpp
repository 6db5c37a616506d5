#include "node/disk_probe.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

TEST(DiskProbeTest, DistrustsADiskThatHangsRepeatedly) {
  World world;
  SimulatedProcess& process = world.AddProcess("node");
  Runtime& runtime = process.GetRuntime();
  ASSERT_EQ(runtime.file_system.CreateDirectories(JoinPath("/data", kStagingDirectoryName)),
            OkStatus());
  const DiskProbe probe(runtime, "/data");
  const auto hang_once = [&] {
    process.GetWorkerOptions().sync_delay = {12s, 12s};
    ASSERT_TRUE(world.RunUntil([&] { return !probe.GetLastResult().ok(); }));
    process.GetWorkerOptions().sync_delay = {1ms, 1ms};
    ASSERT_TRUE(world.RunUntil([&] { return probe.GetLastResult().ok(); }));
  };
  hang_once();
  EXPECT_EQ(probe.CheckReliability(), OkStatus());
  hang_once();
  world.RunFor(25s);
  EXPECT_FALSE(probe.CheckReliability().ok());
  world.RunFor(10s);
  EXPECT_EQ(probe.CheckReliability(), OkStatus());
  world.RunFor(60s);
  hang_once();
  EXPECT_EQ(probe.CheckReliability(), OkStatus());
}

}  // namespace
}  // namespace waybill
