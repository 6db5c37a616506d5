// `waybill local upgrade`: replaces the binary of every process of a local cluster.
#pragma once

#include <memory>
#include <string>

#include "cli/roll/rolling_restart.h"

namespace waybill {

struct LocalUpgradeOptions {
  std::string directory;
  std::string binary_path;
  RollingRestartOptions restart;
};

StatusOr<std::unique_ptr<Fleet>> CreateLocalFleet(const LocalUpgradeOptions& options);

}  // namespace waybill
