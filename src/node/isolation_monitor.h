#pragma once

#include <functional>

#include "router/topology_watcher.h"

namespace waybill {

// Keeps the isolation error of watcher up to date. A node is isolated while no coordinator answers
// it, and it reaches neither most nodes nor all replicas of any shard. The second condition tells a
// partition from an outage of the coordinators, in which reads continue. It also marks the
// topology as outdated if a shard has been replaced or moved meanwhile. Never returns.
//
// get_current_time returns when the last request that a current coordinator answered was sent,
// and get_coordinator_error the result of the last request that has ended.
Task<> MonitorIsolation(Clock& clock, RpcClient& rpc, TopologyWatcher& watcher, NodeId node_id,
                        std::function<TimePoint()> get_current_time,
                        std::function<Status()> get_coordinator_error);

}  // namespace waybill
