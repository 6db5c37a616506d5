#include "backup/recorded_erasures.h"

#include "backup/backup_deletion.h"
#include "backup/backup_locks.h"
#include "storage/file_operations.h"
#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordedErasuresTest : public BackupFixture {
 protected:
  // The first backup precedes the erasure, and the second lists its record.
  RecordedErasuresTest() {
    WriteBackup(kFirstName, {});
    AppendErasureRow({.shipment_id = "S1", .time_range = {.last = 5}}, erasure_row_);
    EXPECT_EQ(RecordForeignErasures(directory_, kSecondName, erasure_row_, 1, 7), OkStatus());
    file_name_ = ListErasureRecords(directory_).value().at(0);
    path_ = directory_.GetPath(BackupDirectory::kErasuresName, file_name_);
    WriteListingBackup(kSecondName, /*is_lost=*/false);
  }

  void WriteListingBackup(const std::string& name, bool is_lost) {
    ASSERT_EQ(BeginBackup(directory_, name), OkStatus());
    proto::BackupDescriptor descriptor = WriteManifests(name, {});
    descriptor.mutable_erasure_records()->add_names(file_name_);
    if (is_lost) descriptor.mutable_erasure_records()->add_lost_names(file_name_);
    ASSERT_EQ(PublishBackup(name, descriptor), OkStatus());
    ASSERT_EQ(EndBackup(directory_, name), OkStatus());
  }

  StatusOr<std::string> LoadRows(const std::string& name) {
    return LoadErasures(directory_, name, directory_.ReadDescriptor(name).value(), {});
  }

  std::string erasure_row_;
  std::string file_name_;
  std::string path_;
};

TEST_F(RecordedErasuresTest, MissingRecordFailsEveryBackupUntilItsLossIsAccepted) {
  EXPECT_EQ(LoadRows(kFirstName), StatusOr<std::string>(erasure_row_));
  ASSERT_EQ(disk_.RemoveFile(path_), OkStatus());
  for (const char* name : {kFirstName, kSecondName}) {
    EXPECT_THAT(LoadRows(name).status(), IsError(StatusCode::kDataLoss, file_name_));
    EXPECT_THAT(ListErrors(name), ElementsAre(IsError(StatusCode::kDataLoss, file_name_)));
  }
  ASSERT_EQ(WriteAndSyncFile(disk_, path_ + ".lost", ""), OkStatus());
  EXPECT_EQ(LoadRows(kFirstName), StatusOr<std::string>(""));
  EXPECT_THAT(ListErrors(kFirstName), IsEmpty());
}

TEST_F(RecordedErasuresTest, DisputedRecordIsRefusedForEachBackupThatDoesNotListIt) {
  const auto check_backup = [this](const std::string& name, bool is_restored_into_owner) {
    return CheckNoRecordIsDisputed(directory_, directory_.ReadDescriptor(name).value(),
                                   is_restored_into_owner);
  };
  const auto is_refusal = IsError(StatusCode::kFailedPrecondition, file_name_);
  EXPECT_THAT(check_backup(kFirstName, /*is_restored_into_owner=*/true), is_refusal);
  EXPECT_EQ(check_backup(kFirstName, /*is_restored_into_owner=*/false), OkStatus());
  EXPECT_EQ(DisputeForeignRecords(directory_), OkStatus());
  EXPECT_THAT(check_backup(kFirstName, /*is_restored_into_owner=*/false), is_refusal);
  EXPECT_EQ(check_backup(kSecondName, /*is_restored_into_owner=*/true), OkStatus());
}

TEST_F(RecordedErasuresTest, RepeatedCommitListsNoRecordThatArrivedDuringTheBackup) {
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  const proto::BackupDescriptor descriptor = WriteManifests(kThirdName, {});
  EXPECT_THAT(ListCheckedRecords(directory_, kThirdName).status(),
              IsError(StatusCode::kFailedPrecondition, "during this backup"));
  EXPECT_FALSE(ListCheckedRecords(directory_, kThirdName).ok() &&
               PublishBackup(kThirdName, descriptor).ok());
}

TEST_F(RecordedErasuresTest, OwnersErasureOutlivesTheUndoOfAnEqualForeignRecord) {
  const BackupEntry entries[] = {{.entry = StorePart({erasure_row_})}};
  ASSERT_EQ(BeginBackup(directory_, kThirdName), OkStatus());
  ASSERT_EQ(RecordErasures(directory_, kThirdName, {}, entries, 1, 8).status(), OkStatus());
  ASSERT_EQ(disk_.RenameFile(path_, path_ + ".lost"), OkStatus());
  EXPECT_EQ(LoadRows(kFirstName), StatusOr<std::string>(erasure_row_));
}

TEST_F(RecordedErasuresTest, SlicesAreSmallAndHaveEachErasureOnce) {
  constexpr size_t kMaxByteCount = 2000;
  constexpr size_t kMaxShipmentRowCount = 100;
  std::vector<VisiblePart> parts;
  std::string all_rows;
  for (int part_index = 0; part_index < 3; ++part_index) {
    RowList rows(part_index == 0 ? kMaxShipmentRowCount : 300);
    for (int index = 0; std::string & row : rows) {
      const std::string shipment_id = fmt::format("{}-{}", part_index, part_index * ++index);
      AppendErasureRow({.shipment_id = shipment_id, .time_range = {.last = index}}, row);
      all_rows += row;
    }
    std::ranges::sort(rows, {}, [](const std::string& row) { return RowView(row.data()); });
    parts.push_back({directory_.OpenPart({StorePart(rows).part}), {}});
  }
  std::string sliced_rows;
  for (HashRange range; !range.IsEmpty();) {
    const ErasureSlice slice = ReadErasureSlice(parts, range, kMaxByteCount).value();
    EXPECT_TRUE(slice.rows.size() <= kMaxByteCount ||
                SplitRows(slice.rows).size() == kMaxShipmentRowCount);
    sliced_rows += slice.rows;
    range = GetNextSliceRange(slice.hash_range, {});
  }
  EXPECT_TRUE(std::ranges::is_permutation(SplitRows(sliced_rows), SplitRows(all_rows)));

  ASSERT_EQ(RecordForeignErasures(directory_, kThirdName, all_rows, 1, 8), OkStatus());
  size_t byte_count = 0;
  const std::vector<HashRange> slices = ListLoadSlices(directory_, {}, kMaxByteCount).value();
  for (const HashRange slice : slices) {
    const std::string rows = LoadErasures(directory_, kFirstName, {}, slice).value();
    EXPECT_LT(rows.size(), all_rows.size() / 3);
    byte_count += rows.size();
  }
  EXPECT_EQ(byte_count, all_rows.size() + erasure_row_.size());
}

TEST_F(RecordedErasuresTest, ListOutlivesALaterBackupWithoutOne) {
  WriteBackup(kThirdName, {});
  ASSERT_EQ(disk_.RemoveFile(path_), OkStatus());
  EXPECT_THAT(LoadRows(kFirstName).status(), IsError(StatusCode::kDataLoss, file_name_));
}

TEST_F(RecordedErasuresTest, OnlyBackupsFromAfterTheDamageNeedNoRecord) {
  ASSERT_EQ(WriteAndSyncFile(disk_, path_, "damaged"), OkStatus());
  EXPECT_EQ(HasIntactErasureRecord(directory_, file_name_), StatusOr<bool>(false));
  WriteListingBackup(kThirdName, /*is_lost=*/true);
  ASSERT_EQ(DeleteBackups(directory_, {.names = {kSecondName}, .nonce = 9}).status(), OkStatus());
  EXPECT_THAT(ListErrors(kThirdName), IsEmpty());
  EXPECT_THAT(LoadRows(kFirstName).status(), IsError(StatusCode::kDataLoss, file_name_));
}

}  // namespace
}  // namespace waybill
