#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "query/group_table.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

// Random parts, with many equal times and partly hidden hash ranges.
class QueryModelTest : public QueryServiceTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kTimeCount = 40;

  QueryModelTest() {
    process_.GetDisk().GetOptions().would_block_probability = 0.2;
    for (int index = 0; index < 20; ++index) shipment_ids_.push_back(fmt::format("S{}", index));
    int event_count = 0;
    for (size_t part_count = 1 + random_() % 40; part_count > 0; --part_count) {
      const TimeRange times = DrawTimeRange();
      Rows rows(1 + random_() % 300);
      for (std::string& row : rows) {
        // The last shipment has no rows.
        row = MakeRow(shipment_ids_[random_() % (shipment_ids_.size() - 1)],
                      times.first + int64_t(random_() % (times.last - times.first + 1)),
                      std::to_string(event_count++));
      }
      snapshots_.AddPart(rows, {DrawHashRange(), DrawHashRange(), random_() % 2 == 0});
    }
  }

  HashRange DrawHashRange() {
    if (random_() % 2 == 0) return {};
    const uint64_t first = random_() / 2;
    return {first, first + random_() / 2};
  }
  TimeRange DrawTimeRange() {
    const auto first = int64_t(random_() % kTimeCount);
    return {first, first + int64_t(random_() % kTimeCount)};
  }

  std::mt19937_64 random_{uint64_t(GetParam())};
  std::vector<std::string> shipment_ids_;
};

TEST_P(QueryModelTest, TimelinePagesMatchTheModel) {
  for (const std::string& shipment_id : shipment_ids_) {
    auto request = MakeTimelineRequest(shipment_id, random_() % 4 == 0 ? 1000 : 1 + random_() % 20);
    request.set_is_descending(random_() % 2 == 0);
    TimeRange times;
    if (random_() % 2 == 0) {
      times = DrawTimeRange();
      ToProto(times, request.mutable_options()->mutable_time_range());
    }
    Rows expected = snapshots_.GetExpectedTimeline(shipment_id, times);
    if (request.is_descending()) std::ranges::reverse(expected);
    ASSERT_EQ(ReadWholeTimeline(request), expected) << request.ShortDebugString();
  }
}

TEST_P(QueryModelTest, LatestMatchesTheModel) {
  for (int64_t last_time = -1; last_time < 2 * kTimeCount; last_time += 9) {
    const TimeRange times{.last = last_time};
    Rows expected;
    for (const std::string& shipment_id : shipment_ids_) {
      const Rows timeline = snapshots_.GetExpectedTimeline(shipment_id, times);
      if (!timeline.empty()) expected.push_back(timeline.back());
    }
    auto request = MakeLatestRequest(shipment_ids_);
    ToProto(times, request.mutable_options()->mutable_time_range());
    ASSERT_EQ(ReadAllLatest(request), expected);
  }
}

TEST_P(QueryModelTest, CountAndExportMatchTheModel) {
  for (int round = 0; round < 6; ++round) {
    const HashRange hashes = DrawHashRange();
    const TimeRange times = round % 2 == 0 ? TimeRange{} : DrawTimeRange();
    const Rows expected = snapshots_.GetExpectedRows(hashes, times);
    const auto count = world_.RunTask(service_.HandleAggregate(MakeCountRequest(hashes, times)));
    GroupTable table = GroupTable::Create(MakeCountRequest().grouping()).value();
    ASSERT_EQ(table.MergeGroups(count.value().groups()), OkStatus());
    EXPECT_THAT(table.RenderJson().value(), HasSubstr(fmt::format(":{}}}", expected.size())));
    EXPECT_THAT(std::exchange(job_lanes_, {}), testing::Each(Lane::kBackground));

    auto request = MakeScanRequest<proto::ExportRequest>(hashes, times);
    ASSERT_EQ(ReadWholeExport(request), expected);
    EXPECT_THAT(std::exchange(job_lanes_, {}), testing::Each(Lane::kBackground));
    if (expected.empty()) continue;
    const auto cursor = expected.begin() + ptrdiff_t(random_() % expected.size());
    request.set_after_row(*cursor);
    ASSERT_EQ(ReadWholeExport(request), Rows(cursor + 1, expected.end()));
    EXPECT_THAT(std::exchange(job_lanes_, {}), testing::Each(Lane::kBackground));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueryModelTest, testing::Range(0, 30));

}  // namespace
}  // namespace waybill
