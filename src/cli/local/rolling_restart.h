// `waybill local upgrade`: replaces the binary of every process while the cluster serves.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "common/status.h"
#include "proto/topology.pb.h"
#include "runtime/clock.h"

namespace waybill {

struct RollingRestartOptions {
  std::string directory;
  std::string binary_path;
  // The most nodes that restart together. By default, one in 16.
  std::optional<size_t> batch_size;
  Duration timeout = 120s;  // Of each wait.
};

// Restarts the processes that do not run the binary yet, so a repeated call continues an
// interrupted one. Stops at the first process that does not become healthy. Returns the final
// topology.
StatusOr<proto::Topology> RunRollingRestart(const RollingRestartOptions& options);

}  // namespace waybill
