#include "recovery/recover.h"
#include "simulation/cluster/phases.h"

namespace waybill {
namespace {

// Long enough for every node to see a record that an older copy of the log lacks.
constexpr DurationRange kLostDuration = {500ms, 1500ms};
constexpr DurationRange kAttemptDuration = {1ms, 1500ms};
constexpr DurationRange kDowntime = {1ms, 400ms};
constexpr int kMaxInterruptionCount = 3;

// What happens to the replicas besides. Early damage precedes the recovery; late damage interrupts
// it.
enum class ReplicaFault : uint8_t { kNone, kLostNode, kEarlyDamage, kLateDamage, kLostHolders };

// absent_node may be null.
void StartServers(SimulationRun& run, const Server* absent_node) {
  for (Server& server : run.cluster.GetServers()) {
    if (&server != absent_node) run.cluster.StartServer(server);
  }
}

void RestartCoordinators(SimulationRun& run) {
  for (Server* server : run.cluster.GetCoordinators()) {
    server->process.Crash();
    run.cluster.StartServer(*server);
  }
}

void ReplaceLog(SimulationRun& run, std::string_view counter_name, LogContents contents) {
  spdlog::info("{} to record {:#x}", counter_name, contents.head.index);
  run.world.IncrementCounter(counter_name);
  run.manifest_checker.RecordLogLoss();
  run.cluster.GetLogStore().RestoreContents(std::move(contents));
}

void EraseLog(SimulationRun& run) {
  ReplaceLog(run, "log.erased", {});
  if (run.random.DrawBool(0.3)) {
    for (Server& server : run.cluster.GetServers()) server.process.LosePower();
  } else if (run.random.DrawBool(0.5)) {
    RestartCoordinators(run);
  }
}

Task<Status> AppendRecordsBeyond(SimulationRun& run, LogIndex index) {
  Runtime& runtime = run.cluster.GetClientRuntime();
  RpcClient rpc(runtime);
  CoordinatorClient coordinators(runtime, rpc, run.cluster.GetCoordinatorAddresses());
  proto::SyncRequest request;
  request.set_mode(proto::SYNC_MODE_IMMEDIATE);
  while (run.cluster.GetLogStore().GetContents().head.index <= index) {
    CO_RETURN_IF_ERROR((co_await coordinators.Call(kSyncMethod, request)).status());
  }
  co_return OkStatus();
}

// While no node reaches them, the coordinators append other records at the lost indexes.
void ForkLog(SimulationRun& run, LogContents old_contents) {
  const LogIndex lost_head_index = run.cluster.GetLogStore().GetContents().head.index;
  ReplaceLog(run, "log.forked", std::move(old_contents));
  for (Server* server : run.cluster.GetCoordinators()) {
    for (Server* node : run.cluster.GetNodes()) World::CutLink(server->process, node->process);
  }
  RestartCoordinators(run);
  run.RequireSuccess("log loss", [&] { return AppendRecordsBeyond(run, lost_head_index); });
  run.world.HealAllLinks();
}

Task<Status> WaitForFreeze(SimulationRun& run) {
  const auto status = co_await SimulatedCluster::CallNode<StatusOr<proto::ClusterStatusResponse>>(
      *run.random.DrawElement(run.cluster.GetNodes()),
      [](NodeProgram& program) { return program.GetClusterStatus(); });
  const bool is_frozen = status && status->ok() && !(*status)->freeze_reason().empty();
  co_return is_frozen ? OkStatus() : absl::UnavailableError("the status has no freeze_reason");
}

// lagging_node may be null.
void LoseLog(SimulationRun& run, Server* lagging_node) {
  LogContents old_contents = run.cluster.GetLogStore().GetContents();
  // A replica that misses the last writes leaves them on two disks only.
  if (lagging_node != nullptr) lagging_node->process.Crash();
  run.RunFor(run.random.DrawDuration(kLostDuration));
  run.operation_client.CancelActions();
  if (run.random.DrawBool(0.4)) return EraseLog(run);
  if (run.random.DrawBool(0.5)) {
    ForkLog(run, std::move(old_contents));
  } else {
    ReplaceLog(run, "log.rolled_back", std::move(old_contents));
    if (run.random.DrawBool(0.5)) RestartCoordinators(run);
  }
  // A power loss before the freeze could erase every witness, which needs a forced recovery.
  run.RequireSuccess("log loss", [&] { return WaitForFreeze(run); });
}

// Returns the node if it stays down or cut off until the recovery has finished.
const Server* LoseNode(SimulationRun& run) {
  Server& node = *run.random.DrawElement(run.cluster.GetNodes());
  if (run.random.DrawBool(0.3) && run.fault_injector.ReplaceDisk(node, {})) return nullptr;
  run.random.DrawBool(0.5) ? run.world.IsolateProcess(node.process) : node.process.LosePower();
  return &node;
}

Task<Status> RunRecovery(SimulationRun& run) {
  std::vector<std::string> node_addresses;
  for (const Server* node : run.cluster.GetNodes()) node_addresses.push_back(node->GetAddress());
  RecoverOptions options{
      .coordinator_addresses = run.cluster.GetCoordinatorAddresses(),
      .seed_addresses = node_addresses,
      .allows_absent_nodes = true,  // No disk is rolled back in this phase.
      .grace_period = run.random.DrawChoice<Duration>({10ms, 1s}),
      .timeout = 15s,
      .on_progress = [](const std::string& line) { spdlog::info("recover: {}", line); }};
  Status status = (co_await RecoverCluster(run.cluster.GetClientRuntime(), options)).status();
  // Release 1 deletes a merge's inputs before it syncs its journal, so a power loss makes them look
  // lost. The checker still requires every acknowledged event.
  if (run.cluster.GetNodes().front()->may_run_release_1 &&
      GetMessage(status).find("have no intact copy") != std::string_view::npos) {
    run.world.IncrementCounter("recovery.outdated_release_1_journal");
    options.allows_data_loss = true;
    options.grace_period = 5s;
    status = (co_await RecoverCluster(run.cluster.GetClientRuntime(), options)).status();
  }
  spdlog::info("recover: {}", status.ToString());
  if (!status.ok() && !absl::IsAlreadyExists(status)) co_return status;
  if (run.manifest_checker.IsRecovering()) {
    run.verdict.ReportSafetyViolation("log loss", "recover has ended early: {}", status.ToString());
  }
  co_return OkStatus();
}

// The other replicas must suffice, whatever this one has lost.
void DamageNode(SimulationRun& run, Server& node) {
  run.world.IncrementCounter("recovery.log_rebuild_with_damage");
  std::invoke(
      run.random.DrawChoice({&DamageInjector::DamageOnePart, &DamageInjector::DamageAllParts,
                             &DamageInjector::RemoveAllParts, &DamageInjector::DamageSegments,
                             &DamageInjector::DamageJournals}),
      run.damage_injector, node);
}

// Both holders of the last writes fail. The checker reports a recovery that finishes without them.
void RecoverWithoutHolders(SimulationRun& run, Server& damaged_node, Server& absent_node) {
  absent_node.process.LosePower();
  run.damage_injector.DamageUnderreplicatedParts(damaged_node);
  StartServers(run, &absent_node);
  std::optional<Status> status;
  TaskScope command;
  command.Spawn(World::StoreResult(RunRecovery(run), status));
  run.RunFor(run.random.DrawChoice<Duration>({4s, 20s}));
  if (status && absl::IsFailedPrecondition(*status)) {
    run.world.IncrementCounter("recovery.log_rebuild_refused");
  }
}

void CrashServers(SimulationRun& run) {
  const double probability = run.random.DrawChoice({0.15, 0.4, 1.0});
  for (Server& server : run.cluster.GetServers()) {
    if (!run.random.DrawBool(probability)) continue;
    const CrashKind kind = run.random.DrawChoice({CrashKind::kProcess, CrashKind::kPowerLoss});
    if (server.IsNode() && run.random.DrawBool(0.4)) {
      server.process.ArmCrash(run.random.DrawIndex(100), kind);
    } else {
      kind == CrashKind::kProcess ? server.process.Crash() : server.process.LosePower();
    }
  }
}

// Crashes strike after a random time or number of records, and the command itself ends soon after.
void InterruptRecovery(SimulationRun& run) {
  std::optional<Status> status;
  TaskScope command;
  command.Spawn(World::StoreResult(RunRecovery(run), status));
  LogIndex index = run.manifest_checker.GetLogIndex();
  int64_t record_count = run.random.DrawInteger(1, run.random.DrawChoice<int64_t>({8, 60}));
  std::ignore = run.world.RunUntil(
      [&] {
        const LogIndex current_index = run.manifest_checker.GetLogIndex();
        if (std::exchange(index, current_index) != current_index) --record_count;
        return record_count == 0;
      },
      run.random.DrawDuration(kAttemptDuration));
  if (run.manifest_checker.IsRecovering())
    run.world.IncrementCounter("recovery.log_rebuild_interrupted");
  CrashServers(run);
  if (run.random.DrawBool(0.5)) command.CancelTasks();
  run.RunFor(run.random.DrawDuration(kDowntime));
  run.CheckDisks();
}

}  // namespace

void CheckLogLoss(SimulationRun& run) {
  run.workload.StartClients();
  std::vector<Action> actions = run.scenario.operations.actions;
  std::erase_if(actions, [](Action action) { return action > Action::kRebalance; });
  run.operation_client.StartRandomActions(actions);
  if (run.scenario.has_retention) {
    run.retention_client.StartRandomChanges();
    run.RunFor(run.random.DrawDuration(kLostDuration));
  }
  std::vector<Server*> replicas =
      run.random.DrawElement(run.manifest_checker.GetShards()).second.ListNodes();
  std::ranges::rotate(replicas, replicas.begin() + int64_t(run.random.DrawIndex(replicas.size())));
  using enum ReplicaFault;
  const ReplicaFault fault = replicas[0]->may_run_release_1
                                 ? run.random.DrawChoice({kNone, kLostNode})
                                 : run.random.DrawChoice({kNone, kLostNode, kLostNode, kEarlyDamage,
                                                          kLateDamage, kLostHolders});
  const bool has_lag = fault == kLostHolders || run.random.DrawBool(0.5);
  LoseLog(run, has_lag ? replicas[0] : nullptr);
  if (fault == kEarlyDamage) DamageNode(run, *run.random.DrawElement(replicas));
  if (fault == kLostHolders) RecoverWithoutHolders(run, *replicas[1], *replicas[2]);
  const bool loses_node = fault == kLostNode;
  const Server* const absent_node = loses_node ? LoseNode(run) : nullptr;
  StartServers(run, absent_node);
  run.world.GetNetworkOptions() = run.scenario.faults.network;
  run.cluster.GetLogStore().GetOptions() = run.scenario.faults.log;
  run.RunFor(run.random.DrawDuration(kDowntime));
  for (int64_t count = run.random.DrawInteger(0, kMaxInterruptionCount); count > 0; --count) {
    InterruptRecovery(run);
    if (fault == kLateDamage) run.damage_injector.DamageOnePart(*replicas[1]);
    StartServers(run, absent_node);
  }
  run.world.GetNetworkOptions() = run.scenario.network;
  run.cluster.GetLogStore().GetOptions() = run.scenario.log;
  for (Server* node : run.cluster.GetNodes()) node->process.DisarmCrash();
  run.RequireSuccess("log loss", [&] { return RunRecovery(run); });
  run.world.IncrementCounter("recovery.log_rebuild");
  if (loses_node) run.world.IncrementCounter("recovery.log_rebuild_with_two_replicas");
  run.RunFor(run.random.DrawDuration(kDowntime));
  run.fault_injector.StopFaults();
  run.RunFor(run.random.DrawDuration(kDowntime));
  run.StopClients();
  FinishOperations(run);
}

}  // namespace waybill
