// Internal to EventLoop.
#pragma once

#include <boost/asio/basic_waitable_timer.hpp>
#include <map>

#include "runtime/clock.h"
#include "runtime/reactor.h"

namespace waybill::internal {

// Most timers are cancelled, so all of them share one kernel timer, which is re-armed only to make
// it earlier or after it has fired.
class SystemClock final : public Clock {
 public:
  explicit SystemClock(Reactor& reactor) : reactor_(reactor), timer_(reactor.GetExecutor()) {}

  TimePoint GetTime() const override;
  int64_t GetWallTimeUs() const override;
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

 private:
  using SteadyClock = std::chrono::steady_clock;

  void ArmTimer(TimePoint deadline);
  void RunDueTimers();

  Reactor& reactor_;
  asio::basic_waitable_timer<SteadyClock, asio::wait_traits<SteadyClock>, Executor> timer_;
  TimePoint armed_deadline_ = TimePoint::max();
  TimePoint last_run_time_;
  uint64_t last_sequence_ = 0;
  std::map<TimerId, Callback> callbacks_;
};

}  // namespace waybill::internal
