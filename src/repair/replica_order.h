#pragma once

#include <algorithm>
#include <vector>

#include "manifest/topology.h"
#include "rpc/rpc_client.h"

namespace waybill {

// The nodes of shard's replicas, the reachable ones first. A repair makes a call for each
// quarantine entry, and each call to an unreachable node would wait for a reconnection.
inline std::vector<const proto::Process*> ListReachableNodesFirst(const RpcClient& rpc,
                                                                  const Topology& topology,
                                                                  const proto::Shard& shard) {
  std::vector<const proto::Process*> nodes;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    nodes.push_back(topology.FindProcess(replica.node_id()));
  }
  std::ranges::stable_partition(
      nodes, [&rpc](const proto::Process* node) { return rpc.IsReachable(node->rpc_address()); });
  return nodes;
}

}  // namespace waybill
