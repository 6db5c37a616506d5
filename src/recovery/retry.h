#pragma once

#include "runtime/runtime.h"

namespace waybill {

inline constexpr Duration kRecoveryRetryDelay = 100ms;

// Repeats the task that make_call returns after each retryable error, until timeout.
template <typename MakeCall>
auto RetryCall(Clock& clock, Duration timeout, MakeCall make_call) -> decltype(make_call()) {
  const TimePoint deadline = clock.GetTime() + timeout;
  while (true) {
    auto response = co_await make_call();
    if (!IsRetryable(response.status()) || clock.GetTime() >= deadline) co_return response;
    co_await SleepFor(clock, kRecoveryRetryDelay);
  }
}

}  // namespace waybill
