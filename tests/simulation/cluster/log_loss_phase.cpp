#include <absl/strings/match.h>

#include "recovery/recover.h"
#include "simulation/cluster/phases.h"

namespace waybill {
namespace {

// Long enough for every node to see a record that an older copy of the log lacks.
constexpr DurationRange kLostDuration = {500ms, 1500ms};
constexpr DurationRange kAttemptDuration = {1ms, 1500ms};
constexpr DurationRange kDowntime = {1ms, 400ms};
constexpr Duration kRecoverTimeout = 15s;
// A refusal comes at the timeout, which would leave no time to interrupt the run after it.
constexpr Duration kShortRecoverTimeout = 300ms;
constexpr int kMaxInterruptionCount = 3;

// What happens to the replicas besides. Early damage precedes the recovery; late damage interrupts
// it.
enum class ReplicaFault : uint8_t { kNone, kLostNode, kEarlyDamage, kLateDamage, kLostHolders };

// What the operator knows, and has been told by the earlier runs of `recover`.
struct RecoveryState {
  const Server* faulty_node = nullptr;  // It is absent, emptied or damaged.
  const Server* absent_node = nullptr;  // It is down or cut off until the recovery has finished.
  // Only its underreplicated parts are damaged, so it seldom causes a refusal.
  const Server* damaged_holder = nullptr;
  // A run has refused, and named one of them. No disk is rolled back in this phase.
  bool allows_absent_nodes = false;
};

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

// Returns node if it stays down or cut off until the recovery has finished.
const Server* LoseNode(SimulationRun& run, Server& node) {
  if (run.random.DrawBool(0.3) && run.fault_injector.ReplaceDisk(node, {})) return nullptr;
  run.random.DrawBool(0.5) ? run.world.IsolateProcess(node.process) : node.process.LosePower();
  return &node;
}

// A node that has run, and has been reachable, throughout the command must have answered.
bool NamesAbsentNode(const Status& status, const Server& node, bool may_be_silent) {
  return absl::IsFailedPrecondition(status) &&
         absl::StrContains(status.message(), "--allow-absent") &&
         ((may_be_silent &&
           absl::StrContains(status.message(), node.GetName() + " did not answer")) ||
          absl::StrContains(status.message(), node.GetName() + " was emptied"));
}

Task<Status> RunRecovery(SimulationRun& run, RecoveryState& state) {
  std::vector<std::string> node_addresses;
  for (const Server* node : run.cluster.GetNodes()) node_addresses.push_back(node->GetAddress());
  RecoverOptions options{
      .coordinator_addresses = run.cluster.GetCoordinatorAddresses(),
      .seed_addresses = node_addresses,
      .allows_absent_nodes = state.allows_absent_nodes,
      .grace_period = run.random.DrawChoice<Duration>({10ms, 1s}),
      .timeout = kRecoverTimeout,
      .on_progress = [](const std::string& line) { spdlog::info("recover: {}", line); }};
  const bool may_be_refused = state.faulty_node != nullptr && !state.allows_absent_nodes;
  if (may_be_refused && run.random.DrawBool(0.7)) options.timeout = kShortRecoverTimeout;
  const Server* const node = state.faulty_node ? state.faulty_node : state.damaged_holder;
  const bool is_absent = node != nullptr && (node == state.absent_node || !node->IsRunning());
  const uint64_t crash_count = node != nullptr ? node->process.GetCrashCount() : 0;
  Status status = (co_await RecoverCluster(run.cluster.GetClientRuntime(), options)).status();
  options.timeout = kRecoverTimeout;
  if (node != nullptr && !state.allows_absent_nodes &&
      NamesAbsentNode(status, *node, is_absent || node->process.GetCrashCount() != crash_count)) {
    spdlog::info("recover: {}", status.ToString());
    run.world.IncrementCounter("recovery.absent_node_named");
    options.allows_absent_nodes = state.allows_absent_nodes = true;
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
  RecoveryState state{.faulty_node = &absent_node, .absent_node = &absent_node};
  std::optional<Status> status;
  TaskScope command;
  command.Spawn(World::StoreResult(RunRecovery(run, state), status));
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
void InterruptRecovery(SimulationRun& run, RecoveryState& state) {
  std::optional<Status> status;
  TaskScope command;
  command.Spawn(World::StoreResult(RunRecovery(run, state), status));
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

void RunLogLoss(SimulationRun& run, bool must_lose_holders) {
  RecoveryState state;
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
  const ReplicaFault fault = must_lose_holders
                                 ? kLostHolders
                                 : run.random.DrawChoice({kNone, kLostNode, kLostNode, kEarlyDamage,
                                                          kLateDamage, kLostHolders});
  const bool has_lag = fault == kLostHolders || run.random.DrawBool(0.5);
  Server& damaged_node = fault == kEarlyDamage ? *run.random.DrawElement(replicas) : *replicas[1];
  LoseLog(run, has_lag ? replicas[0] : nullptr);
  if (fault == kEarlyDamage) DamageNode(run, damaged_node);
  if (fault == kLostHolders) {
    RecoverWithoutHolders(run, damaged_node, *replicas[2]);
    state.damaged_holder = &damaged_node;
  }
  const bool loses_node = fault == kLostNode;
  if (loses_node) {
    Server& node = *run.random.DrawElement(run.cluster.GetNodes());
    state.faulty_node = &node;
    state.absent_node = LoseNode(run, node);
  } else if (fault == kEarlyDamage) {
    state.faulty_node = &damaged_node;
  }
  StartServers(run, state.absent_node);
  run.world.GetNetworkOptions() = run.scenario.faults.network;
  run.cluster.GetLogStore().GetOptions() = run.scenario.faults.log;
  run.RunFor(run.random.DrawDuration(kDowntime));
  for (int64_t count = run.random.DrawInteger(0, kMaxInterruptionCount); count > 0; --count) {
    InterruptRecovery(run, state);
    if (fault == kLateDamage) run.damage_injector.DamageOnePart(damaged_node);
    StartServers(run, state.absent_node);
  }
  run.world.GetNetworkOptions() = run.scenario.network;
  run.cluster.GetLogStore().GetOptions() = run.scenario.log;
  for (Server* node : run.cluster.GetNodes()) node->process.DisarmCrash();
  run.RequireSuccess("log loss", [&] { return RunRecovery(run, state); });
  run.world.IncrementCounter("recovery.log_rebuild");
  if (loses_node) run.world.IncrementCounter("recovery.log_rebuild_with_two_replicas");
  run.RunFor(run.random.DrawDuration(kDowntime));
  run.fault_injector.StopFaults();
  run.RunFor(run.random.DrawDuration(kDowntime));
  run.StopClients();
  FinishOperations(run);
}

}  // namespace

void CheckLogLoss(SimulationRun& run) { RunLogLoss(run, /*must_lose_holders=*/false); }

void CheckLogLossWithoutHolders(SimulationRun& run) { RunLogLoss(run, /*must_lose_holders=*/true); }

}  // namespace waybill
