#pragma once

#include <algorithm>
#include <optional>

#include "runtime/clock.h"

namespace waybill {

// The smoothed mean and deviation of a latency, as TCP keeps them for its round trip. An estimate
// without a recent sample is unknown, so whatever was avoided because of it is tried again.
class LatencyEstimate {
 public:
  static constexpr Duration kLifetime = 3s;

  void AddSample(TimePoint start_time, TimePoint now) {
    const Duration latency = now - start_time;
    if (IsKnown(now)) {
      deviation_ += (std::chrono::abs(latency - mean_) - deviation_) / 4;
      mean_ += (latency - mean_) / 8;
    } else {
      mean_ = latency;
      deviation_ = latency / 2;
    }
    expiry_time_ = now + kLifetime;
  }
  // For an operation that was abandoned, and so would have taken longer.
  void AddLowerBound(TimePoint start_time, TimePoint now) {
    if (IsKnown(now) && now - start_time <= mean_) return;
    AddSample(start_time, now);
    mean_ = now - start_time;
  }

  std::optional<Duration> GetMean(TimePoint now) const {
    return IsKnown(now) ? std::optional(mean_) : std::nullopt;
  }
  // Few samples exceed it. Zero if the estimate is unknown.
  Duration GetUpperBound(TimePoint now) const {
    return IsKnown(now) ? mean_ + 4 * deviation_ : Duration();
  }

 private:
  bool IsKnown(TimePoint now) const { return now < expiry_time_; }

  Duration mean_{};
  Duration deviation_{};
  TimePoint expiry_time_ = TimePoint::min();
};

// Whether the difference exceeds what noise and unequal hardware explain.
constexpr bool IsClearlySlower(Duration latency, Duration alternative) {
  return latency > 2 * alternative + 3ms;
}

}  // namespace waybill
