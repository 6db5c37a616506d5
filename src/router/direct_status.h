#pragma once

#include "manifest/topology.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Assembles the cluster status from the nodes' own answers, because no coordinator gave one.
Task<proto::ClusterStatusResponse> CollectStatusFromNodes(RpcClient& rpc, SharedTopology topology,
                                                          Status coordinator_error);
// Corrects the status of a coordinator that cannot commit with the nodes' own answers. Its
// heartbeats omit the nodes that wait to register, and call every replica outdated.
Task<> UpdateStatusFromNodes(RpcClient& rpc, proto::ClusterStatusResponse& status);

}  // namespace waybill
