#include <gmock/gmock.h>

#include "coordinator/traffic_tracker.h"
#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

double GetUpperBoundMs(size_t index) {
  return double(LatencyHistogram::kUpperBounds[index] / 1us) / 1000;
}

// 100 lookups and 1,000 events a second.
proto::TrafficReport MakeReport(uint64_t sequence_number, Duration interval, int bucket_index = 4) {
  proto::TrafficReport report;
  report.set_sequence_number(sequence_number);
  report.set_interval_us(interval / 1us);
  report.set_inserted_event_count(interval / 1ms);
  auto& bucket_counts = *report.mutable_lookups()->mutable_latency_bucket_counts();
  bucket_counts.Resize(bucket_index, 0);
  bucket_counts.Add(interval / 10ms);
  return report;
}

class TrafficTrackerTest : public testing::Test {
 protected:
  void RecordReport(NodeId node_id, const proto::TrafficReport& report, LogIndex incarnation = 1) {
    proto::Incarnation sender;
    sender.set_node_id(node_id);
    sender.set_incarnation(incarnation);
    tracker_.RecordReport(sender, report, run_start_time_);
  }

  // Calls record_reports with the sequence number after each interval.
  template <typename RecordReports>
  void RunIntervals(int count, Duration interval, RecordReports record_reports) {
    for (int index = 0; index < count; ++index) {
      world_.RunFor(interval);
      record_reports(++sequence_number_);
    }
  }

  void RunOneNode(int count, Duration interval = 1s, LogIndex incarnation = 1) {
    RunIntervals(count, interval, [&](uint64_t number) {
      RecordReport(1, MakeReport(number, interval), incarnation);
    });
  }

  proto::ClusterStatusResponse GetStatus(uint32_t history_seconds = 300) const {
    proto::ClusterStatusResponse status;
    tracker_.FillClusterStatus(history_seconds, status);
    return status;
  }

  void ExpectSteadyHistory(double events_per_second) const {
    ASSERT_GT(tracker_.GetHistory().size(), 2);
    for (const proto::TrafficSample& sample : tracker_.GetHistory()) {
      EXPECT_NEAR(sample.events_per_second(), events_per_second, 1);
    }
  }

  World world_{1};
  Clock& clock_ = world_.AddProcess("coordinator").GetRuntime().clock;
  TimePoint run_start_time_ = clock_.GetTime();
  TrafficTracker tracker_{clock_};
  uint64_t sequence_number_ = 0;
};

TEST_F(TrafficTrackerTest, RateDoesNotDependOnThePhaseOfTheReports) {
  RunOneNode(30, 1200ms);
  ExpectSteadyHistory(1000);
  const proto::TrafficSample traffic = GetStatus().traffic();
  EXPECT_NEAR(traffic.lookups().requests_per_second(), 100, 0.1);
  EXPECT_EQ(traffic.writes().requests_per_second(), 0);
  EXPECT_EQ(traffic.writes().p99_ms(), 0);
}

TEST_F(TrafficTrackerTest, PercentilesComeFromTheSumOfTheHistograms) {
  RunIntervals(20, 1s, [&](uint64_t number) {
    for (NodeId id = 1; id <= 10; ++id) RecordReport(id, MakeReport(number, 1s, id == 10 ? 14 : 4));
  });
  const proto::RequestFigures lookups = GetStatus().traffic().lookups();
  EXPECT_NEAR(lookups.requests_per_second(), 1000, 1);
  EXPECT_NEAR(lookups.p50_ms(), std::lerp(GetUpperBoundMs(3), GetUpperBoundMs(4), 5.0 / 9), 0.001);
  EXPECT_NEAR(lookups.p99_ms(), std::lerp(GetUpperBoundMs(13), GetUpperBoundMs(14), 0.9), 0.01);
}

TEST_F(TrafficTrackerTest, LatencyAboveTheLastBoundGivesThatBound) {
  constexpr int kBoundCount = LatencyHistogram::kUpperBounds.size();
  RunIntervals(10, 1s, [&](uint64_t number) {
    RecordReport(1, MakeReport(number, 1s, kBoundCount));
    RecordReport(2, MakeReport(number, 1s, 1000));  // It names no bucket.
  });
  EXPECT_EQ(GetStatus().traffic().lookups().p50_ms(), GetUpperBoundMs(kBoundCount - 1));
  EXPECT_NEAR(GetStatus().traffic().lookups().requests_per_second(), 100, 0.1);
}

TEST_F(TrafficTrackerTest, RepeatedReportsCountOnce) {
  RunIntervals(10, 1s, [&](uint64_t number) {
    for (const uint64_t copy : {number, number, number - 1}) RecordReport(1, MakeReport(copy, 1s));
  });
  ExpectSteadyHistory(1000);
}

TEST_F(TrafficTrackerTest, RestartedNodeCountsFromItsFirstReport) {
  RunOneNode(10);
  sequence_number_ = 0;
  RunOneNode(10, 1s, 2);
  ExpectSteadyHistory(1000);
  EXPECT_GE(tracker_.GetHistory().size(), 9);
}

TEST_F(TrafficTrackerTest, NewRunDropsWhatPrecedesIt) {
  RunOneNode(9);
  world_.RunFor(20s);
  EXPECT_FALSE(GetStatus().has_traffic());
  run_start_time_ = clock_.GetTime() + 700ms;
  RunOneNode(10);
  ExpectSteadyHistory(1000);
  EXPECT_NEAR(GetStatus().traffic().events_per_second(), 1000, 1);
}

TEST_F(TrafficTrackerTest, LateReportKeepsItsCounts) {
  RunOneNode(10);
  RecordReport(2, MakeReport(1, 8s));
  RunOneNode(12);
  double event_count = 0;
  for (const auto& sample : tracker_.GetHistory())
    event_count += 2 * (sample.events_per_second() - 1000);
  EXPECT_NEAR(event_count, 8000, 10);
}

TEST_F(TrafficTrackerTest, HistoryIsBoundedAndSentOnRequest) {
  RunOneNode(1000);
  EXPECT_EQ(tracker_.GetHistory().size(), 150);
  EXPECT_THAT(GetStatus(0).traffic_history(), IsEmpty());
  EXPECT_NEAR(GetStatus(60).traffic_history_size(), 29, 1);
}

TEST_F(TrafficTrackerTest, HistoryStaysOrderedAfterAPredecessorWithAFastClock) {
  TrafficTracker::Samples samples;
  samples.Add()->set_time_us(clock_.GetWallTimeUs() + 1h / 1us);
  tracker_.ReplaceHistory(samples);
  RunOneNode(10);
  ExpectSteadyHistory(1000);
}

class ClusterTrafficTest : public CoordinatorFixture {
 protected:
  ClusterTrafficTest() {
    StartCluster();
    tasks_.Spawn(SendReports());
    world_.RunFor(20s);
  }

  Task<> SendReports() {
    Clock& clock = node_process_.GetRuntime().clock;
    TimePoint time = clock.GetTime();
    for (uint64_t number = 1;; ++number) {
      co_await SleepUntil(clock, time += 1s);
      proto::SyncRequest request = MakeSync(proto::SYNC_MODE_PERIODIC);
      *request.mutable_traffic() = MakeReport(number, 1s);
      (co_await client_.Call(kSyncMethod, request)).IgnoreError();
    }
  }

  proto::ClusterStatusResponse GetStatus() {
    proto::ClusterStatusRequest request;
    request.set_history_seconds(300);
    return CallAny(kClusterStatusMethod, request).value();
  }
};

TEST_F(ClusterTrafficTest, HistorySurvivesATakeover) {
  const proto::ClusterStatusResponse before = GetStatus();
  EXPECT_THAT(before.down_coordinator_ids(), IsEmpty());
  const std::string old_name = GetAppender().process.GetName();
  CrashCoordinator(GetAppender());
  world_.RunFor(20s);

  const proto::ClusterStatusResponse after = GetStatus();
  EXPECT_NEAR(double(after.nodes(1).down_duration_ms()), 19'000, 1100);
  EXPECT_NEAR(after.traffic().events_per_second(), 1000, 20);
  EXPECT_GE(after.traffic_history_size(), 16);
  EXPECT_EQ(after.traffic_history(0).time_us(), before.traffic_history(0).time_us());
  for (int index = 1; index < after.traffic_history_size(); ++index) {
    EXPECT_NEAR(after.traffic_history(index).events_per_second(), 1000, 50) << index;
  }
  EXPECT_THAT(after.down_coordinator_ids(),
              ElementsAre(Topology(after.topology()).FindProcessByName(old_name)->id()));
}

TEST_F(ClusterTrafficTest, StandbyCoordinatorIsDownUntilItRestarts) {
  Host& follower = GetFollower();
  CrashCoordinator(follower);
  world_.RunFor(3s);
  EXPECT_EQ(GetStatus().down_coordinator_ids_size(), 1);
  StartCoordinator(follower);
  world_.RunFor(3s);
  EXPECT_THAT(GetStatus().down_coordinator_ids(), IsEmpty());
}

TEST_F(ClusterTrafficTest, StatusHasTheTimeSinceTheLastHeartbeat) {
  ASSERT_TRUE(CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_PERIODIC, 2)).ok());
  world_.RunFor(20s);
  const proto::ClusterStatusResponse status = GetStatus();
  EXPECT_EQ(status.nodes(0).down_duration_ms(), 0);
  EXPECT_NEAR(double(status.nodes(1).down_duration_ms()), 20'000, 200);
}

}  // namespace
}  // namespace waybill
