#include "coordinator/operations/operation_driver.h"

#include "common/hash.h"
#include "common/log.h"
#include "coordinator/backup/backup_status.h"
#include "coordinator/operations/abandoned_moves.h"
#include "coordinator/operations/admission.h"
#include "coordinator/operations/operation_queries.h"
#include "coordinator/operations/scheduler.h"
#include "coordinator/operations/step_planner.h"

namespace waybill {
namespace {

constexpr Duration kObservationInterval = 500ms;
constexpr Duration kMaxClockLead = 10s;
// A quarter of the interval at which nodes report.
constexpr Duration kPollInterval = 50ms;
// Each command sends a topology to every node, so commands do not follow each other at once.
constexpr Duration kCommandInterval = 20ms;
constexpr Duration kReplanInterval = 1s;

}  // namespace

void LogCommand(const proto::TopologyCommand& command, uint64_t operation_id) {
  const proto::ShardChange& change = command.shard_change();
  if (command.has_shard_change()) {
    LogInfo("an operation changed a shard", {{"operation", operation_id},
                                             {"change", proto::ShardChangeKind_Name(change.kind())},
                                             {"shard", change.shard_id()},
                                             {"node_id", change.node_id()}});
  } else {
    const proto::Operation& operation = command.operation();
    // A backup's checkpoints follow each other within seconds.
    if (!operation.backup().ranges().empty() && operation.state() == proto::OPERATION_STATE_RUNNING)
      return;
    LogInfo("updated an operation", {{"operation", operation_id},
                                     {"kind", proto::OperationKind_Name(operation.spec().kind())},
                                     {"state", proto::OperationState_Name(operation.state())},
                                     {"steps", operation.steps_size()},
                                     {"error", operation.error()}});
  }
}

OperationDriver::OperationDriver(Runtime& runtime, const LogFollower& follower,
                                 const Appender& appender, const NodeTracker& node_tracker,
                                 TopologyChanger& topology_changer, RpcClient& rpc)
    : runtime_(runtime),
      follower_(follower),
      state_(follower.GetState()),
      appender_(appender),
      node_tracker_(node_tracker),
      topology_changer_(topology_changer),
      rpc_(rpc) {}

bool OperationDriver::IsAppender() const { return appender_.CanChangeCluster(); }

bool OperationDriver::HasUnfinishedOperations() const {
  return std::ranges::any_of(state_.GetOperations(),
                             [](const auto& entry) { return !HasFinished(entry.second); });
}

Task<> OperationDriver::WaitForHeartbeats() const {
  return node_tracker_.WaitForHeartbeats(state_, follower_.GetRunStartTime());
}

ClusterView OperationDriver::MakeView() const {
  ClusterView view(state_.GetTopology(), state_.GetOperations());
  for (size_t index = 0; index < view.shards.size(); ++index) {
    view.SetShardTotals(index, state_.FindShard(view.shards[index].GetId())->GetTotals());
  }
  if (run_.history_id == state_.GetHistoryId()) {
    for (const NodeId id : run_.outage_monitor.GetLostNodeIds()) view.nodes[id].is_lost = true;
    view.rebuild_suspension_reason = run_.outage_monitor.GetSuspensionReason();
    for (const auto& [id, run] : run_.backup_runs) view.backup_summaries[id] = run->MakeSummary();
  }
  for (const NodeId id : view.nodes.GetIds()) {
    const auto* heartbeat = node_tracker_.FindRecentHeartbeat(*view.nodes[id].process);
    if (heartbeat != nullptr && heartbeat->health) view.SetNodeHealth(id, *heartbeat->health);
  }
  for (const NodeId id : view.nodes.GetIds()) {
    const auto* heartbeat = node_tracker_.FindRecentHeartbeat(*view.nodes[id].process);
    if (heartbeat != nullptr) view.SetNodeUp(id, heartbeat->disk, heartbeat->reports);
    const auto loss = run_.loss_counts.find({id, view.nodes[id].process->incarnation()});
    if (loss != run_.loss_counts.end()) view.nodes[id].loss_count = loss->second;
  }
  return view;
}

Task<> OperationDriver::RunLoop() {
  Clock& clock = runtime_.clock;
  while (true) {
    if (IsAppender()) co_await WaitForHeartbeats();
    if (!IsAppender()) {
      run_ = {};
      co_await wake_up_.WaitUntil(clock, clock.GetTime() + kObservationInterval);
      continue;
    }
    if (run_.history_id != state_.GetHistoryId()) {
      run_ = {.history_id = state_.GetHistoryId(),
              .backup_monitor =
                  std::make_unique<BackupMonitor>(clock, rpc_, [this] { return MakeView(); })};
    }
    if (clock.GetTime() >= run_.next_observation_time) {
      run_.next_observation_time = clock.GetTime() + kObservationInterval;
      const NodeTable nodes = MakeView().nodes;
      run_.outage_monitor.ObserveNodes(
          *state_.GetTopology(), clock.GetTime(), [&](const proto::Process& node) {
            if (nodes[node.id()].IsReliable()) return NodeAvailability::kUp;
            return nodes[node.id()].is_up ? NodeAvailability::kUnreliable : NodeAvailability::kDown;
          });
      RecordLostNodes();
      co_await StartRebuilds();
      co_await StartSurplusRemoval();
    } else if (HasUnfinishedOperations()) {
      const bool has_appended = co_await AdvanceOperations();
      co_await SleepFor(clock, has_appended ? kCommandInterval : kPollInterval);
    } else {
      co_await wake_up_.WaitUntil(clock, run_.next_observation_time);
    }
  }
}

void OperationDriver::RecordLostNodes() {
  const Topology& topology = *state_.GetTopology();
  const std::vector<NodeId> previous_ids = std::exchange(run_.lost_target_ids, {});
  bool has_lost_replica = false;
  for (const NodeId id : run_.outage_monitor.GetLostNodeIds()) {
    bool is_target = false;
    for (const proto::Shard& shard : topology.GetMessage().shards()) {
      const proto::ReplicaAssignment* const replica = FindAssignment(shard, id);
      has_lost_replica |= replica != nullptr;
      is_target |= replica != nullptr && replica->state() == proto::REPLICA_STATE_SEEDING;
    }
    if (!is_target) continue;
    run_.lost_target_ids.push_back(id);
    if (std::ranges::count(previous_ids, id) > 0) continue;
    ++run_.loss_counts[{id, topology.FindProcess(id)->incarnation()}];
  }
  if (!has_lost_replica && !HasUnfinishedOperations()) run_.loss_counts.clear();
}

std::vector<NodeId> OperationDriver::ListNodesToRebuild() {
  const Topology& topology = *state_.GetTopology();
  std::vector<NodeId> ids = run_.outage_monitor.GetLostNodeIds();
  if (ids.empty() || !run_.outage_monitor.GetSuspensionReason().empty() ||
      FromProto(topology.GetMessage().settings()).is_maintenance_mode)
    return {};
  for (const auto& [id, operation] : state_.GetOperations()) {
    if (HasFinished(operation) || !EvacuatesNode(operation.spec())) continue;
    std::erase(ids, topology.FindProcessByName(operation.spec().node_name())->id());
  }
  std::erase_if(ids, [&](NodeId id) {
    return std::ranges::none_of(topology.GetMessage().shards(), [&](const proto::Shard& shard) {
      const proto::ReplicaAssignment* replica = FindAssignment(shard, id);
      return replica != nullptr && IsActive(*replica);
    });
  });
  return ids;
}

Task<> OperationDriver::StartRebuilds() {
  std::string refusal;
  for (const NodeId id : ListNodesToRebuild()) {
    proto::OperationSpec spec;
    spec.set_kind(proto::OPERATION_KIND_REBUILD_NODE);
    spec.set_node_name(state_.GetTopology()->FindProcess(id)->name());
    const OperationMap& operations = state_.GetOperations();
    // Equal in a retry, so that an append with an unknown outcome cannot start two rebuilds.
    const std::array<uint64_t, 2> key{id, operations.empty() ? 0 : operations.rbegin()->first};
    StatusOr<proto::TopologyCommand> command = co_await PlanOperation(spec);
    if (!IsAppender()) break;
    if (!command.ok()) {
      refusal = fmt::format("cannot rebuild node {:?}: {}", spec.node_name(), command.status());
    } else if (!command->operation().steps().empty()) {
      command->mutable_operation()->set_request_id(ComputeChecksum(GetValueBytes(key)));
      co_await SubmitCommand(*std::move(command));
      break;
    }
  }
  run_.rebuild_refusal = std::move(refusal);
}

Task<> OperationDriver::StartSurplusRemoval() {
  const OperationMap& operations = state_.GetOperations();
  const auto has_abandoned_move = [](const auto& entry) {
    return !entry.second.abandoned_moves().empty();
  };
  if (std::ranges::none_of(operations, has_abandoned_move)) co_return;
  const uint64_t last_operation_id = operations.rbegin()->first;
  const std::vector<proto::OperationSpec> specs = ListSurplusRemovals(MakeView());
  for (const proto::OperationSpec& spec : specs) {
    StatusOr<proto::TopologyCommand> command = co_await PlanOperation(spec);
    // A new operation may have superseded the removal.
    if (!IsAppender() || state_.GetOperations().empty() ||
        state_.GetOperations().rbegin()->first != last_operation_id) {
      co_return;
    }
    if (!command.ok()) continue;
    // Equal in a retry, as for a rebuild.
    command->mutable_operation()->set_request_id(
        ComputeChecksum(spec.SerializeAsString(), last_operation_id));
    co_await SubmitCommand(*std::move(command));
    co_return;
  }
}

std::vector<proto::TopologyCommand> OperationDriver::AdvanceBackups() {
  std::vector<proto::TopologyCommand> commands;
  auto previous_runs = std::exchange(run_.backup_runs, {});
  for (const auto& [id, operation] : state_.GetOperations()) {
    if (HasFinished(operation) || !IsBackupOrRestore(operation.spec())) continue;
    std::unique_ptr<BackupRun>& run = run_.backup_runs[id] = std::move(previous_runs[id]);
    if (run == nullptr) {
      run = std::make_unique<BackupRun>(
          runtime_.clock, rpc_, [this] { return MakeView(); }, operation);
    }
    if (const std::optional<proto::Operation> updated = run->Advance(operation)) {
      commands.push_back(MakeCommand(*state_.GetTopology(), *updated));
    }
  }
  return commands;
}

Task<bool> OperationDriver::AdvanceOperations() {
  const ClusterView view = MakeView();
  run_.progress_tracker.SampleProgress(view, runtime_.clock.GetTime());
  OperationSchedule schedule = ScheduleOperations(view, runtime_.clock.GetWallTimeUs());
  const std::vector<proto::TopologyCommand> backup_commands = AdvanceBackups();
  schedule.commands.insert(schedule.commands.end(), backup_commands.begin(), backup_commands.end());
  for (proto::TopologyCommand& command : schedule.commands) {
    // A cancelled or failed evacuation of a lost node must not be followed by a rebuild at once.
    if (const proto::Operation& operation = command.operation();
        HasFinished(operation) && EvacuatesNode(operation.spec())) {
      run_.outage_monitor.RestartDelay(
          state_.GetTopology()->FindProcessByName(operation.spec().node_name())->id());
    }
    if (co_await SubmitCommand(std::move(command))) co_return true;
    if (!IsAppender()) co_return false;
  }
  if (runtime_.clock.GetTime() < run_.next_replan_time) co_return false;
  for (const uint64_t id : schedule.outdated_operation_ids) {
    if (co_await ReplanOperation(id)) co_return true;
    run_.next_replan_time = runtime_.clock.GetTime() + kReplanInterval;
  }
  co_return false;
}

Task<bool> OperationDriver::ReplanOperation(uint64_t operation_id) {
  const auto found = state_.GetOperations().find(operation_id);
  if (!IsAppender() || found == state_.GetOperations().end() ||
      found->second.state() != proto::OPERATION_STATE_RUNNING) {
    co_return false;
  }
  const proto::Operation operation = found->second;
  const SharedTopology topology = state_.GetTopology();
  const StatusOr<StepList> plan = co_await RunPlanner(MakeView(), operation.spec(), operation_id);
  std::optional<proto::TopologyCommand> command =
      MakeReplanCommand(*topology, operation, plan, runtime_.clock.GetWallTimeUs());
  if (!command) co_return false;
  co_return co_await SubmitCommand(*std::move(command));
}

Task<bool> OperationDriver::SubmitCommand(proto::TopologyCommand command) {
  const StatusOr<uint64_t> operation_id = co_await topology_changer_.SubmitCommand(command);
  if (operation_id.ok()) {
    LogCommand(command, *operation_id);
    co_return true;
  }
  const Status& error = operation_id.status();
  if (IsRetryable(error) || absl::IsFailedPrecondition(error)) co_return false;
  // The command breaks a rule or a limit, so repeating it cannot help.
  LogWarning("a command of an operation was refused",
             {{"operation", command.operation().id()}, {"error", error}});
  const auto found = state_.GetOperations().find(command.operation().id());
  if (found == state_.GetOperations().end() ||
      found->second.state() != proto::OPERATION_STATE_RUNNING) {
    co_await SleepFor(runtime_.clock, kObservationInterval);
    co_return false;
  }
  command = MakeCommand(*state_.GetTopology(), found->second);
  FailOperation(*command.mutable_operation(), GetMessage(error));
  co_return (co_await topology_changer_.SubmitCommand(std::move(command))).ok();
}

// On a worker, because the event loop is on the path of every commit.
Task<StatusOr<StepList>> OperationDriver::RunPlanner(const ClusterView& view,
                                                     const proto::OperationSpec& spec,
                                                     uint64_t operation_id) {
  return RunOnWorker(runtime_.workers, Lane::kCompute,
                     [spec, layout = ProjectLayout(view, spec, operation_id)]() mutable {
                       return PlanSteps(spec, std::move(layout));
                     });
}

Task<StatusOr<proto::TopologyCommand>> OperationDriver::PlanOperation(proto::OperationSpec spec) {
  const ClusterView view = MakeView();
  int64_t start_time_us = runtime_.clock.GetWallTimeUs();
  // A backup from the future would block later ones. The nodes' time is used only if it differs
  // much, because it advances in steps and two backups must not get one name.
  if (const auto time_us = node_tracker_.EstimateWallTimeUs(view.GetTopology());
      IsBackupOrRestore(spec) && time_us.ok() && start_time_us - *time_us > kMaxClockLead / 1us) {
    start_time_us = *time_us;
  }
  CO_ASSIGN_OR_RETURN(proto::TopologyCommand command, AdmitOperation(view, spec, start_time_us));
  if (HasFinished(command.operation()) || IsBackupOrRestore(spec)) co_return command;
  const bool has_replicas_to_evacuate = HasReplicasToEvacuate(view, spec);
  CO_ASSIGN_OR_RETURN(const StepList steps, co_await RunPlanner(view, spec, 0));
  AddPlan(steps, has_replicas_to_evacuate, *command.mutable_operation());
  co_return command;
}

proto::OperationStatus OperationDriver::MakeProgress(const ClusterView& view,
                                                     const proto::Operation& operation) const {
  proto::OperationStatus status = run_.progress_tracker.MakeStatus(view, operation);
  if (run_.backup_monitor) {
    status.set_backup_lookup_error(run_.backup_monitor->GetLookupError(operation.id()));
  }
  return status;
}

proto::OperationStatus OperationDriver::MakeStatus(const proto::Operation& operation) const {
  const ClusterView view = MakeView();
  proto::OperationStatus status = MakeProgress(view, operation);
  status.set_activity(ScheduleOperations(view, 0).activities[operation.id()]);
  return status;
}

void OperationDriver::FillClusterStatus(proto::ClusterStatusResponse& response) const {
  const ClusterView view = MakeView();
  const Layout layout(view);
  const double mean_load = layout.ComputeMeanLoad();
  for (proto::NodeStatus& node : *response.mutable_nodes()) {
    node.set_load(layout.GetLoad(node.node_id()) / mean_load);
  }
  OperationSchedule schedule = ScheduleOperations(view, 0);
  for (const auto& [id, operation] : view.operations) {
    proto::OperationStatus& status = *response.add_operations();
    status = MakeProgress(view, operation);
    status.set_activity(std::move(schedule.activities[id]));
  }
  response.set_rebuild_suspension_reason(view.rebuild_suspension_reason.empty()
                                             ? run_.rebuild_refusal
                                             : view.rebuild_suspension_reason);
}

}  // namespace waybill
