// HTTP clients that ignore Retry-After overload one shard whose machines are short of CPU time.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace waybill {

inline constexpr size_t kLimitedClientCount = 16;
inline constexpr size_t kOverloadClientCount = 500;

struct OverloadFigures {
  // In batches a second, while all clients run, and from 5 s after all but kLimitedClientCount have
  // stopped.
  double rate = 0;
  double later_rate = 0;
  // Of a light producer while all clients run, retries included.
  Duration light_max_latency{};
};

// factory must be new, because it may keep state for each server.
OverloadFigures RunOverloadScenario(uint64_t seed, size_t client_count, ProgramFactory& factory);

// Prints the figures, and returns the names of those that miss their targets. control is a run with
// kLimitedClientCount clients.
std::vector<std::string> ListMissedTargets(const OverloadFigures& figures,
                                           const OverloadFigures& control);

}  // namespace waybill
