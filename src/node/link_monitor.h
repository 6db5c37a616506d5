#pragma once

#include <map>
#include <optional>

#include "manifest/topology.h"
#include "replica/peers/slowness_monitor.h"
#include "rpc/rpc_client.h"

namespace waybill {

// ProbeProcess with the timeout of a link check.
Task<Status> CheckLink(RpcClient& rpc, const proto::Process& process, size_t padding_size = 0);

// Keeps calling the processes that a node's commits may need, at their advertised addresses: the
// node itself, the other replicas of its shards, and every coordinator. It does not call the
// nodes of other shards, but reports those that its gateway has found unreachable.
class LinkMonitor {
 public:
  // topology is the node's current pointer, and topology_changed is notified when it is replaced.
  LinkMonitor(Clock& clock, RpcClient& rpc, const SharedTopology& topology,
              Signal& topology_changed, NodeId node_id, SlownessMonitor& slowness);

  void FillReport(proto::HealthReport& report) const;
  Task<proto::CheckNodeResponse> CheckLinks(proto::CheckNodeRequest request);

 private:
  struct Link {
    LogIndex incarnation = 0;
    std::optional<Status> result;
    TaskScope task;
  };

  Task<> FollowTopology(Signal& topology_changed);
  void UpdateLinks();
  Task<> MonitorLink(proto::Process process, Link& link);
  Task<> MonitorGatewayLinks();
  Task<> AddLinkIfFailed(proto::Process process, proto::CheckNodeResponse& response);

  Clock& clock_;
  RpcClient& rpc_;
  const SharedTopology& topology_;
  const NodeId node_id_;
  SlownessMonitor& slowness_;
  std::map<NodeId, Link> links_;
  // By node and incarnation: in how many consecutive checks it was unreachable.
  std::map<std::pair<NodeId, LogIndex>, int> gateway_failure_counts_;
  TaskScope tasks_;
};

}  // namespace waybill
