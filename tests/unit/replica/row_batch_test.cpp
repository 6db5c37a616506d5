#include <gmock/gmock.h>

#include "event/erasure.h"
#include "part/row_order.h"
#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

LivePart& ListPart(PartIndex& index, LogIndex version, std::initializer_list<int64_t> times_us) {
  const auto part = MakeGroupPart({1, version}, {MakeBatch(times_us)}).part;
  LivePart& live = index.InsertPart(
      {.part = part->GetInfo(), .insert_versions = {version, version}}, TimePoint());
  live.stored = std::make_shared<StoredPart>(part);
  return live;
}

TEST(RowBatchTest, SortsAndDropsRepeatedRows) {
  const auto batch = MakeBatch({3, 1, 3, 2, 1});
  EXPECT_EQ(batch->GetInputRowCount(), 5);
  ASSERT_THAT(batch->GetRows(), SizeIs(3));
  EXPECT_TRUE(std::ranges::is_sorted(batch->GetRows(), {}, &RowView::GetTime));
}

TEST(RowBatchTest, RefusesMalformedRowsAndRowsOfAnotherShard) {
  std::string rows;
  AppendRow({.shipment_id = "A"}, rows);
  EXPECT_EQ(RowBatch::Parse(rows, {0, HashShipmentId("A") - 1}).status().code(),
            StatusCode::kInvalidArgument);
  rows.pop_back();
  EXPECT_EQ(RowBatch::Parse(rows, {}).status().code(), StatusCode::kInvalidArgument);
}

TEST(RowBatchTest, CountsARowForTheFirstSegmentThatHasIt) {
  std::string rows;
  for (const int64_t time_us : {1, 2, 1, 2, 3, 3, 1}) {
    AppendRow({.shipment_id = "A", .time_us = time_us}, rows);
  }
  const size_t row_size = rows.size() / 7;
  const auto batch =
      RowBatch::Parse(rows, {}, {}, {{1, 3 * row_size}, {2, 3 * row_size}, {3, row_size}}).value();
  std::vector<size_t> distinct_counts;
  for (const RowBatch::Segment& segment : batch->GetSegments()) {
    distinct_counts.push_back(segment.distinct_row_count);
  }
  EXPECT_THAT(distinct_counts, ElementsAre(2, 2, 1));
  EXPECT_THAT(MakeGroupPart({1, 1}, {batch}).inserted_counts, ElementsAre(2, 1, 0));

  for (const size_t byte_count : {row_size, rows.size() - 1, rows.size() + row_size}) {
    EXPECT_EQ(RowBatch::Parse(rows, {}, {}, {{1, byte_count}}).status().code(),
              StatusCode::kInvalidArgument);
  }
}

// Returns the part of a batch of new ties and, if it is set, a row with reinserted_version.
GroupPart BuildTies(uint64_t first_order_version, std::optional<uint64_t> reinserted_version) {
  std::string rows;
  for (const std::string_view status : {"a", "b", "c"}) {
    AppendRow({.shipment_id = "A", .presence_mask = GetStringFieldBit(0), .strings = {status}},
              rows);
  }
  std::vector<std::shared_ptr<RowBatch>> batches = {RowBatch::Parse(rows, {}).value()};
  if (reinserted_version) {
    rows.clear();
    AppendRow({.shipment_id = "A"}, rows);
    batches.push_back(RowBatch::Parse(rows, {}, {&*reinserted_version, 1}).value());
  }
  return BuildGroupPart({kTestClusterId, {1, 1}, {}, kLatestFormats.part, 10}, batches,
                        first_order_version)
      .value();
}

TEST(RowBatchTest, OnlyTheOrderVersionFollowsTheClockAndReinsertedRows) {
  const uint64_t now = ComputeClockOrder(1000);
  for (const uint64_t first_order_version : {now, uint64_t{0}}) {
    const GroupPart group = BuildTies(first_order_version, now + 50);
    EXPECT_EQ(group.commit_version, 10);
    EXPECT_EQ(group.order_version, now + 53);
  }
  EXPECT_EQ(BuildTies(now, std::nullopt).order_version, now + 2);
  EXPECT_EQ(BuildTies(now, uint64_t(-5)).order_version, now + 2);
}

TEST(RowBatchTest, CommitVersionIsTheHighestOrderVersionBeforeTheFinalize) {
  EXPECT_EQ(BuildTies(0, std::nullopt).commit_version, 12);
  EXPECT_EQ(BuildTies(0, 50).commit_version, 53);
  EXPECT_EQ(BuildTies(0, 50).order_version, 0);
}

TEST(RowBatchTest, RemovesOnlyStoredRows) {
  const auto part = MakeGroupPart({1, 1}, {MakeBatch({2, 4, 9})}).part;
  const auto batch = MakeBatch({1, 2, 3, 4});
  ASSERT_TRUE(batch->RemoveStoredRows(*part, ReadMode::kCachedOnly).ok());
  ASSERT_THAT(batch->GetRows(), SizeIs(2));
  EXPECT_EQ(batch->GetRows()[0].GetTime(), 1);
  EXPECT_EQ(batch->GetRows()[1].GetTime(), 3);
  EXPECT_EQ(batch->GetStoredTimeRange(), (TimeRange{2, 4}));
}

TEST(RowBatchTest, SelectsCandidatesByTimeAndVersion) {
  PartIndex index;
  ListPart(index, 1, {10, 20});
  ListPart(index, 2, {30, 40});
  ListPart(index, 3, {5, 2 * kMicrosecondsPerDay});
  ListPart(index, 4, {kMicrosecondsPerDay});
  const auto batch = MakeBatch({15, 3 * kMicrosecondsPerDay});
  EXPECT_THAT(batch->SelectCandidates(index, 0).value().parts, SizeIs(2));
  EXPECT_THAT(batch->SelectCandidates(index, 1).value().parts, SizeIs(1));
  EXPECT_THAT(batch->SelectCandidates(index, 3).value().parts, SizeIs(0));
}

TEST(RowBatchTest, NeverSkipsAMissingPartThatMayHoldARow) {
  PartIndex index;
  ListPart(index, 1, {10, 20}).stored = nullptr;
  EXPECT_EQ(MakeBatch({15})->SelectCandidates(index, 0).status().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(MakeBatch({5, 25})->SelectCandidates(index, 0).ok());
}

TEST(RowBatchTest, CountsAnErasureOfARowThatAnEarlierCheckHasFoundStored) {
  const auto batch = MakeBatch({1, 2});
  std::string erasure_row;
  AppendErasureRow(Erasure::MakeRetraction(batch->GetRows()[0]), erasure_row);
  ErasureRun::Builder builder;
  builder.AddRow({RowView(erasure_row.data()), {.commit_version = 5}});
  batch->RemoveRows(std::vector<uint32_t>{0});
  batch->RemoveErasedRows({.set = std::make_shared<ErasureSet>(std::vector{builder.FinishRun()})});
  EXPECT_THAT(batch->GetRows(), SizeIs(1));
  EXPECT_EQ(batch->GetSegments()[0].erased_row_count, 1);
}

TEST(RowBatchTest, CountsARowThatTwoBatchesShareForTheFirst) {
  const GroupPart group = MakeGroupPart({1, 1}, {MakeBatch({1, 2}), MakeBatch({2, 3, 4})});
  EXPECT_EQ(group.part->GetInfo().row_count, 4);
  EXPECT_THAT(group.inserted_counts, ElementsAre(2, 2));
}

}  // namespace
}  // namespace waybill
