#include "coordinator/log/probe_latency.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr Duration kWindowDuration = int{LatencyWindow::kIntervalCount} * ProbeLatency::kInterval;

}  // namespace

void ProbeLatency::AddSample(Duration latency, TimePoint now) {
  if (now >= last_sample_time_ + kWindowDuration) {
    window_ = {};
    first_sample_time_ = last_sample_time_ = now - latency;
  }
  const Duration covered_time = now - last_sample_time_;
  last_sample_time_ = now;
  const int64_t weight = std::min(covered_time, kInterval) / 1ms;
  for (auto count = std::clamp<int64_t>(covered_time / kInterval, 1, kMaxIntervalsPerSample);
       count > 0; --count) {
    window_.AddSamples(latency * weight, weight);
    window_.FinishInterval(now, kInterval / 1ms);
  }
  range_.set_sustained_us(window_.GetSustainedLatency() / 1us);
  range_.set_recent_us(window_.GetRecentLatency().value_or(latency) / 1us);
}

std::optional<proto::LatencyRange> ProbeLatency::GetRange(TimePoint now) const {
  const TimePoint start_time = now - kWindowDuration;
  if (last_sample_time_ <= start_time || first_sample_time_ > start_time) return std::nullopt;
  return range_;
}

}  // namespace waybill
