// Makes background work yield CPU time to commits. A thread's priority cannot do that: it counts
// only within its session or cgroup, and not for the work that a job causes on the event loops or
// in the kernel. See journal/background-work.md.
#pragma once

#include <functional>
#include <list>

#include "runtime/signal.h"

namespace waybill {

struct BackgroundPacerOptions {
  // The work pauses while Clock::GetSchedulingDelay exceeds this.
  Duration target_delay{};
  // The highest ratio of a pause to the CPU time that causes it.
  double max_pause_ratio = 0;
  // For one call of AddCpuTime.
  Duration max_pause{};
};

// Spaces the steps of one kind of work on a node. The pauses grow with the fourth power of the
// event loop's delay, which a commit meets about ten times. So the nodes of one machine together
// leave that delay near target_delay, whatever their number. Event loop thread only.
class BackgroundPacer {
 public:
  // No work pauses while has_recent_writes returns false.
  BackgroundPacer(Clock& clock, BackgroundPacerOptions options,
                  std::function<bool()> has_recent_writes)
      : clock_(clock), options_(options), has_recent_writes_(std::move(has_recent_writes)) {}

  // Waits, in arrival order, until the pauses for all earlier work have ended. Returns false at
  // deadline.
  Task<bool> WaitForStart(TimePoint deadline = TimePoint::max());
  // cpu_time is an estimate for work that has ended or is starting.
  void AddCpuTime(Duration cpu_time);

 private:
  Clock& clock_;
  const BackgroundPacerOptions options_;
  const std::function<bool()> has_recent_writes_;
  TimePoint pause_end_time_ = TimePoint::min();
  std::list<Signal> waiters_;
};

}  // namespace waybill
