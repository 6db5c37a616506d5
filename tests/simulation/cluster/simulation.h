#pragma once

#include <optional>

#include "simulation/cluster/verdict.h"
#include "simulation/world/scheduler.h"

namespace waybill {

struct SimulationResult {
  std::optional<Violation> violation;
  uint64_t trace_hash = 0;
  CounterMap counters;
};

// Runs the cluster, the workload and the faults that seed selects. It replaces spdlog's default
// logger meanwhile; is_verbose prints the log and does not change the run.
SimulationResult RunSimulation(uint64_t seed, bool is_verbose);

}  // namespace waybill
