#include "backup/backup_deletion.h"

#include "backup/backup_locks.h"
#include "backup/part_generations.h"
#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum StatusCode;

// Two backups that share one of their two parts.
class BackupDeletionTest : public BackupFixture {
 protected:
  BackupDeletionTest() {
    WriteBackup(kFirstName, {old_entry_, shared_entry_});
    WriteBackup(kSecondName, {shared_entry_, new_entry_});
  }

  bool HasPart(const ManifestEntry& entry) {
    return !disk_.GetCachedContents(directory_.GetPartPath({entry.part})).empty();
  }
  std::vector<std::string> ListAllButLatest() { return ListSurplusBackups(directory_, 1).value(); }

  const ManifestEntry old_entry_ = StorePart(MakeRows("a", 10));
  const ManifestEntry shared_entry_ = StorePart(MakeRows("b", 10));
  const ManifestEntry new_entry_ = StorePart(MakeRows("c", 10));
};

TEST_F(BackupDeletionTest, RemovesOnlyUnreferencedFilesOfItsOwn) {
  const ManifestEntry orphan = StorePart(MakeRows("d", 10));
  const std::string foreign_path = directory_.GetPath("parts/00", "README");
  disk_.OverwriteFile(foreign_path, "text");
  const DeletionResult result = DeleteBackups(directory_, {.names = ListAllButLatest()}).value();
  EXPECT_THAT(result.deleted_names, ElementsAre(kFirstName));
  EXPECT_EQ(result.removed_file_count, 4) << "two parts and two manifests";
  EXPECT_FALSE(HasPart(old_entry_) || HasPart(orphan));
  EXPECT_EQ(disk_.GetCachedContents(foreign_path), "text");
  EXPECT_THAT(ListErrors(kSecondName), IsEmpty());
  EXPECT_THAT(ListLocks(directory_).value(), IsEmpty());
}

TEST_F(BackupDeletionTest, DeletesNothingIfANameIsUnknownOrARemainingBackupIsUnreadable) {
  const auto descriptor = directory_.ReadDescriptor(kSecondName).value();
  disk_.CorruptByte(directory_.GetManifestPath(kSecondName, descriptor.manifests(0)), 30);
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  EXPECT_THAT(DeleteBackups(directory_, {.names = {kSecondName, kThirdName}}).status(),
              IsError(kNotFound, kThirdName));
  EXPECT_THAT(DeleteBackups(directory_, {.names = {kFirstName}}).status(),
              IsError(kDataLoss, "nothing was deleted"));
  EXPECT_EQ(disk_.TakeSnapshot(), snapshot);
  EXPECT_EQ(DeleteBackups(directory_, {.names = {kSecondName}}).status(), OkStatus());
  EXPECT_THAT(ListErrors(kFirstName), IsEmpty());
}

TEST_F(BackupDeletionTest, ListedBackupsAreIntactAfterAPowerLossAtEachStep) {
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  Status status = absl::UnknownError("");
  for (uint64_t step = 0; !status.ok(); ++step) {
    disk_.RestoreSnapshot(snapshot);
    process_.ArmCrash(step, CrashKind::kPowerLoss);
    status = DeleteBackups(directory_, {.names = {kFirstName}}).status();
    process_.DisarmCrash();
    world_.RunFor(1ms);
    for (const auto names = directory_.ListBackups(); const std::string& name : *names) {
      EXPECT_THAT(ListErrors(name), IsEmpty()) << "step " << step;
    }
    ASSERT_EQ(DeleteBackups(directory_, {.names = ListAllButLatest(), .should_break_locks = true})
                  .status(),
              OkStatus());
    EXPECT_FALSE(HasPart(old_entry_));
  }
}

TEST_F(BackupDeletionTest, RestoreSelectsAnIntactBackupAfterACrashAtEachStep) {
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  for (const CrashKind kind : {CrashKind::kProcess, CrashKind::kPowerLoss}) {
    Status status = absl::UnknownError("");
    for (uint64_t step = 0; !status.ok(); ++step) {
      disk_.RestoreSnapshot(snapshot);
      process_.ArmCrash(step, kind);
      status = DeleteBackups(directory_, {.names = {kSecondName}}).status();
      process_.DisarmCrash();
      world_.RunFor(1ms);
      const std::vector<std::string> names = directory_.ListBackups().value();
      EXPECT_EQ(ListRestorableBackups(directory_).value(), names) << "step " << step;
      EXPECT_EQ(FindBackup(directory_, kSecondName).ok(), names.size() == 2) << "step " << step;
      ASSERT_EQ(DeleteBackups(directory_, {.should_break_locks = true}).status(), OkStatus());
      EXPECT_EQ(ListRestorableBackups(directory_).value(), names) << "step " << step;
      EXPECT_THAT(ListErrors(names.back()), IsEmpty()) << "step " << step;
      EXPECT_THAT(directory_.ListFiles(BackupDirectory::kLocksName).value(), IsEmpty());
    }
  }
}

TEST_F(BackupDeletionTest, BackupAndDeletionExcludeEachOther) {
  ASSERT_EQ(BeginDeletion(directory_, 7, false), OkStatus());
  EXPECT_THAT(BeginBackup(directory_, kThirdName), IsError(kUnavailable, "running deletion"));
  ASSERT_EQ(EndDeletion(directory_, 7), OkStatus());
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  EXPECT_THAT(DeleteBackups(directory_, {.names = ListAllButLatest()}).status(),
              IsError(kUnavailable, "running backup"));
  EXPECT_TRUE(HasPart(old_entry_));
  EXPECT_THAT(ListLocks(directory_).value(), ElementsAre(testing::StartsWith(kThirdName)));
}

TEST_F(BackupDeletionTest, ForcedDeletionAtEachStepOfACommitLeavesNoDamagedBackup) {
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  const auto descriptor = WriteManifests(kThirdName, {StorePart(MakeRows("d", 10))});
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  std::set<bool> outcomes;
  for (uint64_t step = 0; !outcomes.contains(true); ++step) {
    disk_.RestoreSnapshot(snapshot);
    disk_.SetMutationHook(step, [&] {
      EXPECT_EQ(DeleteBackups(directory_, {.should_break_locks = true}).status(), OkStatus());
    });
    const bool is_published = PublishBackup(kThirdName, descriptor).ok();
    outcomes.insert(is_published);
    EXPECT_EQ(directory_.ReadDescriptor(kThirdName).ok(), is_published);
    if (is_published) EXPECT_THAT(ListErrors(kThirdName), IsEmpty()) << "step " << step;
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(BackupDeletionTest, KeepsTheFilesOfABackupWithADamagedOrMissingDescriptor) {
  disk_.CorruptByte(directory_.GetDescriptorPath(kFirstName), 30);
  disk_.EraseFile(directory_.GetDescriptorPath(kSecondName));
  EXPECT_THAT(ListAllButLatest(), IsEmpty());
  EXPECT_EQ(DeleteBackups(directory_, {}).value().removed_file_count, 0);
  EXPECT_EQ(DeleteBackups(directory_, {.names = {kSecondName}}).value().removed_file_count, 3);
}

TEST_F(BackupDeletionTest, DeletionThatLosesItsLockAtEachStepDamagesNoLaterBackup) {
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  const std::string path = directory_.GetPartPath({old_entry_.part});
  bool is_superseded = true;
  for (uint64_t step = 0; std::exchange(is_superseded, false); ++step) {
    disk_.RestoreSnapshot(snapshot);
    disk_.SetMutationHook(step, [&] {
      is_superseded = true;
      EXPECT_EQ(DeleteBackups(directory_, {.should_break_locks = true, .nonce = 1}).status(),
                OkStatus());
      disk_.OverwriteFile(path, snapshot.files.at(path));
      WriteBackup(kThirdName, {old_entry_});
    });
    DeleteBackups(directory_, {.names = {kFirstName}}).IgnoreError();
    if (is_superseded) EXPECT_THAT(ListErrors(kThirdName), IsEmpty()) << "step " << step;
  }
}

// As in a bucket, the removals of a deletion that ends at any step may take effect at any time.
TEST_F(BackupDeletionTest, LaterBackupSelectsNoFileThatADeletionRemoves) {
  const ManifestEntry orphan = StorePart(MakeRows("d", 10));
  const auto select_path = [&](const ManifestEntry& entry) {
    return directory_.GetPartPath(PartGenerations::Load(directory_, {})->SelectFile(entry.part));
  };
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  Status status = absl::UnknownError("");
  for (uint64_t step = 0; !status.ok(); ++step) {
    disk_.RestoreSnapshot(snapshot);
    process_.ArmCrash(step, CrashKind::kPowerLoss);
    status = DeleteBackups(directory_, {.names = {kSecondName}}).status();
    process_.DisarmCrash();
    world_.RunFor(1ms);
    EXPECT_EQ(select_path(shared_entry_), directory_.GetPartPath({shared_entry_.part}));
    if (HasPart(new_entry_) && HasPart(orphan)) continue;
    for (const ManifestEntry& entry : {new_entry_, orphan}) {
      EXPECT_NE(select_path(entry), directory_.GetPartPath({entry.part})) << "step " << step;
    }
  }

  std::set<std::string> removed_paths;
  for (int count = 0; count < 3; ++count) {
    const std::string path = select_path(orphan);
    EXPECT_TRUE(removed_paths.insert(path).second) << path;
    disk_.OverwriteFile(path, "bytes");
    EXPECT_EQ(DeleteBackups(directory_, {}).value().removed_file_count, 1);
  }
}

TEST_F(BackupDeletionTest, LaterBackupSelectsTheFilesOfAnEarlierOneIfTheLatestIsDamaged) {
  ASSERT_EQ(DeleteBackups(directory_, {}).status(), OkStatus());
  const auto descriptor = directory_.ReadDescriptor(kSecondName).value();
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    disk_.EraseFile(directory_.GetManifestPath(kSecondName, reference));
  }
  const PartGenerations generations = PartGenerations::Load(directory_, {}).value();
  EXPECT_EQ(generations.SelectFile(shared_entry_.part).generation, 0);
  EXPECT_NE(generations.SelectFile(new_entry_.part).generation, 0);
}

TEST_F(BackupDeletionTest, SupersededStepsOfABackupChangeNothing) {
  DiskSnapshot snapshot;
  disk_.SetMutationHook(0, [&] {
    WriteBackup(kThirdName, {new_entry_});
    snapshot = disk_.TakeSnapshot();
  });
  EXPECT_THAT(BeginBackup(directory_, kThirdName), IsError(kFailedPrecondition, kThirdName));
  EXPECT_THAT(PublishManifest(directory_, kThirdName, {}, 1, 9).status(),
              IsError(kNotFound, "lock file"));
  EXPECT_EQ(PublishBackup(kThirdName, {}), OkStatus());
  EXPECT_EQ(disk_.TakeSnapshot(), snapshot);
}

TEST_F(BackupDeletionTest, BackupTakesOverFromAnInterruptedOne) {
  const std::string later_name = "20260304T000000.000Z";
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  disk_.OverwriteFile(
      directory_.GetPath("staging", BackupDirectory::MakeStagingPrefix(kThirdName, 1)), "bytes");
  ASSERT_EQ(BeginBackup(directory_, later_name), OkStatus());
  EXPECT_THAT(directory_.ListFiles("staging").value(), IsEmpty());
  EXPECT_THAT(CheckBackupLock(directory_, kThirdName), IsError(kNotFound, "lock file"));
  ASSERT_EQ(EndBackup(directory_, kThirdName), OkStatus());
  EXPECT_EQ(CheckBackupLock(directory_, later_name), OkStatus());
}

TEST_F(BackupDeletionTest, DeletesNothingAfterAnIoErrorOnADescriptor) {
  disk_.MakeByteUnreadable(directory_.GetDescriptorPath(kSecondName), 30);
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  EXPECT_THAT(DeleteBackups(directory_, {.names = {kFirstName}}).status(),
              IsError(kInternal, "nothing was deleted"));
  EXPECT_EQ(disk_.TakeSnapshot(), snapshot);
}

TEST_F(BackupDeletionTest, KeepsABackupWithoutADescriptorAfterAnIoErrorOnAManifest) {
  const auto descriptor = directory_.ReadDescriptor(kSecondName).value();
  disk_.EraseFile(directory_.GetDescriptorPath(kSecondName));
  disk_.MakeByteUnreadable(directory_.GetManifestPath(kSecondName, descriptor.manifests(0)), 10);
  EXPECT_THAT(DeleteBackups(directory_, {}).status(), IsError(kInternal, "nothing was deleted"));
  EXPECT_TRUE(HasPart(new_entry_));
}

TEST_F(BackupDeletionTest, KeepsEveryManifestOfABackupWithADamagedDescriptor) {
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  WriteManifests(kThirdName, {StorePart(MakeRows("d", 10))});
  ASSERT_EQ(PublishBackup(kThirdName, WriteManifests(kThirdName, {new_entry_})), OkStatus());
  ASSERT_EQ(EndBackup(directory_, kThirdName), OkStatus());
  disk_.CorruptByte(directory_.GetDescriptorPath(kThirdName), 30);
  EXPECT_EQ(DeleteBackups(directory_, {}).value().removed_file_count, 0);
}

TEST_F(BackupDeletionTest, KeepsEarlierBackupsWhileTheLatestLacksItsDescriptor) {
  WriteBackup(kThirdName, {new_entry_});
  const std::string path = directory_.GetDescriptorPath(kThirdName);
  disk_.OverwriteFile(path, "short");
  EXPECT_THAT(ListSurplusBackups(directory_, 1).status(), IsError(kDataLoss, path));
  disk_.EraseFile(path);
  EXPECT_THAT(ListSurplusBackups(directory_, 1).status(), IsError(kNotFound, path));
}

TEST_F(BackupDeletionTest, PruneKeepsItsCountAfterAConcurrentDeletion) {
  const DeletionOptions prune{.names = ListAllButLatest(), .kept_count = 1};
  ASSERT_EQ(DeleteBackups(directory_, {.names = {kSecondName}}).status(), OkStatus());
  EXPECT_THAT(DeleteBackups(directory_, prune).status(),
              IsError(StatusCode::kFailedPrecondition, "nothing was deleted"));
  EXPECT_THAT(directory_.ListBackups().value(), testing::ElementsAre(kFirstName));
}

TEST_F(BackupDeletionTest, KeepsFilesWhoseNamesOnlyResembleItsOwn) {
  ASSERT_EQ(disk_.CreateDirectories(directory_.GetPath("parts/saved")), OkStatus());
  const std::string paths[] = {
      directory_.GetPath("manifests", "inventory.manifest"),
      directory_.GetPath("manifests", fmt::format("{}-copy.manifest", kFirstName)),
      directory_.GetPath("parts/saved", BackupDirectory::GetPartFileName({old_entry_.part})),
      directory_.GetPath("locks", "tape-backup"),
      directory_.GetPath("staging", fmt::format("{}-notes.txt", kFirstName))};
  for (const std::string& path : paths) disk_.OverwriteFile(path, "text");
  ASSERT_EQ(DeleteBackups(directory_, {.names = {kFirstName}, .should_break_locks = true}).status(),
            OkStatus());
  for (const std::string& path : paths) EXPECT_EQ(disk_.GetCachedContents(path), "text") << path;
}

TEST_F(BackupDeletionTest, NeedsNoBlockForItsLock) {
  disk_.FailMutation(0, absl::ResourceExhaustedError("No space left on device"));
  ASSERT_EQ(DeleteBackups(directory_, {.names = {kFirstName}}).status(), OkStatus());
  EXPECT_FALSE(HasPart(old_entry_));
  EXPECT_THAT(ListLocks(directory_).value(), IsEmpty());
}

TEST_F(BackupDeletionTest, BreaksAPlainFileLockOnlyAfterTheFinalize) {
  disk_.OverwriteFile(directory_.GetPath("locks", "0000000000000007-deletion"), "");
  EXPECT_THAT(DeleteBackups(directory_, {.should_break_locks = true}).status(),
              IsError(StatusCode::kFailedPrecondition, "finalize"));
  ASSERT_EQ(WriteFinalizeMarker(directory_), OkStatus());
  EXPECT_EQ(DeleteBackups(directory_, {.should_break_locks = true}).status(), OkStatus());
  EXPECT_THAT(ListLocks(directory_).value(), IsEmpty());
}

TEST_F(BackupDeletionTest, LeavesNoLocksDirectoryInACopyWithoutOne) {
  const std::string path = directory_.GetPath(BackupDirectory::kLocksName);
  ASSERT_EQ(disk_.RemoveDirectory(path), OkStatus());
  ASSERT_EQ(DeleteBackups(directory_, {}).status(), OkStatus());
  EXPECT_EQ(disk_.ListDirectory(path).status().code(), kNotFound);
}

}  // namespace
}  // namespace waybill
