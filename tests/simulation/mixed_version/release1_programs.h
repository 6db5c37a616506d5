// Release 1's node and coordinator, behind the simulator's interfaces.
#pragma once

#include <memory>

#include "simulation/cluster/server_program.h"
#include "simulation/mixed_version/release1_runtime.h"

namespace waybill {

// Each takes from options what a Scenario sets.
std::unique_ptr<NodeProgram> CreateRelease1Node(Release1Runtime& runtime,
                                                const NodeOptions& options,
                                                FatalErrorHandler on_fatal_error);
std::unique_ptr<ServerProgram> CreateRelease1Coordinator(
    Release1Runtime& runtime, std::unique_ptr<release1::CoordinationLog> log,
    const CoordinatorOptions& options, FatalErrorHandler on_fatal_error);

// Sends release 1's log events to spdlog's default logger, at that logger's current level.
void RedirectRelease1Logging();

}  // namespace waybill
