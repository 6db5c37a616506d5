// Waiting, for coroutines on one event loop. Nothing here is thread-safe.
#pragma once

#include <memory>
#include <optional>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace waybill {

// Resumes the coroutines that were notified on this thread, until none is left. The event loop
// calls it after each event, so that a notification never re-enters the notifier.
void RunReadyCoroutines();

// Suspends until a notification or a deadline, whichever comes first.
class [[nodiscard]] WaitOperation : private internal::SuspendedCoroutine {
 public:
  WaitOperation(internal::CoroutineList* waiters, Clock* clock, TimePoint deadline)
      : waiters_(waiters), clock_(clock), deadline_(deadline) {}
  WaitOperation(const WaitOperation&) = delete;
  WaitOperation& operator=(const WaitOperation&) = delete;
  ~WaitOperation();

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> coroutine);
  void await_resume() const {}

 private:
  internal::CoroutineList* waiters_;
  Clock* clock_;
  TimePoint deadline_;
  TimerId timer_;
};

inline WaitOperation SleepUntil(Clock& clock, TimePoint deadline) {
  return {nullptr, &clock, deadline};
}
inline WaitOperation SleepFor(Clock& clock, Duration duration) {
  return SleepUntil(clock, clock.GetTime() + duration);
}

inline WaitOperation SleepUntilTick(Clock& clock, Duration interval = kTickInterval) {
  return SleepUntil(clock, clock.GetNextTick(interval));
}

// A condition variable. A notification without a waiter is lost, so wait on a predicate.
class Signal {
 public:
  void NotifyAll();

  WaitOperation Wait() { return {&waiters_, nullptr, {}}; }
  WaitOperation WaitUntil(Clock& clock, TimePoint deadline) {
    return {&waiters_, &clock, deadline};
  }

  // Returns true as soon as predicate holds, or false at deadline.
  template <typename Predicate>
  Task<bool> WaitUntil(Clock& clock, TimePoint deadline, Predicate predicate) {
    while (!predicate()) {
      if (clock.GetTime() >= deadline) co_return false;
      co_await WaitUntil(clock, deadline);
    }
    co_return true;
  }

 private:
  internal::CoroutineList waiters_;
};

// A value that is set once and taken once. Copies share it.
template <typename Value>
class Future {
 public:
  // Only the first call has an effect.
  void SetValue(Value value) const {
    if (IsReady()) return;
    state_->value.emplace(std::move(value));
    state_->signal.NotifyAll();
  }
  bool IsReady() const { return state_->value.has_value(); }

  Task<Value> TakeValue() const { return WaitForValue(state_); }

  // Returns whether the value was set before deadline.
  Task<bool> WaitUntil(Clock& clock, TimePoint deadline) const {
    return state_->signal.WaitUntil(clock, deadline,
                                    [state = state_] { return state->value.has_value(); });
  }

 private:
  struct State {
    std::optional<Value> value;
    Signal signal;
  };

  static Task<Value> WaitForValue(std::shared_ptr<State> state) {
    if (!state->value) co_await state->signal.Wait();
    co_return std::move(*state->value);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace waybill
