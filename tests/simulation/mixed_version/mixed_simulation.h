#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/simulation.h"

namespace waybill {

// As RunSimulation, for a cluster that starts on the previous release and ends finalized. Unless
// min_mixed_duration is zero, the rates are low, and both releases run under faults for that long.
SimulationResult RunMixedSimulation(uint64_t seed, bool is_verbose, Duration min_mixed_duration);

std::vector<std::string> ListUnreachedMixedCounters(const CounterMap& counters,
                                                    uint64_t seed_count);

}  // namespace waybill
