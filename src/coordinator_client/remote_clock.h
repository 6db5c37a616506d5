#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "runtime/clock.h"

namespace waybill {

// Follows a clock of another process with the local monotonic clock.
//
// A message can wait in a socket or a paused process for any length of time, so its arrival does
// not date it. A sample therefore comes with the interval in which it was taken, and changes the
// estimate only if it contradicts it. A delay widens that interval, and so changes nothing.
class RemoteClock {
 public:
  // The greatest error of an estimate. It exceeds the duration of a sync beside a slow etcd.
  static constexpr Duration kMaxSampleInterval = 10s;

  // The remote clock read time_us between the local times request_time and receive_time. Returns
  // false, and ignores the sample, if those are more than kMaxSampleInterval apart.
  bool AddSample(int64_t time_us, TimePoint request_time, TimePoint receive_time) {
    if (receive_time - request_time > kMaxSampleInterval) return false;
    const int64_t min_offset_us = time_us - ToMicroseconds(receive_time);
    const int64_t max_offset_us = time_us - ToMicroseconds(std::min(request_time, receive_time));
    // The lower bound, so that no estimate is ahead of the remote clock.
    if (!offset_us_ || *offset_us_ < min_offset_us || *offset_us_ > max_offset_us) {
      offset_us_ = min_offset_us;
    }
    return true;
  }

  // Returns nullopt until the first sample.
  std::optional<int64_t> GetTimeUs(TimePoint now) const {
    return offset_us_ ? std::optional(ToMicroseconds(now) + *offset_us_) : std::nullopt;
  }

 private:
  static int64_t ToMicroseconds(TimePoint time) { return time.time_since_epoch() / 1us; }

  std::optional<int64_t> offset_us_;
};

// Well below the five minutes that latest looks ahead.
inline constexpr Duration kMaxClockDifference = 1min;

// Detects that the wall clock has gained on the monotonic clock, as it does when a hypervisor
// corrects only the wall clock after a pause.
class WallClockStepDetector {
 public:
  explicit WallClockStepDetector(const Clock& clock) : clock_(clock) {}

  // Since the last call of ConsumeStep.
  bool HasStepped() const { return GetOffsetUs() - offset_us_ > kMaxClockDifference / 1us; }
  bool ConsumeStep() {
    const int64_t previous_offset_us = std::exchange(offset_us_, GetOffsetUs());
    return offset_us_ - previous_offset_us > kMaxClockDifference / 1us;
  }

 private:
  int64_t GetOffsetUs() const {
    return clock_.GetWallTimeUs() - clock_.GetTime().time_since_epoch() / 1us;
  }

  const Clock& clock_;
  int64_t offset_us_ = GetOffsetUs();
};

}  // namespace waybill
