#include "backup/backup_reader.h"

#include "backup/backup_locks.h"
#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

class BackupReaderTest : public BackupFixture {
 protected:
  BackupReaderTest() { EXPECT_EQ(BeginBackup(directory_, kFirstName), OkStatus()); }

  struct Result {
    RowList rows;
    std::vector<Status> file_errors;
    // Each with the number of rows before it.
    std::vector<std::pair<proto::RestorePosition, size_t>> positions;
  };

  StatusOr<Result> ReadRows(HashRange hash_range, const RestoreBatchLimits& limits,
                            const proto::RestorePosition& position = {}) {
    BackupReader reader(directory_, kFirstName, descriptor_, hash_range, position);
    for (Result result;;) {
      ASSIGN_OR_RETURN(const RestoreBatch batch, reader.ReadBatch(limits));
      for (const RowView row : SplitRows(batch.rows.bytes))
        result.rows.emplace_back(row.GetBytes());
      for (const Status& error : batch.file_errors) result.file_errors.push_back(error);
      if (batch.position) result.positions.emplace_back(*batch.position, result.rows.size());
      if (batch.is_last) return result;
    }
  }

  static RowList SelectRows(RowList rows, HashRange hash_range, int64_t min_time_us = 0) {
    std::erase_if(rows, [&](const std::string& bytes) {
      const RowView row(bytes.data());
      return !hash_range.Contains(row.GetHash()) || row.GetTime() < min_time_us;
    });
    return rows;
  }

  const RowList rows_ = MakeRows("a", 300);
  const ManifestEntry entry_ = StorePart(rows_);
  proto::BackupDescriptor descriptor_;
};

TEST_F(BackupReaderTest, ReadsEachVisibleRowOfTheRangeOnce) {
  ManifestEntry entry = entry_;
  entry.visible_range = {kLowerHalf.last / 2, kUpperHalf.first + kLowerHalf.last / 2};
  descriptor_ = WriteManifests(kFirstName, {entry});
  for (const HashRange range : {HashRange(), kLowerHalf, HashRange{0, ~uint64_t{0} / 3 * 2}}) {
    const RowList expected_rows = SelectRows(rows_, range.Intersect(entry.visible_range));
    ASSERT_FALSE(expected_rows.empty());
    EXPECT_EQ(ReadRows(range, {.byte_count = 500}).value().rows, expected_rows);
  }
}

TEST_F(BackupReaderTest, ResumesFromEachPositionAlsoWithANarrowerRange) {
  descriptor_ = WriteManifests(kFirstName, {entry_, StorePart(MakeRows("b", 50))});
  const RestoreBatchLimits limits{.byte_count = 500, .should_end_with_part = true};
  const Result all = ReadRows({}, limits).value();
  ASSERT_EQ(all.rows.size(), 350);
  ASSERT_EQ(all.positions.size(), 5);
  for (const auto& [position, row_count] : all.positions) {
    const RowList remaining_rows(all.rows.begin() + int64_t(row_count), all.rows.end());
    for (const HashRange range : {HashRange(), kLowerHalf, kUpperHalf}) {
      EXPECT_EQ(ReadRows(range, limits, position).value().rows, SelectRows(remaining_rows, range));
    }
  }
}

TEST_F(BackupReaderTest, OmitsTheRowsThatHadExpired) {
  descriptor_ = WriteManifests(kFirstName, {entry_}, /*cutoff_us=*/100);
  EXPECT_EQ(ReadRows({}, {.byte_count = kMiB}).value().rows, SelectRows(rows_, {}, 100));
}

TEST_F(BackupReaderTest, SalvagesADamagedPartAndNamesIt) {
  const RowList rows = MakeRows("b", 20'000);
  const ManifestEntry entry = StorePart(rows);
  descriptor_ = WriteManifests(kFirstName, {entry});
  const std::string path = directory_.GetPartPath({entry.part});
  disk_.CorruptByte(path, entry.part.byte_count / 20);
  const Result result = ReadRows({}, {.byte_count = kMiB}).value();
  EXPECT_THAT(result.file_errors, testing::ElementsAre(IsError(StatusCode::kDataLoss, path)));
  // Exactly one block is absent.
  const int64_t lost_count = std::ssize(rows) - std::ssize(result.rows);
  ASSERT_GT(lost_count, 0);
  ASSERT_LE(lost_count, kMaxBlockRows);
  RowList expected_rows = rows;
  const auto first_lost = std::ranges::mismatch(expected_rows, result.rows).in1;
  expected_rows.erase(first_lost, first_lost + lost_count);
  EXPECT_EQ(result.rows, expected_rows);
}

TEST_F(BackupReaderTest, SkipsAndNamesAMissingOrReplacedPart) {
  const ManifestEntry lost_entry = StorePart(MakeRows("b", 50));
  descriptor_ = WriteManifests(kFirstName, {lost_entry, entry_});
  const std::string path = directory_.GetPartPath({lost_entry.part});
  const auto expect_other_rows = [&] {
    const Result result = ReadRows({}, {.byte_count = kMiB}).value();
    EXPECT_EQ(result.rows, rows_);
    EXPECT_THAT(result.file_errors, testing::Contains(IsError(StatusCode::kDataLoss, path)));
  };
  const std::string other_path = directory_.GetPartPath({StorePart(MakeRows("c", 50)).part});
  disk_.OverwriteFile(path, std::string(disk_.GetCachedContents(other_path)));
  expect_other_rows();
  disk_.EraseFile(path);
  expect_other_rows();
}

TEST_F(BackupReaderTest, SkipsAndNamesADamagedManifest) {
  descriptor_ = WriteManifests(kFirstName, {entry_});
  const std::string path = directory_.GetManifestPath(kFirstName, descriptor_.manifests(0));
  disk_.CorruptByte(path, 30);
  const Result result = ReadRows({}, {.byte_count = kMiB}).value();
  EXPECT_EQ(result.rows, SelectRows(rows_, kUpperHalf));
  EXPECT_THAT(result.file_errors, testing::ElementsAre(IsError(StatusCode::kDataLoss, path)));
}

}  // namespace
}  // namespace waybill
