#include "index/local_index.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "index/shipment_directory.h"
#include "part/part_builder.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

constexpr char kIndexPath[] = "/data/indexes/shipments";
constexpr size_t kShipmentCount = 600;

std::string MakeShipmentId(size_t index) { return fmt::format("S{}", index); }

class LocalIndexTest : public testing::TestWithParam<uint64_t> {
 protected:
  LocalIndexTest() {
    EXPECT_EQ(disk_.CreateDirectories("/data"), OkStatus());
    Restart();
  }

  void Restart() {
    index_.emplace(IndexFiles(
        process_.GetRuntime(), [this](uint64_t byte_count) { return CheckSpace(byte_count); },
        std::make_shared<PathGuard>(), kIndexPath, CreateShipmentDirectoryKind(),
        [](uint64_t) -> Task<> { co_return; }));
    ASSERT_EQ(world_.RunTask(index_->Load()), OkStatus());
  }

  Status CheckSpace(uint64_t byte_count) const {
    return byte_count <= max_run_bytes_ ? OkStatus() : absl::ResourceExhaustedError("no space");
  }

  // Some shipments span several blocks.
  std::shared_ptr<const Part> CreatePart() {
    std::vector<std::string> rows;
    const auto day = int64_t(++part_count_);
    for (size_t index = 0; index < kShipmentCount; ++index) {
      if (index > 0 && random_.DrawBool(0.7)) continue;
      const std::string id = MakeShipmentId(index);
      for (int64_t time = random_.DrawBool(0.02) ? 40 : 2; time > 0; --time) {
        AppendRow({.shipment_id = id, .time_us = day * kMicrosecondsPerDay + time},
                  rows.emplace_back());
      }
    }
    std::ranges::sort(rows, {}, [](const std::string& row) { return RowView(row.data()); });
    PartBuilder builder(
        {1, {1, part_count_}, {}, PartFormat::MakeForTesting(random_.DrawBool(0.2) ? 1 : 2)},
        {.target_block_rows = 8, .dictionary_sample_bytes = kKiB, .target_section_rows = 100});
    for (const std::string& row : rows) builder.AddRow(RowView(row.data()));
    builder.FinishPart();
    return parts_.emplace_back(Part::OpenFromMemory(std::move(builder.GetOutput())).value());
  }

  Task<Status> AddNewParts() {
    LocalIndex::PartList parts(random_.DrawInteger(1, 3));
    for (auto& part : parts) part = CreatePart();
    std::optional<PartId> failed_part;
    CO_RETURN_IF_ERROR(co_await index_->AddParts(std::move(parts), failed_part));
    co_return co_await index_->Compact(/*has_backlog=*/false);
  }

  static size_t CountRows(const Part& part, const std::string& id,
                          std::optional<BlockAddress> block = std::nullopt) {
    size_t row_count = 0;
    const ShipmentScan scan{.shipment_id = id, .hash = HashShipmentId(id), .block = block};
    EXPECT_EQ(part.ScanShipment(scan, ReadMode::kBlocking,
                                [&](const StampedRow&) { return ++row_count > 0; }),
              OkStatus());
    return row_count;
  }

  // For each covered part, the index must name exactly the shipments that it holds.
  void ExpectExactMatches() {
    for (size_t index = 0; index_->GetRuns() != nullptr && index < kShipmentCount; index += 7) {
      const std::string id = MakeShipmentId(index);
      const uint64_t hash = HashShipmentId(id);
      const KeyMatch match = ProbeIndex(index_->GetRuns(), {&hash, 1}, ReadMode::kBlocking, [] {
                               return true;
                             })->at(0);
      if (!match) continue;
      for (const auto& part : parts_) {
        const IndexedPart* indexed = index_->FindPart(part->GetInfo());
        if (indexed == nullptr) continue;
        size_t row_count = 0;
        for (const IndexValue& value : *match) {
          if (value.group != indexed->number) continue;
          const size_t value_row_count = CountRows(*part, id, GetBlockAddress(value));
          ASSERT_GT(value_row_count, 0);
          row_count += value_row_count;
        }
        ASSERT_EQ(row_count, CountRows(*part, id));
      }
    }
  }

  size_t CountCoveredParts() const {
    return std::ranges::count_if(
        parts_, [this](const auto& part) { return index_->FindPart(part->GetInfo()) != nullptr; });
  }

  std::vector<DirectoryEntry> ListFiles() {
    return disk_.ListDirectory(kIndexPath).value_or(std::vector<DirectoryEntry>());
  }

  void RemoveOldParts(size_t part_count) {
    parts_.erase(parts_.begin(), parts_.begin() + ptrdiff_t(part_count));
    index_->RemoveParts(
        [this](PartId id) { return !parts_.empty() && id >= parts_.front()->GetInfo().id; });
  }

  World world_{GetParam()};
  Random& random_ = world_.GetRandom();
  SimulatedProcess& process_ = world_.AddProcess("node");
  SimulatedDisk& disk_ = process_.GetDisk();
  uint64_t max_run_bytes_ = UINT64_MAX;
  uint64_t part_count_ = 0;
  LocalIndex::PartList parts_;
  std::optional<LocalIndex> index_;
};

TEST_P(LocalIndexTest, CoversEveryPartWithAtMostThreeRunsAcrossRestarts) {
  for (int round = 0; round < 12; ++round) {
    ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
    if (random_.DrawBool(0.3)) {
      process_.LosePower();
      Restart();
    }
    EXPECT_EQ(CountCoveredParts(), parts_.size());
    EXPECT_LE(index_->GetRuns()->size(), LocalIndex::kMaxRunCount);
    EXPECT_EQ(ListFiles().size(), index_->GetRuns()->size() + 1);
    ExpectExactMatches();
  }
}

TEST_P(LocalIndexTest, ResidentRunAnswersWithoutTheDisk) {
  ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  const IndexRun& stored = *index_->GetRuns()->front();
  const auto resident = IndexRun::Open(disk_, stored.GetPath(), sizeof(IndexValue),
                                       stored.GetInfo(), stored.GetInfo().byte_count)
                            .value();
  const uint64_t key = MakeIndexKey(HashShipmentId(MakeShipmentId(0)));
  std::vector<IndexValue> expected;
  ASSERT_EQ(stored.FindValues(key, ReadMode::kBlocking, expected), OkStatus());
  ASSERT_FALSE(expected.empty());
  disk_.GetOptions().read_error = absl::InternalError("injected");
  std::vector<IndexValue> actual;
  ASSERT_EQ(resident->FindValues(key, ReadMode::kBlocking, actual), OkStatus());
  EXPECT_EQ(actual, expected);
}

TEST_P(LocalIndexTest, PowerLossDuringAnUpdateKeepsTheEarlierParts) {
  for (int round = 0; round < 12; ++round) {
    const size_t covered_count = CountCoveredParts();
    {
      std::optional<Status> status;
      TaskScope update;
      update.Spawn(World::StoreResult(AddNewParts(), status));
      const uint64_t end_count = disk_.GetMutationCount() + random_.DrawIndex(30);
      ASSERT_TRUE(world_.RunUntil([&] { return status || disk_.GetMutationCount() >= end_count; }));
    }
    process_.LosePower();
    Restart();
    EXPECT_GE(CountCoveredParts(), covered_count);
    ExpectExactMatches();
  }
}

TEST_P(LocalIndexTest, FailedWriteIsRepeated) {
  for (int round = 0; round < 12; ++round) {
    disk_.FailMutation(random_.DrawIndex(25), absl::InternalError("injected"));
    world_.RunTask(AddNewParts()).IgnoreError();
    ExpectExactMatches();
  }
  while (!world_.RunTask(AddNewParts()).ok()) {
  }
  const size_t covered_count = CountCoveredParts();
  Restart();
  EXPECT_EQ(CountCoveredParts(), covered_count);
  ExpectExactMatches();
}

TEST_P(LocalIndexTest, DamageExcludesNothingAndEmptiesTheIndex) {
  for (int round = 0; round < 4; ++round) ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  const std::vector<DirectoryEntry> files = ListFiles();
  const DirectoryEntry& file = random_.DrawElement(files);
  const std::string path = fmt::format("{}/{}", kIndexPath, file.name);
  if (GetParam() % 4 == 0) {
    disk_.EraseFile(path);
  } else {
    disk_.CorruptByte(path, random_.DrawIndex(file.size));
  }
  Restart();
  ExpectExactMatches();
  ASSERT_EQ(world_.RunTask(index_->Compact(false)), OkStatus());
  EXPECT_EQ(CountCoveredParts(), 0);
  EXPECT_THAT(ListFiles(), testing::IsEmpty());
  ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  EXPECT_GT(CountCoveredParts(), 0);
  ExpectExactMatches();
}

TEST_P(LocalIndexTest, RemovedPartsFreeTheirSpace) {
  for (int round = 0; round < 8; ++round) ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  const uint64_t byte_count = index_->GetByteCount();
  RemoveOldParts(parts_.size() - 1);
  ASSERT_EQ(world_.RunTask(index_->Compact(false)), OkStatus());
  EXPECT_LT(index_->GetByteCount(), byte_count / 3);
  EXPECT_EQ(CountCoveredParts(), 1);
  ExpectExactMatches();
  RemoveOldParts(1);
  ASSERT_EQ(world_.RunTask(index_->Compact(false)), OkStatus());
  EXPECT_THAT(ListFiles(), testing::IsEmpty());
}

TEST_P(LocalIndexTest, LaterRunsAreMergedIfTheOldestDoesNotFit) {
  do {
    ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  } while (index_->GetRuns()->front()->GetInfo().byte_count < 60 * kKiB);
  const std::string oldest_path = index_->GetRuns()->front()->GetPath();
  max_run_bytes_ = index_->GetByteCount();
  constexpr size_t kRoundCount = 40;
  for (size_t round = 0; round < kRoundCount; ++round) {
    ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  }
  EXPECT_EQ(index_->GetRuns()->front()->GetPath(), oldest_path);
  EXPECT_LT(index_->GetRuns()->size(), kRoundCount / 4);
  EXPECT_EQ(CountCoveredParts(), parts_.size());
  ExpectExactMatches();
}

TEST_P(LocalIndexTest, ClearAfterACancelledUpdateLeavesNoFile) {
  for (int round = 0; round < 6; ++round) {
    ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
    ExpectExactMatches();
    {
      std::optional<Status> status;
      TaskScope update;
      update.Spawn(World::StoreResult(AddNewParts(), status));
      const uint64_t end_count = disk_.GetMutationCount() + random_.DrawIndex(30);
      ASSERT_TRUE(world_.RunUntil([&] { return status || disk_.GetMutationCount() >= end_count; }));
    }
    // A job of the cancelled update may create a file during this call, or after it.
    world_.RunTask(index_->Clear()).IgnoreError();
    EXPECT_EQ(CountCoveredParts(), 0);
    EXPECT_EQ(index_->GetRuns(), nullptr);
    world_.RunFor(1s);
    ASSERT_EQ(world_.RunTask(index_->Clear()), OkStatus());
    EXPECT_THAT(ListFiles(), testing::IsEmpty());
  }
}

TEST_P(LocalIndexTest, PartWithTheSameIdAndOtherBytesIsNotCovered) {
  ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  PartInfo info = parts_.front()->GetInfo();
  ++info.checksum;
  EXPECT_EQ(index_->FindPart(info), nullptr);
}

TEST_P(LocalIndexTest, MergeOutputIsCoveredOnceItsInputsAre) {
  for (int round = 0; round < 3; ++round) ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  const std::shared_ptr<const Part> uncovered_input = CreatePart();
  const LocalIndex::PartList inputs = parts_;
  PartInfo output{.id = {2, 1}, .checksum = 1};
  for (const auto& input : inputs) output.row_count += input->GetInfo().row_count;
  index_->InheritCoverage(inputs, {&output, 1});
  ASSERT_EQ(world_.RunTask(AddNewParts()), OkStatus());
  EXPECT_EQ(index_->FindPart(output), nullptr);
  std::optional<PartId> failed_part;
  ASSERT_EQ(world_.RunTask(index_->AddParts({uncovered_input}, failed_part)), OkStatus());
  EXPECT_NE(index_->FindPart(output), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LocalIndexTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace waybill
