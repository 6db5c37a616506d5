#include "runtime/slowness.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace waybill {
namespace {

// The samples of severe intervals must total this, because one pause can raise a few of them.
constexpr Duration kSevereLatencySum = 300ms;
constexpr size_t kSevereIntervalCount = 3;
constexpr Duration kMaxProbationDuration = 32 * kMinProbationDuration;

}  // namespace

void LatencyWindow::AddSamples(Duration latency_sum, uint64_t sample_count) {
  latency_sum_ += latency_sum;
  sample_count_ += sample_count;
}

void LatencyWindow::FinishInterval(TimePoint now, uint64_t min_sample_count) {
  if (now >= expiry_time_) intervals_.clear();
  if (sample_count_ < min_sample_count) return;
  const auto sample_count = int64_t(std::exchange(sample_count_, 0));
  intervals_.insert(intervals_.begin(),
                    {std::exchange(latency_sum_, {}) / sample_count, sample_count});
  if (intervals_.size() > kIntervalCount) intervals_.pop_back();
  expiry_time_ = now + kLifetime;
}

Duration LatencyWindow::GetSustainedLatency(Duration severe_latency) const {
  const Duration lower_quartile = GetRankedMean(kIntervalCount * 3 / 4 - 1);
  if (intervals_.size() < kSevereIntervalCount) return lower_quartile;
  Duration latest = Duration::max();
  int64_t sample_count = 0;
  for (const Interval& interval : std::span(intervals_).first(kSevereIntervalCount)) {
    latest = std::min(latest, interval.mean);
    sample_count += interval.sample_count;
  }
  const bool is_severe = latest > severe_latency && latest * sample_count > kSevereLatencySum;
  return is_severe ? std::max(latest, lower_quartile) : lower_quartile;
}

std::optional<Duration> LatencyWindow::GetRecentLatency() const {
  if (intervals_.empty()) return std::nullopt;
  return std::max(intervals_.front().mean, GetRankedMean((intervals_.size() - 1) / 4));
}

Duration LatencyWindow::GetRankedMean(size_t rank) const {
  if (rank >= intervals_.size()) return {};
  std::vector<Interval> intervals = intervals_;
  std::ranges::sort(intervals, std::greater(), &Interval::mean);
  return intervals[rank].mean;
}

Slowness UpdateSlowness(Slowness slowness, Duration latency,
                        std::span<const AlternativeLatency> alternatives, Duration margin,
                        TimePoint now, size_t min_faster_count) {
  const auto is_faster = [&](Duration alternative) { return latency > 2 * alternative + margin; };
  std::vector<Duration> faster_latencies;
  bool has_successor = false;
  for (const AlternativeLatency& alternative : alternatives) {
    if (!is_faster(alternative.recent_latency)) continue;
    faster_latencies.push_back(alternative.recent_latency);
    has_successor |= is_faster(alternative.loaded_latency);
  }
  if (faster_latencies.size() < min_faster_count || !has_successor) return slowness;

  if (!slowness.IsSlow(now)) {
    const bool is_repeated = now - slowness.probation_duration < slowness.probation_end_time;
    slowness.probation_duration =
        is_repeated ? std::min(2 * slowness.probation_duration, kMaxProbationDuration)
                    : kMinProbationDuration;
    slowness.start_time = now;
    slowness.loaded_latency = {};
  }
  // Slowness that outlasts the roles was not caused by them, so its end is a real recovery.
  const bool may_depend_on_load = now - slowness.start_time < kSlownessHoldDuration;
  slowness.loaded_latency =
      may_depend_on_load ? std::max(slowness.loaded_latency, latency) : Duration();
  slowness.latency = latency;
  slowness.alternative_latency = std::ranges::min(faster_latencies);
  slowness.end_time = now + kSlownessHoldDuration;
  slowness.probation_end_time = now + slowness.probation_duration;
  return slowness;
}

}  // namespace waybill
