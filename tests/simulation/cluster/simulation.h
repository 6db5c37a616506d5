#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "simulation/cluster/verdict.h"
#include "simulation/world/scheduler.h"

namespace waybill {

struct FaultOptions;
struct Scenario;
struct SimulationRun;

struct SimulationResult {
  std::optional<Violation> violation;
  uint64_t trace_hash = 0;
  CounterMap counters;
};

// Runs the cluster, the workload and the faults that seed selects. It replaces spdlog's default
// logger meanwhile; is_verbose prints the log and does not change the run.
SimulationResult RunSimulation(uint64_t seed, bool is_verbose);
// The same with another scenario, and another sequence of the steps below.
SimulationResult RunScenario(uint64_t seed, bool is_verbose,
                             const std::function<Scenario(Random&)>& draw_scenario,
                             const std::function<void(SimulationRun&)>& run_steps);

using SimulationStep = void (*)(SimulationRun&);

// Stops at a violation.
void RunSteps(SimulationRun& run, const std::vector<SimulationStep>& steps);
void StartCluster(SimulationRun& run);
// Runs the clients, the operator and the random faults for the workload's duration.
void RunWorkload(SimulationRun& run);
void ConvergeReplicas(SimulationRun& run);
void CheckFinalContents(SimulationRun& run);
// The steps that follow RunWorkload: they finish the operations, run the phases and converge.
std::vector<SimulationStep> ListPhaseSteps(const FaultOptions& faults);
// All steps that follow StartCluster.
std::vector<SimulationStep> ListSteps(const FaultOptions& faults);

}  // namespace waybill
