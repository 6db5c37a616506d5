#pragma once

#include <utility>

#include "runtime/clock.h"

namespace waybill {

// The pause of a virtual machine can stop its monotonic clock, after which the wall clock jumps
// forward. A step of the wall clock alone looks the same, and costs one sync with a coordinator.
class ClockStopDetector {
 public:
  explicit ClockStopDetector(const Clock& clock) : clock_(clock) {}

  // Monotonic readings from before the result say nothing about the time that has passed since.
  // Call it often, because the tolerance grows with the time between two calls.
  TimePoint FindLastStop() {
    const TimePoint now = clock_.GetTime();
    const int64_t wall_time_us = clock_.GetWallTimeUs();
    const Duration elapsed = now - std::exchange(time_, now);
    const int64_t wall_elapsed_us = wall_time_us - std::exchange(wall_time_us_, wall_time_us);
    // The rate of a monotonic clock may be off by 1%.
    if (wall_elapsed_us > (elapsed + elapsed / 50 + kMinStopDuration) / 1us) stop_time_ = now + 1ns;
    return stop_time_;
  }

 private:
  // Above the time between the two readings.
  static constexpr Duration kMinStopDuration = 10ms;

  const Clock& clock_;
  TimePoint time_ = clock_.GetTime();
  int64_t wall_time_us_ = clock_.GetWallTimeUs();
  TimePoint stop_time_ = TimePoint::min();
};

}  // namespace waybill
