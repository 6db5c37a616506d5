// `waybill upgrade roll`: restarts each process of the cluster's status with a shell command.
#pragma once

#include <memory>
#include <string>

#include "cli/roll/fleet.h"

namespace waybill {

// command has the placeholder {name}, and may have {role}.
StatusOr<std::unique_ptr<Fleet>> CreateCommandFleet(std::string command, FleetAccess access);

}  // namespace waybill
