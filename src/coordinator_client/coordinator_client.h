#pragma once

#include <string>
#include <vector>

#include "coordinator_client/cluster_clock.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Sends requests to whichever coordinator can serve them.
class CoordinatorClient {
 public:
  CoordinatorClient(Runtime& runtime, RpcClient& rpc, std::vector<std::string> addresses);

  // Tries the coordinator that the last response named, then each of the others once. Returns the
  // first response, overload or non-retryable error, or else the last retryable error, preferably
  // of a reachable coordinator. Every request is idempotent.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> Call(Method<Request, Response> method, Request request) {
    const std::string first_address = preferred_address_;
    ++sent_request_count_;
    StatusOr<Response> result = co_await rpc_.Call(method, {first_address}, request, kTimeout);
    if (ShouldTryAnother(result.status())) {
      for (const std::string& address : ListOtherAddresses(first_address)) {
        ++sent_request_count_;
        StatusOr<Response> other = co_await rpc_.Call(method, {address}, request, kTimeout);
        if (!IsRetryable(other.status()) || rpc_.IsReachable(address)) result = std::move(other);
        if (!ShouldTryAnother(result.status())) break;
      }
    }
    if (result.ok() && !result->header().rpc_address().empty()) {
      preferred_address_ = result->header().rpc_address();
      rpc_.SetCriticalAddress(preferred_address_);
    }
    if (result.ok() && !result->header().witness_error().empty()) {
      co_return absl::UnavailableError(result->header().witness_error());
    }
    co_return result;
  }

  // Replaces the addresses with those of the registered coordinators, keeping the configured ones
  // as a last resort.
  void UpdateAddresses(const proto::Topology& topology);
  // Adds the coordinators of a topology from an earlier run, for when every configured one has been
  // replaced. They come last, because the topology may be that of another cluster.
  void AddFallbackAddresses(const proto::Topology& topology);

  uint64_t GetSentRequestCount() const { return sent_request_count_; }
  // The node's syncs keep it up to date.
  ClusterClock& GetClusterClock() { return cluster_clock_; }

 private:
  // A failed coordinator is detected by probes. This only has to outlast a forward that times out
  // and the takeover that follows.
  static constexpr Duration kTimeout = 11s;

  // After an overload error, the others would only forward the request to the same appender.
  static bool ShouldTryAnother(const Status& status) {
    return IsRetryable(status) && !absl::IsResourceExhausted(status);
  }
  std::vector<std::string> ListOtherAddresses(const std::string& excluded_address) const;

  RpcClient& rpc_;
  std::vector<std::string> configured_addresses_;
  std::vector<std::string> registered_addresses_;
  std::string preferred_address_;
  uint64_t sent_request_count_ = 0;
  ClusterClock cluster_clock_;
};

}  // namespace waybill
