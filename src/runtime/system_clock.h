// Internal to EventLoop.
#pragma once

#include <map>

#include "common/latency_histogram.h"
#include "runtime/clock.h"

namespace waybill::internal {

// Keeps the timers. The Reactor waits for their deadlines, so no method makes a system call.
class SystemClock final : public Clock {
 public:
  SystemClock();

  TimePoint GetTime() const override;
  int64_t GetWallTimeUs() const override;
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

  // TimePoint::max() if there is no timer.
  TimePoint GetNextDeadline() const;
  void RunDueTimers();
  // How late each timer that had to wait has run.
  const LatencyHistogram& GetTimerDelays() const { return timer_delays_; }

 private:
  TimePoint last_run_time_;
  uint64_t last_sequence_ = 0;
  std::map<TimerId, Callback> callbacks_;
  uint64_t last_waiting_sequence_ = 0;  // last_sequence_ at the end of RunDueTimers.
  LatencyHistogram timer_delays_;
};

}  // namespace waybill::internal
