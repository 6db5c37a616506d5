#include "query/export_page.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <tuple>

#include "part/part_writer.h"
#include "part/row_order.h"
#include "query/change_page.h"
#include "query/lookup.h"
#include "query/scan_order.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

struct OrderedRow {
  std::string bytes;
  int64_t order_version = 0;
};

VisiblePart MakePart(std::vector<OrderedRow> rows) {
  std::ranges::sort(rows, {}, [](const OrderedRow& row) { return ViewRow(row.bytes); });
  std::vector<RowView> views;
  std::vector<uint64_t> order_versions;
  for (const OrderedRow& row : rows) {
    views.push_back(ViewRow(row.bytes));
    order_versions.push_back(row.order_version);
  }
  const PartIdentity identity{7, FakeSnapshots::GetPartId(0), {}, PartFormat::MakeForTesting(2), 1};
  return {Part::OpenFromMemory(EncodePart(identity, views, order_versions)).value(), {}};
}

StatusOr<Rows> ReadExport(const RangeScan& scan, proto::ExportRequest request) {
  request.set_has_timeline_order(true);
  for (Rows rows;;) {
    ReadContext context = ReadContext::ForWorker();
    ASSIGN_OR_RETURN(const ExportPage page, ReadExportPage(scan, request, context));
    EXPECT_LE(page.rows.size(), kMaxLookupResponseBytes);
    std::ranges::move(CopyRows(page.rows), std::back_inserter(rows));
    if (page.resume_row.empty()) return rows;
    request.set_after_row(page.resume_row);
    request.clear_after_tie();
    if (page.resume_tie) *request.mutable_after_tie() = *page.resume_tie;
  }
}

proto::ExportRequest MakeResumeRequest(const std::string& row, uint64_t tie_count = 0) {
  proto::ExportRequest request;
  request.set_after_row(row);
  request.mutable_after_tie()->set_tie_breaker_high(ViewRow(row).ComputeTieBreaker().high);
  request.mutable_after_tie()->set_tie_breaker_low(ViewRow(row).ComputeTieBreaker().low);
  request.mutable_after_tie()->set_tie_count(tie_count);
  return request;
}

class ExportOrderTest : public testing::TestWithParam<int> {};

TEST_P(ExportOrderTest, HasTheTimelineOrderFromAnyCursor) {
  std::mt19937_64 random(GetParam());
  // From many ties in a page to several pages for one shipment and time.
  const size_t key_count = 1 + random() % (GetParam() % 2 == 0 ? 2 : 8);
  const size_t padding_size = GetParam() % 3 == 0 ? 10 : 40 * kKiB;
  std::vector<OrderedRow> rows;
  std::vector<std::vector<OrderedRow>> parts(3);
  for (size_t index = 0; index < 300; ++index) {
    rows.push_back({MakeRow(std::to_string(random() % key_count), int64_t(random() % key_count),
                            std::to_string(index) + std::string(padding_size, 'x')),
                    int64_t(random() % 100) - 50});
    parts[index % parts.size()].push_back(rows.back());
  }
  RangeScan scan{.time_range = {.first = int64_t(key_count / 4)}};
  for (const auto& part_rows : parts) scan.parts.push_back(MakePart(part_rows));
  std::ranges::sort(rows, {}, [](const OrderedRow& row) {
    const RowView view = ViewRow(row.bytes);
    return std::tuple(view.GetHash(), view.GetTime(), row.order_version, view);
  });
  Rows expected;
  for (const OrderedRow& row : rows) {
    if (scan.time_range.Contains(ViewRow(row.bytes).GetTime())) expected.push_back(row.bytes);
  }
  ASSERT_TRUE(ReadExport(scan, {}).value() == expected);

  const auto cursor = expected.begin() + ptrdiff_t(random() % expected.size());
  const auto first_tie = std::ranges::find_if(
      expected, [&](const std::string& row) { return IsTie(ViewRow(row), ViewRow(*cursor)); });
  proto::ExportRequest request = MakeResumeRequest(*cursor, cursor - first_tie + 1);
  EXPECT_TRUE(ReadExport(scan, request).value() == Rows(cursor + 1, expected.end()));
  request.mutable_after_tie()->Clear();
  EXPECT_TRUE(ReadExport(scan, request).value() == Rows(first_tie, expected.end()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExportOrderTest, testing::Range(0, 12));

class TieCursorTest : public testing::Test {
 protected:
  TieCursorTest() { std::ranges::sort(rows_, {}, ViewRow); }

  // Gives the rows, which are in row order, these order versions.
  RangeScan MakeScan(int64_t first, int64_t second, int64_t third) const {
    return {.parts = {MakePart({{rows_[0], first}, {rows_[1], second}, {rows_[2], third}})}};
  }

  Rows rows_ = {MakeRow("a", 1, "x"), MakeRow("a", 1, "y"), MakeRow("a", 1, "z")};
};

TEST_F(TieCursorTest, ExportRefusesACursorWhereARetractionCanHideAMovedTie) {
  const auto resume_export = [&](RangeScan scan, bool has_reorder, size_t index, uint64_t count) {
    std::string erasure_rows = MakeRetractionRows(rows_[1]);
    Erasure reorder = Erasure::MakeRetraction(ViewRow(rows_[2]));
    reorder.kind = Erasure::Kind::kReorder;
    if (has_reorder) AppendErasureRow(reorder, erasure_rows);
    ErasureRun::Builder builder;
    for (const RowView row : SplitRows(erasure_rows)) builder.AddRow({row});
    scan.parts[0].erasures = {std::make_shared<ErasureSet>(std::vector{builder.FinishRun()})};
    return ReadExport(scan, MakeResumeRequest(rows_[index], count));
  };
  // The export has returned rows_[1], which is then retracted, and rows_[0].
  EXPECT_EQ(resume_export(MakeScan(2, 1, 3), false, 0, 2).value(), Rows{rows_[2]});
  EXPECT_TRUE(absl::IsInvalidArgument(resume_export(MakeScan(2, 1, 0), true, 0, 2).status()));
  // The cursor's own row is the retracted one.
  EXPECT_EQ(resume_export(MakeScan(2, 1, 3), false, 1, 1).value(), (Rows{rows_[0], rows_[2]}));
  EXPECT_TRUE(absl::IsInvalidArgument(resume_export(MakeScan(1, 2, 3), false, 1, 2).status()));
}

TEST_F(TieCursorTest, ExportRefusesACursorWithoutATieCountAmongTies) {
  // The export may have read (2, 1, 3), and so has not returned rows_[0].
  for (const std::string& row : rows_) {
    EXPECT_TRUE(
        absl::IsInvalidArgument(ReadExport(MakeScan(0, 1, 3), MakeResumeRequest(row)).status()));
  }
  const std::string later_row = MakeRow("a", 2, "x");
  const RangeScan scan{.parts = {MakePart({{rows_[0], 1}, {later_row, 2}})}};
  EXPECT_EQ(ReadExport(scan, MakeResumeRequest(rows_[0])).value(), Rows{later_row});
}

TEST_F(TieCursorTest, ExportRefusesACursorThatARowHasCrossed) {
  const proto::ExportRequest request = MakeResumeRequest(rows_[1], 2);
  EXPECT_EQ(ReadExport(MakeScan(1, 2, 3), request).value(), Rows{rows_[2]});
  EXPECT_TRUE(absl::IsInvalidArgument(ReadExport(MakeScan(1, 2, 0), request).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(ReadExport(MakeScan(1, 0, 3), request).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(
      ReadExport(MakeScan(1, 2, 3), MakeResumeRequest(MakeRow("a", 1, "absent"))).status()));
}

TEST_F(TieCursorTest, TimelineRefusesACursorThatARowHasCrossed) {
  CursorTies ties;
  ties.AddRow(ViewRow(rows_[0]), 1);
  ties.AddRow(ViewRow(rows_[1]), 2);
  const auto read_page = [&](int64_t third_version) {
    ShipmentLookup lookup{.shipment_id = "a",
                          .hash = HashShipmentId("a"),
                          .after = TimelinePosition::FromRow(ViewRow(rows_[1]), 2),
                          .parts = MakeScan(1, 2, third_version).parts,
                          .after_ties = ties};
    ReadContext context = ReadContext::ForWorker();
    return ReadTimeline(lookup, 10, context);
  };
  EXPECT_EQ(read_page(3).value().rows(), rows_[2]);
  EXPECT_TRUE(absl::IsInvalidArgument(read_page(-1).status()));
}

// The first page returns rows_[0] and rows_[1]. Then rows_[0] is retracted, so the number of ties
// before the cursor is unchanged if a restore also lowers rows_[2].
class RetractedTieTest : public TieCursorTest, public testing::WithParamInterface<bool> {
 protected:
  RangeScan MakeSecondScan() const {
    RangeScan scan = MakeScan(2, 3, GetParam() ? 1 : 4);
    const std::string retraction = MakeRetractionRows(rows_[0]);
    ErasureRun::Builder builder;
    builder.AddRow({ViewRow(retraction)});
    scan.parts[0].erasures = {std::make_shared<ErasureSet>(std::vector{builder.FinishRun()})};
    return scan;
  }

  CursorTies GetReturnedTies() const {
    CursorTies ties;
    ties.AddRow(ViewRow(rows_[0]), 2);
    ties.AddRow(ViewRow(rows_[1]), 3);
    return ties;
  }
};

TEST_P(RetractedTieTest, TimelineRefusesItsCursorOnlyIfATieWasLowered) {
  ShipmentLookup lookup{.shipment_id = "a",
                        .hash = HashShipmentId("a"),
                        .after = TimelinePosition::FromRow(ViewRow(rows_[1]), 3),
                        .parts = MakeSecondScan().parts,
                        .after_ties = GetReturnedTies()};
  ReadContext context = ReadContext::ForWorker();
  const StatusOr<proto::TimelineResponse> page = ReadTimeline(lookup, 10, context);
  ASSERT_EQ(absl::IsInvalidArgument(page.status()), GetParam());
  if (page.ok()) EXPECT_EQ(page->rows(), rows_[2]);
}

TEST_P(RetractedTieTest, ScanRefusesItsCursorOnlyIfATieWasLowered) {
  proto::ScanRequest request;
  request.set_max_row_count(10);
  request.set_max_byte_count(kMiB);
  ToProto(GetReturnedTies(), request.mutable_returned_ties());
  ToProto(ScanOrder().ComputeKey(ViewRow(rows_[1]), 3), request.mutable_after());
  const RangeScan scan = MakeSecondScan();
  RowPage page(request);
  page.OfferRow(ViewRow(rows_[1]), 3, FindErasureSet(scan.parts));
  page.OfferRow(ViewRow(rows_[2]), GetParam() ? 1 : 4, FindErasureSet(scan.parts));
  EXPECT_EQ(page.HasForeignCursor(), GetParam());
}

TEST_P(RetractedTieTest, FeedRefusesItsCursorOnlyIfATieWasLowered) {
  ChangeScan scan{.rows = MakeScan(2, 3, 4), .max_row_count = 2, .max_byte_count = kMiB};
  PartId failed_part;
  const ChangePage first_page = ReadChangePage(scan, failed_part).value();
  ASSERT_EQ(first_page.rows, rows_[0] + rows_[1]);
  scan.rows = MakeSecondScan();
  scan.rows.hash_range.first = first_page.next_hash.value();
  scan.after = first_page.next_after;
  const ChangePage page = ReadChangePage(scan, failed_part).value();
  ASSERT_EQ(page.has_crossed_tie, GetParam());
  if (!page.has_crossed_tie) EXPECT_EQ(page.rows, rows_[2]);
}

INSTANTIATE_TEST_SUITE_P(HasLoweredTie, RetractedTieTest, testing::Bool());

// The first page returned rows_[2], which is then lowered, and rows_[1], which is retracted.
TEST_F(TieCursorTest, DescendingTimelineRefusesACursorWhoseTiesAreAllRetractedOrLowered) {
  CursorTies ties;
  ties.AddRow(ViewRow(rows_[2]), 4);
  ties.AddRow(ViewRow(rows_[1]), 3);
  ErasureRun::Builder builder;
  builder.AddRow({ViewRow(MakeRetractionRows(rows_[1]))});
  ShipmentLookup lookup{.shipment_id = "a",
                        .hash = HashShipmentId("a"),
                        .is_descending = true,
                        .after = TimelinePosition::FromRow(ViewRow(rows_[1]), 3),
                        .parts = MakeScan(2, 3, 1).parts,
                        .after_ties = ties};
  lookup.parts[0].erasures = {std::make_shared<ErasureSet>(std::vector{builder.FinishRun()})};
  ReadContext context = ReadContext::ForWorker();
  EXPECT_TRUE(absl::IsInvalidArgument(ReadTimeline(lookup, 10, context).status()));
}

TEST_F(TieCursorTest, ManyRetractionsDoNotHideALoweredTie) {
  CursorTies returned;
  ErasureRun::Builder builder;
  for (int index = 0; index < 40; ++index) {
    const std::string row = MakeRow("a", 1, std::to_string(index));
    returned.AddRow(ViewRow(row), 2);
    builder.AddRow({ViewRow(MakeRetractionRows(row))});
  }
  Erasure reorder = Erasure::MakeRetraction(ViewRow(rows_[0]));
  reorder.kind = Erasure::Kind::kReorder;
  std::string reorder_row;
  AppendErasureRow(reorder, reorder_row);
  builder.AddRow({ViewRow(reorder_row)});
  const ErasureSet erasures({builder.FinishRun()});
  TieCrossingDetector detector(returned);
  detector.AddTie(ViewRow(rows_[0]), 1, /*is_skipped=*/true, &erasures);
  EXPECT_TRUE(detector.HasCrossedTie());
}

TEST_F(TieCursorTest, DescendingTimelineAcceptsANewTieButNoLoweredOne) {
  const auto read_page = [&](int64_t third_version, uint64_t tie_count) {
    CursorTies ties;
    for (size_t index = 1; index <= tie_count; ++index)
      ties.AddRow(ViewRow(rows_[index]), index + 1);
    ShipmentLookup lookup{.shipment_id = "a",
                          .hash = HashShipmentId("a"),
                          .is_descending = true,
                          .after = TimelinePosition::FromRow(ViewRow(rows_[1]), 2),
                          .parts = MakeScan(1, 2, third_version).parts,
                          .after_ties = ties};
    ReadContext context = ReadContext::ForWorker();
    return ReadTimeline(lookup, 10, context);
  };
  EXPECT_EQ(read_page(3, 1).value().rows(), rows_[0]);
  EXPECT_EQ(read_page(3, 2).value().rows(), rows_[0]);
  EXPECT_TRUE(absl::IsInvalidArgument(read_page(0, 2).status()));
}

TEST_F(TieCursorTest, DescendingCursorDetectsALoweredTieBesideAnAddedOne) {
  CursorTies returned;
  returned.AddRow(ViewRow(rows_[0]), 3);
  returned.AddRow(ViewRow(rows_[1]), 5);
  // A restore inserts the first version, and a client the second.
  for (const uint64_t added_version : {4, 6}) {
    TieCrossingDetector detector(returned);
    detector.AddTie(ViewRow(rows_[0]), 3, /*is_skipped=*/true);
    detector.AddTie(ViewRow(rows_[2]), added_version, /*is_skipped=*/true);
    EXPECT_TRUE(detector.HasCrossedTie()) << added_version;
  }
}

TEST_F(TieCursorTest, ScanCountsTiesAndRefusesACursorThatARowHasCrossed) {
  proto::ScanRequest request;
  request.set_max_row_count(10);
  request.set_max_byte_count(kMiB);
  CursorTies ties;
  ties.AddRow(ViewRow(rows_[0]), 1);
  ToProto(ties, request.mutable_returned_ties());
  ToProto(ScanOrder().ComputeKey(ViewRow(rows_[0]), 1), request.mutable_after());
  RowPage page(request);
  page.OfferRow(ViewRow(rows_[0]), 1);
  page.OfferRow(ViewRow(rows_[1]), 2);
  EXPECT_EQ(page.SummarizeLastTies().count, 2);
  EXPECT_FALSE(page.HasForeignCursor());
  page.OfferRow(ViewRow(rows_[2]), uint64_t(-1));
  EXPECT_TRUE(page.HasForeignCursor());
}

}  // namespace
}  // namespace waybill
