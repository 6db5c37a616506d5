// The command line of a simulator executable.
#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/simulation.h"

namespace waybill {

struct SimulatorDefinition {
  std::string description;
  // The help text of --min-seconds. If it is empty, the flag does not exist.
  std::string min_duration_help;
  SimulationResult (*run_seed)(uint64_t seed, bool is_verbose, Duration min_duration);
  std::vector<std::string> (*list_unreached_counters)(const CounterMap&, uint64_t seed_count);
};

// Returns the exit status.
int RunSimulator(const SimulatorDefinition& simulator, int argc, char** argv);

}  // namespace waybill
