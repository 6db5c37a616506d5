#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <compare>
#include <cstdint>

namespace waybill {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one process's monotonic clock. It is meaningless to other processes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Callback = absl::AnyInvocable<void()>;

struct TimerId {
  TimePoint deadline;
  uint64_t sequence = 0;  // Zero: no timer.
  auto operator<=>(const TimerId&) const = default;
};

// The periodic work of a process runs on multiples of this, so that it shares its wake-ups.
inline constexpr Duration kTickInterval = 100ms;

// Time and timers. Only the event loop thread may call these methods, apart from GetTime.
class Clock {
 public:
  // Above a scheduler's time slice.
  static constexpr Duration kStarvationDelay = 10ms;

  virtual ~Clock() = default;

  // Monotonic, and keeps running while the process or machine is suspended (CLOCK_BOOTTIME).
  virtual TimePoint GetTime() const = 0;
  // Microseconds since the Unix epoch. No safety property may depend on it.
  virtual int64_t GetWallTimeUs() const = 0;

  // When the event loop last stopped waiting for events.
  virtual TimePoint GetWakeUpTime() const { return GetTime(); }

  // Runs callback on the event loop at or after deadline, never from within this call.
  virtual TimerId StartTimer(TimePoint deadline, Callback callback) = 0;
  // Has no effect on a timer that has fired.
  virtual void CancelTimer(TimerId timer) = 0;

  // The first time after now at which all loops with this interval, or a divisor of it, are due.
  TimePoint GetNextTick(Duration interval = kTickInterval) const {
    const TimePoint now = GetTime();
    return now + interval - (now.time_since_epoch() + tick_phase_) % interval;
  }

  // A mean of how late the timers have run in about the last second.
  Duration GetSchedulingDelay() const { return scheduling_delay_; }
  // Whether the process gets much less CPU time than it needs. One pause does not make it so.
  bool IsStarved() const { return scheduling_delay_ > kStarvationDelay; }
  // Whether many threads compete for this machine's CPUs: from when the event loop's mean wait for
  // one exceeds 1 ms, until it is normal. Unlike a timer's delay, that excludes the loop's own work.
  bool IsCpuContended() const { return is_cpu_contended_; }
  // By how much that wait exceeds the normal one. Zero unless the CPUs are contended.
  Duration GetExcessRunQueueDelay() const {
    return is_cpu_contended_ ? run_queue_delay_ - kNormalRunQueueDelay : Duration();
  }
  // For a periodic check that no failover waits for. Those of a starved process would otherwise
  // take all of its CPU time (journal/starvation.md).
  Duration GetCheckInterval(Duration normal_interval) const;

 protected:
  void RecordTimerDelay(Duration delay, TimePoint now);
  // delay is the mean since the last call.
  void RecordRunQueueDelay(Duration delay, TimePoint now);

  Duration tick_phase_{};  // Keeps the processes of one host from waking together.

 private:
  static constexpr Duration kNormalRunQueueDelay = 200us;

  Duration scheduling_delay_{};
  TimePoint delay_sample_time_;
  Duration run_queue_delay_{};
  TimePoint run_queue_sample_time_;
  bool is_cpu_contended_ = false;
};

}  // namespace waybill
