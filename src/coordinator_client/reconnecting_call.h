#pragma once

#include <string>

#include "rpc/rpc_client.h"

namespace waybill {

namespace internal {

template <typename Response, typename SendRequest>
Task<StatusOr<Response>> RetryWhileUnreachable(Clock& clock, RpcClient& rpc, std::string address,
                                               TimePoint deadline,
                                               Task<StatusOr<Response>> first_call,
                                               SendRequest send_request) {
  constexpr Duration kRetryDelay = 50ms;
  StatusOr<Response> response = co_await first_call;
  while (!response.ok() && !rpc.IsReachable(address) && clock.GetTime() < deadline) {
    co_await SleepFor(clock, kRetryDelay);
    response = co_await send_request();
  }
  co_return response;
}

}  // namespace internal

// As RpcClient::Call, for an idempotent request that only one process can answer. A process that
// has just restarted, or has missed one probe, counts as unreachable for a moment, so this repeats
// the request briefly while it does. The first attempt is sent before this returns.
template <typename Request, typename Response>
Task<StatusOr<Response>> CallWithReconnect(Clock& clock, RpcClient& rpc,
                                           Method<Request, Response> method,
                                           const proto::Process& process, const Request& request,
                                           Duration timeout) {
  constexpr Duration kRetryWindow = 750ms;
  const auto send_request = [&rpc, method, process, request, timeout] {
    return rpc.Call(method, {process.rpc_address(), process.id()}, request, timeout);
  };
  return internal::RetryWhileUnreachable(clock, rpc, process.rpc_address(),
                                         clock.GetTime() + kRetryWindow, send_request(),
                                         send_request);
}

}  // namespace waybill
