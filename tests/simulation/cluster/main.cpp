#include "simulation/cluster/required_counters.h"
#include "simulation/cluster/seed_runner.h"

int main(int argc, char** argv) {
  return waybill::RunSimulator(
      {.description = "Runs a simulated Waybill cluster under faults, and checks its promises.",
       .run_seed = [](uint64_t seed, bool is_verbose,
                      waybill::Duration) { return waybill::RunSimulation(seed, is_verbose); },
       .list_unreached_counters = waybill::ListUnreachedCounters},
      argc, argv);
}
