#include "simulation/cluster/simulation.h"

#include <array>

#include "simulation/cluster/phases.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {
namespace {

constexpr double kLostHoldersProbability = 0.2;

// Indexed by Phase.
constexpr std::array<void (*)(SimulationRun&), kPhaseCount> kPhaseFunctions = {
    CheckCoordinatorOutage, CheckFullDisks, CheckReplicaLoss, CheckUnavailablePart,
    CheckDuplicateProcess,  CheckLogLoss,   CheckNodeLoss,    CheckExpiryOnFullDisks};

}  // namespace

void StartCluster(SimulationRun& run) {
  for (Server& server : run.cluster.GetServers()) {
    run.world.ScheduleAfter(run.random.DrawDuration({0ms, 50ms}),
                            [&run, &server] { run.cluster.StartServer(server); });
  }
  run.init_request.Spawn(run.cluster.InitializeCluster());
  if (!run.scenario.faults.starts_before_init) run.WaitUntilReady();
}

void RunWorkload(SimulationRun& run) {
  run.fault_injector.StartFaults();
  run.workload.StartClients();
  if (run.scenario.faults.has_operator) run.operator_client.StartRandomRequests();
  run.operation_client.StartRandomActions(run.scenario.operations.actions);
  if (run.scenario.has_retention) run.retention_client.StartRandomChanges();
  run.RunFor(run.scenario.workload.duration);
  run.StopClients();
  run.Require(
      "safety stop", [&] { return !run.duplicate_process.IsRunning(); }, kRecoveryTimeout,
      "a process on a directory that is not its own has not halted");
}

void ConvergeReplicas(SimulationRun& run) {
  run.CheckFinalWrites();
  run.CheckConvergence();
}

void CheckFinalContents(SimulationRun& run) {
  // Every unexpired event is acknowledged by now, so a strong export must equal the model.
  run.RequireExport("recovery", nullptr, proto::CONSISTENCY_STRONG);
  run.CheckDisks();
  const bool has_faults = run.scenario.HasFaults();
  for (Server* node : run.cluster.GetNodes()) {
    const SimulatedDisk& disk = node->process.GetDisk();
    run.world.IncrementCounter("disk.io_error", disk.GetIoErrorCount());
    if (disk.GetEventLoopWaitCount() != 0) {
      run.verdict.ReportLivenessViolation("blocking", "{} waited for the disk on its event loop",
                                          node->GetName());
    }
    if (!has_faults && ListStoredFiles(disk).quarantined_count != 0) {
      run.verdict.ReportLivenessViolation("quarantine", "{} quarantined a part without any fault",
                                          node->GetName());
    }
  }
  if (!has_faults) run.workload.CheckInsertedCount();
}

std::vector<SimulationStep> ListPhaseSteps(const FaultOptions& faults) {
  std::vector<SimulationStep> steps = {FinishOperations};
  if (faults.has_quorum_loss_phase) steps.push_back(CheckQuorumLoss);
  steps.push_back(ConvergeReplicas);
  for (const Phase phase : faults.phases) {
    steps.insert(steps.end(), {kPhaseFunctions.at(size_t(phase)), ConvergeReplicas});
  }
  return steps;
}

std::vector<SimulationStep> ListSteps(const FaultOptions& faults) {
  std::vector<SimulationStep> steps = ListPhaseSteps(faults);
  steps.insert(steps.begin(), RunWorkload);
  if (faults.has_operator) steps.push_back(CheckQuarantineCommands);
  steps.push_back(CheckBackups);
  steps.push_back(CheckFinalContents);
  steps.push_back(CheckStalenessBound);
  return steps;
}

void RunSteps(SimulationRun& run, const std::vector<SimulationStep>& steps) {
  for (const SimulationStep run_step : steps) {
    if (run.HasFailed()) break;
    spdlog::info("starting the next step");
    run_step(run);
  }
}

SimulationResult RunSimulation(uint64_t seed, bool is_verbose) {
  const auto draw_scenario = [](Random& random) {
    return AddChanges(random, DrawCompleteScenario(random));
  };
  return RunScenario(seed, is_verbose, draw_scenario, [](SimulationRun& run) {
    StartCluster(run);
    if (run.scenario.has_feed_consumer) run.feed_consumer.Start();
    RunSteps(run, ListSteps(run.scenario.faults));
    // Only few runs of this case leave a part without a copy, so it needs more than its share.
    if (run.scenario.HasFaults() && run.random.DrawBool(kLostHoldersProbability)) {
      RunSteps(run, {ConvergeReplicas, CheckLogLossWithoutHolders, ConvergeReplicas,
                     CheckFinalContents});
    }
    RunSteps(run, {CheckRestoredOrder, CheckFeedCatchesUp, CheckErasedBytes});
  });
}

SimulationResult RunScenario(uint64_t seed, bool is_verbose,
                             const std::function<Scenario(Random&)>& draw_scenario,
                             const std::function<void(SimulationRun&)>& run_steps) {
  World world(seed);
  const SimulationLogger logger(world, is_verbose);
  SimulationRun run(world, draw_scenario(world.GetRandom()));
  const Scenario& scenario = run.scenario;
  spdlog::info("{}", DescribeScenario(scenario));
  world.IncrementCounter(scenario.HasFaults() ? "run.with_faults" : "run.without_faults");
  if (scenario.HasOperations()) {
    world.IncrementCounter(scenario.HasFaults() ? "run.with_operations_and_faults"
                                                : "run.with_operations_without_faults");
  }
  if (scenario.max_clock_drift_ppm != 0) world.IncrementCounter("run.with_clock_drift");
  if (scenario.min_clock_step != 0ns) world.IncrementCounter("run.with_clock_steps");
  run_steps(run);
  world.IncrementCounter("run.simulated_ms", world.GetElapsedTime() / 1ms);
  world.IncrementCounter("run.scheduler_event", world.GetEventCount());
  return {run.verdict.GetViolation(), world.GetTraceHash(), world.GetCounters()};
}

}  // namespace waybill
