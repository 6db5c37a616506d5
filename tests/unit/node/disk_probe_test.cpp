#include "node/disk_probe.h"

#include <gtest/gtest.h>

#include "runtime/pending_disk_calls.h"
#include "simulation/world/world.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

class DiskProbeTest : public testing::Test {
 protected:
  void SetUp() override {
    FileSystem& file_system = process_.GetRuntime().file_system;
    ASSERT_EQ(file_system.CreateDirectories(JoinPath("/data", kStagingDirectoryName)), OkStatus());
  }

  void HangDisk(Duration duration) {
    process_.GetWorkerOptions().sync_delay = {duration, duration};
    world_.RunFor(duration);
    ASSERT_FALSE(probe_.GetWriteResult().ok());
    process_.GetWorkerOptions().sync_delay = {1ms, 1ms};
    ASSERT_TRUE(world_.RunUntil([&] { return probe_.GetWriteResult().ok(); }));
    world_.RunFor(2s);  // For the next read of a part file.
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  DiskProbe probe_{process_.GetRuntime(), "/data", [] { return "/data/parts/removed"; }};
};

TEST_F(DiskProbeTest, IgnoresAPartFileThatWasRemoved) {
  world_.RunFor(10s);
  EXPECT_FALSE(probe_.IsUnreliable());
}

TEST_F(DiskProbeTest, JudgesByTheOldestCallInTheDataDirectory) {
  const PendingDiskCall foreign_call("read", "/data-backup/part");
  world_.RunFor(10s);
  EXPECT_EQ(world_.RunTask(probe_.CheckNow()), OkStatus());
  std::optional<PendingDiskCall> call(std::in_place, "sync", "/data/manifests/1");
  EXPECT_EQ(world_.RunTask(probe_.CheckNow()).message(),
            "the sync of /data/manifests/1 has not finished after 3 s");
  EXPECT_FALSE(probe_.IsUnreliable());
  world_.RunFor(3100ms);
  EXPECT_TRUE(probe_.IsUnreliable());
  call.reset();
  world_.RunFor(1100ms);
  EXPECT_FALSE(probe_.IsUnreliable());
}

TEST_F(DiskProbeTest, PauseOfTheProcessIsNoHang) {
  const PendingDiskCall call("read", "/data/parts/1");
  process_.Pause();
  world_.RunFor(6min);
  process_.Resume();
  world_.RunFor(2s);
  EXPECT_FALSE(probe_.IsUnreliable());
}

TEST_F(DiskProbeTest, IsUnreliableOnlyAfterARecentRecurrence) {
  HangDisk(12s);
  EXPECT_FALSE(probe_.IsUnreliable());
  HangDisk(12s);
  world_.RunFor(25s);
  EXPECT_TRUE(probe_.IsUnreliable());
  world_.RunFor(10s);
  EXPECT_FALSE(probe_.IsUnreliable());
  world_.RunFor(60s);
  HangDisk(12s);
  EXPECT_FALSE(probe_.IsUnreliable());
}

TEST_F(DiskProbeTest, ProbationGrowsWithTheHang) {
  for (int count = 0; count < 2; ++count) {
    HangDisk(120s);
    world_.RunFor(90s);
  }
  EXPECT_TRUE(probe_.IsUnreliable());
  world_.RunFor(40s);
  EXPECT_FALSE(probe_.IsUnreliable());
}

}  // namespace
}  // namespace waybill
