#include "backup/backup_reader.h"

#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

class BackupReaderTest : public BackupFixture {
 protected:
  struct Result {
    RowList rows;
    // Each with the number of rows before it.
    std::vector<std::pair<proto::RestorePosition, size_t>> positions;
  };

  StatusOr<Result> ReadRows(HashRange hash_range, const RestoreBatchLimits& limits,
                            const proto::RestorePosition& position = {}) {
    BackupReader reader(directory_, kFirstName, descriptor_, hash_range, position);
    for (Result result;;) {
      ASSIGN_OR_RETURN(const RestoreBatch batch, reader.ReadBatch(limits));
      for (const RowView row : SplitRows(batch.rows)) result.rows.emplace_back(row.GetBytes());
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

TEST_F(BackupReaderTest, NamesADamagedOrMissingPart) {
  descriptor_ = WriteManifests(kFirstName, {entry_});
  const std::string path = directory_.GetPartPath(entry_.part);
  disk_.CorruptByte(path, entry_.part.byte_count / 3);
  EXPECT_THAT(ReadRows({}, {.byte_count = kMiB}).status(), IsError(StatusCode::kDataLoss, path));
  disk_.EraseFile(path);
  EXPECT_THAT(ReadRows({}, {.byte_count = kMiB}).status(), IsError(StatusCode::kDataLoss, path));
}

}  // namespace
}  // namespace waybill
