#include "query/query_service.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "manifest/proto_conversion.h"
#include "query/group_table.h"
#include "simulation/world/world.h"
#include "support/fake_snapshots.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string MakeRow(std::string_view shipment_id, int64_t time_us, std::string_view event_id) {
  RowFields fields{.shipment_id = shipment_id,
                   .time_us = time_us,
                   .presence_mask = GetStringFieldBit(0),
                   .strings = {event_id}};
  std::string row;
  AppendRow(fields, row);
  return row;
}

Rows CopyRows(std::string_view bytes) {
  Rows rows;
  for (const RowView row : SplitRows(bytes)) rows.emplace_back(row.GetBytes());
  return rows;
}

class QueryServiceTest : public testing::Test, private WorkerPool {
 protected:
  static proto::TimelineRequest MakeTimelineRequest(std::string_view shipment_id,
                                                    uint32_t limit = 1000) {
    proto::TimelineRequest request;
    request.set_shipment_id(std::string(shipment_id));
    request.set_limit(limit);
    return request;
  }

  static proto::LatestRequest MakeLatestRequest(const std::vector<std::string>& shipment_ids) {
    proto::LatestRequest request;
    request.mutable_shipment_ids()->Add(shipment_ids.begin(), shipment_ids.end());
    return request;
  }

  template <typename Request>
  static Request MakeScanRequest(HashRange hash_range = {}, TimeRange time_range = {}) {
    Request request;
    ToProto(hash_range, request.mutable_hash_range());
    ToProto(time_range, request.mutable_options()->mutable_time_range());
    return request;
  }

  static proto::AggregateRequest MakeCountRequest(HashRange hash_range = {},
                                                  TimeRange time_range = {}) {
    auto request = MakeScanRequest<proto::AggregateRequest>(hash_range, time_range);
    request.mutable_control()->set_timeout_ms(10'000);
    request.mutable_grouping()->add_aggregates();
    return request;
  }

  static proto::ScanRequest MakePageRequest() {
    auto request = MakeScanRequest<proto::ScanRequest>();
    request.mutable_control()->set_timeout_ms(10'000);
    request.set_max_row_count(10);
    return request;
  }

  // Each follows the continuations to the end, and records the size of each page.

  Rows ReadWholeTimeline(proto::TimelineRequest request) {
    Rows rows;
    for (;;) {
      const auto response = world_.RunTask(service_.HandleTimeline(request)).value();
      const size_t row_count = AddPage(response.rows(), rows);
      EXPECT_LE(row_count, request.limit());
      EXPECT_TRUE(row_count > 0 || !request.has_after()) << "has_more preceded an empty page";
      if (!response.has_more()) return rows;
      const RowView last_row = ViewRow(rows.back());
      request.mutable_after()->set_time_us(last_row.GetTime());
      request.mutable_after()->set_tie_breaker_high(last_row.ComputeTieBreaker().high);
      request.mutable_after()->set_tie_breaker_low(last_row.ComputeTieBreaker().low);
    }
  }

  Rows ReadAllLatest(proto::LatestRequest request) {
    Rows rows;
    while (request.shipment_ids_size() > 0) {
      const auto response = world_.RunTask(service_.HandleLatest(request)).value();
      AddPage(response.rows(), rows);
      WAYBILL_CHECK(response.answered_count() > 0);
      request.mutable_shipment_ids()->DeleteSubrange(0, int(response.answered_count()));
    }
    return rows;
  }

  Rows ReadWholeExport(proto::ExportRequest request) {
    Rows rows;
    for (;;) {
      const auto response = world_.RunTask(service_.HandleExport(request)).value();
      AddPage(response.rows(), rows);
      if (!response.has_next()) return rows;
      request = response.next();
    }
  }

  // Runs each of the five read procedures once.
  std::vector<Status> RunEachProcedure(const proto::ReadOptions& options = {}) {
    const auto add_options = [&](auto request) {
      *request.mutable_options() = options;
      return request;
    };
    return {
        world_.RunTask(service_.HandleTimeline(add_options(MakeTimelineRequest("a")))).status(),
        world_.RunTask(service_.HandleLatest(add_options(MakeLatestRequest({"a"})))).status(),
        world_.RunTask(service_.HandleAggregate(add_options(MakeCountRequest()))).status(),
        world_.RunTask(service_.HandleScan(add_options(MakePageRequest()))).status(),
        world_.RunTask(service_.HandleExport(add_options(MakeScanRequest<proto::ExportRequest>())))
            .status()};
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Runtime& base_ = process_.GetRuntime();
  Runtime runtime_{base_.clock, base_.network, base_.file_system, *this, base_.random};
  FakeSnapshots snapshots_{process_.GetDisk()};
  QueryService service_{runtime_, snapshots_};
  std::vector<Lane> job_lanes_;
  std::vector<size_t> page_sizes_;

 private:
  void SubmitJob(Lane lane, Callback work, Callback on_done) override {
    job_lanes_.push_back(lane);
    base_.workers.SubmitJob(lane, std::move(work), std::move(on_done));
  }

  size_t AddPage(std::string_view page, Rows& rows) {
    page_sizes_.push_back(page.size());
    const Rows page_rows = CopyRows(page);
    rows.insert(rows.end(), page_rows.begin(), page_rows.end());
    return page_rows.size();
  }
};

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
    EXPECT_THAT(std::exchange(job_lanes_, {}), testing::Each(Lane::kQuery));

    auto request = MakeScanRequest<proto::ExportRequest>(hashes, times);
    ASSERT_EQ(ReadWholeExport(request), expected);
    EXPECT_THAT(std::exchange(job_lanes_, {}), testing::Each(Lane::kScan));
    if (expected.empty()) continue;
    const auto cursor = expected.begin() + ptrdiff_t(random_() % expected.size());
    request.set_after_row(*cursor);
    ASSERT_EQ(ReadWholeExport(request), Rows(cursor + 1, expected.end()));
    EXPECT_THAT(std::exchange(job_lanes_, {}), testing::Each(Lane::kScan));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueryModelTest, testing::Range(0, 30));

TEST_F(QueryServiceTest, SmallCachedLookupStaysOnTheEventLoop) {
  snapshots_.AddPart({MakeRow("a", 1, "x"), MakeRow("a", 2, "y")});
  EXPECT_EQ(ReadWholeTimeline(MakeTimelineRequest("a")).size(), 2);
  EXPECT_THAT(ReadAllLatest(MakeLatestRequest({"a"})), ElementsAre(MakeRow("a", 2, "y")));
  EXPECT_THAT(job_lanes_, IsEmpty());
}

TEST_F(QueryServiceTest, LookupThatWouldBlockMovesToTheReadLane) {
  process_.GetDisk().GetOptions().would_block_probability = 1;
  snapshots_.AddPart({MakeRow("a", 1, "x")});
  snapshots_.AddPart({MakeRow("a", 2, "y")}, {.is_file = true});
  EXPECT_EQ(ReadWholeTimeline(MakeTimelineRequest("a")), snapshots_.GetExpectedTimeline("a"));
  EXPECT_THAT(job_lanes_, ElementsAre(Lane::kRead));
  EXPECT_THAT(snapshots_.failed_parts, IsEmpty());
}

// Each shipment is alone in its hash slice, which has kMinColdPartCount unread files.
class ColdLookupTest : public QueryServiceTest {
 protected:
  ColdLookupTest() {
    for (const std::string_view shipment_id : {"a", "b", "c"}) {
      const HashRange slice{HashShipmentId(shipment_id), HashShipmentId(shipment_id)};
      for (int64_t day = 0; day < int64_t{ColdLookupLimiter::kMinColdPartCount}; ++day) {
        snapshots_.AddPart({MakeRow(shipment_id, day, "x")},
                           {.hash_range = slice, .is_file = true});
      }
    }
  }

  StatusOr<proto::TimelineResponse> ReadDeclinably(std::string_view shipment_id) {
    proto::TimelineRequest request = MakeTimelineRequest(shipment_id);
    request.mutable_options()->set_can_decline(true);
    return world_.RunTask(service_.HandleTimeline(request));
  }
};

TEST_F(ColdLookupTest, IsDeclinedUntilTheWarmUpHasFilledTheCaches) {
  process_.GetDisk().GetOptions().would_block_probability = 0;
  EXPECT_EQ(ReadDeclinably("a").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(ReadDeclinably("b").status().code(), StatusCode::kUnavailable);
  EXPECT_THAT(job_lanes_, ElementsAre(Lane::kRead));

  world_.RunFor(1s);
  EXPECT_EQ(CopyRows(ReadDeclinably("a").value().rows()), snapshots_.GetExpectedTimeline("a"));
  EXPECT_THAT(job_lanes_, ElementsAre(Lane::kRead));
}

TEST_F(ColdLookupTest, IsAnsweredIfTheCallerHasNoOtherReplica) {
  EXPECT_EQ(ReadWholeTimeline(MakeTimelineRequest("c")), snapshots_.GetExpectedTimeline("c"));
}

TEST(ColdLookupLimiterTest, AdmitsLookupsOnlyAfterAFastOne) {
  ColdLookupLimiter limiter;
  const TimePoint start_time;
  EXPECT_TRUE(limiter.ShouldDecline());
  limiter.RecordStart();
  EXPECT_FALSE(limiter.CanStartWarmUp(start_time));
  limiter.RecordEnd(start_time, start_time + 100ms);
  EXPECT_TRUE(limiter.ShouldDecline());
  EXPECT_FALSE(limiter.CanStartWarmUp(start_time + 399ms));
  EXPECT_TRUE(limiter.CanStartWarmUp(start_time + 400ms));

  limiter.RecordStart();
  limiter.RecordEnd(start_time + 400ms, start_time + 401ms);
  for (size_t count = 0; count < ColdLookupLimiter::kMaxRunningCount; ++count) {
    EXPECT_FALSE(limiter.ShouldDecline());
    limiter.RecordStart();
  }
  EXPECT_TRUE(limiter.ShouldDecline());
}

TEST_F(QueryServiceTest, WorkOnALongTimelineDependsOnTheLimit) {
  for (int part = 9; part >= 0; --part) {
    Rows rows;
    for (int index = 0; index < 3000; ++index)
      rows.push_back(MakeRow("a", part * 3000 + index, ""));
    snapshots_.AddPart(rows);
  }
  // A lookup that examines more than about 1,000 rows leaves the event loop.
  auto request = MakeTimelineRequest("a", 200);
  request.mutable_after()->set_time_us(10'000);
  for (const bool is_descending : {false, true}) {
    request.set_is_descending(is_descending);
    EXPECT_EQ(CopyRows(world_.RunTask(service_.HandleTimeline(request)).value().rows()).size(),
              200);
  }
  EXPECT_THAT(job_lanes_, IsEmpty());

  EXPECT_EQ(ReadWholeTimeline(MakeTimelineRequest("a", UINT32_MAX)),
            snapshots_.GetExpectedTimeline("a"));
  EXPECT_THAT(job_lanes_, ElementsAre(Lane::kRead));
}

TEST_F(QueryServiceTest, PagesThroughThousandsOfEqualTimes) {
  for (int part = 0; part < 4; ++part) {
    Rows rows;
    for (int index = 0; index < 2000; ++index) {
      rows.push_back(MakeRow("a", 5, std::to_string(part * 2000 + index)));
    }
    snapshots_.AddPart(rows);
  }
  EXPECT_EQ(ReadWholeTimeline(MakeTimelineRequest("a", 500)), snapshots_.GetExpectedTimeline("a"));
  EXPECT_EQ(page_sizes_.size(), 16);
}

TEST_F(QueryServiceTest, SizeLimitCutsATimelineWithoutGaps) {
  // A small row that follows an excluded large one must be excluded too.
  for (int part = 0; part < 3; ++part) {
    Rows rows;
    for (int index = 0; index < 12; ++index) {
      rows.push_back(MakeRow("a", index * 3 + part, std::string(part == 2 ? 1 : 900 * kKiB, 'x')));
    }
    snapshots_.AddPart(rows);
  }
  EXPECT_TRUE(ReadWholeTimeline(MakeTimelineRequest("a")) == snapshots_.GetExpectedTimeline("a"));
  EXPECT_THAT(page_sizes_, testing::Each(testing::Le(kMaxLookupResponseBytes)));
  EXPECT_EQ(page_sizes_.size(), 6);
}

TEST_F(QueryServiceTest, SizeLimitCutsLatest) {
  std::vector<std::string> shipment_ids;
  Rows rows;
  for (int index = 0; index < 10; ++index) {
    shipment_ids.push_back(std::to_string(index));
    rows.push_back(MakeRow(shipment_ids.back(), 1, std::string(900 * kKiB, 'x')));
  }
  snapshots_.AddPart(rows);
  EXPECT_TRUE(ReadAllLatest(MakeLatestRequest(shipment_ids)) == rows);
  EXPECT_EQ(page_sizes_.size(), 3);
}

TEST_F(QueryServiceTest, LatestAnswersInPartWhenItPinsManyParts) {
  std::vector<std::string> shipment_ids(1000);
  for (size_t index = 0; index < shipment_ids.size(); ++index) {
    shipment_ids[index] = std::to_string(index);
  }
  Rows rows;
  for (int time_us = 0; time_us < 10; ++time_us) {
    rows.clear();
    for (const std::string& id : shipment_ids) rows.push_back(MakeRow(id, time_us, ""));
    snapshots_.AddPart(rows);
  }
  EXPECT_EQ(ReadAllLatest(MakeLatestRequest(shipment_ids)), rows);
  EXPECT_GT(page_sizes_.size(), 1);
}

TEST_F(QueryServiceTest, ExportPagesAreAboutOneMebibyte) {
  Rows rows;
  for (int index = 0; index < 5000; ++index) {
    rows.push_back(MakeRow(std::to_string(index % 3), index, std::string(1000, 'x')));
  }
  snapshots_.AddPart(rows);
  EXPECT_TRUE(ReadWholeExport(MakeScanRequest<proto::ExportRequest>()) ==
              snapshots_.GetExpectedRows({}, {}));
  EXPECT_EQ(page_sizes_.size(), 5);
  EXPECT_THAT(page_sizes_, testing::Each(testing::Le(kExportPageBytes + rows[0].size())));
}

TEST_F(QueryServiceTest, SelectiveExportBoundsTheWorkOfAPage) {
  Rows rows;
  for (int index = 0; index < 40; ++index) {
    rows.push_back(MakeRow("a", index, std::string(900 * kKiB, 'x')));
  }
  snapshots_.AddPart(rows);
  EXPECT_TRUE(ReadWholeExport(MakeScanRequest<proto::ExportRequest>({}, {39, 39})) ==
              Rows{rows.back()});
  EXPECT_THAT(page_sizes_, ElementsAre(0, 0, rows.back().size()));
}

TEST_F(QueryServiceTest, ExportPinsOneHashSliceAtATime) {
  constexpr int kDayCount = 5;
  constexpr int kSliceShift = 57;
  for (int day = 0; day < kDayCount; ++day) {
    Rows rows;
    for (int index = 0; index < 2000; ++index)
      rows.push_back(MakeRow(std::to_string(index), day, ""));
    for (uint64_t slice = 0; slice < 128; ++slice) {
      snapshots_.AddPart(rows, {{slice << kSliceShift, ((slice + 1) << kSliceShift) - 1}});
    }
  }
  EXPECT_EQ(ReadWholeExport(MakeScanRequest<proto::ExportRequest>()),
            snapshots_.GetExpectedRows({}, {}));
  EXPECT_EQ(snapshots_.max_selected_count, kDayCount);
}

TEST(NarrowWindowTest, KeepsFewOfThePartsThatBeginLater) {
  RangeScan scan{.hash_range = {100, 1'000'000}, .parts = {{nullptr, {}}}};
  for (uint64_t slice = 1000; slice > 0; --slice) {
    scan.parts.push_back({nullptr, {slice * 1000, slice * 1000 + 999}});
  }
  NarrowWindow(scan);
  EXPECT_EQ(scan.hash_range, (HashRange{100, 16'999}));
  EXPECT_EQ(scan.parts.size(), 17);
}

TEST_F(QueryServiceTest, ReadErrorIsReportedAndRetryable) {
  snapshots_.AddPart({MakeRow("a", 1, "x")});
  snapshots_.AddPart({MakeRow("a", 2, "y"), MakeRow("a", 9, "z")}, {.is_file = true});
  const std::string path = FakeSnapshots::GetPath(1);
  for (size_t offset = process_.GetDisk().TakeSnapshot().files.at(path).size(); offset > 0;) {
    process_.GetDisk().CorruptByte(path, --offset);
  }
  // The time range cuts the part, so that a count has to read it.
  proto::ReadOptions options;
  ToProto(TimeRange{0, 5}, options.mutable_time_range());
  for (const Status& status : RunEachProcedure(options)) {
    EXPECT_EQ(status.code(), StatusCode::kUnavailable) << status;
  }
  EXPECT_EQ(snapshots_.failed_parts, std::vector(5, FakeSnapshots::GetPartId(1)));
}

TEST_F(QueryServiceTest, EveryProcedureRequiresAFreshAndCompleteSnapshot) {
  proto::ReadOptions options;
  options.set_token_index(42);
  snapshots_.freshness_status = absl::UnavailableError("stale");
  EXPECT_THAT(RunEachProcedure(options), testing::Each(snapshots_.freshness_status));
  EXPECT_THAT(snapshots_.token_indexes, ElementsAre(42, 42, 42, 42, 42));

  snapshots_.freshness_status = OkStatus();
  snapshots_.selection_status = absl::UnavailableError("missing part");
  EXPECT_THAT(RunEachProcedure(), testing::Each(snapshots_.selection_status));
}

TEST_F(QueryServiceTest, RefusesJobsBeyondTheLimitAndRecovers) {
  process_.GetDisk().GetOptions().would_block_probability = 1;
  snapshots_.AddPart({MakeRow("a", 1, "x")}, {.is_file = true});
  const auto check_limit = [&]<typename Response>(size_t limit, auto start_request, Response) {
    std::vector<std::optional<StatusOr<Response>>> results(limit + 1);
    TaskScope scope;
    for (auto& result : results) scope.Spawn(World::StoreResult(start_request(), result));
    ASSERT_TRUE(world_.RunUntil([&] { return scope.IsEmpty(); }));
    EXPECT_EQ(results.back()->status().code(), StatusCode::kResourceExhausted);
    EXPECT_EQ(std::ranges::count_if(results, [](auto& result) { return result->ok(); }), limit);
    EXPECT_TRUE(world_.RunTask(start_request()).ok());
  };
  check_limit(
      QueryService::kMaxLookupJobCount,
      [&] { return service_.HandleTimeline(MakeTimelineRequest("a")); }, proto::TimelineResponse());
  check_limit(
      QueryService::kMaxScanJobCount,
      [&] { return service_.HandleExport(MakeScanRequest<proto::ExportRequest>()); },
      proto::ExportResponse());
  check_limit(
      kMaxRunningQueryCount, [&] { return service_.HandleAggregate(MakeCountRequest()); },
      proto::AggregateResponse());
}

TEST_F(QueryServiceTest, QueryStopsAtItsDeadlineWithoutACancellation) {
  auto request = MakeCountRequest();
  request.mutable_control()->set_timeout_ms(0);
  EXPECT_EQ(world_.RunTask(service_.HandleAggregate(request)).status().code(),
            StatusCode::kDeadlineExceeded);
  EXPECT_THAT(job_lanes_, IsEmpty());
}

TEST_F(QueryServiceTest, RejectsInvalidRequests) {
  const auto expect_error = [&](auto task, StatusCode code, const char* cause) {
    const Status status = world_.RunTask(std::move(task)).status();
    EXPECT_EQ(status.code(), code) << cause;
    EXPECT_THAT(std::string(status.message()), HasSubstr(cause));
  };
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  expect_error(service_.HandleTimeline(MakeTimelineRequest("")), kInvalid, "shipment_id");
  expect_error(service_.HandleTimeline(MakeTimelineRequest("a", 0)), kInvalid, "limit");
  expect_error(service_.HandleLatest(MakeLatestRequest({"a", std::string(257, 'x')})), kInvalid,
               "257 bytes");
  expect_error(service_.HandleLatest(MakeLatestRequest(std::vector<std::string>(1001, "a"))),
               StatusCode::kOutOfRange, "1001");
  expect_error(service_.HandleAggregate({}), kInvalid, "hash_range");
  expect_error(service_.HandleScan({}), kInvalid, "0 rows");
  auto short_number = MakeCountRequest();
  short_number.mutable_filter()->add_conditions()->set_field("weight_kg");
  short_number.mutable_filter()->mutable_conditions(0)->add_cells("1");
  expect_error(service_.HandleAggregate(short_number), kInvalid, "1 bytes");
  expect_error(service_.HandleExport(MakeScanRequest<proto::ExportRequest>({2, 1})), kInvalid,
               "hash_range");
  for (const std::string& after_row :
       {std::string("junk"), MakeRow("a", 1, "") + MakeRow("a", 2, "")}) {
    auto request = MakeScanRequest<proto::ExportRequest>();
    request.set_after_row(after_row);
    expect_error(service_.HandleExport(request), kInvalid, "after_row");
  }

  proto::ReadOptions options;
  options.set_consistency(proto::Consistency(9));
  for (const Status& status : RunEachProcedure(options)) EXPECT_EQ(status.code(), kInvalid);
}

}  // namespace
}  // namespace waybill
