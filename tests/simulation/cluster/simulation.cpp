#include "simulation/cluster/simulation.h"

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/replica_checker.h"
#include "simulation/cluster/simulation_logger.h"
#include "simulation/cluster/workload.h"

namespace waybill {
namespace {

// The limits of the liveness checks, in simulated time without faults.
constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kQuorumLossTimeout = 15s;
constexpr Duration kConvergenceTimeout = 120s;

constexpr Duration kDiskCheckInterval = 250ms;
constexpr size_t kFinalBatchSize = 200;

class Simulation {
 public:
  explicit Simulation(World& world)
      : world_(world),
        scenario_(DrawScenario(world.GetRandom())),
        cluster_(world, scenario_, verdict_),
        manifest_checker_(world, cluster_, model_, verdict_),
        replica_checker_(cluster_, manifest_checker_, model_, verdict_),
        workload_(world, scenario_, cluster_, model_, manifest_checker_, verdict_),
        fault_injector_(world, scenario_, cluster_, manifest_checker_) {}

  std::optional<Violation> Run() {
    spdlog::info("{}", DescribeScenario(scenario_));
    world_.IncrementCounter(scenario_.HasFaults() ? "run.with_faults" : "run.without_faults");
    for (const auto phase :
         {&Simulation::StartCluster, &Simulation::RunWorkload, &Simulation::CheckQuorumLoss,
          &Simulation::CheckFinalWrites, &Simulation::CheckConvergence, &Simulation::CheckReseeding,
          &Simulation::CheckFinalContents}) {
      if (!verdict_.GetViolation()) (this->*phase)();
    }
    return verdict_.GetViolation();
  }

 private:
  void StartCluster() {
    for (Server& server : cluster_.GetServers()) {
      world_.ScheduleAfter(world_.GetRandom().DrawDuration({0ms, 50ms}),
                           [this, &server] { cluster_.StartServer(server); });
    }
    init_request_.Spawn(cluster_.InitializeCluster());
    if (!scenario_.faults.starts_before_init) WaitUntilReady();
  }

  void RunWorkload() {
    fault_injector_.StartFaults();
    workload_.StartClients();
    const Duration end_time = world_.GetElapsedTime() + scenario_.workload.duration;
    while (world_.GetElapsedTime() < end_time && !verdict_.GetViolation()) {
      RunFor(kDiskCheckInterval);
      manifest_checker_.CheckLivePartsAreDurable();
      replica_checker_.CheckNoEventIsDeleted();
    }
    workload_.StopClients();
    fault_injector_.StopFaults();
    WaitUntilReady();
    Require(
        "request duration", [&] { return workload_.IsIdle(); }, kRecoveryTimeout,
        "a client request has not finished");
  }

  // With two replicas of one shard down, its writes are refused and the other shards' succeed.
  void CheckQuorumLoss() {
    if (!scenario_.faults.has_quorum_loss_phase) return;
    Random& random = world_.GetRandom();
    std::vector<Server*> disabled_nodes =
        random.DrawElement(manifest_checker_.GetShards()).second.replicas;
    disabled_nodes.erase(disabled_nodes.begin() + int64_t(random.DrawIndex(disabled_nodes.size())));
    for (Server* node : disabled_nodes) fault_injector_.DisableNode(*node);
    const auto is_disabled = [&](const Server* node) {
      return std::ranges::count(disabled_nodes, node) != 0;
    };
    std::vector<Server*> gateways = cluster_.GetNodes();
    std::erase_if(gateways, is_disabled);

    TaskScope writes;
    for (const auto& [shard_id, shard] : manifest_checker_.GetShards()) {
      const bool has_quorum = std::ranges::count_if(shard.replicas, is_disabled) < 2;
      writes.Spawn(CheckShardAvailability(*random.DrawElement(gateways), shard, has_quorum));
    }
    Require(
        "quorum loss", [&] { return writes.IsEmpty(); }, kQuorumLossTimeout,
        "a write has neither succeeded nor failed");
    fault_injector_.StopFaults();
    WaitUntilReady();
  }

  Task<> CheckShardAvailability(Server& gateway, const ManifestChecker::ShardState& shard,
                                bool has_quorum) {
    const EventList batch{&workload_.GetGenerator().CreateEventInRange(shard.hash_range)};
    const Duration retry_window = has_quorum ? kQuorumLossTimeout / 3 : 0s;
    const bool is_saved =
        (co_await workload_.WriteWithRetries(&gateway, batch, retry_window)).empty();
    world_.IncrementCounter(is_saved ? "quorum_loss.other_shard_saved" : "quorum_loss.refused");
    if (is_saved && !has_quorum) {
      verdict_.ReportSafetyViolation("quorum loss", "shard {} saved a write with one replica",
                                     shard.id);
    } else if (!is_saved && has_quorum) {
      verdict_.ReportLivenessViolation("quorum loss", "shard {} refused writes with two replicas",
                                       shard.id);
    }
  }

  // Every node accepts writes for every shard, and resending each unconfirmed event succeeds.
  void CheckFinalWrites() {
    std::vector<EventList> batches(1);
    for (ModelEvent& event : model_.GetEvents()) {
      if (batches.back().size() == kFinalBatchSize) batches.emplace_back();
      if (event.acknowledgements.empty() || world_.GetRandom().DrawBool(0.02)) {
        batches.back().push_back(&event);
      }
    }
    TaskScope writes;
    for (EventList& batch : batches) writes.Spawn(RequireWrite(nullptr, std::move(batch)));
    for (Server* node : cluster_.GetNodes()) {
      EventList batch;
      for (const auto& [shard_id, shard] : manifest_checker_.GetShards()) {
        batch.push_back(&workload_.GetGenerator().CreateEventInRange(shard.hash_range));
      }
      writes.Spawn(RequireWrite(node, std::move(batch)));
    }
    Require(
        "recovery", [&] { return writes.IsEmpty(); }, 2 * kRecoveryTimeout,
        "a write has not finished");
  }

  Task<> RequireWrite(Server* node, EventList batch) {
    const EventList unsaved_events =
        co_await workload_.WriteWithRetries(node, std::move(batch), kRecoveryTimeout);
    if (!unsaved_events.empty()) {
      verdict_.ReportLivenessViolation("recovery", "writes of {} still fail",
                                       unsaved_events.front()->Describe());
    }
  }

  void CheckConvergence() {
    WaitUntilNoNodeHas(&ManifestChecker::FindMissingPart);
    // A file that could not be read or removed is left for the next start.
    bool has_restarted_node = false;
    for (Server* node : cluster_.GetNodes()) {
      const uint64_t io_error_count = node->process.GetDisk().GetIoErrorCount();
      world_.IncrementCounter("disk.io_error", io_error_count);
      if (io_error_count == 0 || !manifest_checker_.FindGarbage(*node)) continue;
      node->process.Crash();
      cluster_.StartServer(*node);
      has_restarted_node = true;
    }
    if (has_restarted_node) {
      WaitUntilReady();
      CheckFinalWrites();  // A recovered insert part stays until the next commit decides its
                           // outcome.
    }
    WaitUntilNoNodeHas(&ManifestChecker::FindGarbage);
    manifest_checker_.CheckLivePartsAreDurable();
    replica_checker_.CheckNoEventIsDeleted();
  }

  // A node that starts with an empty disk is complete at the instant that it reports ready.
  void CheckReseeding() {
    if (!scenario_.faults.has_reseeding_phase) return;
    Server& node = *world_.GetRandom().DrawElement(cluster_.GetNodes());
    if (!fault_injector_.ReplaceDisk(node, {})) return;
    world_.IncrementCounter("run.reseeding");
    cluster_.StartServer(node);
    Require(
        "recovery", [&] { return node.node->IsReady(); }, kRecoveryTimeout,
        "the emptied node is not ready");
    replica_checker_.CheckNodeIsComplete(node);
  }

  void WaitUntilNoNodeHas(std::optional<std::string> (ManifestChecker::*find_defect)(const Server&)
                              const) {
    const Duration deadline = world_.GetElapsedTime() + kConvergenceTimeout;
    for (const Server* node : cluster_.GetNodes()) {
      while (const auto defect = (manifest_checker_.*find_defect)(*node)) {
        if (world_.GetElapsedTime() >= deadline) {
          verdict_.ReportLivenessViolation("convergence", "{} {}", node->GetName(), *defect);
        }
        if (verdict_.GetViolation()) return;
        RunFor(kDiskCheckInterval);
      }
    }
  }

  void CheckFinalContents() {
    // Every event is acknowledged by now, so a strong export must equal the model.
    proto::ReadOptions options;
    options.set_consistency(proto::CONSISTENCY_STRONG);
    std::optional<bool> is_complete;
    TaskScope export_request;
    export_request.Spawn(World::StoreResult(workload_.ExportEvents(nullptr, options), is_complete));
    Require(
        "recovery", [&] { return is_complete.value_or(false); }, kRecoveryTimeout,
        "the final export has not succeeded");

    for (Server* node : cluster_.GetNodes()) {
      if (node->process.GetDisk().GetEventLoopWaitCount() != 0) {
        verdict_.ReportLivenessViolation("blocking", "{} waited for the disk on its event loop",
                                         node->GetName());
      }
      const size_t quarantined_count = ListStoredFiles(node->process.GetDisk()).quarantined_count;
      world_.IncrementCounter("disk.quarantine_file", quarantined_count);
      if (quarantined_count != 0 && !scenario_.HasFaults()) {
        verdict_.ReportLivenessViolation("quarantine", "{} quarantined a part without any fault",
                                         node->GetName());
      }
    }
    if (!scenario_.HasFaults() && workload_.GetInsertedCount() != model_.GetEvents().size()) {
      verdict_.ReportSafetyViolation("write result", "inserted_count totals {} for {} events",
                                     workload_.GetInsertedCount(), model_.GetEvents().size());
    }
  }

  void WaitUntilReady() {
    const Duration deadline = world_.GetElapsedTime() + kRecoveryTimeout;
    while (!verdict_.GetViolation()) {
      const std::vector<std::string> unready_nodes = cluster_.ListUnreadyNodes();
      if (unready_nodes.empty() && init_request_.IsEmpty()) return;
      if (world_.GetElapsedTime() >= deadline) {
        verdict_.ReportLivenessViolation("recovery", "Init has not finished or [{}] are not ready",
                                         fmt::join(unready_nodes, " "));
      }
      RunFor(10ms);
    }
  }

  void Require(std::string_view check, const std::function<bool()>& predicate, Duration timeout,
               std::string_view failure) {
    if (!world_.RunUntil([&] { return verdict_.GetViolation() || predicate(); }, timeout)) {
      verdict_.ReportLivenessViolation(check, "{} after {} s", failure, timeout / 1s);
    }
  }

  // Stops early at a violation.
  void RunFor(Duration duration) {
    std::ignore = world_.RunUntil([&] { return verdict_.GetViolation().has_value(); }, duration);
  }

  World& world_;
  const Scenario scenario_;
  Verdict verdict_;
  EventModel model_;
  SimulatedCluster cluster_;
  ManifestChecker manifest_checker_;
  ReplicaChecker replica_checker_;
  Workload workload_;
  FaultInjector fault_injector_;
  TaskScope init_request_;
};

}  // namespace

SimulationResult RunSimulation(uint64_t seed, bool is_verbose) {
  World world(seed);
  const SimulationLogger logger(world, is_verbose);
  Simulation simulation(world);
  std::optional<Violation> violation = simulation.Run();
  world.IncrementCounter("run.simulated_ms", world.GetElapsedTime() / 1ms);
  world.IncrementCounter("run.scheduler_event", world.GetEventCount());
  return {std::move(violation), world.GetTraceHash(), world.GetCounters()};
}

}  // namespace waybill
