#pragma once

#include <optional>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/tls_runtime.h"

namespace waybill {

namespace internal {

template <typename Value>
Task<> StoreResultAndStop(EventLoop& loop, Task<Value> task, std::optional<Value>& result) {
  result.emplace(co_await task);
  loop.RequestStop();
}

}  // namespace internal

// Calls the coroutine function(runtime, arguments...) on a new event loop, and blocks until it
// returns. The loop is destroyed afterwards. Every connection uses tls, unless that is null.
template <typename Value, typename... Parameters, typename... Arguments>
Value RunTaskWithTls(const std::shared_ptr<TlsContext>& tls,
                     Task<Value> (*function)(Runtime&, Parameters...), Arguments&&... arguments) {
  EventLoop loop;
  TlsRuntime tls_runtime(loop.GetRuntime(), tls);
  Runtime& runtime = tls_runtime.GetRuntime();
  std::optional<Value> result;
  TaskScope scope;
  runtime.clock.StartTimer(runtime.clock.GetTime(), [&] {
    scope.Spawn(internal::StoreResultAndStop(
        loop, function(runtime, std::forward<Arguments>(arguments)...), result));
  });
  loop.Run();
  return std::move(*result);
}

template <typename Value, typename... Parameters, typename... Arguments>
Value RunTask(Task<Value> (*function)(Runtime&, Parameters...), Arguments&&... arguments) {
  return RunTaskWithTls(nullptr, function, std::forward<Arguments>(arguments)...);
}

}  // namespace waybill
