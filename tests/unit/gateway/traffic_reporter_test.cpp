#include "gateway/traffic_reporter.h"

#include <gtest/gtest.h>

#include <numeric>

namespace waybill {
namespace {

uint64_t CountRequests(const proto::TrafficCounts& counts) {
  return std::reduce(counts.latency_bucket_counts().begin(), counts.latency_bucket_counts().end());
}

TEST(TrafficReporterTest, EachReportCoversTheTimeSinceThePreviousOne) {
  RequestMetrics metrics;
  const TimePoint start_time(1h);
  TrafficReporter reporter(metrics, start_time);
  for (uint64_t number = 1; number <= 3; ++number) {
    for (const int status_code : {200, 400, 429, 503}) {
      for (const Endpoint endpoint :
           {Endpoint::kIngest, Endpoint::kTimeline, Endpoint::kLatest, Endpoint::kOther}) {
        metrics.RecordResponse(endpoint, status_code, 0ms);
      }
    }
    metrics.inserted_event_count += 7;
    metrics.duplicate_event_count += 2;
    const TimePoint time = start_time + int(number) * 1100ms;
    EXPECT_EQ(reporter.TakeReport(time - 500ms), std::nullopt);

    const proto::TrafficReport report = reporter.TakeReport(time).value_or(proto::TrafficReport());
    EXPECT_EQ(report.sequence_number(), number);
    EXPECT_EQ(report.interval_us(), 1'100'000);
    EXPECT_EQ(report.inserted_event_count(), 7);
    EXPECT_EQ(CountRequests(report.writes()), 1);
    EXPECT_EQ(report.writes().error_count(), 2);
    EXPECT_EQ(CountRequests(report.lookups()), 2);
    EXPECT_EQ(report.lookups().latency_bucket_counts(0), 2);
    EXPECT_EQ(report.lookups().error_count(), 4);
  }
}

}  // namespace
}  // namespace waybill
