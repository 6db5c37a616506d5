#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/bench/load_driver.h"
#include "http/http_server.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

constexpr uint32_t kBatchSize = 10;
constexpr uint64_t kBatchCount = 200;

// Stores events, and shows each to reads without a token only after staleness.
class FakeNode {
 public:
  explicit FakeNode(Runtime& runtime)
      : clock_(runtime.clock), server_(runtime, std::bind_front(&FakeNode::HandleRequest, this)) {
    WAYBILL_CHECK(server_.Listen("node:80").ok());
  }

  Duration staleness{};
  bool should_honor_tokens = true;
  Status error;

 private:
  struct StoredEvent {
    Json event;
    TimePoint write_time;
  };

  Task<ServerResponse> HandleRequest(ServerRequest& request) {
    if (!error.ok()) co_return MakeErrorResponse(error);
    const Json body =
        request.method == "POST" ? StoreEvents(request.body) : FindEvents(request.target);
    co_return ServerResponse{.body = body.dump()};
  }

  Json StoreEvents(const std::string& body) {
    std::istringstream lines(body);
    for (std::string line; std::getline(lines, line);) {
      const Json event = Json::parse(line);
      timelines_[event["shipment_id"]].emplace(event["event_time"],
                                               StoredEvent{event, clock_.GetTime()});
    }
    return {{"inserted", kBatchSize}, {"duplicates", 0}, {"token", "t"}};
  }

  Json FindEvents(const std::string& target) {
    const size_t id_offset = std::string_view("/v1/shipments/").size();
    const std::string id = target.substr(id_offset, target.rfind('/') - id_offset);
    const bool is_fresh = should_honor_tokens && target.ends_with("?token=t");
    Json events = Json::array();
    for (const auto& [time, stored] : timelines_[id]) {
      if (is_fresh || stored.write_time + staleness <= clock_.GetTime()) {
        events.push_back(stored.event);
      }
    }
    return {{"events", events}};
  }

  Clock& clock_;
  std::map<std::string, std::map<std::string, StoredEvent>> timelines_;
  HttpServer server_;
};

// Four seconds of 50 batches and 200 lookups a second, from two drivers each.
class LoadDriverTest : public testing::Test {
 protected:
  void RunLoad(uint32_t max_in_flight_count = 1000) {
    const TimePoint start_time = runtime_.clock.GetTime();
    std::array<std::optional<Status>, 4> statuses;
    TaskScope drivers;
    for (uint32_t index = 0; index < statuses.size(); ++index) {
      const bool is_write = index < 2;
      const Schedule schedule{.kind = is_write ? Schedule::Kind::kWrite : Schedule::Kind::kLookup,
                              .end_number = is_write ? kBatchCount : 4 * kBatchCount,
                              .thread_index = index % 2,
                              .thread_count = 2,
                              .start_time = start_time,
                              .requests_per_second = is_write ? 50.0 : 200.0,
                              .max_in_flight_count = max_in_flight_count};
      drivers.Spawn(World::StoreResult(
          DriveLoad(runtime_, options_, schedule, workload_, is_write ? writes_ : lookups_),
          statuses[index]));
    }
    ASSERT_TRUE(world_.RunUntil([&] { return drivers.IsEmpty(); }));
    EXPECT_THAT(statuses, testing::Each(OkStatus()));
    elapsed_ = runtime_.clock.GetTime() - start_time;
    writes_.CloseSecond();
    lookups_.CloseSecond();
  }

  World world_;
  SimulatedProcess& node_process_ = world_.AddProcess("node");
  FakeNode node_{node_process_.GetRuntime()};
  SimulatedProcess& driver_process_ = world_.AddProcess("driver");
  Runtime& runtime_ = driver_process_.GetRuntime();
  BenchOptions options_{.endpoints = {"node:80"}};
  BenchWorkload workload_{{.first_time_us = kSimulatedEpochUs,
                           .events_per_second = 500,
                           .live_shipment_count = 100,
                           .late_percent = 2},
                          kBatchCount,
                          kBatchSize};
  RequestRecorder writes_;
  RequestRecorder lookups_;
  Duration elapsed_{};
};

TEST_F(LoadDriverTest, AcceptsReadsWithinTheStalenessBound) {
  node_.staleness = 990ms;
  RunLoad();
  EXPECT_THAT(workload_.errors.GetSamples(), testing::IsEmpty());
  EXPECT_EQ(workload_.ledger.GetAcknowledgedEventCount(), kBatchCount * kBatchSize);
  EXPECT_EQ(lookups_.GetSummary().success_count, 4 * kBatchCount);
  EXPECT_NEAR(double(elapsed_ / 1ms), 4000, 10);
}

TEST_F(LoadDriverTest, FindsReadsBeyondTheStalenessBound) {
  node_.staleness = 1100ms;
  RunLoad();
  EXPECT_GT(workload_.errors.GetCounts().missing, 0);
}

TEST_F(LoadDriverTest, FindsIgnoredTokens) {
  node_.staleness = 50ms;
  node_.should_honor_tokens = false;
  RunLoad();
  EXPECT_GT(workload_.errors.GetCounts().missing, 0);
}

TEST_F(LoadDriverTest, StallDelaysEveryRequestThatWasDueDuringIt) {
  driver_process_.PostEvent([this] { node_process_.Pause(); }, 1s);
  driver_process_.PostEvent([this] { node_process_.Resume(); }, 2500ms);
  RunLoad(/*max_in_flight_count=*/2);
  // Timing from the actual send would show two slow requests, which is less than 1%.
  const RequestSummary summary = lookups_.GetSummary();
  EXPECT_NEAR(summary.longest_wait_ms, 1500, 10);
  EXPECT_GT(summary.p99_ms, 1400);
  EXPECT_EQ(summary.failure_count, 0);
}

TEST_F(LoadDriverTest, RetriesArePartOfTheLatency) {
  node_.error = absl::UnavailableError("no quorum");
  driver_process_.PostEvent([this] { node_.error = OkStatus(); }, 700ms);
  RunLoad();
  const RequestSummary summary = writes_.GetSummary();
  EXPECT_GT(summary.retry_count, 0);
  EXPECT_EQ(summary.refusal_count, summary.retry_count);
  EXPECT_LT(summary.longest_refusal_ms, 100);
  EXPECT_GE(summary.longest_wait_ms, 700);
  EXPECT_EQ(summary.success_count, kBatchCount);
  EXPECT_EQ(workload_.errors.GetCounts().GetTotal(), 0);
}

TEST_F(LoadDriverTest, RunAgainstAFailingClusterEnds) {
  node_.error = absl::UnavailableError("no quorum");
  options_.request_timeout = 2s;
  RunLoad(/*max_in_flight_count=*/2);
  EXPECT_EQ(writes_.GetSummary().failure_count, kBatchCount);
  EXPECT_LE(elapsed_, 8s);
  EXPECT_THAT(workload_.errors.GetSamples(), testing::Contains(HasSubstr("no quorum")));
}

TEST_F(LoadDriverTest, ClosedLoopEndsAtTheFirstFailure) {
  node_.error = absl::InvalidArgumentError("bad event");
  const Status status = world_.RunTask(
      DriveLoad(runtime_, options_, {.end_number = kBatchCount}, workload_, writes_));
  EXPECT_EQ(status, node_.error);
  EXPECT_EQ(writes_.GetSummary().failure_count, 1);
}

TEST_F(LoadDriverTest, ScheduleWithAnEndTimePostponesRequests) {
  driver_process_.PostEvent([this] { node_process_.Pause(); }, 1s);
  driver_process_.PostEvent([this] { node_process_.Resume(); }, 2500ms);
  const TimePoint start_time = runtime_.clock.GetTime();
  const Schedule schedule{.end_number = kBatchCount,
                          .start_time = start_time,
                          .requests_per_second = 50,
                          .end_time = start_time + 3s};
  EXPECT_EQ(world_.RunTask(DriveLoad(runtime_, options_, schedule, workload_, writes_)),
            OkStatus());
  writes_.CloseSecond();
  const RequestSummary summary = writes_.GetSummary();
  EXPECT_EQ(summary.success_count, 150);
  EXPECT_NEAR(summary.longest_wait_ms, 1500, 30);
  EXPECT_LT(summary.p99_ms, 100);
}

TEST(RunBenchTest, RejectsInvalidOptions) {
  const auto get_error = [](const BenchOptions& options) {
    return RunBench(options).status().ToString();
  };
  EXPECT_THAT(get_error({}), HasSubstr("no endpoint"));
  EXPECT_THAT(get_error({.duration = 0s}), HasSubstr("duration"));
  EXPECT_THAT(get_error({.events_per_second = std::nan("")}), HasSubstr("events per second"));
  EXPECT_THAT(get_error({.batch_size = 0}), HasSubstr("batch size is 0"));
  EXPECT_THAT(get_error({.token_percent = 101}), HasSubstr("token percent is 101"));
}

TEST(BenchReportTest, ReportsWrongAnswersAndEscapesSamples) {
  const BenchResult result{.writes = {.longest_wait_ms = 12.5},
                           .wrong_answers = {.missing = 2},
                           .error_samples = {"cut \xc3 \x1b[2J"}};
  const Json json = Json::parse(FormatBenchJson(result));
  EXPECT_EQ(json["successful"], false);
  EXPECT_EQ(json["wrong_answers"]["total"], 2);
  EXPECT_EQ(json["writes"]["longest_wait_ms"], 12.5);
  EXPECT_TRUE(json["verified_events"].is_null());
  EXPECT_THAT(FormatBenchSummary(result), HasSubstr("2 wrong answers"));
  EXPECT_THAT(FormatBenchSummary(result), testing::Not(HasSubstr("\x1b")));
}

}  // namespace
}  // namespace waybill
