// Decides whether a machine is slower than those that could take its roles. See
// journal/slow-machines.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "runtime/clock.h"

namespace waybill {

// The mean latencies of the last intervals that had samples. A mean shows the stalls of a throttled
// machine, which most samples miss; a quantile of the means ignores a single pause.
class LatencyWindow {
 public:
  static constexpr size_t kIntervalCount = 12;
  // The window is emptied after this long without a sample.
  static constexpr Duration kLifetime = 5s;

  void AddSample(Duration latency) { AddSamples(latency, 1); }
  void AddSamples(Duration latency_sum, uint64_t sample_count);
  // An interval with fewer than min_sample_count samples continues.
  void FinishInterval(TimePoint now, uint64_t min_sample_count = 1);

  // A low estimate, by which the machine is judged: no short disturbance raises it. It needs nine
  // intervals, or three in a row above severe_latency.
  Duration GetSustainedLatency(Duration severe_latency = 50ms) const;
  // A high estimate, against which others are judged: it follows a shared slowdown at once.
  std::optional<Duration> GetRecentLatency() const;
  // The mean that rank others exceed, or zero if there are too few.
  Duration GetRankedMean(size_t rank) const;

 private:
  struct Interval {
    Duration mean{};
    int64_t sample_count = 0;
  };

  std::vector<Interval> intervals_;  // Newest first.
  Duration latency_sum_{};
  uint64_t sample_count_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
};

// What another machine reports for the same stage.
struct AlternativeLatency {
  Duration recent_latency{};
  Duration loaded_latency{};  // As Slowness::GetLoadedLatency returns it.
};

// The verdict on one stage of one machine.
struct Slowness {
  // It gives up its roles.
  bool IsSlow(TimePoint now) const { return now < end_time; }
  // It gets a role only if the holder fails or is slow.
  bool IsOnProbation(TimePoint now) const { return now < probation_end_time; }
  // Its latency with its roles, if it was fast again as soon as it had lost them. Otherwise zero.
  Duration GetLoadedLatency(TimePoint now) const {
    return IsOnProbation(now) ? loaded_latency : Duration();
  }

  // Of the last comparison that found it slow.
  Duration latency{};
  Duration alternative_latency{};

  Duration loaded_latency{};
  Duration probation_duration{};
  TimePoint start_time = TimePoint::min();
  TimePoint end_time = TimePoint::min();
  TimePoint probation_end_time = TimePoint::min();
};

inline constexpr Duration kSlownessHoldDuration = 5s;
inline constexpr Duration kMinProbationDuration = 5min;

// A machine is slow if its latency exceeds twice that of min_faster_count alternatives by more than
// margin, and one alternative is not known to be as slow under load. It stays so for
// kSlownessHoldDuration.
Slowness UpdateSlowness(Slowness slowness, Duration latency,
                        std::span<const AlternativeLatency> alternatives, Duration margin,
                        TimePoint now, size_t min_faster_count = 2);

}  // namespace waybill
