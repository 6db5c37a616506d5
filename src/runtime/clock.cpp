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

// The mean covers a quarter of a second, since a shortage must be met before timeouts expire.
void Clock::RecordRunQueueDelay(Duration delay, TimePoint now) {
  constexpr Duration kWindow = 250ms;
  const Duration covered_time = std::min(now - std::exchange(run_queue_sample_time_, now), kWindow);
  run_queue_delay_ += (std::min(delay, kStarvationDelay) - run_queue_delay_) *
                      covered_time.count() / kWindow.count();
  // A hypervisor's stalls often cause lower waits, which less work would not shorten.
  is_cpu_contended_ = run_queue_delay_ > (is_cpu_contended_ ? kNormalRunQueueDelay : 1ms);
}

}  // namespace waybill
