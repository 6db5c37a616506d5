#include "coordinator/traffic_tracker.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "coordinator_client/traffic_history.h"

namespace waybill {
namespace {

using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

// An interval stays open this long after its end, until every node has reported on it.
constexpr Duration kReportDelay = 1500ms;
// Older figures are not shown as the current ones.
constexpr Duration kMaxWindowAge = TrafficTracker::kSampleInterval + kReportDelay + 2s;
constexpr int kMaxSampleCount = kTrafficHistoryDuration / TrafficTracker::kSampleInterval;
constexpr uint64_t kMaxReportIntervalUs = 1h / 1us;

// Interpolates within the bucket that holds the request of this rank. The last bucket has no upper
// bound, and gives its lower one.
double EstimateLatencyMs(std::span<const double> bucket_counts, double rank) {
  double lower_ms = 0;
  for (size_t index = 0; index < LatencyHistogram::kUpperBounds.size(); ++index) {
    const double upper_ms = Milliseconds(LatencyHistogram::kUpperBounds[index]).count();
    const double count = bucket_counts[index];
    if (rank <= count) return lower_ms + (upper_ms - lower_ms) * rank / count;
    rank -= count;
    lower_ms = upper_ms;
  }
  return lower_ms;
}

}  // namespace

void TrafficTracker::RequestTotals::AddCounts(const proto::TrafficCounts& counts, double weight) {
  const int bucket_count = std::min(counts.latency_bucket_counts_size(), int(bucket_counts.size()));
  for (int index = 0; index < bucket_count; ++index) {
    bucket_counts[index] += weight * double(counts.latency_bucket_counts(index));
  }
  error_count += weight * double(counts.error_count());
}

void TrafficTracker::RequestTotals::AddTotals(const RequestTotals& other) {
  std::ranges::transform(bucket_counts, other.bucket_counts, bucket_counts.begin(), std::plus());
  error_count += other.error_count;
}

void TrafficTracker::RequestTotals::FillFigures(double seconds,
                                                proto::RequestFigures& figures) const {
  const double request_count = std::accumulate(bucket_counts.begin(), bucket_counts.end(), 0.0);
  figures.set_requests_per_second(float(request_count / seconds));
  figures.set_errors_per_second(float(error_count / seconds));
  if (request_count == 0) return;
  figures.set_p50_ms(float(EstimateLatencyMs(bucket_counts, 0.5 * request_count)));
  figures.set_p99_ms(float(EstimateLatencyMs(bucket_counts, 0.99 * request_count)));
}

void TrafficTracker::RecordReport(const proto::Incarnation& sender,
                                  const proto::TrafficReport& report, TimePoint run_start_time) {
  const std::pair position(sender.incarnation(), report.sequence_number());
  auto& last_position = last_reports_[sender.node_id()];
  if (position <= last_position) return;
  last_position = position;
  if (std::exchange(run_start_time_, run_start_time) != run_start_time) {
    open_intervals_.clear();
    window_.clear();
  }

  const TimePoint now = clock_.GetTime();
  const TimePoint open_time = FindIntervalStart(now - kReportDelay);
  while (!open_intervals_.empty() && open_intervals_.begin()->first < open_time) {
    const auto interval = open_intervals_.extract(open_intervals_.begin());
    CloseInterval(interval.key(), interval.mapped());
  }

  // The share from before this run is dropped. That of closed intervals moves to the open ones.
  const Duration duration =
      int64_t(std::clamp<uint64_t>(report.interval_us(), 1, kMaxReportIntervalUs)) * 1us;
  const double share = Seconds(std::min(duration, now - run_start_time_)) / duration;
  const TimePoint start_time = std::max(now - duration, open_time);
  for (TimePoint time = start_time; time < now;) {
    const TimePoint interval_start_time = FindIntervalStart(time);
    const TimePoint end_time = std::min(now, interval_start_time + kSampleInterval);
    const double weight = share * (Seconds(end_time - time) / (now - start_time));
    Totals& totals = open_intervals_[interval_start_time];
    totals.writes.AddCounts(report.writes(), weight);
    totals.lookups.AddCounts(report.lookups(), weight);
    totals.event_count += weight * double(report.inserted_event_count());
    time = end_time;
  }
}

TimePoint TrafficTracker::FindIntervalStart(TimePoint time) const {
  return time < run_start_time_ ? run_start_time_
                                : time - (time - run_start_time_) % kSampleInterval;
}

void TrafficTracker::CloseInterval(TimePoint start_time, const Totals& totals) {
  window_[start_time] = totals;
  const TimePoint window_start_time = start_time - (kWindowSampleCount - 1) * kSampleInterval;
  window_.erase(window_.begin(), window_.lower_bound(window_start_time));

  proto::TrafficSample sample = MakeSample(totals, start_time + kSampleInterval, kSampleInterval);
  // The clock of this coordinator may have been set back, or be behind its predecessor's.
  while (!history_.empty() && history_.rbegin()->time_us() >= sample.time_us()) {
    history_.RemoveLast();
  }
  *history_.Add() = std::move(sample);
  history_.DeleteSubrange(0, std::max(history_.size() - kMaxSampleCount, 0));
}

proto::TrafficSample TrafficTracker::MakeSample(const Totals& totals, TimePoint end_time,
                                                Duration duration) const {
  const double seconds = Seconds(duration).count();
  proto::TrafficSample sample;
  sample.set_time_us(clock_.GetWallTimeUs() - (clock_.GetTime() - end_time) / 1us);
  totals.writes.FillFigures(seconds, *sample.mutable_writes());
  totals.lookups.FillFigures(seconds, *sample.mutable_lookups());
  sample.set_events_per_second(float(totals.event_count / seconds));
  return sample;
}

void TrafficTracker::FillClusterStatus(uint32_t history_seconds,
                                       proto::ClusterStatusResponse& response) const {
  response.set_time_us(clock_.GetWallTimeUs());
  const int64_t min_time_us = response.time_us() - std::chrono::seconds(history_seconds) / 1us;
  for (const proto::TrafficSample& sample : history_) {
    if (history_seconds > 0 && sample.time_us() >= min_time_us) {
      *response.add_traffic_history() = sample;
    }
  }
  if (window_.empty()) return;
  const TimePoint end_time = window_.rbegin()->first + kSampleInterval;
  if (clock_.GetTime() > end_time + kMaxWindowAge) return;
  Totals sum;
  for (const auto& [start_time, totals] : window_) {
    sum.writes.AddTotals(totals.writes);
    sum.lookups.AddTotals(totals.lookups);
    sum.event_count += totals.event_count;
  }
  *response.mutable_traffic() = MakeSample(sum, end_time, int(window_.size()) * kSampleInterval);
}

}  // namespace waybill
