// Internal to EventLoop.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <span>

#include "runtime/system_clock.h"
#include "runtime/task.h"

namespace waybill::internal {

class Reactor;

// Owns a non-blocking descriptor and its epoll registration. A callback may destroy the source.
class EventSource : public AutoUnlinkHook {
 public:
  explicit EventSource(Reactor& reactor) : reactor_(reactor) {}
  EventSource(const EventSource&) = delete;
  EventSource& operator=(const EventSource&) = delete;
  virtual ~EventSource() { ResetDescriptor(); }

  // events is a mask of EPOLL flags. It may include flags that are no longer in the interest mask.
  virtual void HandleEvents(uint32_t events) = 0;
  virtual void HandleDeferredWork() {}

 protected:
  int GetDescriptor() const { return descriptor_; }
  // Closes the current descriptor, discards its undelivered events, and takes over descriptor.
  void ResetDescriptor(int descriptor = -1);
  // The same, but returns the current descriptor instead of closing it.
  int ReleaseDescriptor();
  // Makes a system call only if events differs from the current mask. A mask of 0 also suppresses
  // EPOLLHUP and EPOLLERR. Returns errno, or 0.
  int SetInterest(uint32_t events);
  // Calls HandleDeferredWork once, at the end of the current event.
  void DeferWork();

 private:
  Reactor& reactor_;
  int descriptor_ = -1;
  uint32_t interest_ = 0;
};

// Wakes the event loop, and runs callback there at least once after each call of Notify.
class Notifier final : public EventSource {
 public:
  Notifier(Reactor& reactor, Callback callback);

  // Thread-safe and async-signal-safe.
  void Notify() const;

 private:
  void HandleEvents(uint32_t /*events*/) override { callback_(); }

  Callback callback_;
};

// Wakes the event loop for its timers. A timeout of epoll_wait would program the hardware timer at
// most waits; see journal/transport.md.
class WakeUpTimer final : public EventSource {
 public:
  explicit WakeUpTimer(Reactor& reactor);

  // Arranges a wake-up no later than deadline, which is after now.
  void SetDeadline(TimePoint deadline, TimePoint now);

 private:
  void HandleEvents(uint32_t /*events*/) override {}

  TimePoint armed_deadline_ = TimePoint::max();
  TimePoint wait_time_;  // When the last wait began.
  TimePoint idle_end_time_;
};

// Runs each epoll event as one event of the loop: the source's handler, the coroutines that it made
// ready, and then the deferred work, which writes the bytes that both have queued.
class Reactor {
 public:
  Reactor();

  SystemClock& GetClock() { return clock_; }

  void Run();
  // Thread-safe.
  void RequestStop();

 private:
  friend class EventSource;

  struct EpollInstance {
    EpollInstance();
    ~EpollInstance();
    const int descriptor;
  };

  void WaitForEvents();
  void FinishEvent();

  const EpollInstance epoll_;
  SystemClock clock_;
  boost::intrusive::list<EventSource, boost::intrusive::constant_time_size<false>> deferred_;
  std::span<epoll_event> undelivered_events_;
  std::atomic<bool> is_stop_requested_ = false;
  Notifier stop_notifier_;
  WakeUpTimer wake_up_timer_;
  std::array<epoll_event, 128> events_;
};

}  // namespace waybill::internal
