// Internal to EventLoop. Only src/runtime includes Asio.
#pragma once

#include <boost/asio/io_context.hpp>
#include <utility>
#include <vector>

#include "runtime/clock.h"

namespace waybill::internal {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Executor = asio::io_context::executor_type;

// Runs each Asio completion as one event: the handler, the coroutines that it made ready, and then
// the deferred callbacks, which write the bytes that both have queued.
class Reactor {
 public:
  Executor GetExecutor() { return context_.get_executor(); }

  void Run();
  void RequestStop() { context_.stop(); }

  // Runs callback at the end of the current event.
  void DeferCallback(Callback callback) { deferred_callbacks_.push_back(std::move(callback)); }

  // Every Asio completion handler is wrapped by this. A cancelled operation does not call handler,
  // whose owner may have been destroyed.
  template <typename Handler>
  auto WrapHandler(Handler handler) {
    return [this, handler = std::move(handler)](const ErrorCode& error, auto&&... results) mutable {
      if (error == asio::error::operation_aborted) return;
      handler(error, std::forward<decltype(results)>(results)...);
      FinishEvent();
    };
  }

 private:
  void FinishEvent();

  asio::io_context context_{1};
  std::vector<Callback> deferred_callbacks_;
  std::vector<Callback> running_callbacks_;  // A member, to keep its capacity.
};

}  // namespace waybill::internal
