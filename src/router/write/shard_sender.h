#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "router/routing.h"

namespace waybill {

// What the requests of one batch to one shard share.
struct ShardProgress {
  TimePoint deadline;
  TimePoint last_progress_time;  // The retry window counts from here.
  bool has_failed = false;       // A request has failed for good, so no other starts a new round.
  bool has_other_route = false;  // A gateway with other links or a newer topology can take over.
};

// The attempts at one request.
struct WriteAttempts {
  bool has_unknown_outcome = false;  // One has failed, and may have stored the rows.
  // A node that has not answered. The other replicas in its rack are tried last.
  NodeId suspect_node_id = 0;
};

// The only layer of the write path that retries. It sends a request to the replica that last
// committed for its shard, and then to the others, until one saves the rows.
class ShardSender {
 public:
  // Returns the request. It is called for each attempt, so that its rows need no copy in between.
  using RequestSource = absl::FunctionRef<proto::WriteRequest&()>;

  ShardSender(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology)
      : runtime_(runtime), rpc_(rpc), topology_(topology) {}

  // Fails with a misrouted error only if hash_range spans shards of the current topology.
  Task<StatusOr<proto::WriteResponse>> SendRequest(HashRange hash_range, RequestSource get_request,
                                                   ShardProgress& progress,
                                                   WriteAttempts& attempts);

  // The replica that last committed for this sender, or else the shard's first one.
  NodeId GetKnownWriter(const proto::Shard& shard) const;
  // send_time is that of the request whose response named writer.
  void RecordWriter(ShardId shard_id, NodeId writer, TimePoint send_time);

 private:
  struct Route {
    NodeId writer = 0;
    TimePoint send_time = TimePoint::min();
  };

  // The last known writer and the other active replicas, then the leaving ones.
  RecipientList OrderReplicas(const Topology& topology, const proto::Shard& shard,
                              NodeId suspect_node_id) const;

  Runtime& runtime_;
  RpcClient& rpc_;
  TopologyWatcher& topology_;
  absl::flat_hash_map<ShardId, Route> routes_;
};

// Whether a writer has refused the request for its load. Another replica would only forward it
// there.
inline bool IsWriterOverloaded(const Status& status) {
  return absl::IsResourceExhausted(status) && !IsSaturated(status);
}

}  // namespace waybill
