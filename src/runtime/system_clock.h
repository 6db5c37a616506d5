// Internal to EventLoop.
#pragma once

#include <map>

#include "runtime/clock.h"

namespace waybill::internal {

// Keeps the timers. The Reactor waits for their deadlines, so no method makes a system call.
class SystemClock final : public Clock {
 public:
  TimePoint GetTime() const override;
  int64_t GetWallTimeUs() const override;
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

  // TimePoint::max() if there is no timer.
  TimePoint GetNextDeadline() const;
  void RunDueTimers();

 private:
  TimePoint last_run_time_;
  uint64_t last_sequence_ = 0;
  std::map<TimerId, Callback> callbacks_;
};

}  // namespace waybill::internal
