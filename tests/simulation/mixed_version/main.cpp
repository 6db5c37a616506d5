#include "simulation/cluster/seed_runner.h"
#include "simulation/mixed_version/mixed_simulation.h"

int main(int argc, char** argv) {
  return waybill::RunSimulator(
      {.description =
           "Upgrades a simulated Waybill cluster from the previous release under faults.",
       .min_duration_help = "Run both releases under faults for this many simulated seconds in "
                            "each seed, at a low event rate",
       .run_seed = waybill::RunMixedSimulation,
       .list_unreached_counters = waybill::ListUnreachedMixedCounters},
      argc, argv);
}
