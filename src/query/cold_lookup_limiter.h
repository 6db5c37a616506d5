#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace waybill {

// After a restart, a lookup reads the disk once or more for each day of data, while the other
// replicas answer it from memory. This decides when such a cold lookup is left to them, and paces
// the repeats of declined lookups that fill the caches. See journal/rack-restart.md.
class ColdLookupLimiter {
 public:
  // A lookup is cold if it must read this many part files.
  static constexpr size_t kMinColdPartCount = 16;
  static constexpr Duration kMaxFastDuration = 5ms;
  static constexpr size_t kMaxRunningCount = 2;
  // The pause after a cold lookup is this multiple of its duration, so it grows on a busy disk.
  static constexpr int kIdleTimeFactor = 3;
  static constexpr Duration kMaxIdleTime = 5s;

  bool ShouldDecline() const { return !was_fast_ || running_count_ >= kMaxRunningCount; }
  bool CanStartWarmUp(TimePoint now) const { return running_count_ == 0 && now >= idle_end_time_; }

  void RecordStart() { ++running_count_; }
  void RecordEnd(TimePoint start_time, TimePoint now) {
    --running_count_;
    was_fast_ = now - start_time <= kMaxFastDuration;
    idle_end_time_ = now + std::min(kIdleTimeFactor * (now - start_time), kMaxIdleTime);
  }

 private:
  size_t running_count_ = 0;
  bool was_fast_ = false;  // Of the last cold lookup.
  TimePoint idle_end_time_ = TimePoint::min();
};

}  // namespace waybill
