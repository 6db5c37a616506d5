#pragma once

#include <optional>

#include "proto/health.pb.h"
#include "runtime/slowness.h"

namespace waybill {

// The latency of a probe that repeats one at a time. A sample is weighted by the time that it
// covers, because continuous traffic would have met a stall with many requests, not with one.
class ProbeLatency {
 public:
  static constexpr Duration kInterval = 150ms;
  // A sample counts for at most this many intervals, so that one long pause is not slowness.
  static constexpr int kMaxIntervalsPerSample = 2;

  void AddSample(Duration latency, TimePoint now);
  // Unknown until the window has filled, and once the samples have stopped.
  std::optional<proto::LatencyRange> GetRange(TimePoint now) const;

 private:
  LatencyWindow window_;
  TimePoint first_sample_time_;
  TimePoint last_sample_time_ = TimePoint::min();
  proto::LatencyRange range_;
};

}  // namespace waybill
