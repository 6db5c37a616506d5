#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace waybill {

// Keeps a stopping node in service until the load balancers have seen /readyz fail. A node that
// none of them checks stops at once.
class LoadBalancerDrain {
 public:
  explicit LoadBalancerDrain(Clock& clock) : clock_(clock) {}

  void RecordCheck() { check_time_ = clock_.GetTime(); }
  // If so, /readyz must fail.
  bool HasStarted() const { return has_started_; }

  // Returns after max_delay, or once there has been no check for half of it.
  Task<> WaitForRemoval(Duration max_delay) {
    has_started_ = true;
    const TimePoint deadline = clock_.GetTime() + max_delay;
    const auto get_end_time = [&] { return std::min(deadline, check_time_ + max_delay / 2); };
    while (clock_.GetTime() < get_end_time()) co_await SleepUntil(clock_, get_end_time());
  }

 private:
  Clock& clock_;
  TimePoint check_time_ = TimePoint::min();
  bool has_started_ = false;
};

}  // namespace waybill
