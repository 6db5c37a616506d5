#pragma once

#include "manifest/topology.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Assembles the cluster status from the nodes' own answers, because no coordinator gave one.
Task<proto::ClusterStatusResponse> CollectStatusFromNodes(RpcClient& rpc, SharedTopology topology,
                                                          Status coordinator_error);

}  // namespace waybill
