// The work of a read is bounded by what it examines, not by what it returns.
#include <gtest/gtest.h>

#include "part/part_writer.h"
#include "query/accumulator.h"
#include "query/change_page.h"
#include "query/lookup.h"
#include "query/row_filter.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

VisiblePart MakePart(const Rows& rows, std::string_view erasure_rows) {
  std::vector<RowView> views;
  for (const std::string& row : rows) views.push_back(ViewRow(row));
  std::ranges::sort(views);
  const PartIdentity identity{7, FakeSnapshots::GetPartId(0), {}, PartFormat::MakeForTesting(2), 1};
  const std::vector<uint64_t> order_versions(views.size(), 1);
  ErasureRun::Builder builder;
  for (const RowView row : SplitRows(erasure_rows)) builder.AddRow({row});
  return {Part::OpenFromMemory(EncodePart(identity, views, order_versions)).value(),
          {},
          {std::make_shared<ErasureSet>(std::vector{builder.FinishRun()})}};
}

std::string RetractRows(std::span<const std::string> rows) {
  std::string retractions;
  for (const std::string& row : rows) retractions += MakeRetractionRows(row);
  return retractions;
}

StatusOr<proto::TimelineResponse> ReadFirstRow(const VisiblePart& part, ReadContext context) {
  ShipmentLookup lookup{.shipment_id = "a", .hash = HashShipmentId("a"), .parts = {part}};
  return ReadTimeline(lookup, 1, context);
}

Rows MakeTimeline(int64_t row_count) {
  Rows rows;
  for (int64_t time_us = 0; time_us < row_count; ++time_us)
    rows.push_back(MakeRow("a", time_us, ""));
  return rows;
}

TEST(ExaminedRowsTest, LookupChargesRetractedRows) {
  const Rows rows = MakeTimeline(10'000);
  const VisiblePart part = MakePart(rows, RetractRows(std::span(rows).first(rows.size() - 1)));
  EXPECT_TRUE(IsWouldBlock(ReadFirstRow(part, ReadContext::ForEventLoop()).status()));
  EXPECT_EQ(ReadFirstRow(part, ReadContext::ForWorker()).value().rows(), rows.back());
}

TEST(ExaminedRowsTest, LookupSkipsTheBlocksOfAnErasedRange) {
  const Rows rows = MakeTimeline(50'000);
  std::string erasure;
  AppendErasureRow({.shipment_id = "a", .time_range = {1, 49'998}}, erasure);
  Rows visible_rows;
  size_t erased_row_count = 0;
  const Status status =
      MakePart(rows, erasure)
          .ScanShipment(
              {"a", HashShipmentId("a")}, ReadMode::kBlocking,
              [&](RowView row) { return !visible_rows.emplace_back(row.GetBytes()).empty(); },
              [&](RowView) { return ++erased_row_count > 0; });
  ASSERT_EQ(status, OkStatus());
  EXPECT_EQ(visible_rows, (Rows{rows.front(), rows.back()}));
  EXPECT_LE(erased_row_count, 2 * kMaxBlockRows);
}

// 40 MiB of events, in shipment_count shipments.
Rows MakeLargeRows(size_t shipment_count) {
  Rows rows;
  for (size_t index = 0; index < 80; ++index) {
    rows.push_back(MakeRow(std::to_string(index % shipment_count), 1,
                           std::to_string(index) + std::string(512 * kKiB, 'x')));
  }
  std::ranges::sort(rows, {}, ViewRow);
  return rows;
}

TEST(ExaminedRowsTest, FeedPageEndsAmongErasedRows) {
  const Rows rows = MakeLargeRows(80);
  const ChangeScan scan{.rows = {.parts = {MakePart(rows, RetractRows(rows))}}};
  PartId failed_part;
  const ChangePage page = ReadChangePage(scan, failed_part).value();
  EXPECT_EQ(page.rows, "");
  EXPECT_TRUE(page.next_hash.has_value());
}

void ExpectSeveralPages(const RangeScan& scan, proto::ExportRequest request,
                        std::string_view expected_rows) {
  request.set_has_timeline_order(true);
  std::string rows;
  size_t page_count = 0;
  do {
    ReadContext context = ReadContext::ForWorker();
    const ExportPage page = ReadExportPage(scan, request, context).value();
    rows += page.rows;
    ++page_count;
    request.set_after_row(page.resume_row);
    request.clear_after_tie();
    if (page.resume_tie) *request.mutable_after_tie() = *page.resume_tie;
  } while (!request.after_row().empty());
  EXPECT_TRUE(rows == expected_rows);
  EXPECT_GT(page_count, 1);
}

TEST(ExaminedRowsTest, ExportPageEndsAmongErasedRows) {
  for (const size_t shipment_count : {1, 80}) {
    const Rows rows = MakeLargeRows(shipment_count);
    const std::string retractions = RetractRows(std::span(rows).first(rows.size() - 1));
    ExpectSeveralPages({.parts = {MakePart(rows, retractions)}}, {}, rows.back());
  }
}

TEST(ExaminedRowsTest, LimitedExportKeepsTheTiesThatFollowHiddenOnes) {
  Rows rows = MakeLargeRows(1);
  // The first of the small rows that sorts after 32 MiB of the others.
  std::string event_id = "0";
  while (ViewRow(MakeRow("0", 1, event_id)) < ViewRow(rows[64])) event_id += "0";
  rows.push_back(MakeRow("0", 1, event_id));
  proto::ExportRequest request;
  proto::ConditionList key_conditions;
  key_conditions.add_conditions()->set_field("event_id");
  key_conditions.mutable_conditions(0)->add_cells(event_id);
  request.mutable_options()->set_key_conditions(key_conditions.SerializeAsString());
  ExpectSeveralPages({.parts = {MakePart(rows, "")}}, request, rows.back());
}

// Parsing the long operand for each value would take minutes.
class LongOperandTest : public testing::TestWithParam<std::string_view> {
 protected:
  // The long operand is above the short one.
  LongOperandTest() {
    const std::string quote(GetParam());
    long_cell_ = quote + "7." + std::string(400'000, '0') + "1" + quote;
    if (!quote.empty()) long_cell_.insert(1, "x\\n");
    const std::string short_cell = quote.empty() ? "7" : R"("x")";
    members_ = R"("readings":[)" + long_cell_;
    for (int index = 0; index < 400'000; ++index) members_ += "," + short_cell;
    members_ += "]";
    columns_.AddRow({.extra_fields = members_});
  }

  std::string long_cell_;
  std::string members_;
  RowColumns columns_;
};

TEST_P(LongOperandTest, FilterParsesItsBoundOnce) {
  proto::Filter message;
  message.set_matching(proto::FIELD_MATCHING_VALUE_ORDER);
  proto::Condition& condition = *message.add_conditions();
  condition.set_field("readings");
  condition.mutable_lower()->set_cell(long_cell_);
  RowSelection rows = columns_.SelectAllRows();
  EXPECT_EQ(RowFilter::Create(message).value().FilterRows(columns_, rows), OkStatus());
  EXPECT_TRUE(rows.empty());
}

TEST_P(LongOperandTest, MaximumParsesItsExtremeOnce) {
  Accumulator accumulator = Accumulator::Create(ParseAggregateName("max:readings[]").value(),
                                                proto::FIELD_MATCHING_VALUE_ORDER)
                                .value();
  accumulator.SetGroupCount(1);
  ASSERT_EQ(accumulator.AddBatch(columns_, columns_.SelectAllRows(), std::vector<uint32_t>{0}),
            OkStatus());
  std::string json;
  ASSERT_EQ(accumulator.AppendJson(0, json), OkStatus());
  EXPECT_TRUE(json == long_cell_);
}

INSTANTIATE_TEST_SUITE_P(Quote, LongOperandTest, testing::Values("", "\""));

}  // namespace
}  // namespace waybill
