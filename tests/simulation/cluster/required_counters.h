#pragma once

#include <string>
#include <vector>

#include "simulation/world/scheduler.h"

namespace waybill {

// The faults and recovery paths that a set of seeds must reach, and that counters lacks.
std::vector<std::string> ListUnreachedCounters(const CounterMap& counters, uint64_t seed_count);
// The shell patterns in names that match no counter above zero.
std::vector<std::string> ListUnmatchedPatterns(const CounterMap& counters,
                                               std::vector<std::string> names);

}  // namespace waybill
