#include "common/disk_reserve.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const QuarantineCause kCause = {kTestShardId, QuarantineReason::kUncommitted, "test"};

class PartStoreRepairTest : public testing::Test, public StoreFixture {
 protected:
  PartStoreRepairTest() { OpenStore(); }

  Status VerifyOnDisk(const PartPointer& part) {
    return world.RunTask(store->VerifyPartOnDisk(store->FindPart(part->GetInfo()).value()));
  }
  void QuarantineDurably(const PartPointer& part) {
    store->QuarantinePart(part->GetInfo().id, kCause);
    const TimePoint deadline = process.GetRuntime().clock.GetTime() + 1min;
    ASSERT_TRUE(world.RunTask(store->WaitForQuarantineMoves(deadline)));
  }
  void AddRecordsToOneSegment() {
    store->StartMaintenance();
    world.RunFor(1s);
    ASSERT_OK(AddDurably(first_));
    ASSERT_OK(AddDurably(second_));
    ASSERT_EQ(FindRecord(first_).first, FindRecord(second_).first);
  }
  void SetAvailableBytes(uint64_t byte_count) {
    disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + byte_count;
    world.RunFor(2s);
  }

  const PartPointer first_ = MakeTestPart(1);
  const PartPointer second_ = MakeTestPart(2);
};

TEST_F(PartStoreRepairTest, VerifiesEachSegmentRecordOnDisk) {
  ASSERT_OK(AddDurably(first_));
  ASSERT_OK(AddDurably(second_));
  for (int run = 0; run < 2; ++run) {
    EXPECT_OK(VerifyOnDisk(first_));
    EXPECT_OK(VerifyOnDisk(second_));
    RestartAfterPowerLoss();
  }
  const auto [path, offset] = FindRecord(second_);
  disk.CorruptByte(path, offset + 10);
  EXPECT_OK(VerifyOnDisk(first_));
  EXPECT_TRUE(absl::IsDataLoss(VerifyOnDisk(second_)));
}

TEST_F(PartStoreRepairTest, StopsAppendingToARemovedSegment) {
  store->StartMaintenance();
  world.RunFor(1s);
  ASSERT_OK(AddDurably(first_));
  ASSERT_OK(disk.RemoveFile(FindRecord(first_).first));
  EXPECT_TRUE(absl::IsDataLoss(VerifyOnDisk(first_)));
  ASSERT_OK(AddDurably(second_));
  RestartAfterPowerLoss();
  EXPECT_TRUE(HasIntactPart(second_));
}

TEST_F(PartStoreRepairTest, ComparesTheDirectoryWithTheStore) {
  const PartPointer third = MakeTestPart(3);
  const PartPointer deleted = MakeTestPart(4);
  const PartPointer stray = MakeTestPart(5);
  for (const auto& part : {first_, second_, third, deleted}) ASSERT_OK(PublishDurably(part));
  const auto reader = store->FindPart(deleted->GetInfo()).value()->part;
  store->DeletePart(deleted->GetInfo().id);
  ASSERT_OK(disk.RemoveFile(GetTestPartPath(first_->GetInfo().id)));
  ASSERT_OK(WriteAndSyncFile(disk, GetTestPartPath(second_->GetInfo().id), "truncated"));
  ASSERT_OK(WriteAndSyncFile(disk, GetTestPartPath(stray->GetInfo().id), stray->GetMemoryBytes()));

  const FileDifferences differences = world.RunTask(store->CompareFiles()).value();
  EXPECT_THAT(differences.changed_parts, ElementsAre(first_->GetInfo().id, second_->GetInfo().id));
  ASSERT_THAT(differences.stray_files, SizeIs(1));
  EXPECT_EQ(differences.stray_files[0].description->info, stray->GetInfo());
  store->QuarantineStrayFile(differences.stray_files[0], {});
  EXPECT_TRUE(world.RunUntil([&] { return IsQuarantined(stray); }));
}

Task<> DeletePartsSlowly(Clock& clock, PartStore& store, uint64_t part_count) {
  for (uint64_t sequence = 1; sequence <= part_count; ++sequence) {
    co_await SleepFor(clock, 10us);
    store.DeletePart(MakeTestPartId(sequence));
  }
}

TEST_F(PartStoreRepairTest, ComparesALargeDirectoryWhilePartsAreDeleted) {
  constexpr uint64_t kPartCount = 3000;
  for (uint64_t sequence = 1; sequence <= kPartCount; ++sequence) {
    ASSERT_OK(WriteAndSyncFile(disk, GetTestPartPath(MakeTestPartId(sequence)), "part"));
  }
  ASSERT_OK(disk.SyncDirectory(JoinPath(kTestDirectory, kPartsDirectoryName)));
  RestartAfterPowerLoss();
  ASSERT_OK(disk.RemoveFile(GetTestPartPath(MakeTestPartId(kPartCount))));

  TaskScope deletions;
  deletions.Spawn(DeletePartsSlowly(process.GetRuntime().clock, *store, kPartCount - 1));
  const FileDifferences differences = world.RunTask(store->CompareFiles()).value();
  EXPECT_THAT(differences.changed_parts, ElementsAre(MakeTestPartId(kPartCount)));
  EXPECT_THAT(differences.stray_files, IsEmpty());
}

TEST_F(PartStoreRepairTest, ReportsNoDifferenceWhileFilesComeAndGo) {
  process.GetWorkerOptions().job_delay = {1ms, 300ms};
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    ASSERT_OK(store->AddPart(MakeTestPart(sequence, 40 * kKiB)).status());
    if (sequence > 2) store->DeletePart(MakeTestPartId(sequence - 2));
    const FileDifferences differences = world.RunTask(store->CompareFiles()).value();
    ASSERT_THAT(differences.changed_parts, IsEmpty());
    ASSERT_THAT(differences.stray_files, IsEmpty());
  }
}

TEST_F(PartStoreRepairTest, FindsOnlyAnIntactQuarantinedCopy) {
  ASSERT_OK(PublishDurably(first_));
  disk.CorruptByte(GetTestPartPath(first_->GetInfo().id), 100);
  QuarantineDurably(first_);
  EXPECT_EQ(world.RunTask(store->FindQuarantinedCopy(first_->GetInfo())), nullptr);

  ASSERT_OK(PublishDurably(first_));
  QuarantineDurably(first_);
  RestartAfterPowerLoss();
  const PartPointer copy = world.RunTask(store->FindQuarantinedCopy(first_->GetInfo()));
  ASSERT_NE(copy, nullptr);
  EXPECT_EQ(copy->ReadEncodedBytes(0, kMiB).value(), first_->GetMemoryBytes());
  EXPECT_EQ(world.RunTask(store->FindQuarantinedCopy(second_->GetInfo())), nullptr);
}

TEST_F(PartStoreRepairTest, PurgedSegmentPartStaysGoneAfterARestart) {
  store->StartMaintenance();
  world.RunFor(1s);
  ASSERT_OK(AddDurably(first_));
  ASSERT_OK(AddDurably(second_));
  ASSERT_EQ(FindRecord(first_).first, FindRecord(second_).first);
  QuarantineDurably(first_);
  const auto entries = world.RunTask(store->ListQuarantineEntries()).value();
  ASSERT_THAT(entries, SizeIs(1));

  ASSERT_OK(world.RunTask(store->PurgeQuarantineEntries(entries)));
  EXPECT_EQ(store->CountQuarantinedParts(kTestShardId), 0);
  RestartAfterPowerLoss();
  EXPECT_THAT(store->ListParts(), ElementsAre(second_->GetInfo().id));
  EXPECT_THAT(ListFiles(kQuarantineDirectoryName), IsEmpty());
}

TEST_F(PartStoreRepairTest, PurgesOnAFullDisk) {
  ASSERT_OK(AddDurably(first_));
  ASSERT_OK(AddDurably(second_));
  QuarantineDurably(first_);
  SetAvailableBytes(0);
  ASSERT_OK(world.RunTask(store->PurgeQuarantineEntries(ListQuarantine())));
  EXPECT_THAT(ListQuarantine(), IsEmpty());
}

TEST_F(PartStoreRepairTest, PartThatIsPurgedOnAFullDiskStaysGoneAfterARestart) {
  AddRecordsToOneSegment();
  QuarantineDurably(first_);
  SetAvailableBytes(0);
  ASSERT_OK(world.RunTask(store->PurgeQuarantineEntries(ListQuarantine())));
  RestartAfterPowerLoss();
  EXPECT_THAT(store->ListParts(), ElementsAre(second_->GetInfo().id));
  EXPECT_TRUE(HasIntactPart(second_));
}

TEST_F(PartStoreRepairTest, PurgeOnAFullDiskKeepsTheRecordOfTheReplacement) {
  AddRecordsToOneSegment();
  QuarantineDurably(first_);
  ASSERT_OK(AddDurably(first_));
  SetAvailableBytes(0);
  ASSERT_OK(world.RunTask(store->PurgeQuarantineEntries(ListQuarantine())));
  RestartAfterPowerLoss();
  EXPECT_TRUE(HasIntactPart(first_));
}

TEST_F(PartStoreRepairTest, FindsAPartInAQuarantinedSegment) {
  AddRecordsToOneSegment();
  disk.GetOptions().read_error = absl::InternalError("injected");
  RestartAfterPowerLoss();
  ASSERT_THAT(store->ListParts(), IsEmpty());
  EXPECT_EQ(world.RunTask(store->FindQuarantinedCopy(second_->GetInfo())), nullptr);

  disk.GetOptions().read_error = OkStatus();
  world.RunFor(5s);
  const PartPointer copy = world.RunTask(store->FindQuarantinedCopy(second_->GetInfo()));
  ASSERT_NE(copy, nullptr);
  EXPECT_EQ(copy->GetMemoryBytes(), second_->GetMemoryBytes());
}

TEST_F(PartStoreRepairTest, FindsACopyThatWasCompletedInTheQuarantine) {
  store->StartMaintenance();
  for (const PartPointer& part : {first_, second_}) {
    // A file in a backup has its checksum before its part id.
    const std::string name = (part == first_ ? "" : "0-") + FormatPartFileName(part->GetInfo().id);
    ASSERT_OK(WriteAndSyncFile(disk, "/data/parts/" + name, part->GetMemoryBytes().substr(0, 99)));
    store->QuarantineStrayFile(world.RunTask(store->CompareFiles()).value().stray_files.at(0), {});
    world.RunFor(1s);
    EXPECT_EQ(world.RunTask(store->FindQuarantinedCopy(part->GetInfo())), nullptr);

    for (const QuarantineEntry& entry : ListQuarantine()) {
      if (entry.byte_count == 99)
        disk.OverwriteFile(entry.path, std::string(part->GetMemoryBytes()));
    }
    world.RunFor(5s);
    EXPECT_NE(world.RunTask(store->FindQuarantinedCopy(part->GetInfo())), nullptr) << name;
  }
}

TEST_F(PartStoreRepairTest, UnsyncedFileKeepsItsBytesInTheQuarantine) {
  ASSERT_OK(disk.OpenFile("/data/parts/notes", OpenMode::kWrite).value()->WriteAt(0, "contents"));
  store->QuarantineStrayFile(world.RunTask(store->CompareFiles()).value().stray_files.at(0), {});
  world.RunFor(1s);
  EXPECT_EQ(disk.GetDurableFiles().at(ListQuarantine().at(0).path), "contents");
}

TEST_F(PartStoreRepairTest, StrayFileHasOnePendingQuarantineMove) {
  for (const char* contents : {"first", "second"}) {
    ASSERT_OK(WriteAndSyncFile(disk, "/data/parts/notes", contents));
    const StrayFile file = world.RunTask(store->CompareFiles()).value().stray_files.at(0);
    store->QuarantineStrayFile(file, {});
    store->QuarantineStrayFile(file, {});
    EXPECT_EQ(store->GetPendingQuarantineMoveCount(), 1U);
    world.RunFor(1s);
  }
  EXPECT_THAT(ListQuarantine(), SizeIs(2));
}

TEST_F(PartStoreRepairTest, FailedSyncOfAStagedFileIsFatal) {
  store->StartMaintenance();
  world.RunFor(1s);
  const auto file = store->GetStagingArea().CreateFile(first_->GetInfo().id).value();
  disk.FailMutation(0, absl::InternalError("injected"));
  EXPECT_FALSE(file->SyncData().ok());
  world.RunFor(1s);
  EXPECT_THAT(sync_failures, SizeIs(1));
}

TEST_F(PartStoreRepairTest, ReplacedSegmentDoesNotEndTheRun) {
  AddRecordsToOneSegment();
  const auto [path, offset] = FindRecord(first_);
  disk.MakeByteUnreadable(path, offset);
  RestartAfterPowerLoss();
  store->StartMaintenance();
  world.RunFor(2s);
  EXPECT_THAT(sync_failures, IsEmpty());
}

TEST_F(PartStoreRepairTest, OpensDespiteAnUnreadableSegmentBlock) {
  store->StartMaintenance();
  world.RunFor(1s);
  ASSERT_OK(AddDurably(first_));
  ASSERT_OK(AddDurably(second_));
  const auto [path, offset] = FindRecord(first_);
  disk.MakeByteUnreadable(path, offset);
  for (int run = 0; run < 2; ++run) {
    RestartAfterPowerLoss();
    EXPECT_THAT(store->ListParts(), ElementsAre(second_->GetInfo().id));
    ASSERT_THAT(ListQuarantine(), SizeIs(1));
    EXPECT_EQ(ListQuarantine()[0].byte_count, options.segment_bytes);
  }
}

TEST_F(PartStoreRepairTest, InterruptedSegmentReplacementKeepsTheReadableRecords) {
  store->StartMaintenance();
  world.RunFor(1s);
  ASSERT_OK(AddDurably(first_));
  ASSERT_OK(AddDurably(second_));
  const auto [path, offset] = FindRecord(first_);
  const DiskSnapshot snapshot = disk.TakeSnapshot();
  for (uint64_t skipped_count = 0;; ++skipped_count) {
    store.reset();
    process.Crash();
    disk.RestoreSnapshot(snapshot);
    disk.MakeByteUnreadable(path, offset);
    disk.FailMutation(skipped_count, absl::InternalError("injected"));
    if (TryOpenStore().ok()) break;
    RestartAfterPowerLoss();
    EXPECT_TRUE(HasIntactPart(second_)) << "skipped_count " << skipped_count;
  }
}

TEST_F(PartStoreRepairTest, SyncWithoutSpaceFailsOnlyItsOperation) {
  const PartPointer large_part = MakeTestPart(3, 40 * kKiB);
  size_t failure_count = 0;
  for (uint64_t skipped_count = 0; skipped_count < 8; ++skipped_count) {
    disk.FailMutation(skipped_count, absl::ResourceExhaustedError("no space"));
    for (const auto& part : {first_, large_part}) {
      while (!AddDurably(part).ok()) ++failure_count;
    }
    EXPECT_THAT(sync_failures, IsEmpty());
    RestartAfterPowerLoss();
    for (const auto& part : {first_, large_part}) {
      EXPECT_TRUE(HasIntactPart(part));
      store->DeletePart(part->GetInfo().id);
    }
    world.RunFor(5s);
  }
  EXPECT_GE(failure_count, 4);
}

TEST_F(PartStoreRepairTest, OpenWaitsForSpace) {
  ASSERT_OK(AddDurably(first_));
  store.reset();
  process.Crash();
  disk.FailMutation(0, absl::ResourceExhaustedError("no space"));
  ASSERT_OK(TryOpenStore());
  EXPECT_TRUE(HasIntactPart(first_));
}

TEST_F(PartStoreRepairTest, DiskIsFullBelowTheReserveAndRecoversAboveIt) {
  DiskSpaceMonitor& space = store->GetDiskSpace();
  store->StartMaintenance();
  world.RunFor(1s);
  SetAvailableBytes(17 * kMiB);
  EXPECT_OK(space.CheckNotFull());
  SetAvailableBytes(15 * kMiB);
  EXPECT_TRUE(absl::IsResourceExhausted(space.CheckNotFull()));
  {
    const auto reservation = space.ReserveBytes(10 * kMiB);
    EXPECT_OK(reservation.status());
    EXPECT_TRUE(absl::IsResourceExhausted(space.ReserveBytes(4 * kMiB).status()));
  }
  EXPECT_OK(space.ReserveBytes(4 * kMiB).status());
  SetAvailableBytes(17 * kMiB);
  EXPECT_TRUE(space.IsFull());
  SetAvailableBytes(19 * kMiB);
  EXPECT_FALSE(space.IsFull());
}

TEST(DiskSpaceMonitorTest, ReserveFollowsTheStoredBytes) {
  EXPECT_EQ(ComputeReserveBytes(0), 16 * kMiB);
  EXPECT_EQ(ComputeReserveBytes(1024 * kMiB), 256 * kMiB);
  EXPECT_EQ(ComputeReserveBytes(2'500'000 * kMiB), 4096 * kMiB);
}

}  // namespace
}  // namespace waybill
