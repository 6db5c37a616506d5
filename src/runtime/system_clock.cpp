#include "runtime/system_clock.h"

#include <algorithm>
#include <ctime>
#include <random>

#include "runtime/signal.h"

namespace waybill::internal {

SystemClock::SystemClock() { tick_phase_ = 1us * std::random_device()(); }

TimePoint SystemClock::GetTime() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

int64_t SystemClock::GetWallTimeUs() const {
  return std::chrono::system_clock::now().time_since_epoch() / 1us;
}

TimerId SystemClock::StartTimer(TimePoint deadline, Callback callback) {
  // Orders a timer that is already overdue behind those that the current event is running.
  const TimerId timer{std::max(deadline, last_run_time_), ++last_sequence_};
  timers_.InsertTimer(timer, std::move(callback));
  return timer;
}

// The callback is destroyed after its removal, because its captures may cancel other timers.
void SystemClock::CancelTimer(TimerId timer) {
  if (timer.sequence != 0) timers_.ExtractTimer(timer);
}

void SystemClock::RunDueTimers() {
  last_run_time_ = GetTime();
  if (const auto delay = run_queue_.TakeSample(last_run_time_)) {
    RecordRunQueueDelay(*delay, last_run_time_);
  }
  // A timer that a callback starts waits for the next event, so that it cannot starve the sockets.
  const uint64_t last_due_sequence = last_sequence_;
  while (true) {
    const TimerId timer = timers_.FindFirstTimer();
    if (timer.deadline > last_run_time_ || timer.sequence > last_due_sequence) break;
    // A later timer may have been overdue when it was started.
    if (timer.sequence <= last_waiting_sequence_) {
      timer_delays_.Record(last_run_time_ - timer.deadline);
      RecordTimerDelay(last_run_time_ - timer.deadline, last_run_time_);
    }
    timers_.ExtractTimer(timer)();
    RunReadyCoroutines();
  }
  last_waiting_sequence_ = last_sequence_;
}

}  // namespace waybill::internal
