#include "storage/part_store.h"

#include <set>

#include "storage/segment_format.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PartStoreTest : public testing::Test, public StoreFixture {
 protected:
  PartStoreTest() {
    OpenStore();
    store->StartMaintenance();
    world.RunFor(1s);
  }

  const PartPointer part = MakeTestPart(1);
  const PartId id = part->GetInfo().id;
};

TEST_F(PartStoreTest, ConcurrentPartsShareOneWriteAndSync) {
  ASSERT_OK(AddDurably(part));
  world.RunFor(1s);
  const uint64_t mutation_count = disk.GetMutationCount();
  const auto first = store->AddPart(MakeTestPart(2)).value();
  const auto second = store->AddPart(MakeTestPart(3)).value();
  EXPECT_FALSE(first->is_durable);
  EXPECT_OK(first->part->VerifyRows());
  ASSERT_OK(world.RunTask(store->WaitUntilDurable(second)));
  EXPECT_TRUE(first->is_durable);
  EXPECT_EQ(first->path, "");
  EXPECT_EQ(disk.GetMutationCount() - mutation_count, 2);

  RestartAfterPowerLoss();
  EXPECT_THAT(store->ListParts(), ElementsAre(id, MakeTestPartId(2), MakeTestPartId(3)));
}

TEST_F(PartStoreTest, ValidatesAddedAndExpectedParts) {
  EXPECT_TRUE(absl::IsNotFound(store->FindPart(part->GetInfo()).status()));
  const auto stored = store->AddPart(part).value();
  EXPECT_EQ(store->AddPart(part).value(), stored);
  EXPECT_TRUE(absl::IsDataLoss(store->AddPart(MakeTestPart(1, 100)).status()));
  EXPECT_TRUE(absl::IsDataLoss(PublishDurably(MakeTestPart(1, 100))));
  EXPECT_TRUE(absl::IsFailedPrecondition(
      store->AddPart(MakeTestPart(2, 100, kTestClusterId + 1)).status()));
  EXPECT_TRUE(HasIntactPart(part));
}

TEST_F(PartStoreTest, LargePartGetsOwnFile) {
  const PartPointer large = MakeTestPart(2, 40 * kKiB);
  ASSERT_OK(AddDurably(large));
  const auto stored = store->FindPart(large->GetInfo()).value();
  EXPECT_THAT(stored->part->GetMemoryBytes(), IsEmpty());
  EXPECT_EQ(ReadFile(stored->path), large->GetMemoryBytes());
}

TEST_F(PartStoreTest, PartsLargerThanASegmentSurviveRecyclingAndPowerLoss) {
  options.max_segment_part_bytes = 3 * options.segment_bytes;
  RestartAfterPowerLoss();
  std::vector<PartPointer> parts;
  for (uint64_t sequence = 1; sequence <= 20; ++sequence) {
    const size_t size = sequence % 3 == 0 ? kKiB : 2 * options.segment_bytes - sequence * kKiB;
    ASSERT_OK(AddDurably(parts.emplace_back(MakeTestPart(sequence, size))));
    if (sequence <= 15) store->DeletePart(parts.back()->GetInfo().id);
    world.RunFor(100ms);
  }
  EXPECT_THAT(ListFiles("parts"), testing::IsEmpty());
  RestartAfterPowerLoss();
  for (const PartPointer& part : std::span(parts).last(5)) EXPECT_TRUE(HasIntactPart(part));
  EXPECT_THAT(ListQuarantine(), testing::IsEmpty());
}

TEST_F(PartStoreTest, DeletionBeforeDurabilityIsNotFound) {
  const auto stored = store->AddPart(part).value();
  store->DeletePart(id);
  EXPECT_TRUE(absl::IsNotFound(world.RunTask(store->WaitUntilDurable(stored))));
  EXPECT_THAT(store->ListResidualParts(), ElementsAre(id));
}

TEST_F(PartStoreTest, SteadyStateRecyclesThreeSegments) {
  std::set<std::string> segment_paths;
  for (uint64_t sequence = 1; sequence <= 300; ++sequence) {
    ASSERT_OK(AddDurably(MakeTestPart(sequence)));
    if (sequence > 3) store->DeletePart(MakeTestPartId(sequence - 3));
    world.RunFor(10ms);
    // From here on, a write that allocates space fails.
    if (sequence == 30) disk.GetOptions().capacity_bytes = 0;
    for (const std::string& path : ListFiles("segments")) segment_paths.insert(path);
  }
  EXPECT_EQ(disk.GetUsedBytes(), 3 * options.segment_bytes);
  EXPECT_GT(segment_paths.size(), 40);
  EXPECT_EQ(world.GetCounters().count("disk.full"), 0);

  std::vector<PartId> expected = store->ListResidualParts();
  EXPECT_LT(expected.size(), 14);
  std::ranges::copy(store->ListParts(), std::back_inserter(expected));
  RestartAfterPowerLoss();
  EXPECT_EQ(store->ListParts(), expected);
}

TEST_F(PartStoreTest, BurstGrowsNewSegmentsAndSurplusIsTrimmed) {
  std::shared_ptr<const StoredPart> last;
  for (int sequence = 1; sequence <= 100; ++sequence) {
    last = store->AddPart(MakeTestPart(sequence)).value();
  }
  ASSERT_OK(world.RunTask(store->WaitUntilDurable(last)));
  EXPECT_GE(ListFiles("segments").size(), 14);
  for (const PartId stored_id : store->ListParts()) store->DeletePart(stored_id);
  world.RunFor(options.spill_delay + 1s);
  EXPECT_THAT(ListFiles("segments"), SizeIs(3));
}

TEST_F(PartStoreTest, DeletingManySegmentsAtOnceCausesNoAllocation) {
  uint64_t sequence = 0;
  for (int round = 0; round < 12; ++round) {
    for (int count = 0; count < 35; ++count) {
      ASSERT_OK(AddDurably(MakeTestPart(++sequence)));
      world.RunFor(100ms);
    }
    for (const PartId stored_id : store->ListParts()) store->DeletePart(stored_id);
    if (round == 3) disk.GetOptions().capacity_bytes = 0;
  }
  EXPECT_EQ(world.GetCounters().count("disk.full"), 0);
}

TEST_F(PartStoreTest, RestartRecyclesIntactSegments) {
  for (uint64_t sequence = 1; sequence <= 10; ++sequence) {
    ASSERT_OK(AddDurably(MakeTestPart(sequence)));
    world.RunFor(100ms);
  }
  RestartAfterPowerLoss();
  disk.GetOptions().capacity_bytes = 0;
  for (const PartId stored_id : store->ListParts()) store->DeletePart(stored_id);
  world.RunFor(1s);
  ASSERT_OK(AddDurably(MakeTestPart(11)));
  RestartAfterPowerLoss();
  EXPECT_THAT(store->ListParts(), ElementsAre(MakeTestPartId(11)));
}

TEST_F(PartStoreTest, SpareIsZeroFilledGraduallyButAheadOfAppends) {
  options.segment_bytes = 4 * kMiB;  // So the recovered spare is too short to be recycled.
  RestartAfterPowerLoss();
  store->StartMaintenance();
  world.RunFor(200ms);
  EXPECT_LT(disk.GetUsedBytes(), options.segment_bytes / 2);
  world.RunFor(1s);
  EXPECT_EQ(disk.GetUsedBytes(), options.segment_bytes);

  for (uint64_t sequence = 1; sequence <= 400; ++sequence) {
    ASSERT_OK(AddDurably(MakeTestPart(sequence, 30 * kKiB)));
  }
  // An append that had found no spare would have left a short file, besides the incomplete spare.
  EXPECT_LE(std::ranges::count_if(ListFiles("segments"),
                                  [&](const std::string& path) {
                                    return ReadFile(path).size() < options.segment_bytes;
                                  }),
            1);
}

TEST_F(PartStoreTest, SpillsOldPartAndKeepsFileForEarlierReader) {
  PartPointer reader = MakeTestPart(1);
  ASSERT_OK(AddDurably(reader));
  world.RunFor(options.spill_delay - 1s);
  EXPECT_THAT(ListFiles("parts"), IsEmpty());
  world.RunFor(3s);
  EXPECT_EQ(store->FindPart(part->GetInfo()).value()->path, GetTestPartPath(id));
  EXPECT_THAT(store->FindPart(part->GetInfo()).value()->part->GetMemoryBytes(), IsEmpty());
  EXPECT_TRUE(HasIntactPart(part));

  store->DeletePart(id);
  world.RunFor(5s);
  EXPECT_THAT(ListFiles("parts"), SizeIs(1));
  reader.reset();
  world.RunFor(1s);
  EXPECT_THAT(ListFiles("parts"), IsEmpty());
}

TEST_F(PartStoreTest, SpillThatFillsTheDiskLeavesNoFile) {
  const PartPointer second_part = MakeTestPart(2);
  ASSERT_OK(store->AddPart(part).status());
  ASSERT_OK(AddDurably(second_part));
  world.RunFor(options.spill_delay - 1s);
  disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + part->GetInfo().byte_count * 3 / 2;
  world.RunFor(3s);
  EXPECT_THAT(ListFiles("parts"), IsEmpty());
  EXPECT_THAT(ListFiles("staging"), IsEmpty());

  disk.GetOptions() = {};
  world.RunFor(3s);
  EXPECT_THAT(ListFiles("parts"), SizeIs(2));
}

TEST_F(PartStoreTest, MemoryLimitRefusesPartsUntilEarlySpill) {
  options.max_memory_bytes = 200 * kKiB;
  RestartAfterPowerLoss();
  uint64_t sequence = 0;
  Status status;
  while (status.ok()) status = AddDurably(MakeTestPart(++sequence));
  EXPECT_TRUE(absl::IsResourceExhausted(status));
  EXPECT_EQ(sequence, options.max_memory_bytes / part->GetInfo().byte_count + 2);
  world.RunFor(options.spill_delay / 5);
  EXPECT_OK(AddDurably(MakeTestPart(sequence)));
}

TEST_F(PartStoreTest, DeletedPartsCountTowardMemoryLimitUntilWritten) {
  options.max_memory_bytes = 20 * kKiB;
  RestartAfterPowerLoss();
  for (int attempt = 0; attempt < 4; ++attempt) {
    ASSERT_OK(store->AddPart(part).status());
    store->DeletePart(id);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(store->AddPart(part).status()));
  world.RunFor(1s);
  EXPECT_OK(AddDurably(part));
}

TEST_F(PartStoreTest, RemovalWaitsForReadersAndSparesLaterFile) {
  ASSERT_OK(PublishDurably(part));
  PartPointer reader = store->FindPart(part->GetInfo()).value()->part;
  store->DeletePart(id);
  world.RunFor(5s);
  EXPECT_FALSE(store->HasPart(id));
  EXPECT_THAT(store->ListResidualParts(), ElementsAre(id));

  // The reader of the first file also delays the removal of the second.
  ASSERT_OK(PublishDurably(part));
  EXPECT_THAT(store->ListResidualParts(), IsEmpty());
  store->DeletePart(id);
  world.RunFor(5s);
  EXPECT_OK(reader->VerifyChecksums());

  ASSERT_OK(PublishDurably(part));
  reader.reset();
  world.RunFor(5s);
  EXPECT_TRUE(HasIntactPart(part));
  store->DeletePart(id);
  world.RunFor(1s);
  EXPECT_THAT(store->ListResidualParts(), IsEmpty());
  RestartAfterPowerLoss();
  EXPECT_THAT(store->ListParts(), IsEmpty());
}

TEST_F(PartStoreTest, PublicationContinuesWithoutItsTask) {
  ASSERT_OK(StageTestPart(store->GetStagingArea(), *part));
  EXPECT_OK(store->GetStagingArea().OpenPart(part->GetInfo())->VerifyRows());
  std::ignore = store->PublishParts({part->GetInfo()});
  EXPECT_FALSE(store->HasPart(id));
  world.RunFor(1s);
  EXPECT_TRUE(HasIntactPart(part));
}

TEST_F(PartStoreTest, DeletionDuringPublicationTakesEffect) {
  ASSERT_OK(StageTestPart(store->GetStagingArea(), *part));
  std::ignore = store->PublishParts({part->GetInfo()});
  store->DeletePart(id);
  world.RunFor(1s);
  EXPECT_FALSE(store->HasPart(id));
  EXPECT_THAT(ListFiles("parts"), IsEmpty());
}

TEST_F(PartStoreTest, PublishingStoredPartDiscardsFileAndAwaitsDurability) {
  process.GetWorkerOptions().sync_delay = {1s, 1s};
  const auto stored = store->AddPart(part).value();
  ASSERT_OK(PublishDurably(part));
  EXPECT_TRUE(stored->is_durable);
  EXPECT_THAT(ListFiles("staging"), IsEmpty());
  EXPECT_THAT(ListFiles("parts"), IsEmpty());
}

TEST_F(PartStoreTest, CorruptFileIsQuarantinedAndReplacedAtOnce) {
  for (const bool is_published : {true, false}) {
    ASSERT_OK(PublishDurably(part));
    disk.CorruptByte(GetTestPartPath(id), 100);
    const std::string corrupt_bytes = ReadFile(GetTestPartPath(id));
    store->QuarantinePart(id, {kTestShardId, QuarantineReason::kCorrupt, "checksum mismatch"});
    EXPECT_FALSE(store->HasPart(id));
    ASSERT_OK(is_published ? PublishDurably(part) : AddDurably(part));
    world.RunFor(1s);
    EXPECT_EQ(store->CountQuarantinedParts(kTestShardId), 1);

    RestartAfterPowerLoss();
    EXPECT_TRUE(HasIntactPart(part));
    EXPECT_EQ(store->CountQuarantinedParts(kTestShardId), 1);
    EXPECT_EQ(store->CountQuarantinedParts(kTestShardId + 1), 0);
    const QuarantineEntry entry = ListQuarantine().at(0);
    EXPECT_EQ(ReadFile(entry.path), corrupt_bytes);
    EXPECT_EQ(entry.record.part_id, id);
    EXPECT_EQ(entry.record.cause.reason, QuarantineReason::kCorrupt);
    EXPECT_EQ(entry.record.cause.detail, "checksum mismatch");
    EXPECT_GT(entry.record.time_us, kSimulatedEpochUs);
  }
}

TEST_F(PartStoreTest, QuarantineKeepsOneEntryForSameBytes) {
  const QuarantineCause cause{kTestShardId, QuarantineReason::kUncommitted, ""};
  ASSERT_OK(AddDurably(part));
  store->QuarantinePart(id, cause);
  world.RunFor(1s);
  RestartAfterPowerLoss();
  ASSERT_TRUE(store->HasPart(id));  // Its segment was still in use.
  store->QuarantinePart(id, cause);
  ASSERT_OK(PublishDurably(part));
  store->QuarantinePart(id, {kTestShardId, QuarantineReason::kUnknown, ""});
  world.RunFor(1s);
  ASSERT_THAT(ListQuarantine(), SizeIs(1));
  EXPECT_EQ(ListQuarantine()[0].record.cause.reason, cause.reason);
  EXPECT_TRUE(IsQuarantined(part));
  EXPECT_THAT(ListFiles("parts"), IsEmpty());
}

TEST_F(PartStoreTest, QuarantineOnFullDiskSucceedsAfterDeletionFreesSpace) {
  ASSERT_OK(PublishDurably(part));
  ASSERT_OK(PublishDurably(MakeTestPart(2)));
  disk.GetOptions().capacity_bytes = disk.GetUsedBytes();
  store->QuarantinePart(id, {kTestShardId, QuarantineReason::kUnknown, ""});
  world.RunFor(5s);
  EXPECT_FALSE(IsQuarantined(part));
  store->DeletePart(MakeTestPartId(2));
  world.RunFor(5s);
  EXPECT_TRUE(IsQuarantined(part));
}

TEST_F(PartStoreTest, FullDiskFailsWritesUntilSpaceReturns) {
  options.segment_bytes *= 2;  // So the recovered spare is too short to be recycled.
  RestartAfterPowerLoss();
  disk.GetOptions().capacity_bytes = 0;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const auto stored = store->AddPart(part).value();
    ASSERT_TRUE(absl::IsResourceExhausted(world.RunTask(store->WaitUntilDurable(stored))));
    ASSERT_TRUE(absl::IsResourceExhausted(stored->write_error));
    ASSERT_FALSE(store->HasPart(id));
    world.RunFor(100ms);
  }
  EXPECT_THAT(ListFiles("segments"), SizeIs(2)) << "the active segment and the empty spare";
  disk.GetOptions() = {};
  ASSERT_OK(AddDurably(part));
  EXPECT_THAT(sync_failures, IsEmpty());
  RestartAfterPowerLoss();
  EXPECT_TRUE(HasIntactPart(part));
}

// Reports a disk error for each write that bypasses the worker threads.
class FailingDurableWriter final : public WorkerPool {
 public:
  explicit FailingDurableWriter(WorkerPool& workers) : workers_(workers) {}

  void SubmitJob(Lane lane, Callback work, Callback on_done) override {
    workers_.SubmitJob(lane, std::move(work), std::move(on_done));
  }
  Task<DurableWriteResult> TryWriteDurably(const std::shared_ptr<File>& /*file*/,
                                           uint64_t /*offset*/,
                                           std::string_view /*bytes*/) override {
    co_return DurableWriteResult::kDiskError;
  }

 private:
  WorkerPool& workers_;
};

TEST_F(PartStoreTest, DiskErrorOfADurableWriteIsAFailedSyncIfItsRepetitionSucceeds) {
  store.reset();
  const Runtime& base = process.GetRuntime();
  FailingDurableWriter workers(base.workers);
  Runtime runtime{base.clock, base.network, base.file_system, workers, base.random};
  const auto on_sync_failure = [this](Status status) {
    sync_failures.push_back(std::move(status));
  };
  store = world
              .RunTask(PartStore::Open(runtime, kTestDirectory, kTestClusterId, kTestFormats,
                                       options, on_sync_failure))
              .value();
  store->StartMaintenance();
  world.RunFor(1s);

  disk.FailMutation(/*skipped_count=*/0, absl::InternalError("injected"));
  EXPECT_FALSE(AddDurably(part).ok());
  EXPECT_THAT(sync_failures, IsEmpty());
  world.RunFor(1s);
  EXPECT_FALSE(AddDurably(MakeTestPart(2)).ok());
  EXPECT_THAT(sync_failures, SizeIs(1));
  store.reset();
}

TEST_F(PartStoreTest, PartQueuedBehindAFailedSyncIsNotWritten) {
  ASSERT_OK(AddDurably(MakeTestPart(2)));
  world.RunFor(1s);
  disk.FailMutation(/*skipped_count=*/1, absl::InternalError("injected"));
  ASSERT_OK(store->AddPart(part).status());
  world.RunFor(1ns);  // The first write has started.
  const PartPointer queued_part = MakeTestPart(3);
  EXPECT_FALSE(AddDurably(queued_part).ok());
  ASSERT_THAT(sync_failures, SizeIs(1));

  store.reset();
  process.Crash();
  OpenStore();
  EXPECT_TRUE(store->HasPart(id));
  EXPECT_FALSE(store->HasPart(queued_part->GetInfo().id));
}

TEST_F(PartStoreTest, StartRewritesOnlyTheLastWriteOfASegment) {
  const auto count_start_bytes = [this] {
    store.reset();
    process.Crash();
    const uint64_t initial_count = disk.GetTransferredByteCount();
    OpenStore();
    return disk.GetTransferredByteCount() - initial_count;
  };
  world.RunFor(1s);  // For the spare segments.
  ASSERT_OK(AddDurably(MakeTestPart(2)));
  ASSERT_OK(AddDurably(MakeTestPart(3)));
  ASSERT_OK(AddDurably(part));
  uint64_t segment_bytes = 0;
  for (const auto& [path, bytes] : disk.TakeSnapshot().files) {
    if (path.ends_with(".segment")) segment_bytes += bytes.size();
  }
  EXPECT_EQ(count_start_bytes(),
            segment_bytes + GetSegmentRecordSize(part->GetMemoryBytes().size()));
}

TEST_F(PartStoreTest, StartNeedsNoSpaceForAnOverwrite) {
  ASSERT_OK(AddDurably(part));
  store.reset();
  process.Crash();
  disk.GetOptions().full_path_prefix = kTestDirectory;
  OpenStore();
  EXPECT_TRUE(HasIntactPart(part));
}

TEST_F(PartStoreTest, FailedSyncIsReportedAndStopsWrites) {
  ASSERT_OK(AddDurably(MakeTestPart(2)));
  world.RunFor(1s);
  disk.FailMutation(/*skipped_count=*/1, absl::InternalError("injected"));
  EXPECT_FALSE(AddDurably(part).ok());
  EXPECT_THAT(sync_failures, SizeIs(1));
  EXPECT_FALSE(AddDurably(MakeTestPart(3)).ok());

  // The next run reads the record from the cache, and must make it durable.
  store.reset();
  process.Crash();
  OpenStore();
  ASSERT_TRUE(store->HasPart(id));
  RestartAfterPowerLoss();
  EXPECT_TRUE(HasIntactPart(part));
}

}  // namespace
}  // namespace waybill
