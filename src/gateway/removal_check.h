#pragma once

#include <string>

#include "router/router.h"

namespace waybill {

// Succeeds if running replicas hold every acknowledged event, so that a disk which cannot be read
// has the only copy of none. topology is that of status.
Task<Status> CheckClusterIsComplete(Router& router, const Topology& topology,
                                    const proto::ClusterStatusResponse& status);

// Precedes `node forget`, after which no command can read the node's disk. It lets a running node
// delete its released replicas first. Unless allows_data_loss, it fails with kInvalidArgument if
// the node may hold the only copy of an acknowledged event. It leaves an unknown name to the
// coordinator.
Task<Status> PrepareNodeRemoval(Router& router, std::string node_name, bool allows_data_loss);

}  // namespace waybill
