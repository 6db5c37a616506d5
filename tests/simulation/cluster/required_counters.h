#pragma once

#include <string>
#include <vector>

#include "simulation/world/scheduler.h"

namespace waybill {

// The faults and recovery paths that a set of seeds must reach, and that counters lacks.
std::vector<std::string> ListUnreachedCounters(const CounterMap& counters, uint64_t seed_count);

}  // namespace waybill
