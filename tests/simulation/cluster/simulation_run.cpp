#include "simulation/cluster/simulation_run.h"

namespace waybill {
namespace {

constexpr Duration kConvergenceTimeout = 120s;
// With a longer pass, only a verification finds unread damage within kConvergenceTimeout.
constexpr Duration kMaxAwaitedScrubPass = 10s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kFinalBatchSize = 200;

Task<> RequireWrite(SimulationRun& run, Server* node, EventList batch) {
  const EventList unsaved_events =
      co_await run.workload.WriteWithRetries(node, std::move(batch), kRecoveryTimeout);
  if (!unsaved_events.empty()) {
    run.verdict.ReportLivenessViolation("recovery", "writes of {} still fail",
                                        unsaved_events.front()->Describe());
  }
}

Task<Status> ExportAllEvents(Workload& workload, Server* node, proto::Consistency consistency) {
  proto::ReadOptions options;
  options.set_consistency(consistency);
  const bool is_complete = co_await workload.ExportEvents(node, options);
  co_return is_complete ? OkStatus() : absl::UnavailableError("an export is refused");
}

// A successful verification means that the node holds every earlier part intact.
void VerifyNode(SimulationRun& run, Server& node) {
  const LogIndex version = run.manifest_checker.GetLogIndex();
  for (const auto& [shard_id, shard] : run.manifest_checker.GetShards()) {
    if (!shard.HasReplicaOn(node)) continue;
    run.RequireSuccess("verify", [&] { return run.operator_client.VerifyReplica(node, shard.id); });
  }
  if (const auto defect = run.manifest_checker.FindMissingPart(node, version)) {
    run.verdict.ReportSafetyViolation("verify", "{} passed a verification, but {}", node.GetName(),
                                      *defect);
  }
}

}  // namespace

SimulationRun::SimulationRun(World& world, Scenario drawn_scenario)
    : world(world),
      random(world.GetRandom()),
      scenario(std::move(drawn_scenario)),
      cluster(world, scenario, verdict),
      manifest_checker(world, scenario, cluster, model, verdict),
      replica_checker(cluster, manifest_checker, model, verdict),
      quarantine_checker(world, scenario, cluster, manifest_checker, verdict),
      operation_checker(world, scenario, cluster, manifest_checker, verdict),
      workload(world, scenario, cluster, model, manifest_checker, verdict),
      operation_client(world, scenario, cluster, manifest_checker, operation_checker, verdict),
      operator_client(world, cluster, model, manifest_checker, replica_checker, quarantine_checker,
                      verdict),
      retention_client(world, cluster),
      damage_injector(world, cluster, workload.GetGenerator(), manifest_checker, replica_checker,
                      quarantine_checker),
      duplicate_process(world, cluster, manifest_checker, verdict),
      fault_injector(world, scenario, cluster, manifest_checker, damage_injector,
                     duplicate_process),
      step_fault_injector(world, scenario, manifest_checker, fault_injector) {
  manifest_checker.SetObservers(
      {.on_membership_change = [this] { replica_checker.CheckNoEventIsDeleted(); },
       .on_record = std::bind_front(&OperationChecker::ApplyRecord, &operation_checker)});
  operation_checker.SetStepObserver(
      std::bind_front(&StepFaultInjector::HandleStep, &step_fault_injector));
  ObserveRpcs(world, manifest_checker, verdict, on_frame);
}

void SimulationRun::RunFor(Duration duration) {
  const Duration end_time = world.GetElapsedTime() + duration;
  while (world.GetElapsedTime() < end_time && !HasFailed()) {
    const Duration step = std::min(scenario.disk_check_interval, end_time - world.GetElapsedTime());
    std::ignore = world.RunUntil([this] { return HasFailed(); }, step);
    if (step == scenario.disk_check_interval) CheckDisks();
  }
}

void SimulationRun::CheckDisks() {
  manifest_checker.CheckLivePartsAreDurable();
  replica_checker.CheckNoEventIsDeleted();
  quarantine_checker.CheckEntries();
}

void SimulationRun::Require(std::string_view check, const std::function<bool()>& predicate,
                            Duration timeout, std::string_view failure) {
  if (!world.RunUntil([&] { return HasFailed() || predicate(); }, timeout)) {
    verdict.ReportLivenessViolation(check, "{} after {} s", failure, timeout / 1s);
  }
}

void SimulationRun::RequireSuccess(std::string_view check,
                                   const std::function<Task<Status>()>& start_attempt) {
  const Duration deadline = world.GetElapsedTime() + kRecoveryTimeout;
  while (!HasFailed()) {
    std::optional<Status> status;
    TaskScope attempt;
    attempt.Spawn(World::StoreResult(start_attempt(), status));
    Require(
        check, [&] { return status.has_value(); }, 2 * kRecoveryTimeout,
        "a request has not finished");
    if (!status || status->ok()) return;
    if (world.GetElapsedTime() >= deadline) {
      verdict.ReportLivenessViolation(check, "after {} s: {}", kRecoveryTimeout / 1s, *status);
    }
    RunFor(kRetryDelay);
  }
}

void SimulationRun::RequireExport(std::string_view check, Server* node,
                                  proto::Consistency consistency) {
  RequireSuccess(check, [&] { return ExportAllEvents(workload, node, consistency); });
}

void SimulationRun::WaitUntilReady() {
  const Duration deadline = world.GetElapsedTime() + kRecoveryTimeout;
  while (!HasFailed()) {
    const std::vector<std::string> unready_nodes = cluster.ListUnreadyNodes();
    if (unready_nodes.empty() && init_request.IsEmpty()) return;
    if (world.GetElapsedTime() >= deadline) {
      verdict.ReportLivenessViolation("recovery", "Init has not finished or [{}] are not ready",
                                      fmt::join(unready_nodes, " "));
    }
    RunFor(10ms);
  }
}

void SimulationRun::StopClients() {
  workload.StopClients();
  operator_client.StopRandomRequests();
  operation_client.StopRandomActions();
  retention_client.StopRandomChanges();
  fault_injector.StopFaults();
  // The default settings end a throttled copy, and start no rebuild during a later phase.
  if (scenario.HasOperations()) {
    const auto reset_settings = [this] { return operation_client.UpdateSettings({}); };
    RequireSuccess("operation", reset_settings);
    Require(
        "request duration", [&] { return operation_client.IsIdle(); }, kRecoveryTimeout,
        "an operator's request has not finished");
    // One of those requests may have changed them.
    RequireSuccess("operation", reset_settings);
  }
  WaitUntilReady();
  StopRetention();
  Require(
      "request duration", [&] { return workload.IsIdle(); }, kRecoveryTimeout,
      "a client request has not finished");
}

void SimulationRun::StopRetention() {
  if (!scenario.has_retention) return;
  Require(
      "request duration", [&] { return retention_client.IsIdle(); }, kRecoveryTimeout,
      "a change of the retention has not finished");
  RequireSuccess("expiry", [this] { return retention_client.SetDuration(0s); });
  WaitUntilNoNodeHas([this](const Server&) { return manifest_checker.FindPendingExpiry(); });
}

void SimulationRun::WaitUntilNoNodeHas(
    const std::function<std::optional<std::string>(const Server&)>& find_defect) {
  const Duration deadline = world.GetElapsedTime() + kConvergenceTimeout;
  for (const Server* node : cluster.GetNodes()) {
    while (const auto defect = find_defect(*node)) {
      if (world.GetElapsedTime() >= deadline) {
        verdict.ReportLivenessViolation("convergence", "{} {}", node->GetName(), *defect);
      }
      if (HasFailed()) return;
      RunFor(scenario.disk_check_interval);
    }
  }
}

void SimulationRun::CheckFinalWrites() {
  if (HasFailed()) return;
  std::vector<EventList> batches(1);
  for (ModelEvent& event : model.GetEvents()) {
    if (batches.back().size() == kFinalBatchSize) batches.emplace_back();
    if (event.acknowledgements.empty() || random.DrawBool(0.02)) batches.back().push_back(&event);
  }
  TaskScope writes;
  for (EventList& batch : batches) writes.Spawn(RequireWrite(*this, nullptr, std::move(batch)));
  for (Server* node : cluster.GetNodes()) {
    EventList batch;
    for (const auto& [shard_id, shard] : manifest_checker.GetShards()) {
      batch.push_back(&workload.GetGenerator().CreateEventInRange(shard.hash_range));
    }
    writes.Spawn(RequireWrite(*this, node, std::move(batch)));
  }
  Require(
      "recovery", [&] { return writes.IsEmpty(); }, 2 * kRecoveryTimeout,
      "a write has not finished");
}

void SimulationRun::CheckConvergence() {
  for (Server* node : cluster.GetNodes()) {
    if (!manifest_checker.HasDamagedLivePart(*node)) continue;
    if (scenario.node.replica.scrub.min_pass_duration > kMaxAwaitedScrubPass) {
      VerifyNode(*this, *node);
    } else {
      world.IncrementCounter("recovery.awaited_scrub");
    }
  }
  WaitUntilNoNodeHas(
      [this](const Server& node) { return manifest_checker.FindPartlyExpiredPart(node); });
  WaitUntilNoNodeHas([this](const Server& node) { return manifest_checker.FindMissingPart(node); });
  // A file that could not be read or removed is left for the next start. So is a stray file on a
  // node whose last replica was released before it examined its parts.
  bool has_restarted_node = false;
  for (Server* node : cluster.GetNodes()) {
    const bool may_need_restart =
        node->process.GetDisk().GetIoErrorCount() > 0 ||
        (quarantine_checker.HasStrayFile(*node) && !manifest_checker.HasReplicaOn(*node));
    if (!may_need_restart || !manifest_checker.FindGarbage(*node)) continue;
    node->process.Crash();
    cluster.StartServer(*node);
    has_restarted_node = true;
  }
  if (has_restarted_node) {
    WaitUntilReady();
    // A recovered insert part stays until the next commit decides its outcome.
    CheckFinalWrites();
  }
  WaitUntilNoNodeHas([this](const Server& node) { return manifest_checker.FindGarbage(node); });
  CheckDisks();
}

}  // namespace waybill
