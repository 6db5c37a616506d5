#include "runtime/signal.h"

namespace waybill {
namespace {

thread_local internal::CoroutineList ready_coroutines;

}  // namespace

void RunReadyCoroutines() {
  while (!ready_coroutines.empty()) {
    const std::coroutine_handle<> handle = ready_coroutines.front().handle;
    ready_coroutines.pop_front();
    handle.resume();
  }
}

WaitOperation::~WaitOperation() {
  if (timer_.sequence != 0) clock_->CancelTimer(timer_);
}

void WaitOperation::await_suspend(std::coroutine_handle<> coroutine) {
  handle = coroutine;
  if (waiters_ != nullptr) waiters_->push_back(*this);
  if (clock_ == nullptr) return;
  timer_ = clock_->StartTimer(deadline_, [this] {
    timer_ = {};
    unlink();
    ready_coroutines.push_back(*this);
  });
}

void Signal::NotifyAll() { ready_coroutines.splice(ready_coroutines.end(), waiters_); }

}  // namespace waybill
