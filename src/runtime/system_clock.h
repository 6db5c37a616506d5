// Internal to EventLoop.
#pragma once

#include "common/latency_histogram.h"
#include "runtime/clock.h"
#include "runtime/run_queue_sampler.h"
#include "runtime/timer_queue.h"

namespace waybill::internal {

// Keeps the timers. The Reactor waits for their deadlines, so a timer costs no system call.
class SystemClock final : public Clock {
 public:
  SystemClock();

  TimePoint GetTime() const override;
  int64_t GetWallTimeUs() const override;
  TimePoint GetWakeUpTime() const override { return wake_up_time_; }
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

  // TimePoint::max() if there is no timer.
  TimePoint GetNextDeadline() const { return timers_.FindFirstTimer().deadline; }
  void RecordWakeUp() { wake_up_time_ = GetTime(); }
  void RunDueTimers();
  // How late each timer that had to wait has run.
  const LatencyHistogram& GetTimerDelays() const { return timer_delays_; }

 private:
  TimePoint wake_up_time_;
  TimePoint last_run_time_;
  uint64_t last_sequence_ = 0;
  uint64_t last_waiting_sequence_ = 0;  // last_sequence_ at the end of RunDueTimers.
  TimerQueue timers_;
  LatencyHistogram timer_delays_;
  RunQueueSampler run_queue_;
};

}  // namespace waybill::internal
