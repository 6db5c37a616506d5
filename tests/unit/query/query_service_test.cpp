#include "query/query_service.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "manifest/proto_conversion.h"
#include "query/local_lookups.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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

// Every lookup needs the disk, for twice disk_delay.
class ColdLookupTest : public QueryServiceTest {
 protected:
  ColdLookupTest() {
    process_.GetDisk().GetOptions().would_block_probability = 1;
    SetDiskDelay(40ms);
    for (int64_t day = 0; day < 37; ++day) {
      snapshots_.AddPart({MakeRow("a", day, "x")}, {.is_file = true});
    }
  }

  void SetDiskDelay(Duration delay) { process_.GetWorkerOptions().disk_delay = {delay, delay}; }

  Task<> RunLookup() {
    const TimePoint start_time = runtime_.clock.GetTime();
    const auto response = co_await service_.HandleTimeline(MakeTimelineRequest("a"));
    if (response.ok()) {
      EXPECT_EQ(CopyRows(response->rows()), snapshots_.GetExpectedTimeline("a"));
      ++answer_count_;
    } else {
      EXPECT_EQ(response.status().code(), StatusCode::kResourceExhausted);
      refusal_delays_.push_back(runtime_.clock.GetTime() - start_time);
    }
  }

  void OfferLookups(int rate, int second_count) {
    TaskScope lookups;
    for (int count = 0; count < rate * second_count; ++count) {
      lookups.Spawn(RunLookup());
      world_.RunFor(Duration(1s) / rate);
    }
    EXPECT_TRUE(world_.RunUntil([&] { return lookups.IsEmpty(); }));
  }

  size_t answer_count_ = 0;
  std::vector<Duration> refusal_delays_;
};

TEST_F(ColdLookupTest, AllAreAnsweredBelowTheCapacity) {
  OfferLookups(90, 5);
  EXPECT_THAT(refusal_delays_, IsEmpty());
}

TEST_F(ColdLookupTest, OverloadKeepsTheFullRateAndRefusesTheRestAtOnce) {
  OfferLookups(300, 10);
  EXPECT_GT(answer_count_, 980);
  EXPECT_EQ(job_lanes_.size(), answer_count_);
  EXPECT_THAT(refusal_delays_, testing::Each(testing::Lt(1ms)));
}

TEST_F(ColdLookupTest, StalledDiskOccupiesOnlyTheSlotsAndExpiredJobsReadNothing) {
  SetDiskDelay(kLookupTimeout);
  OfferLookups(100, 1);
  EXPECT_EQ(answer_count_, 0);
  EXPECT_EQ(job_lanes_.size(), QueryService::kLookupSlotCount);
  EXPECT_THAT(snapshots_.failed_parts, IsEmpty());
}

TEST_F(ColdLookupTest, LocalCallTimesOutAndItsHandlerKeepsItsSlot) {
  LocalLookups lookups(runtime_.clock, service_);
  SetDiskDelay(1h);
  for (size_t count = 0; count < 2 * QueryService::kLookupSlotCount; ++count) {
    const auto response = world_.RunTask(lookups.CallTimeline(MakeTimelineRequest("a"), 1ms));
    EXPECT_EQ(response.status().code(), StatusCode::kDeadlineExceeded);
  }
  EXPECT_EQ(job_lanes_.size(), QueryService::kLookupSlotCount);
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
       {std::string("text"), MakeRow("a", 1, "") + MakeRow("a", 2, "")}) {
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
