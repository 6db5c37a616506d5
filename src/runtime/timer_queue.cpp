#include "runtime/timer_queue.h"

#include <algorithm>

namespace waybill::internal {

void TimerQueue::InsertTimer(TimerId timer, Callback callback) {
  if (new_timers_.size() == kMaxNewTimerCount) {
    for (Entry& entry : new_timers_) old_timers_.emplace(entry.timer, std::move(entry.callback));
    new_timers_.clear();
    max_old_sequence_ = timer.sequence - 1;
    UpdateFirstOldTimer();
  }
  new_timers_.push_back({timer, std::move(callback)});
}

Callback TimerQueue::ExtractTimer(TimerId timer) {
  if (timer.sequence <= max_old_sequence_) {
    const auto node = old_timers_.extract(timer);
    if (timer == first_old_timer_) UpdateFirstOldTimer();
    return node ? std::move(node.mapped()) : nullptr;
  }
  auto* const entry = std::ranges::find(new_timers_, timer, &Entry::timer);
  if (entry == new_timers_.end()) return nullptr;
  Callback callback = std::move(entry->callback);
  new_timers_.erase(entry);
  return callback;
}

TimerId TimerQueue::FindFirstTimer() const {
  TimerId first_timer = first_old_timer_;
  for (const Entry& entry : new_timers_) first_timer = std::min(first_timer, entry.timer);
  return first_timer;
}

void TimerQueue::UpdateFirstOldTimer() {
  first_old_timer_ = old_timers_.empty() ? kNoTimer : old_timers_.begin()->first;
}

}  // namespace waybill::internal
