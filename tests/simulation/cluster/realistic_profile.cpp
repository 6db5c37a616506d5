#include "simulation/cluster/realistic_profile.h"

namespace waybill {

Scenario MakeRealisticScenario(size_t shard_count) {
  Scenario scenario{.shard_count = shard_count, .node_count = 3 * shard_count};
  scenario.network.latency = {1000us, 1500us};
  scenario.network.fragmentation_probability = 0;
  scenario.log.latency = {2500us, 3500us};
  return scenario;
}

void ApplyRealisticDelays(SimulatedCluster& cluster, Duration mean_pause_interval) {
  for (Server& server : cluster.GetServers()) {
    server.process.GetWorkerOptions().sync_delay = {600us, 1200us};
    server.process.StartRandomPauses(mean_pause_interval, {10ms, 50ms});
  }
}

}  // namespace waybill
