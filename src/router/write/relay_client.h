#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "coordinator_client/relay_calls.h"
#include "router/routing.h"
#include "runtime/latency_estimate.h"

namespace waybill {

// A gateway's view of the relays. It avoids one that has failed or yields, and learns in the
// background when to return, so that no batch is the trial.
class RelayClient {
 public:
  RelayClient(Clock& clock, RpcClient& rpc) : clock_(clock), rpc_(rpc) {}

  // The candidates are the replicas of the group's first shard, which are in different racks. Its
  // followers come first. Returns nothing if none is reachable.
  std::optional<Recipient> ChooseRelay(const Topology& topology, const proto::Shard& first_shard);

  // Sends request before it returns. A response has a result for each segment.
  Task<StatusOr<proto::RelayWriteResponse>> CallRelay(Recipient relay,
                                                      const proto::RelayWriteRequest& request,
                                                      Duration timeout);

 private:
  struct AvoidedRelay {
    bool has_failed_call = false;  // The relay has yet to learn of it.
    TimePoint check_time;
  };

  using CallResult = StatusOr<proto::RelayWriteResponse>;

  Task<CallResult> AwaitResponse(Task<CallResult> call, Recipient relay, int segment_count);
  // Fails result if the relay itself is slow, and not just one of its shards.
  Task<> WatchRelay(Recipient relay, Future<CallResult> result);
  Task<> CheckRelay(Recipient relay, bool has_failed_call);

  Clock& clock_;
  RpcClient& rpc_;
  absl::flat_hash_map<NodeId, AvoidedRelay> avoided_relays_;
  LatencyEstimate latency_;  // Of the calls to all relays.
  TaskScope checks_;
};

}  // namespace waybill
