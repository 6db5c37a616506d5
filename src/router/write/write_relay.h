#pragma once

#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "metrics/metric_set.h"
#include "router/write/commit_relay.h"
#include "router/write/relay_groups.h"
#include "router/write/shard_sender.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Combines the gateways' rows into one request for each shard and tick. It keeps nothing that a
// right answer depends on: each writer acknowledges its own rows. See journal/relays.md.
class WriteRelay {
 public:
  // A tick of zero is chosen by the size of the cluster. is_fit says whether this node is ready,
  // and not slow. max_parts_in_flight is the writers' limit.
  WriteRelay(Runtime& runtime, RpcClient& rpc, CoordinatorClient& coordinators,
             TopologyWatcher& topology, RelayOptions options, Duration tick,
             size_t max_parts_in_flight, std::function<bool()> is_fit);

  void Start(RpcServer& server);
  void SetNodeId(NodeId node_id) { node_id_ = node_id; }
  void AddMetrics(MetricSet& metrics) const;

 private:
  struct GatewayCall {
    proto::RelayWriteResponse response;
    std::vector<TimePoint> result_times;
    size_t pending_count = 0;
    Signal finished;
  };

  // The segments that wait for one shard.
  struct ShardRequest {
    proto::WriteRequest message;
    // For each segment, its call and its index in there.
    std::vector<std::pair<std::shared_ptr<GatewayCall>, int>> origins;
    TimePoint deadline = TimePoint::min();
  };
  // Whether it is late, and its hash range. Live rows must not wait for the check of a backfill.
  using RequestKey = std::tuple<bool, uint64_t, uint64_t>;

  Task<StatusOr<proto::RelayWriteResponse>> HandleWrite(proto::RelayWriteRequest request,
                                                        RpcServer::Caller caller);
  void AddSegments(const proto::RelayWriteRequest& request, TimePoint deadline,
                   const std::shared_ptr<GatewayCall>& call);
  Duration GetTick() const;
  // Of the group of the first waiting request, which must exist.
  Duration GetTickOffset() const;
  Task<> RunTicks();
  Task<> SendRequest(RequestKey key, ShardRequest request);

  Clock& clock_;
  TopologyWatcher& topology_;
  const RelayOptions options_;
  const Duration configured_tick_;
  const size_t max_parts_in_flight_;
  const std::function<bool()> is_fit_;
  ShardSender sender_;
  CommitRelay commits_;
  NodeId node_id_ = 0;
  std::map<RequestKey, ShardRequest> requests_;
  uint64_t tick_count_ = 0;
  Duration tick_delay_{};       // The last tick's wait for earlier commits.
  proto::CommitCohort cohort_;  // Of the last tick.
  TimePoint yield_end_time_ = TimePoint::min();
  uint64_t segment_count_ = 0;
  uint64_t request_count_ = 0;
  Signal request_added_;
  TaskScope tasks_;
};

}  // namespace waybill
