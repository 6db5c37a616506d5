#include "runtime/reactor.h"

#include <boost/asio/executor_work_guard.hpp>

#include "runtime/signal.h"

namespace waybill::internal {

void Reactor::Run() {
  const auto work_guard = asio::make_work_guard(context_);
  FinishEvent();
  context_.run();
  context_.restart();
}

void Reactor::FinishEvent() {
  RunReadyCoroutines();
  while (!deferred_callbacks_.empty()) {
    running_callbacks_.swap(deferred_callbacks_);
    for (Callback& callback : running_callbacks_) callback();
    running_callbacks_.clear();
    RunReadyCoroutines();
  }
}

}  // namespace waybill::internal
