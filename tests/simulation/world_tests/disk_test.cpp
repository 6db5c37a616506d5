#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace waybill {
namespace {

class SimulatedDiskTest : public testing::Test {
 protected:
  SimulatedDiskTest() { EXPECT_TRUE(disk.CreateDirectories("/data/parts").ok()); }

  std::unique_ptr<File> WriteFile(const std::string& path, std::string_view bytes) {
    auto file = disk.OpenFile(path, OpenMode::kWrite).value();
    EXPECT_TRUE(file->WriteAt(0, bytes).ok());
    return file;
  }
  void WriteDurableFile(const std::string& name, std::string_view bytes) {
    EXPECT_TRUE(WriteFile("/data/" + name, bytes)->SyncData().ok());
    EXPECT_TRUE(disk.SyncDirectory("/data").ok());
  }
  using Files = std::map<std::string, std::string>;
  Files GetFiles() const { return disk.TakeSnapshot().files; }

  World world;
  SimulatedProcess& process = world.AddProcess("node");
  SimulatedDisk& disk = process.GetDisk();
};

TEST_F(SimulatedDiskTest, ProcessCrashKeepsPageCacheAndLaterPowerLossDropsIt) {
  WriteDurableFile("a", "old");
  const auto file = WriteFile("/data/a", "new");
  process.Crash();
  EXPECT_FALSE(file->SyncData().ok());
  EXPECT_EQ(GetFiles(), (Files{{"/data/a", "new"}}));
  EXPECT_EQ(disk.GetDurableFiles().at("/data/a"), "old");
  process.LosePower(UnsyncedData::kDropped);
  EXPECT_EQ(GetFiles(), (Files{{"/data/a", "old"}}));
}

TEST_F(SimulatedDiskTest, OverwritingAndErasingSurvivePowerLoss) {
  WriteDurableFile("a", "old");
  WriteDurableFile("b", "old");
  disk.OverwriteFile("/data/a", "o");
  disk.EraseFile("/data/b");
  disk.OverwriteFile("/data/c", "new");
  process.LosePower(UnsyncedData::kDropped);
  EXPECT_EQ(GetFiles(), (Files{{"/data/a", "o"}, {"/data/c", "new"}}));
}

TEST_F(SimulatedDiskTest, UnsyncedReplacementIsDurableOnlyWithEqualBytes) {
  for (const std::string_view bytes : {"old", "new"}) {
    WriteDurableFile("a", "old");
    EXPECT_TRUE(WriteFile("/data/a.tmp", bytes)->SyncData().ok());
    EXPECT_TRUE(disk.RenameFile("/data/a.tmp", "/data/a").ok());
    EXPECT_EQ(disk.GetDurableFiles().contains("/data/a"), bytes == "old");
  }
}

TEST_F(SimulatedDiskTest, SyncDataDoesNotPersistDirectoryEntry) {
  EXPECT_TRUE(WriteFile("/data/a", "bytes")->SyncData().ok());
  EXPECT_TRUE(disk.SyncDirectory("/data/parts").ok());
  EXPECT_TRUE(disk.GetDurableFiles().empty());
  process.LosePower(UnsyncedData::kDropped);
  EXPECT_TRUE(GetFiles().empty());
}

TEST_F(SimulatedDiskTest, UnsyncedRenameIsAtomicAndEitherLostOrKept) {
  std::set<Files> outcomes;
  for (int round = 0; round < 30; ++round) {
    disk.RestoreSnapshot({.directories = {"/data"}, .files = {{"/data/a", "bytes"}}});
    ASSERT_TRUE(disk.RenameFile("/data/a", "/data/b").ok());
    EXPECT_EQ(disk.GetDurableFiles().size(), 1);
    process.LosePower();
    outcomes.insert(GetFiles());
  }
  EXPECT_EQ(outcomes, (std::set<Files>{{{"/data/a", "bytes"}}, {{"/data/b", "bytes"}}}));
}

TEST_F(SimulatedDiskTest, PowerLossTearsWritesAtSectorBoundaries) {
  const std::string old_sector(512, 'o');
  const std::string new_sector(512, 'n');
  std::set<std::string> outcomes;
  for (int round = 0; round < 200; ++round) {
    WriteDurableFile("a", old_sector + old_sector);
    WriteFile("/data/a", new_sector + new_sector);
    process.LosePower();
    outcomes.insert(GetFiles().at("/data/a"));
  }
  EXPECT_EQ(outcomes, (std::set{old_sector + old_sector, old_sector + new_sector,
                                new_sector + old_sector, new_sector + new_sector}));
}

TEST_F(SimulatedDiskTest, RetryAfterFailedSyncDoesNotPersistData) {
  WriteDurableFile("a", "old");
  const auto file = WriteFile("/data/a", "new");
  disk.FailMutation(0, absl::InternalError("Input/output error"));
  EXPECT_EQ(file->SyncData().code(), StatusCode::kInternal);
  EXPECT_TRUE(file->SyncData().ok());
  EXPECT_EQ(disk.GetDurableFiles().at("/data/a"), "old");
}

TEST_F(SimulatedDiskTest, ArmedCrashStopsJobAtChosenMutation) {
  WriteDurableFile("a", "0");
  bool is_completed = false;
  process.ArmCrash(/*skipped_count=*/1, CrashKind::kProcess);
  process.GetRuntime().workers.SubmitJob(
      Lane::kSync,
      [&] {
        const auto file = WriteFile("/data/a", "1");
        EXPECT_FALSE(file->WriteAt(0, "2").ok());
        EXPECT_FALSE(file->SyncData().ok());
      },
      [&] { is_completed = true; });
  world.RunFor(1s);
  EXPECT_EQ(process.GetCrashCount(), 1);
  EXPECT_FALSE(is_completed);
  EXPECT_EQ(GetFiles().at("/data/a"), "1");
  EXPECT_EQ(disk.GetDurableFiles().at("/data/a"), "0");
}

TEST_F(SimulatedDiskTest, FullDiskRefusesGrowthOnly) {
  const auto file = WriteFile("/data/a", "1234");
  disk.GetOptions().capacity_bytes = 4;
  EXPECT_TRUE(file->WriteAt(0, "abcd").ok());
  EXPECT_EQ(file->WriteAt(4, "e").code(), StatusCode::kResourceExhausted);
}

TEST_F(SimulatedDiskTest, CrashReleasesDirectoryLock) {
  const auto lock = disk.LockDirectory("/data");
  EXPECT_EQ(disk.LockDirectory("/data").status().code(), StatusCode::kFailedPrecondition);
  process.Crash();
  EXPECT_TRUE(disk.LockDirectory("/data").ok());
}

TEST_F(SimulatedDiskTest, UnalignedDirectWriteAborts) {
  const auto file = disk.OpenFile("/data/a", OpenMode::kWriteDirect).value();
  EXPECT_DEATH(file->WriteAt(0, "short").IgnoreError(), "kDiskBlockSize");
}

}  // namespace
}  // namespace waybill
