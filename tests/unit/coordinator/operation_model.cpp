#include "unit/coordinator/operation_model.h"

#include <gtest/gtest.h>

#include "coordinator/operations/admission.h"
#include "coordinator/operations/operation_queries.h"
#include "coordinator/operations/scheduler.h"
#include "coordinator/operations/step_planner.h"

namespace waybill {

proto::OperationSpec MakeSpec(proto::OperationKind kind, const std::vector<ShardId>& shard_ids,
                              NodeId node_id, NodeId target_id) {
  proto::OperationSpec spec;
  spec.set_kind(kind);
  spec.mutable_shard_ids()->Add(shard_ids.begin(), shard_ids.end());
  if (node_id != 0) spec.set_node_name(MakeNodeName(node_id));
  if (target_id != 0) spec.set_target_node_name(MakeNodeName(target_id));
  return spec;
}

google::protobuf::RepeatedPtrField<proto::ReplicaReport> MakeReports(const ClusterState& state,
                                                                     NodeId node_id,
                                                                     bool are_seeds_finished) {
  google::protobuf::RepeatedPtrField<proto::ReplicaReport> reports;
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    const proto::ReplicaAssignment* replica = FindAssignment(shard, node_id);
    if (replica == nullptr) continue;
    const bool is_seeding = replica->state() == proto::REPLICA_STATE_SEEDING;
    proto::ReplicaReport& report = *reports.Add();
    report.set_shard_id(shard.id());
    report.set_replica_id(replica->replica_id());
    report.set_membership_version(shard.membership_version());
    report.set_is_caught_up(!is_seeding);
    report.set_is_seeded(is_seeding && are_seeds_finished);
    report.set_complete_version(is_seeding ? 0 : state.GetIndex());
  }
  return reports;
}

OperationModel::OperationModel(uint32_t shard_count, NodeId host_count, NodeId spare_count,
                               uint32_t rack_count)
    : cluster_(MakeInitRequest(shard_count, host_count, rack_count)) {
  for (NodeId id = host_count + 1; id <= host_count + spare_count; ++id) {
    proto::RegisterRequest request = cluster_.MakeRegistration(MakeNodeName(id));
    request.mutable_process()->set_rack(fmt::format("rack-{}", id % rack_count));
    EXPECT_TRUE(cluster_.SubmitRegistration(request).value());
  }
}

ClusterView OperationModel::MakeView() {
  const ClusterState& state = cluster_.GetState();
  ClusterView view(state.GetTopology(), state.GetOperations());
  for (size_t index = 0; index < view.shards.size(); ++index) view.SetShardTotals(index, totals);
  for (const NodeId id : lost_ids) view.nodes[id].is_lost = true;
  for (const auto& [id, report] : health_reports) view.SetNodeHealth(id, report);
  for (const NodeId id : view.nodes.GetIds()) {
    if (down_ids.contains(id)) continue;
    reports_[id] = MakeReports(state, id, are_seeds_finished);
    for (proto::ReplicaReport& report : reports_[id]) {
      if (catching_up_replicas.contains({report.shard_id(), id})) report.set_is_caught_up(false);
      if (!incomplete_ids.contains(id)) continue;
      report.set_missing_part_count(1);
      report.set_complete_version(0);
    }
    view.SetNodeUp(id, disks[id], reports_[id]);
  }
  return view;
}

std::vector<NodeId> OperationModel::ListNodes(ShardId shard_id) const {
  std::vector<NodeId> ids;
  for (const auto& replica : GetTopology().FindShard(shard_id)->replicas()) {
    ids.push_back(replica.node_id());
  }
  std::ranges::sort(ids);
  return ids;
}

size_t OperationModel::CountReplicas(proto::ReplicaState state) const {
  size_t count = 0;
  for (const proto::Shard& shard : GetTopology().GetMessage().shards()) {
    count += std::ranges::count(shard.replicas(), state, &proto::ReplicaAssignment::state);
  }
  return count;
}

StatusOr<uint64_t> OperationModel::SubmitOperation(const proto::OperationSpec& spec) {
  const ClusterView view = MakeView();
  ASSIGN_OR_RETURN(proto::TopologyCommand command, AdmitOperation(view, spec, 1));
  if (!HasFinished(command.operation())) {
    ASSIGN_OR_RETURN(const StepList steps, PlanSteps(spec, ProjectLayout(view, spec, 0)));
    AddPlan(steps, HasReplicasToEvacuate(view, spec), *command.mutable_operation());
  }
  return AppendCommand(command);
}

void OperationModel::CancelOperation(uint64_t id) {
  proto::TopologyCommand command = MakeCommand(GetTopology(), GetOperation(id));
  command.mutable_operation()->set_state(proto::OPERATION_STATE_CANCELLING);
  AppendCommand(command);
}

void OperationModel::UpdateSettings(const proto::Settings& settings) {
  proto::TopologyCommand command;
  *command.mutable_settings() = settings;
  AppendCommand(command);
}

uint64_t OperationModel::AppendCommand(const proto::TopologyCommand& command) {
  const StatusOr<uint64_t> id = cluster_.GetBuilder().AddTopologyCommand(command).value();
  EXPECT_EQ(id.status(), OkStatus()) << command.DebugString();
  cluster_.AppendRecord();
  const ClusterView view = MakeView();
  for (const ShardView& shard : view.shards) {
    const NodeSet active_nodes = shard.ListNodes(&ReplicaView::IsActive);
    EXPECT_GE(active_nodes.size(), 3);
    EXPECT_EQ(view.nodes.GetRackSpread(active_nodes), 3) << shard.message->DebugString();
  }
  const proto::ShardChange& change = command.shard_change();
  if (change.kind() == proto::SHARD_CHANGE_KIND_MARK_LEAVING) {
    EXPECT_GE(view.FindShard(change.shard_id())->ListNodes(&ReplicaView::IsReady).size(), 3);
  }
  return id.value_or(0);
}

bool OperationModel::AppendNextCommand() {
  const ClusterView view = MakeView();
  OperationSchedule schedule = ScheduleOperations(view, 2);
  for (const uint64_t id : schedule.outdated_operation_ids) {
    const proto::OperationSpec& spec = GetOperation(id).spec();
    const StatusOr<StepList> plan = PlanSteps(spec, ProjectLayout(view, spec, id));
    if (auto command = MakeReplanCommand(GetTopology(), GetOperation(id), plan, 2)) {
      schedule.commands.push_back(*std::move(command));
    }
  }
  if (schedule.commands.empty()) return false;
  AppendCommand(schedule.commands.front());
  return true;
}

void OperationModel::RunUntilIdle() {
  for (int count = 0; AppendNextCommand(); ++count) {
    ASSERT_LT(count, 10'000) << "the commands do not converge";
  }
}

proto::Operation OperationModel::RunOperation(const proto::OperationSpec& spec) {
  const StatusOr<uint64_t> id = SubmitOperation(spec);
  EXPECT_EQ(id.status(), OkStatus());
  RunUntilIdle();
  proto::Operation operation = id.ok() ? GetOperation(*id) : proto::Operation();
  EXPECT_EQ(operation.state(), proto::OPERATION_STATE_DONE) << operation.DebugString();
  return operation;
}

}  // namespace waybill
