#pragma once

#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace waybill {

namespace internal {

template <typename Value>
Task<> StoreResultAndStop(EventLoop& loop, Task<Value> task, std::optional<Value>& result) {
  result.emplace(co_await task);
  loop.RequestStop();
}

}  // namespace internal

// Calls the coroutine function(runtime, arguments...) on a new event loop, and blocks until it
// returns. The loop is destroyed afterwards.
template <typename Value, typename... Parameters, typename... Arguments>
Value RunTask(Task<Value> (*function)(Runtime&, Parameters...), Arguments&&... arguments) {
  EventLoop loop;
  Runtime& runtime = loop.GetRuntime();
  std::optional<Value> result;
  TaskScope scope;
  runtime.clock.StartTimer(runtime.clock.GetTime(), [&] {
    scope.Spawn(internal::StoreResultAndStop(
        loop, function(runtime, std::forward<Arguments>(arguments)...), result));
  });
  loop.Run();
  return std::move(*result);
}

}  // namespace waybill
