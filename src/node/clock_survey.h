// Compares the nodes' wall clocks in place of an appender of release 1 or 2, which sends no median.
#pragma once

#include "coordinator/coordinator_client.h"
#include "manifest/topology.h"
#include "rpc/rpc_server.h"

namespace waybill {

void AddWallTimeMethod(RpcServer& server, const Clock& clock);

// Updates the ClusterClock of coordinators while it needs a survey. Never returns.
Task<> RunClockSurveys(Clock& clock, RpcClient& rpc, CoordinatorClient& coordinators,
                       const SharedTopology& topology, NodeId node_id);

}  // namespace waybill
