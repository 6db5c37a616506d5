// Internal to EventLoop.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "runtime/clock.h"

namespace waybill::internal {

// Callbacks in the order of their TimerId. A request's timers are removed soon after their
// insertion, so the newest ones stay in an array, which needs no allocation and no tree traversal.
class TimerQueue {
 public:
  static constexpr TimerId kNoTimer{TimePoint::max(), UINT64_MAX};

  // timer.sequence must exceed that of every earlier call.
  void InsertTimer(TimerId timer, Callback callback);
  // Returns null if timer is absent.
  Callback ExtractTimer(TimerId timer);
  // Returns kNoTimer if the queue is empty.
  TimerId FindFirstTimer() const;

 private:
  static constexpr size_t kMaxNewTimerCount = 8;

  struct Entry {
    TimerId timer;
    Callback callback;
  };

  void UpdateFirstOldTimer();

  uint64_t max_old_sequence_ = 0;
  TimerId first_old_timer_ = kNoTimer;
  std::map<TimerId, Callback> old_timers_;
  absl::InlinedVector<Entry, kMaxNewTimerCount> new_timers_;
};

}  // namespace waybill::internal
