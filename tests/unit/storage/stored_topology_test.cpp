#include "storage/stored_topology.h"

#include "storage/layout.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

class StoredTopologyFileTest : public testing::Test, public StoreFixture {
 protected:
  StoredTopologyFileTest() { EXPECT_OK(disk.CreateDirectories(kTestDirectory)); }

  // Records of different versions differ in each of several sectors.
  Status WriteVersion(LogIndex version, size_t name_size = 2 * kKiB) {
    proto::StoredTopology stored;
    stored.mutable_topology()->set_cluster_version(kMinClusterVersion);
    stored.mutable_topology()->set_version(version);
    stored.mutable_topology()->add_processes()->set_name(
        std::string(name_size, char('a' + version % 26)));
    return WriteStoredTopology(disk, kTestDirectory, stored);
  }
  LogIndex ReadVersion() {
    return ReadStoredTopology(disk, kTestDirectory).value().topology().version();
  }
  void FillDisk() { disk.GetOptions().capacity_bytes = 0; }
};

TEST_F(StoredTopologyFileTest, FullDiskTakesAnyNumberOfUpdates) {
  ASSERT_OK(WriteVersion(1));
  FillDisk();
  for (LogIndex version = 2; version < 6; ++version) {
    ASSERT_OK(WriteVersion(version, version * kKiB));
    process.LosePower();
    EXPECT_EQ(ReadVersion(), version);
  }
  EXPECT_EQ(WriteVersion(6, 20 * kKiB).code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(ReadVersion(), 5);
}

TEST_F(StoredTopologyFileTest, FullDiskWithoutTheFileStaysUnchanged) {
  FillDisk();
  EXPECT_EQ(WriteVersion(1).code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(disk.TakeSnapshot().files, testing::IsEmpty());
}

TEST_F(StoredTopologyFileTest, DamageNeverBringsBackTheReplacedRecord) {
  ASSERT_OK(WriteVersion(1));
  FillDisk();
  ASSERT_OK(WriteVersion(2));
  const std::string path = JoinPath(kTestDirectory, kTopologyFileName);
  disk.CorruptByte(path, ReadFile(path).size() / 2 + 100);
  EXPECT_EQ(ReadVersion(), 0);
}

TEST_F(StoredTopologyFileTest, PowerLossAtAnyStepOfAnOverwriteLeavesTheOldOrTheNewRecord) {
  ASSERT_OK(WriteVersion(1));
  FillDisk();
  LogIndex stored_version = 1;
  size_t failure_count = 0;
  for (LogIndex version = 2; version < 300; ++version) {
    std::optional<DiskSnapshot> surviving_files;
    disk.SetMutationHook(world.GetRandom().DrawIndex(12), [&] {
      process.LosePower();
      surviving_files = disk.TakeSnapshot();
    });
    const bool is_complete = WriteVersion(version).ok() && !surviving_files;
    disk.SetMutationHook(0, nullptr);
    if (surviving_files) disk.RestoreSnapshot(*surviving_files);
    const LogIndex previous_version = std::exchange(stored_version, ReadVersion());
    ASSERT_THAT(stored_version, testing::AnyOf(version, is_complete ? version : previous_version));
    if (stored_version != version) ++failure_count;
  }
  EXPECT_GT(failure_count, 10);
}

}  // namespace
}  // namespace waybill
