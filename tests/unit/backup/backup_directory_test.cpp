#include "backup/backup_locks.h"
#include "common/version.h"
#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum StatusCode;

using BackupDirectoryTest = BackupFixture;

TEST_F(BackupDirectoryTest, RefusesForeignDirectoriesWithoutChangingThem) {
  ASSERT_EQ(disk_.CreateDirectories("/home"), OkStatus());
  disk_.OverwriteFile("/home/notes", "text");
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  EXPECT_THAT(BackupDirectory::OpenOrCreate(disk_, "/home", kClusterId, 1, 1).status(),
              IsError(kFailedPrecondition, "\"notes\""));
  EXPECT_THAT(BackupDirectory::OpenOrCreate(disk_, kPath, 0xc2, 1, 1).status(),
              IsError(kFailedPrecondition, "cluster 00000000000000c1"));
  EXPECT_THAT(BackupDirectory::Open(disk_, "/absent").status(),
              IsError(kNotFound, "not a backup directory"));
  EXPECT_EQ(disk_.TakeSnapshot(), snapshot);
}

TEST_F(BackupDirectoryTest, InitializationSurvivesAPowerLossAtEachStep) {
  for (uint64_t step = 0;; ++step) {
    disk_.Wipe();
    disk_.FailMutation(step, absl::InternalError("power loss"));
    if (BackupDirectory::OpenOrCreate(disk_, kPath, kClusterId, 1, step).ok()) break;
    process_.LosePower();
    EXPECT_EQ(BackupDirectory::OpenOrCreate(disk_, kPath, kClusterId, 1, 0).status(), OkStatus());
  }
}

TEST_F(BackupDirectoryTest, FindsTheLatestOrTheNamedBackup) {
  EXPECT_THAT(FindBackup(directory_, "").status(), IsError(kNotFound, "no complete backup"));
  WriteBackup(kFirstName, {});
  WriteBackup(kSecondName, {});
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  WriteManifests(kThirdName, {});
  EXPECT_EQ(FindBackup(directory_, "").value(), kSecondName);
  EXPECT_EQ(FindBackup(directory_, kFirstName).value(), kFirstName);
  EXPECT_THAT(FindBackup(directory_, kThirdName).status(), IsError(kNotFound, kSecondName));
  EXPECT_THAT(directory_.ReadDescriptor("../../etc/passwd").status(),
              IsError(kInvalidArgument, "not a backup name"));
  EXPECT_THAT(BeginBackup(directory_, kFirstName), IsError(kFailedPrecondition, "clocks"));
}

TEST_F(BackupDirectoryTest, TellsALostDescriptorFromAnAbortedBackup) {
  WriteBackup(kFirstName, {});
  WriteBackup(kSecondName, {});
  disk_.EraseFile(directory_.GetDescriptorPath(kSecondName));
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  WriteManifests(kThirdName, {});
  ASSERT_EQ(EndBackup(directory_, kThirdName), OkStatus());
  EXPECT_EQ(FindBackup(directory_, "").value(), kSecondName);
}

TEST_F(BackupDirectoryTest, AbortThatFailsAtAnyStepLeavesNoListedBackup) {
  WriteBackup(kFirstName, {});
  bool has_failed = true;
  for (uint64_t step = 0; has_failed; ++step) {
    ASSERT_EQ(BeginBackup(directory_, kSecondName), OkStatus());
    WriteManifests(kSecondName, {});
    disk_.FailMutation(step, absl::InternalError("failure of the file server"));
    has_failed = !EndBackup(directory_, kSecondName).ok();
    EXPECT_EQ(FindBackup(directory_, "").value(), kFirstName) << "step " << step;
  }
}

TEST_F(BackupDirectoryTest, AbortRemovesTheManifestsAfterRelease1HasRemovedTheLock) {
  WriteBackup(kFirstName, {});
  ASSERT_EQ(BeginBackup(directory_, kSecondName), OkStatus());
  WriteManifests(kSecondName, {});
  disk_.EraseFile(directory_.GetPath(BackupDirectory::kLocksName, ListLocks(directory_)->front()));
  ASSERT_EQ(EndBackup(directory_, kSecondName), OkStatus());
  EXPECT_EQ(FindBackup(directory_, "").value(), kFirstName);
}

TEST_F(BackupDirectoryTest, PublishedBackupSurvivesAPowerLoss) {
  ASSERT_EQ(BeginBackup(directory_, kFirstName), OkStatus());
  const auto descriptor = WriteManifests(kFirstName, {StorePart(MakeRows("a", 100))});
  ASSERT_EQ(PublishBackup(kFirstName, descriptor), OkStatus());
  process_.LosePower(UnsyncedData::kDropped);
  EXPECT_THAT(ListErrors(kFirstName), IsEmpty());
  ASSERT_EQ(EndBackup(directory_, kFirstName), OkStatus());
  EXPECT_EQ(PublishBackup(kFirstName, descriptor), OkStatus()) << "a repeated commit";
}

TEST_F(BackupDirectoryTest, RefusesRangesThatDoNotCoverEveryHashOnce) {
  const auto check_ranges = [](std::initializer_list<HashRange> ranges) {
    proto::BackupDescriptor descriptor;
    for (const HashRange range : ranges) {
      ToProto(range, descriptor.add_manifests()->mutable_hash_range());
    }
    return CheckCoverage(descriptor).code();
  };
  EXPECT_EQ(check_ranges({kLowerHalf, kUpperHalf}), kOk);
  EXPECT_EQ(check_ranges({}), kDataLoss);
  EXPECT_EQ(check_ranges({kLowerHalf}), kDataLoss);
  EXPECT_EQ(check_ranges({kUpperHalf}), kDataLoss);
  EXPECT_EQ(check_ranges({HashRange(), HashRange()}), kDataLoss);
  EXPECT_EQ(check_ranges({{0, kUpperHalf.first}, kUpperHalf}), kDataLoss);
  EXPECT_EQ(check_ranges({{0, kLowerHalf.last - 1}, kUpperHalf}), kDataLoss);
}

TEST_F(BackupDirectoryTest, VerificationFindsEachDamagedByteAndMissingFile) {
  WriteBackup(kFirstName, {StorePart(MakeRows("a", 3))});
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  ASSERT_EQ(snapshot.files.size(), 5);
  for (const auto& [path, bytes] : snapshot.files) {
    if (path.ends_with(BackupDirectory::kIdentityName)) continue;
    for (size_t offset = 0; offset <= bytes.size(); ++offset) {
      disk_.RestoreSnapshot(snapshot);
      offset < bytes.size() ? disk_.CorruptByte(path, offset) : disk_.EraseFile(path);
      const std::vector<Status> errors = ListErrors(kFirstName);
      ASSERT_FALSE(errors.empty()) << path << " at " << offset;
      EXPECT_THAT(errors[0].ToString(), testing::HasSubstr(path));
    }
  }
}

TEST_F(BackupDirectoryTest, VerificationNamesEveryMissingFile) {
  std::vector<ManifestEntry> entries(501);
  for (ManifestEntry& entry : entries) entry = StorePart(MakeRows("a", 1));
  WriteBackup(kFirstName, entries);
  for (const ManifestEntry& entry : entries) disk_.EraseFile(directory_.GetPartPath({entry.part}));
  EXPECT_EQ(ListErrors(kFirstName).size(), 2 * entries.size()) << "both manifests list each part";
}

TEST_F(BackupDirectoryTest, TruncatedPartIsNotPresent) {
  const ManifestEntry entry = StorePart(MakeRows("a", 10));
  EXPECT_EQ(directory_.CheckPartsArePresent({{{entry.part}}}), OkStatus());
  disk_.OverwriteFile(directory_.GetPartPath({entry.part}), "12345");
  EXPECT_THAT(directory_.CheckPartsArePresent({{{entry.part}}}), IsError(kDataLoss, "has 5 bytes"));
}

TEST_F(BackupDirectoryTest, ClusterThatInitializesAtEachStepOfAnotherHasOneOwner) {
  for (uint64_t step = 0;; ++step) {
    disk_.Wipe();
    std::optional<bool> is_second_owner;
    disk_.SetMutationHook(step, [&] {
      is_second_owner = BackupDirectory::OpenOrCreate(disk_, kPath, 0xc2, 1, 2).ok();
    });
    const bool is_first_owner = BackupDirectory::OpenOrCreate(disk_, kPath, kClusterId, 1, 1).ok();
    disk_.SetMutationHook(0, nullptr);
    if (!is_second_owner) break;
    EXPECT_NE(is_first_owner, *is_second_owner) << "step " << step;
    EXPECT_EQ(BackupDirectory::Open(disk_, kPath)->GetClusterId() == kClusterId, is_first_owner);
  }
}

TEST_F(BackupDirectoryTest, PartStandsInForTheIdentityAndTheDescriptor) {
  WriteBackup(kFirstName, {StorePart(MakeRows("a", 10))});
  disk_.EraseFile(directory_.GetDescriptorPath(kFirstName));
  disk_.EraseFile(directory_.GetPath(BackupDirectory::kIdentityName));
  const auto directory = BackupDirectory::OpenForReading(disk_, kPath);
  ASSERT_EQ(directory.status(), OkStatus());
  EXPECT_EQ(LoadBackup(*directory, kFirstName)->descriptor.cluster_id(), kClusterId);
}

TEST_F(BackupDirectoryTest, RepeatedBeginDoesNotNeedToWriteTheLock) {
  ASSERT_EQ(BeginBackup(directory_, kFirstName), OkStatus());
  // The first mutation syncs locks/.
  disk_.FailMutation(1, absl::UnknownError("Permission denied"));
  EXPECT_EQ(BeginBackup(directory_, kFirstName), OkStatus());
}

TEST_F(BackupDirectoryTest, RefusesANewerFormat) {
  ASSERT_EQ(BeginBackup(directory_, kFirstName), OkStatus());
  const std::string bytes =
      EncodeBackupRecord(WriteManifests(kFirstName, {}), kMaxReadableFormats.metadata + 1);
  ASSERT_EQ(PublishDescriptor(directory_, kFirstName, bytes, 1), OkStatus());
  EXPECT_THAT(ListErrors(kFirstName), ElementsAre(IsError(kUnimplemented, "this binary reads")));
}

}  // namespace
}  // namespace waybill
