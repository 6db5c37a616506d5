// The delays of separate machines, for comparing latencies in simulated time.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace waybill {

// Three nodes for each shard, with the production options, round trips of 2 to 3 ms, log appends of
// 5 to 7 ms, and no faults.
Scenario MakeRealisticScenario(size_t shard_count);

// Gives each server syncs of about 1 ms, and heavy-tailed pauses that put a write's p99 near 40 ms.
void ApplyRealisticDelays(SimulatedCluster& cluster, Duration mean_pause_interval = 1s);

}  // namespace waybill
