#pragma once

#include <algorithm>

#include "runtime/latency_estimate.h"

namespace waybill {

// A bounded multiple of the latency of one kind of call: short while the log is fast, so that a
// lost request is repeated soon, and longer while it is slow, so that repeats add no overload.
class AdaptiveTimeout {
 public:
  static constexpr int kHedgesPerTimeout = 12;

  AdaptiveTimeout(Duration minimum, Duration maximum, int latency_factor = 2 * kHedgesPerTimeout)
      : minimum_(minimum), maximum_(maximum), latency_factor_(latency_factor) {}

  Duration GetTimeout(TimePoint now) const {
    return std::clamp(latency_factor_ * latency_.GetUpperBound(now), minimum_, maximum_);
  }
  // The wait for an answer before the request also goes to the next member.
  Duration GetHedgeDelay(TimePoint now) const { return GetTimeout(now) / kHedgesPerTimeout; }

  void RecordAnswer(TimePoint start_time, TimePoint now) { latency_.AddSample(start_time, now); }
  // Doubles the timeout at least. The whole wait is no sample, because the request may be lost.
  void RecordTimeout(TimePoint start_time, TimePoint now) {
    latency_.AddLowerBound(now - 2 * (now - start_time) / latency_factor_, now);
  }

 private:
  const Duration minimum_;
  const Duration maximum_;
  const int latency_factor_;
  LatencyEstimate latency_;
};

}  // namespace waybill
