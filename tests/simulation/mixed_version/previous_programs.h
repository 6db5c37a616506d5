// The previous release's node and coordinator, behind the simulator's interfaces.
#pragma once

#include <memory>

#include "simulation/cluster/server_program.h"
#include "simulation/mixed_version/previous_runtime.h"

namespace waybill {

// Each takes from options what a Scenario sets.
std::unique_ptr<NodeProgram> CreatePreviousNode(PreviousRuntime& runtime,
                                                const NodeOptions& options,
                                                FatalErrorHandler on_fatal_error);
std::unique_ptr<ServerProgram> CreatePreviousCoordinator(
    PreviousRuntime& runtime, std::unique_ptr<previous_release::CoordinationLog> log,
    const CoordinatorOptions& options, FatalErrorHandler on_fatal_error);

// Sends the previous release's log events to spdlog's default logger, at that logger's current
// level.
void RedirectPreviousLogging();

}  // namespace waybill
