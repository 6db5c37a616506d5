#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "runtime/latency_estimate.h"

namespace waybill {

// The latency of a probe that repeats one at a time. Unlike LatencyEstimate, it weights a sample
// by the time that it covers, as continuous traffic would, so the rare stalls of packet loss or of
// a CPU quota dominate it. It is the median of several windows, so that a single pause does not.
class SustainedLatency {
 public:
  static constexpr Duration kWindow = 400ms;
  static constexpr size_t kWindowCount = 5;

  // The sample covers the time since the previous one.
  void AddSample(Duration latency, TimePoint now) {
    if (IsExpired(now)) {
      *this = {};
      last_time_ = now - latency;
    }
    while (last_time_ < now) {
      const Duration step = std::min(now - last_time_, kWindow - covered_time_);
      last_time_ += step;
      covered_time_ += step;
      partial_mean_us_ += double(latency / 1us) * double(step.count()) / double(kWindow.count());
      if (covered_time_ < kWindow) break;
      means_us_[window_count_++ % kWindowCount] = uint32_t(partial_mean_us_);
      covered_time_ = {};
      partial_mean_us_ = 0;
    }
  }
  // Excludes the time since the previous sample, such as an outage.
  void SkipInterval(TimePoint now) {
    if (!IsExpired(now)) last_time_ = now;
  }

  // 0 if it is unknown.
  uint32_t GetMicroseconds(TimePoint now) const {
    if (IsExpired(now) || window_count_ < kWindowCount) return 0;
    std::array means_us = means_us_;
    std::ranges::sort(means_us);
    return std::max(means_us[kWindowCount / 2], 1U);
  }

 private:
  bool IsExpired(TimePoint now) const { return now >= last_time_ + LatencyEstimate::kLifetime; }

  TimePoint last_time_ = TimePoint::min();
  Duration covered_time_{};  // Of the current window.
  double partial_mean_us_ = 0;
  std::array<uint32_t, kWindowCount> means_us_{};
  size_t window_count_ = 0;
};

}  // namespace waybill
