#pragma once

#include <string>

#include "gateway/router.h"

namespace waybill {

// Precedes `node forget`, after which no command can read the node's disk. It lets a running node
// delete its released replicas first. Unless allows_data_loss, it fails with kInvalidArgument if
// the node may hold the only copy of an acknowledged event. It leaves an unknown name to the
// coordinator.
Task<Status> PrepareNodeRemoval(Router& router, std::string node_name, bool allows_data_loss);

}  // namespace waybill
