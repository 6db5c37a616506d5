#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/signal.h"

namespace waybill {

// Sets the rate of a coordinator's measurements of the control hosts. They are sparse until the
// appends become slower or a packet is lost, and then dense on every coordinator, so that they stay
// comparable. See journal/idle-work.md.
class ProbePacer {
 public:
  // The interval of a sparse probe, as a multiple of its dense interval.
  static constexpr int kSparseFactor = 5;

  // Call it with the mean of each short interval that had an append.
  void RecordAppendLatency(Duration latency, TimePoint now) {
    const Duration baseline = baseline_latency_.value_or(latency);
    if (latency > 2 * baseline + kLatencyMargin) RecordAnomaly(now, kAnomalyDuration);
    baseline_latency_ = baseline + (latency - baseline) / kBaselineSampleCount;
  }
  void RecordAnomaly(TimePoint now, Duration duration = kAnomalyDuration) {
    anomaly_end_time_ = std::max(anomaly_end_time_, now + duration);
    RequestDenseProbes(now, duration);
  }
  // For another coordinator's anomaly, which HasAnomaly omits so that it cannot circulate.
  void RequestDenseProbes(TimePoint now, Duration duration = kTickInterval) {
    if (dense_end_time_ <= now) became_dense_.NotifyAll();
    dense_end_time_ = std::max(dense_end_time_, now + duration);
  }
  bool HasAnomaly(TimePoint now) const { return now < anomaly_end_time_; }
  // A starved host measures itself at the full rate only if another could take its roles.
  void RecordPeerDelay(Duration delay) { is_peer_starved_ = delay > Clock::kStarvationDelay; }
  Duration GetMinInterval(const Clock& clock, Duration dense_interval) const {
    return is_peer_starved_ ? clock.GetCheckInterval(dense_interval) : dense_interval;
  }

  // Waits for the probe that follows the one at last_time, and returns when it was due.
  Task<TimePoint> WaitForNextProbe(Clock& clock, TimePoint last_time, Duration dense_interval) {
    TimePoint due_time =
        std::max(clock.GetTime(), last_time + GetMinInterval(clock, dense_interval));
    if (clock.GetTime() >= dense_end_time_) {
      const TimePoint sparse_time = std::max(due_time, last_time + kSparseFactor * dense_interval);
      co_await became_dense_.WaitUntil(clock, sparse_time);
      due_time = std::clamp(clock.GetTime(), due_time, sparse_time);
    }
    if (clock.GetTime() < due_time) co_await SleepUntil(clock, due_time);
    co_return due_time;
  }

 private:
  static constexpr Duration kLatencyMargin = 5ms;
  // The baseline follows a lasting change only after the slow host has been found.
  static constexpr int kBaselineSampleCount = 128;
  // It spans the gap between two slow appends.
  static constexpr Duration kAnomalyDuration = 3 * kTickInterval;

  std::optional<Duration> baseline_latency_;
  TimePoint anomaly_end_time_ = TimePoint::min();
  TimePoint dense_end_time_ = TimePoint::min();
  bool is_peer_starved_ = false;
  Signal became_dense_;
};

}  // namespace waybill
