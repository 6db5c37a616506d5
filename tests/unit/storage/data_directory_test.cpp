#include "storage/data_directory.h"

#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class DataDirectoryTest : public testing::Test, public StoreFixture {
 protected:
  Status InitializeDirectory(FormatVersions formats = kTestFormats) {
    ASSIGN_OR_RETURN(const auto directory, DataDirectory::Open(disk, kTestDirectory));
    return directory->GetIdentity() ? OkStatus() : directory->WriteIdentity(identity, formats);
  }
  Status TryOpenDirectory() { return DataDirectory::Open(disk, kTestDirectory).status(); }

  const NodeIdentity identity{kTestClusterId, 3, "nöde #\"1\"\n"};
};

TEST_F(DataDirectoryTest, KeepsIdentityAcrossPowerLoss) {
  ASSERT_OK(InitializeDirectory());
  process.LosePower(UnsyncedData::kDropped);
  const auto directory = DataDirectory::Open(disk, kTestDirectory).value();
  ASSERT_TRUE(directory->GetIdentity());
  EXPECT_EQ(directory->GetIdentity()->cluster_id, identity.cluster_id);
  EXPECT_EQ(directory->GetIdentity()->node_id, identity.node_id);
  EXPECT_EQ(directory->GetIdentity()->node_name, identity.node_name);
  EXPECT_TRUE(absl::IsFailedPrecondition(directory->WriteIdentity({1, 1, "other"}, kTestFormats)));
}

TEST_F(DataDirectoryTest, RefusesSecondOpen) {
  const auto directory = DataDirectory::Open(disk, kTestDirectory).value();
  EXPECT_TRUE(absl::IsFailedPrecondition(TryOpenDirectory()));
}

TEST_F(DataDirectoryTest, AcceptsLostAndFoundButNoOtherEntry) {
  ASSERT_OK(disk.CreateDirectories("/data/lost+found"));
  EXPECT_OK(TryOpenDirectory());
  ASSERT_OK(disk.CreateDirectories("/data/parts"));
  const DiskSnapshot before = disk.TakeSnapshot();
  EXPECT_TRUE(absl::IsFailedPrecondition(TryOpenDirectory()));
  EXPECT_THAT(TryOpenDirectory().ToString(), HasSubstr("parts"));
  EXPECT_EQ(disk.TakeSnapshot(), before);
}

TEST_F(DataDirectoryTest, DetectsCorruptionOfEveryByte) {
  ASSERT_OK(InitializeDirectory());
  const size_t size = ReadFile("/data/IDENTITY").size();
  for (size_t offset = 0; offset < size; ++offset) {
    disk.CorruptByte("/data/IDENTITY", offset);
    EXPECT_TRUE(absl::IsFailedPrecondition(TryOpenDirectory())) << "offset " << offset;
    disk.CorruptByte("/data/IDENTITY", offset);
  }
  EXPECT_OK(TryOpenDirectory());
}

TEST_F(DataDirectoryTest, RefusesUnknownFormat) {
  ASSERT_OK(InitializeDirectory(
      {.metadata = MetadataFormat::MakeForTesting(kMaxReadableFormats.metadata + 1)}));
  EXPECT_TRUE(absl::IsUnimplemented(TryOpenDirectory()));
}

TEST_F(DataDirectoryTest, SurvivesPowerLossAtEveryStepOfInitialization) {
  ASSERT_OK(InitializeDirectory());
  const uint64_t mutation_count = disk.GetMutationCount();
  for (uint64_t attempt = 0; attempt < 20 * mutation_count; ++attempt) {
    disk.Wipe();
    process.ArmCrash(attempt % mutation_count, CrashKind::kPowerLoss);
    ASSERT_FALSE(InitializeDirectory().ok());
    world.RunFor(1ms);
    ASSERT_OK(InitializeDirectory());
    ASSERT_EQ(DataDirectory::Open(disk, kTestDirectory).value()->GetIdentity()->node_id, 3);
  }
}

}  // namespace
}  // namespace waybill
