// Restarts every process of a fleet while the cluster serves.
#pragma once

#include <cstddef>
#include <optional>

#include "cli/roll/fleet.h"
#include "proto/topology.pb.h"

namespace waybill {

struct RollingRestartOptions {
  // The most nodes that restart together. By default, one in 16.
  std::optional<size_t> batch_size;
  Duration timeout = 120s;  // Of each wait.
};

// Continues an interrupted run with the same target. Stops at the first process that does not
// become healthy. Returns the final topology.
StatusOr<proto::Topology> RunRollingRestart(Fleet& fleet, const RollingRestartOptions& options);

}  // namespace waybill
