#pragma once

#include <string>
#include <vector>

#include "rpc/rpc_client.h"

namespace waybill {

// Sends requests to whichever coordinator can serve them.
class CoordinatorClient {
 public:
  CoordinatorClient(Runtime& runtime, RpcClient& rpc, std::vector<std::string> addresses);

  // Tries the coordinator that answered last, then each of the others once. Returns the first
  // response or non-retryable error, or else the last retryable error. Every request is idempotent.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> Call(Method<Request, Response> method, Request request);

  // Replaces the addresses with those of the registered coordinators, keeping the configured ones
  // as a last resort.
  void UpdateAddresses(const proto::Topology& topology);
};

}  // namespace waybill
