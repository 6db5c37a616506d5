// One request of a command to the coordinators' RPC port.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "http/addresses.h"
#include "process/run_task.h"
#include "process/tls_files.h"

namespace waybill {

struct CoordinatorCallOptions {
  std::vector<std::string> addresses;
  std::string tls_directory;  // Empty: plaintext.
  Duration timeout = 60s;
  // If set, it is called before each attempt, and an error that it returns ends the retries.
  std::function<Status()> check_progress;
};

namespace internal {

template <typename Request, typename Response>
Task<StatusOr<Response>> RetryCoordinatorCall(Runtime& runtime,
                                              const CoordinatorCallOptions& options,
                                              Method<Request, Response> method,
                                              const Request& request) {
  constexpr Duration kRetryInterval = 25ms;
  RpcClient rpc(runtime);
  CoordinatorClient coordinators(runtime, rpc, options.addresses);
  const TimePoint deadline = runtime.clock.GetTime() + options.timeout;
  while (true) {
    if (options.check_progress) CO_RETURN_IF_ERROR(options.check_progress());
    StatusOr<Response> response = co_await coordinators.Call(method, request);
    if (!IsRetryable(response.status())) co_return response;
    if (runtime.clock.GetTime() >= deadline) {
      co_return AddContext(
          response.status(),
          fmt::format("no coordinator confirmed the request within {} s", options.timeout / 1.0s));
    }
    co_await SleepFor(runtime.clock, kRetryInterval);
  }
}

}  // namespace internal

// Blocks, and retries until options.timeout while no coordinator can serve request.
template <typename Request, typename Response>
StatusOr<Response> CallCoordinators(const CoordinatorCallOptions& options,
                                    Method<Request, Response> method, const Request& request) {
  for (const std::string& address : options.addresses)
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  ASSIGN_OR_RETURN(const auto tls, LoadAdminTls(options.tls_directory));
  return RunTaskWithTls(tls, internal::RetryCoordinatorCall<Request, Response>, options, method,
                        request);
}

}  // namespace waybill
