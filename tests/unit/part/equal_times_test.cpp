// Reads of a shipment whose rows the index cannot tell apart.
#include <algorithm>

#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

constexpr int64_t kTimeUs = 5;
// A bisection of each of the three index levels, and the blocks at the result.
constexpr size_t kMaxReadCount = 40;

// Three shipments with one hash, each with rows of one time between an earlier and a later row.
class EqualTimesTest : public FormatTest {
 protected:
  EqualTimesTest() {
    for (uint64_t shipment = 0; shipment < 3; ++shipment) {
      const std::string id = MakeCollidingShipmentId(shipment);
      for (int index = 0; index < 3000; ++index) {
        rows_.push_back(MakeRow(id, kTimeUs, std::to_string(index)));
      }
      rows_.push_back(MakeRow(id, kTimeUs - 1));
      rows_.push_back(MakeRow(id, kTimeUs + 1));
    }
    rows_ = SortRows(std::move(rows_));
    part_ = files_.StorePart(rows_, MakeLayout(kTinyBlockEncoding));
  }

  // Returns the first row that follows start in its shipment's timeline, or an empty string.
  std::string ReadNextRow(RowView start, bool is_descending) const {
    const TimelineKey key = TimelineKey::FromRow(start);
    const ShipmentScan scan{start.GetShipmentId(), start.GetHash(), {}, is_descending, key};
    std::string next_row;
    const Status status = part_->ScanShipment(scan, ReadMode::kBlocking, [&](RowView row) {
      if (is_descending ? row < start : row > start) next_row = row.GetBytes();
      return next_row.empty();
    });
    EXPECT_TRUE(status.ok()) << status;
    return next_row;
  }

  PartFiles files_;
  RowList rows_;
  std::shared_ptr<const Part> part_;
};

INSTANTIATE_TEST_SUITE_P(Formats, EqualTimesTest, ListFormatVariants());

TEST_P(EqualTimesTest, ScanResumesAtEveryRow) {
  for (size_t index = 0; index + 1 < rows_.size(); ++index) {
    const RowView row = GetView(rows_[index]);
    const RowView next_row = GetView(rows_[index + 1]);
    if (row.GetTime() != kTimeUs || next_row.GetTime() != kTimeUs) continue;
    ASSERT_EQ(ReadNextRow(row, false), next_row.GetBytes()) << "row " << index;
    ASSERT_EQ(ReadNextRow(next_row, true), row.GetBytes()) << "row " << index;
  }
}

TEST_P(EqualTimesTest, ScanReadsFewBlocksBeforeItsStart) {
  const size_t middle = rows_.size() / 2;
  for (const bool is_descending : {false, true}) {
    ReadNextRow(GetView(rows_[middle]), is_descending);  // Loads the indexes.
    files_.ResetStatistics();
    EXPECT_EQ(ReadNextRow(GetView(rows_[middle]), is_descending),
              rows_[is_descending ? middle - 1 : middle + 1]);
    EXPECT_LT(files_.GetStatistics().read_count, kMaxReadCount);
  }
}

TEST_P(EqualTimesTest, FindRowsFindsEveryRowAndReadsFewBlocksForOne) {
  EXPECT_EQ(FindRowIndexes(*part_, rows_).value().size(), rows_.size());
  part_ = files_.StorePart(rows_, MakeLayout({.target_block_rows = 1, .has_row_filter = false}));
  ASSERT_TRUE(FindRowIndexes(*part_, rows_).ok());  // Loads the indexes.
  for (size_t index = 0; index < rows_.size(); index += 7) {
    ASSERT_THAT(FindRowIndexes(*part_, {rows_[index]}).value(), testing::ElementsAre(0));
  }
  files_.ResetStatistics();
  ASSERT_TRUE(FindRowIndexes(*part_, {rows_[rows_.size() / 2]}).ok());
  EXPECT_LT(files_.GetStatistics().read_count, kMaxReadCount);
}

}  // namespace
}  // namespace waybill
