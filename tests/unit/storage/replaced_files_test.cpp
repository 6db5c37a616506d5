// Files and directories that change under an open store.
#include "storage/layout.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

class ReplacedFilesTest : public testing::Test, public StoreFixture {
 protected:
  ReplacedFilesTest() {
    OpenStore();
    store->StartMaintenance();
    world.RunFor(1s);
    EXPECT_OK(AddDurably(part));
  }

  void ExpectRestartRequest(const std::string& path) {
    EXPECT_THAT(sync_failures, testing::ElementsAre(MakeReplacedPathError(path)));
  }

  const PartPointer part = MakeTestPart(1);
};

TEST_F(ReplacedFilesTest, RecordInAReplacedSegmentIsNeverDurable) {
  const std::string path = FindRecord(part).first;
  const std::string bytes = ReadFile(path);
  disk.EraseFile(path);
  disk.OverwriteFile(path, bytes);
  EXPECT_TRUE(absl::IsAborted(AddDurably(MakeTestPart(2))));
  ExpectRestartRequest(path);
}

TEST_F(ReplacedFilesTest, WritesNothingIntoAVolumeThatIsMountedOverIt) {
  const DiskSnapshot volume = disk.TakeSnapshot();
  disk.RestoreSnapshot(volume);
  EXPECT_TRUE(absl::IsAborted(AddDurably(MakeTestPart(2, 2 * options.max_segment_part_bytes))));
  world.RunFor(2 * options.spill_delay);
  EXPECT_TRUE(disk.TakeSnapshot() == volume);
}

TEST_F(ReplacedFilesTest, IdleStoreNoticesTheRemovalOfARecoveredSegment) {
  RestartAfterPowerLoss();
  store->StartMaintenance();
  const std::string path = FindRecord(part).first;
  disk.EraseFile(path);
  world.RunFor(2 * kPathCheckInterval);
  ExpectRestartRequest(path);
}

TEST_F(ReplacedFilesTest, IdleStoreNoticesTheRemovalOfADirectory) {
  const std::string path = JoinPath(kTestDirectory, kPartsDirectoryName);
  disk.EraseDirectory(path);
  world.RunFor(2 * kPathCheckInterval);
  ExpectRestartRequest(path);
}

}  // namespace
}  // namespace waybill
