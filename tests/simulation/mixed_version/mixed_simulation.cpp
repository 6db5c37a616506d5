#include "simulation/mixed_version/mixed_simulation.h"

#include "simulation/cluster/phases.h"
#include "simulation/cluster/required_counters.h"
#include "simulation/mixed_version/upgrade_client.h"

namespace waybill {
namespace {

constexpr Duration kSampleInterval = 20ms;
constexpr int kMinMixedWorkloadCount = 3;
constexpr double kReleaseChangeProbability = 0.3;
constexpr double kLateRollbackProbability = 0.05;
constexpr double kChangeStageProbability = 0.3;
constexpr double kErasureProbability = 0.1;

// Each check of the disks visits every event, so a run of hours needs few of both.
void ReduceRates(Scenario& scenario) {
  scenario.disk_check_interval = 2s;
  scenario.workload.duration = 5min;
  scenario.workload.mean_write_interval = 2s;
  scenario.workload.mean_read_interval = 1s;
  scenario.workload.max_batch_size = 3;
  scenario.workload.shipment_count = 200;
  scenario.faults.mean_interval = 3s;
  scenario.operations.mean_interval = 30s;
  // Hundreds of these would leave no spare node, or hundreds of shards.
  std::erase(scenario.operations.actions, Action::kForgetNode);
  std::erase(scenario.operations.actions, Action::kSplitShard);
}

Scenario DrawMixedScenario(bool is_long_run, Random& random) {
  Scenario scenario;
  while (is_long_run ? scenario.faults.kinds.empty() : !scenario.HasFaults()) {
    scenario = DrawCompleteScenario(random);
  }
  // The faults start again after the forgotten nodes are removed, which leaves at least three.
  if (scenario.faults.damaged_node_index) *scenario.faults.damaged_node_index %= 3;
  if (is_long_run) ReduceRates(scenario);
  // Only RunChanges uses these.
  scenario.has_feed_consumer = true;
  scenario.workload.erasure_probability = kErasureProbability;
  return scenario;
}

class MixedRun {
 public:
  explicit MixedRun(SimulationRun& run)
      : run_(run), checker_(run), selector_(run, checker_), client_(run, checker_, selector_) {
    tasks_.Spawn(MeasureMixedDuration());
  }

  void RunStages(Duration min_mixed_duration) {
    run_.workload.SetErasuresEnabled(false);
    StartCluster(run_);
    for (int count = 0; count < kMinMixedWorkloadCount || mixed_duration_ < min_mixed_duration;
         ++count) {
      if (checker_.IsFinalized() || run_.HasFailed()) break;
      RunMixedWorkload(/*may_finalize=*/min_mixed_duration == 0s);
    }
    if (mixed_duration_ < min_mixed_duration) {
      run_.verdict.ReportLivenessViolation("duration", "a finalize ended the run after {} s",
                                           mixed_duration_ / 1s);
    }
    for (const auto run_stage : {&MixedRun::RunMixedPhases, &MixedRun::FinalizeUnderFaults,
                                 &MixedRun::CheckPreviousReleaseIsRefused}) {
      if (!run_.HasFailed()) (this->*run_stage)();
    }
    RunSteps(run_, ListSteps(run_.scenario.faults));
    if (!run_.HasFailed() && run_.random.DrawBool(kChangeStageProbability)) RunChanges();
    run_.world.IncrementCounter("run.mixed_version_ms", mixed_duration_ / 1ms);
  }

 private:
  void RunMixedWorkload(bool may_finalize) {
    selector_.SetProbabilities(kReleaseChangeProbability, kReleaseChangeProbability);
    client_.StartRandomActions(may_finalize);
    RunFaultsAndConverge(RunWorkload);
  }

  void RunMixedPhases() {
    if (checker_.IsFinalized()) return;
    selector_.SetProbabilities(kReleaseChangeProbability, kReleaseChangeProbability);
    RunSteps(run_, ListPhaseSteps(run_.scenario.faults));
    client_.StartRandomActions(/*may_finalize=*/false);
    RunFaultsAndConverge(CheckBackups);
    RunSteps(run_, {CheckFinalContents});
    for (const auto& [name, count] : CounterMap(run_.world.GetCounters())) {
      if (name.starts_with("fault.") || name.starts_with("recovery.") ||
          name.starts_with("commit.") || name.starts_with("backup.") || name.starts_with("disk.") ||
          name.ends_with(".done")) {
        run_.world.IncrementCounter("before_finalize." + name, count);
      }
    }
  }

  void FinalizeUnderFaults() {
    selector_.SetProbabilities(1, kLateRollbackProbability);
    client_.StartFinalizeRaces();
    RunFaultsAndConverge(RunWorkload);
    run_.RequireSuccess("finalize", [this] { return client_.FinishUpgrade(); });
  }

  void CheckPreviousReleaseIsRefused() {
    for (Server& server : run_.cluster.GetServers()) {
      selector_.SetNextRelease(server, Release::kPrevious);
      run_.random.DrawBool(0.5) ? server.process.Crash() : server.process.LosePower();
      run_.cluster.StartServer(server);
      WaitUntilPreviousReleaseExits();
    }
    run_.WaitUntilReady();
    RunSteps(run_, {ConvergeReplicas});
    selector_.DisableRollbacks();
  }

  // Feeds and erases the rows that both releases have written.
  void RunChanges() {
    run_.workload.SetErasuresEnabled(true);
    run_.feed_consumer.Start();
    RunSteps(run_, {ConvergeReplicas, RunWorkload, FinishOperations, ConvergeReplicas,
                    CheckFinalContents, CheckFeedCatchesUp, CheckErasedBytes});
  }

  void RunFaultsAndConverge(SimulationStep run_faults) {
    RunSteps(run_, {run_faults});
    selector_.SetProbabilities(0, 0);
    run_.Require(
        "request duration", [this] { return client_.IsIdle(); }, kRecoveryTimeout,
        "a restart or a finalize request has not finished");
    if (checker_.IsFinalized()) WaitUntilPreviousReleaseExits();
    run_.WaitUntilReady();
    RunSteps(run_, {FinishOperations, ConvergeReplicas});
  }

  void WaitUntilPreviousReleaseExits() {
    run_.Require(
        "late rollback", [this] { return !IsRunning(Release::kPrevious); }, kRecoveryTimeout,
        "a process of the previous release still runs in a finalized cluster");
  }

  bool IsRunning(Release release) const {
    return std::ranges::any_of(run_.cluster.GetServers(), [&](const Server& server) {
      return server.IsRunning() && server.runs_previous_release == (release == Release::kPrevious);
    });
  }

  // Counts only the time before finalize in which faults are injected and both releases run.
  Task<> MeasureMixedDuration() {
    while (!checker_.IsFinalized()) {
      if (run_.fault_injector.IsActive() && IsRunning(Release::kPrevious) &&
          IsRunning(Release::kCurrent)) {
        mixed_duration_ += kSampleInterval;
      }
      co_await SleepFor(run_.cluster.GetClientClock(), kSampleInterval);
    }
  }

  SimulationRun& run_;
  VersionChecker checker_;
  ReleaseSelector selector_;
  UpgradeClient client_;
  Duration mixed_duration_{};
  TaskScope tasks_;
};

}  // namespace

SimulationResult RunMixedSimulation(uint64_t seed, bool is_verbose, Duration min_mixed_duration) {
  return RunScenario(seed, is_verbose, std::bind_front(DrawMixedScenario, min_mixed_duration > 0s),
                     [&](SimulationRun& run) { MixedRun(run).RunStages(min_mixed_duration); });
}

std::vector<std::string> ListUnreachedMixedCounters(const CounterMap& counters,
                                                    uint64_t /*seed_count*/) {
  std::vector<std::string> names = {"before_finalize.backup.restored",
                                    "before_finalize.commit.merge",
                                    "before_finalize.disk.read_outage",
                                    "before_finalize.operation.merge_shards.done",
                                    "before_finalize.operation.replace_node.done",
                                    "before_finalize.operation.split_shard.done",
                                    "before_finalize.recovery.checkpoint_restore",
                                    "before_finalize.recovery.coordinator_takeover",
                                    "before_finalize.recovery.log_rebuild",
                                    "before_finalize.recovery.log_rebuild_with_damage",
                                    "before_finalize.recovery.loss_refused",
                                    "before_finalize.recovery.reseeding",
                                    "before_finalize.recovery.snapshot_catch_up",
                                    "before_finalize.recovery.writer_takeover",
                                    "erasure.searched_event",
                                    "feed.erasure",
                                    "feed.event",
                                    "run.mixed_version_ms",
                                    "upgrade.coordinator.refused_start",
                                    "upgrade.coordinator.rollback",
                                    "upgrade.coordinator.upgrade",
                                    "upgrade.finalize_despite_crash",
                                    "upgrade.finalize_despite_rollback",
                                    "upgrade.finalize_prevented_by_rollback",
                                    "upgrade.finalize_refused",
                                    "upgrade.finalize_under_faults",
                                    "upgrade.graceful_stop",
                                    "upgrade.node.refused_start",
                                    "upgrade.node.rollback",
                                    "upgrade.node.upgrade"};
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    names.push_back(fmt::format("before_finalize.fault.{}", GetFaultName(FaultKind(index))));
  }
  return ListUnmatchedPatterns(counters, std::move(names));
}

}  // namespace waybill
