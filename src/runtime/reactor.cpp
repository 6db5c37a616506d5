#include "runtime/reactor.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>

#include "common/status.h"
#include "runtime/signal.h"

namespace waybill::internal {
namespace {

// Most timers are cancelled. The kernel timer keeps a cancelled deadline until it is this close, so
// that a series of short calls costs neither a system call each nor a needless wake-up.
constexpr Duration kRearmMargin = 3ms;
// A loop that has just slept for this long is idle. Its next wake-up would be the needless one,
// which costs more than the system call.
constexpr Duration kMinIdleWait = 10ms;

}  // namespace

void EventSource::ResetDescriptor(int descriptor) {
  if (descriptor_ >= 0) close(ReleaseDescriptor());
  descriptor_ = descriptor;
}

int EventSource::ReleaseDescriptor() {
  // close alone leaves the registration while a forked child shares the descriptor.
  SetInterest(0);
  for (epoll_event& event : reactor_.undelivered_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
  return std::exchange(descriptor_, -1);
}

int EventSource::SetInterest(uint32_t events) {
  if (events == interest_) return 0;
  int operation = EPOLL_CTL_MOD;
  if (interest_ == 0) operation = EPOLL_CTL_ADD;
  if (events == 0) operation = EPOLL_CTL_DEL;
  epoll_event event{.events = events, .data = {.ptr = this}};
  if (epoll_ctl(reactor_.epoll_.descriptor, operation, descriptor_, &event) != 0) return errno;
  interest_ = events;
  return 0;
}

void EventSource::DeferWork() {
  if (!is_linked()) reactor_.deferred_.push_back(*this);
}

Notifier::Notifier(Reactor& reactor, Callback callback)
    : EventSource(reactor), callback_(std::move(callback)) {
  ResetDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Each write is an edge, so the 64-bit counter is never read.
  WAYBILL_CHECK(SetInterest(EPOLLIN | EPOLLET) == 0);
}

void Notifier::Notify() const { WAYBILL_CHECK(eventfd_write(GetDescriptor(), 1) == 0); }

WakeUpTimer::WakeUpTimer(Reactor& reactor) : EventSource(reactor) {
  ResetDescriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  // Each expiry is an edge, so the descriptor is never read.
  WAYBILL_CHECK(SetInterest(EPOLLIN | EPOLLET) == 0);
}

void WakeUpTimer::SetDeadline(TimePoint deadline, TimePoint now) {
  if (now - std::exchange(wait_time_, now) > kMinIdleWait) idle_end_time_ = now + kMinIdleWait;
  if (deadline == armed_deadline_) return;
  if (now >= idle_end_time_ && deadline > armed_deadline_ && armed_deadline_ > now + kRearmMargin)
    return;
  armed_deadline_ = deadline;
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  WAYBILL_CHECK(timerfd_settime(GetDescriptor(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

Reactor::EpollInstance::EpollInstance() : descriptor(epoll_create1(EPOLL_CLOEXEC)) {
  WAYBILL_CHECK(descriptor >= 0);
}

Reactor::EpollInstance::~EpollInstance() { close(descriptor); }

Reactor::Reactor() : stop_notifier_(*this, [] {}), wake_up_timer_(*this) {}

void Reactor::Run() {
  FinishEvent();
  while (!is_stop_requested_) {
    WaitForEvents();
    while (!undelivered_events_.empty()) {
      const epoll_event event = undelivered_events_.front();
      undelivered_events_ = undelivered_events_.subspan(1);
      if (event.data.ptr == nullptr) continue;
      static_cast<EventSource*>(event.data.ptr)->HandleEvents(event.events);
      FinishEvent();
    }
    // After the sockets, so that a reply that arrived during a pause precedes its timeout.
    clock_.RunDueTimers();
    FinishEvent();
  }
  is_stop_requested_ = false;
}

void Reactor::RequestStop() {
  is_stop_requested_ = true;
  stop_notifier_.Notify();
}

void Reactor::WaitForEvents() {
  const TimePoint now = clock_.GetTime();
  const TimePoint deadline = clock_.GetNextDeadline();
  const bool should_block = deadline > now;
  if (should_block) wake_up_timer_.SetDeadline(deadline, now);
  const int count = TEMP_FAILURE_RETRY(
      epoll_wait(epoll_.descriptor, events_.data(), int(events_.size()), should_block ? -1 : 0));
  WAYBILL_CHECK(count >= 0);
  if (should_block) clock_.RecordWakeUp();
  undelivered_events_ = {events_.data(), size_t(count)};
}

void Reactor::FinishEvent() {
  RunReadyCoroutines();
  while (!deferred_.empty()) {
    EventSource& source = deferred_.front();
    deferred_.pop_front();
    source.HandleDeferredWork();
    RunReadyCoroutines();
  }
}

}  // namespace waybill::internal
