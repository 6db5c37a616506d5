#include "gateway/traffic_reporter.h"

#include <utility>

namespace waybill {
namespace {

// Selects every fifth heartbeat, also one that is a little early.
constexpr Duration kMinReportInterval = 900ms;

void AddEndpoint(const EndpointMetrics& metrics, proto::TrafficCounts& counts) {
  auto& bucket_counts = *counts.mutable_latency_bucket_counts();
  bucket_counts.Resize(int(metrics.latencies.bucket_counts.size()), 0);
  std::ranges::transform(bucket_counts, metrics.latencies.bucket_counts, bucket_counts.begin(),
                         std::plus());
  for (const auto& [status_code, count] : metrics.other_counts) {
    const bool is_server_error = status_code == 429 || status_code >= 500;
    if (is_server_error) counts.set_error_count(counts.error_count() + count);
  }
}

void SubtractCounts(const proto::TrafficCounts& previous, proto::TrafficCounts& counts) {
  auto& bucket_counts = *counts.mutable_latency_bucket_counts();
  std::ranges::transform(bucket_counts, previous.latency_bucket_counts(), bucket_counts.begin(),
                         std::minus());
  counts.set_error_count(counts.error_count() - previous.error_count());
}

}  // namespace

std::optional<proto::TrafficReport> TrafficReporter::TakeReport(TimePoint now) {
  if (now < previous_time_ + kMinReportInterval) return std::nullopt;
  proto::TrafficReport report;
  report.set_sequence_number(previous_totals_.sequence_number() + 1);
  report.set_interval_us((now - std::exchange(previous_time_, now)) / 1us);
  AddEndpoint(metrics_.GetEndpoint(Endpoint::kIngest), *report.mutable_writes());
  AddEndpoint(metrics_.GetEndpoint(Endpoint::kTimeline), *report.mutable_lookups());
  AddEndpoint(metrics_.GetEndpoint(Endpoint::kLatest), *report.mutable_lookups());
  report.set_inserted_event_count(metrics_.inserted_event_count);

  const proto::TrafficReport previous = std::exchange(previous_totals_, report);
  SubtractCounts(previous.writes(), *report.mutable_writes());
  SubtractCounts(previous.lookups(), *report.mutable_lookups());
  report.set_inserted_event_count(report.inserted_event_count() - previous.inserted_event_count());
  return report;
}

}  // namespace waybill
