#include "runtime/clock.h"

#include <algorithm>
#include <utility>

namespace waybill {

Duration Clock::GetCheckInterval(Duration normal_interval) const {
  return IsStarved() ? std::max<Duration>(normal_interval, 4s) : normal_interval;
}

// A sample weighs the time that it covers. The two limits keep one below kStarvationDelay.
void Clock::RecordTimerDelay(Duration delay, TimePoint now) {
  const Duration covered_time = now - std::exchange(delay_sample_time_, now);
  const Duration change = std::min(delay, 4 * kStarvationDelay) - scheduling_delay_;
  scheduling_delay_ +=
      change * std::min<Duration>(covered_time, 200ms).count() / Duration(1s).count();
}

}  // namespace waybill
