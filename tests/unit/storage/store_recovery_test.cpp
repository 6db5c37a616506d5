#include "storage/store_recovery.h"

#include "storage/layout.h"
#include "storage/segment_format.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Forwards every call except an OpenFile of a part or for I/O, which fails.
class NoOpenFileSystem final : public FileSystem {
 public:
  explicit NoOpenFileSystem(FileSystem& target) : target_(target) {}

  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kPath && !path.ends_with(".part")) return target_.OpenFile(path, mode);
    ADD_FAILURE() << "opened " << path;
    return absl::InternalError(path);
  }
  Status RenameFile(const std::string& source_path, const std::string& target_path) override {
    return target_.RenameFile(source_path, target_path);
  }
  Status RemoveFile(const std::string& path) override { return target_.RemoveFile(path); }
  Status CreateDirectories(const std::string& path) override {
    return target_.CreateDirectories(path);
  }
  Status RemoveDirectory(const std::string& path) override { return target_.RemoveDirectory(path); }
  StatusOr<std::vector<DirectoryEntry>> ListDirectory(const std::string& path) override {
    return target_.ListDirectory(path);
  }
  Status SyncDirectory(const std::string& path) override { return target_.SyncDirectory(path); }
  StatusOr<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override {
    return target_.LockDirectory(path);
  }
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override {
    return target_.GetAvailableBytes(path);
  }
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override {
    return target_.GetCapacityBytes(path);
  }

 private:
  FileSystem& target_;
};

class StoreRecoveryTest : public testing::Test, public StoreFixture {
 protected:
  StoreRecoveryTest() {
    OpenStore();
    store->StartMaintenance();
    world.RunFor(1s);
  }

  void InsertFile(const std::string& path, std::string_view bytes) {
    store.reset();
    process.Crash();
    DiskSnapshot snapshot = disk.TakeSnapshot();
    snapshot.files[path] = bytes;
    disk.RestoreSnapshot(snapshot);
  }
  void InsertSegment(const SegmentIdentity& identity, const Part& record_part) {
    std::string bytes = EncodeSegmentHeader(identity);
    AppendSegmentRecord(identity, record_part.GetInfo().id, record_part.GetMemoryBytes(), 0, bytes);
    InsertFile("/data/segments/" + FormatSegmentFileName(identity.generation), bytes);
  }
  void RunMaintenance() {
    store->StartMaintenance();
    world.RunFor(2 * options.spill_delay);
  }

  const PartPointer part = MakeTestPart(1);
  const PartId id = part->GetInfo().id;
};

TEST_F(StoreRecoveryTest, OpensNoPartFile) {
  constexpr size_t kPartCount = 20'000;
  store.reset();
  DiskSnapshot snapshot{.directories = disk.TakeSnapshot().directories};
  for (size_t sequence = 1; sequence <= kPartCount; ++sequence) {
    snapshot.files[GetTestPartPath(MakeTestPartId(sequence))] = "bytes";
  }
  disk.RestoreSnapshot(snapshot);
  NoOpenFileSystem file_system(disk);
  Runtime& base = process.GetRuntime();
  Runtime runtime{base.clock, base.network, file_system, base.workers, base.random};
  const auto opened = world
                          .RunTask(PartStore::Open(runtime, kTestDirectory, kTestClusterId,
                                                   kTestFormats, options, nullptr))
                          .value();
  EXPECT_THAT(opened->ListParts(), SizeIs(kPartCount));
  EXPECT_TRUE(absl::IsDataLoss(opened->FindPart({.id = id, .byte_count = 6}).status()));
  EXPECT_OK(opened->FindPart({.id = id, .byte_count = 5}).status());
}

TEST_F(StoreRecoveryTest, DescribesFilesAndRecordsAndDiscardsStagedFiles) {
  ASSERT_OK(PublishDurably(part));
  ASSERT_OK(AddDurably(MakeTestPart(2)));
  InsertFile(store->GetStagingArea().GetPath(MakeTestPartId(3)), "partial");
  OpenStore();
  EXPECT_EQ(world.RunTask(store->DescribePart(id)).value().info, part->GetInfo());
  EXPECT_EQ(world.RunTask(store->DescribePart(MakeTestPartId(2))).value().info,
            MakeTestPart(2)->GetInfo());
  EXPECT_TRUE(absl::IsNotFound(world.RunTask(store->DescribePart(MakeTestPartId(3))).status()));
  EXPECT_THAT(ListFiles("staging"), IsEmpty());
}

TEST_F(StoreRecoveryTest, DiscardsTheUnfinishedFileOfAQuarantineEntry) {
  store->StartMaintenance();
  store->QuarantineBytes(id, {}, "rows");
  ASSERT_TRUE(world.RunTask(store->WaitForQuarantineMoves(TimePoint::max())));
  const QuarantineEntry entry = ListQuarantine().at(0);
  InsertFile(entry.path + ".tmp", "rows");
  InsertFile("/data/quarantine/copy.data.tmp", "an operator's");
  OpenStore();
  EXPECT_THAT(ListFiles("quarantine"), ElementsAre(entry.path, testing::EndsWith(".record"),
                                                   testing::EndsWith("copy.data.tmp")));
}

TEST_F(StoreRecoveryTest, QuarantinesDamageOnlyAfterMaintenanceStarts) {
  ASSERT_OK(AddDurably(part));
  ASSERT_OK(AddDurably(MakeTestPart(2)));
  const auto [path, offset] = FindRecord(part);
  disk.CorruptByte(path, offset + 100);
  const std::string corrupt_bytes = ReadFile(path).substr(offset, part->GetInfo().byte_count);
  InsertFile("/data/parts/notes.txt", "text");
  InsertFile("/data/segments/notes\xff", "text");

  const DiskSnapshot before = disk.TakeSnapshot();
  OpenStore();
  world.RunFor(1min);
  EXPECT_THAT(store->ListParts(), ElementsAre(MakeTestPartId(2)));
  EXPECT_TRUE(disk.TakeSnapshot() == before);

  RunMaintenance();
  const auto entries = ListQuarantine();
  ASSERT_THAT(entries, SizeIs(3));
  EXPECT_EQ(ReadFile(entries[0].path), "text");
  EXPECT_EQ(entries[0].record.cause.reason, QuarantineReason::kUnknown);
  EXPECT_EQ(ReadFile(entries[2].path), corrupt_bytes);
  EXPECT_EQ(entries[2].record.cause.reason, QuarantineReason::kCorrupt);
  EXPECT_THAT(ListFiles("parts"), ElementsAre(GetTestPartPath(MakeTestPartId(2))));
  EXPECT_FALSE(disk.TakeSnapshot().files.contains(path));
}

TEST_F(StoreRecoveryTest, KeepsSegmentUntilItsRecordIsQuarantined) {
  for (const bool is_damaged : {false, true}) {
    SCOPED_TRACE(is_damaged);
    const PartPointer record_part = MakeTestPart(1 + is_damaged);
    ASSERT_OK(AddDurably(record_part));
    const auto [path, offset] = FindRecord(record_part);
    if (is_damaged) disk.CorruptByte(path, offset);
    RestartAfterPowerLoss();

    disk.GetOptions().capacity_bytes = 0;
    if (!is_damaged) store->QuarantinePart(record_part->GetInfo().id, {});
    RunMaintenance();
    EXPECT_THAT(ListFiles("segments"), testing::Contains(path));
    disk.GetOptions() = {};
    RunMaintenance();
    EXPECT_THAT(ListQuarantine(), SizeIs(1 + is_damaged));
    EXPECT_FALSE(disk.TakeSnapshot().files.contains(path));
  }
}

TEST_F(StoreRecoveryTest, NeverAppendsToRecoveredSegment) {
  ASSERT_OK(AddDurably(part));
  const std::string path = FindRecord(part).first;
  const std::string before = ReadFile(path);
  RestartAfterPowerLoss();
  ASSERT_OK(AddDurably(MakeTestPart(2)));
  EXPECT_TRUE(ReadFile(path) == before);
}

TEST_F(StoreRecoveryTest, PrefersIntactFileOverRecord) {
  ASSERT_OK(AddDurably(part));
  InsertFile(GetTestPartPath(id), part->GetMemoryBytes());
  OpenStore();
  EXPECT_EQ(store->FindPart(part->GetInfo()).value()->path, GetTestPartPath(id));
}

TEST_F(StoreRecoveryTest, UsesRecordIfFileIsDamaged) {
  ASSERT_OK(AddDurably(part));
  InsertFile(GetTestPartPath(id), part->GetMemoryBytes());
  disk.CorruptByte(GetTestPartPath(id), 100);
  const std::string corrupt_bytes = ReadFile(GetTestPartPath(id));
  OpenStore();
  EXPECT_TRUE(HasIntactPart(part));
  RunMaintenance();
  EXPECT_EQ(ReadFile(ListQuarantine().at(0).path), corrupt_bytes);
  EXPECT_EQ(ReadFile(GetTestPartPath(id)), part->GetMemoryBytes());
}

TEST_F(StoreRecoveryTest, QuarantinesForeignRecord) {
  const PartPointer foreign = MakeTestPart(2, 100, kTestClusterId + 1);
  InsertSegment({kTestClusterId + 1, kTestFormats.segment, 5}, *foreign);
  OpenStore();
  EXPECT_THAT(store->ListParts(), IsEmpty());
  RunMaintenance();
  EXPECT_TRUE(IsQuarantined(foreign));
  EXPECT_EQ(ListQuarantine().at(0).record.cause.reason, QuarantineReason::kForeign);
}

TEST_F(StoreRecoveryTest, QuarantinesConflictingRecordOfSameId) {
  const PartPointer conflicting = MakeTestPart(1, 100);
  InsertSegment({kTestClusterId, kTestFormats.segment, 1}, *part);
  InsertSegment({kTestClusterId, kTestFormats.segment, 2}, *part);
  InsertSegment({kTestClusterId, kTestFormats.segment, 3}, *conflicting);
  OpenStore();
  RunMaintenance();
  EXPECT_TRUE(HasIntactPart(part));
  EXPECT_THAT(ListQuarantine(), SizeIs(1));
  EXPECT_TRUE(IsQuarantined(conflicting));
}

TEST_F(StoreRecoveryTest, RefusesUnknownSegmentFormat) {
  InsertSegment({kTestClusterId, kMaxReadableFormats.segment + 1, 5}, *part);
  const DiskSnapshot before = disk.TakeSnapshot();
  EXPECT_TRUE(absl::IsUnimplemented(TryOpenStore()));
  EXPECT_TRUE(disk.TakeSnapshot() == before);
}

TEST_F(StoreRecoveryTest, ListsQuarantineEntryWithDamagedRecord) {
  ASSERT_OK(PublishDurably(part));
  store->QuarantinePart(id, {kTestShardId, QuarantineReason::kCorrupt, ""});
  world.RunFor(1s);
  disk.CorruptByte("/data/quarantine/" + ListQuarantine().at(0).id + ".record", 30);
  RestartAfterPowerLoss();
  EXPECT_TRUE(IsQuarantined(part));
  EXPECT_EQ(ListQuarantine().at(0).record.part_id, id);
  EXPECT_EQ(ListQuarantine().at(0).record.cause.reason, QuarantineReason::kUnknown);
  // A restore would take the rows of an imported part as committed.
  EXPECT_FALSE(ListQuarantine().at(0).is_imported);
}

TEST_F(StoreRecoveryTest, InterruptedPurgeLeavesNoEntryWithoutItsRecord) {
  for (int round = 0; round < 60; ++round) {
    const Quarantine quarantine(disk, "/data", kTestClusterId, FormatVersions());
    const QuarantineEntry entry = quarantine.AddBytes("bytes", {id, {}, 1}).value();
    disk.FailMutation(round % 3, absl::UnavailableError("interrupted"));
    EXPECT_FALSE(quarantine.RemoveEntries({entry}).ok());
    store.reset();
    process.LosePower(UnsyncedData::kRandom);
    OpenStore();
    for (const QuarantineEntry& remaining : ListQuarantine()) ASSERT_FALSE(remaining.is_imported);
  }
}

}  // namespace
}  // namespace waybill
