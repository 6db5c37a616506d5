#include "coordinator/operations/admission.h"

#include "coordinator/backup/backup_status.h"
#include "coordinator/operations/operation_queries.h"
#include "manifest/lookup_errors.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

struct SpecFields {
  proto::OperationKind kind;
  int shard_count;
  int node_count;
};

constexpr SpecFields kSpecFields[] = {
    {proto::OPERATION_KIND_ADD_REPLICA, 1, 1},  {proto::OPERATION_KIND_REMOVE_REPLICA, 1, 1},
    {proto::OPERATION_KIND_REPLACE_NODE, 0, 2}, {proto::OPERATION_KIND_DRAIN_NODE, 0, 1},
    {proto::OPERATION_KIND_UNDRAIN_NODE, 0, 1}, {proto::OPERATION_KIND_FORGET_NODE, 0, 1},
    {proto::OPERATION_KIND_SPLIT_SHARD, 1, 0},  {proto::OPERATION_KIND_MERGE_SHARDS, 2, 0},
    {proto::OPERATION_KIND_REBALANCE, 0, 0},    {proto::OPERATION_KIND_BACKUP, 0, 0},
    {proto::OPERATION_KIND_RESTORE, 0, 0}};

bool AreSpecsEqual(const proto::OperationSpec& left, const proto::OperationSpec& right) {
  return left.kind() == right.kind() && left.node_name() == right.node_name() &&
         left.target_node_name() == right.target_node_name() &&
         left.directory() == right.directory() && left.backup_name() == right.backup_name() &&
         left.allows_other_tzdata() == right.allows_other_tzdata() &&
         left.tie_order() == right.tie_order() &&
         left.allows_sampling() == right.allows_sampling() &&
         left.filter().SerializeAsString() == right.filter().SerializeAsString() &&
         std::ranges::is_permutation(left.shard_ids(), right.shard_ids());
}

StatusOr<NodeId> ResolveNode(const ClusterView& view, const std::string& name) {
  if (const NodeId id = view.nodes.FindId(name)) return id;
  return MakeMissingNodeError(view.GetTopology(), name);
}

void MarkDone(proto::Operation& operation) {
  operation.set_state(proto::OPERATION_STATE_DONE);
  operation.set_finish_time_us(operation.start_time_us());
}

// Whether an earlier split, merge or forget has done what the operation asks for.
bool FindEarlierResult(const ClusterView& view, proto::Operation& operation) {
  const proto::OperationSpec& spec = operation.spec();
  if (spec.kind() == proto::OPERATION_KIND_FORGET_NODE) {
    const proto::Process* process = view.GetTopology().FindProcessByName(spec.node_name());
    return process != nullptr && process->role() == proto::ROLE_REMOVED;
  }
  if (!spec.node_name().empty() || spec.shard_ids().empty()) return false;
  for (const ShardView& shard : view.shards) {
    if (std::ranges::is_permutation(shard.message->predecessor_ids(), spec.shard_ids())) {
      operation.add_created_shard_ids(shard.GetId());
    }
  }
  return !operation.created_shard_ids().empty();
}

bool AffectsShards(const ClusterView& view, const proto::Operation& operation,
                   const proto::OperationSpec& spec) {
  return std::ranges::any_of(operation.steps(), [&](const proto::OperationStep& step) {
    const Range<size_t> indexes = GetShardIndexes(view.GetTopology(), step);
    return !step.is_done() && std::ranges::any_of(spec.shard_ids(), [&](ShardId id) {
      return id == view.shards[indexes.first].GetId() || id == view.shards[indexes.last].GetId();
    });
  });
}

// Operations on nodes may share shards: the scheduler runs their moves in turn.
bool HasConflict(const ClusterView& view, const proto::OperationSpec& spec,
                 const proto::Operation& other) {
  const proto::OperationSpec& other_spec = other.spec();
  if (IsBackupOrRestore(spec) || IsBackupOrRestore(other_spec)) return false;
  if (spec.kind() == proto::OPERATION_KIND_REBALANCE) return true;
  if (!spec.shard_ids().empty()) return AffectsShards(view, other, spec);
  if (DrainsNode(other_spec) && (other_spec.node_name() == spec.node_name() ||
                                 other_spec.node_name() == spec.target_node_name())) {
    return true;
  }
  return DrainsNode(spec) && other_spec.target_node_name() == spec.node_name() &&
         !IsUrgent(view, spec);
}

Status CheckConflicts(const ClusterView& view, const proto::OperationSpec& spec) {
  for (const auto& [id, other] : view.operations) {
    if (HasFinished(other) || !HasConflict(view, spec, other)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "operation {} is changing the same {}; wait for it or cancel it", id,
                     spec.shard_ids().empty() ? "nodes" : "shard");
  }
  return OkStatus();
}

Status CheckRemainingReplicas(const ShardView& shard, NodeId node_id) {
  const size_t count = ReplaceNode(shard.ListNodes(&ReplicaView::IsComplete), node_id, 0).size();
  if (shard.FindReplica(node_id) == nullptr || count >= kReplicasPerShard) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "shard {} would have fewer than three complete replicas: only {} others are up, "
                   "caught up and lack no part",
                   shard.GetId(), count);
}

Status CheckHasNoReplicas(const ClusterView& view, NodeId node_id) {
  const std::vector<const ShardView*> shards = view.ListShardsOfNode(node_id);
  if (shards.empty()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "node {:?} has a replica of shard {}; drain or replace it first",
                   view.nodes.GetName(node_id), shards.front()->GetId());
}

Status CheckAllHostsAreUp(const ClusterView& view) {
  for (const ShardView& shard : view.shards) {
    for (const ReplicaView& replica : shard.replicas) {
      const NodeView& node = view.nodes[replica.GetNodeId()];
      if (node.is_up) continue;
      return MakeError(StatusCode::kInvalidArgument,
                       "node {:?} has replicas and {}; restore, drain or replace it first",
                       node.process->name(), node.DescribeOutage());
    }
  }
  return OkStatus();
}

// With swapped names, a replacement would move nothing, drain the new node and report success.
Status CheckReplacementOrder(const ClusterView& view, NodeId old_id, NodeId new_id) {
  const bool was_rebuilt = std::ranges::any_of(view.operations, [&](const auto& entry) {
    const proto::OperationSpec& spec = entry.second.spec();
    return spec.kind() == proto::OPERATION_KIND_REBUILD_NODE &&
           spec.node_name() == view.nodes.GetName(old_id);
  });
  if (was_rebuilt || !view.nodes[old_id].is_up || view.nodes[old_id].is_drained ||
      !view.ListShardsOfNode(old_id).empty() || view.ListShardsOfNode(new_id).empty()) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "node {:?} has no replica to move, but node {:?} has; name the old node first, "
                   "or use `node drain`",
                   view.nodes.GetName(old_id), view.nodes.GetName(new_id));
}

// Adds the checks and the immediate effects that are particular to the kind of the operation.
Status AdmitKind(const ClusterView& view, NodeId node_id, proto::TopologyCommand& command) {
  proto::Operation& operation = *command.mutable_operation();
  const proto::OperationSpec& spec = operation.spec();
  if (DrainsNode(spec)) command.set_drained_node_id(node_id);
  switch (spec.kind()) {
    case proto::OPERATION_KIND_REMOVE_REPLICA:
      return CheckRemainingReplicas(*view.FindShard(spec.shard_ids(0)), node_id);
    case proto::OPERATION_KIND_REPLACE_NODE: {
      ASSIGN_OR_RETURN(const NodeId target_id, ResolveNode(view, spec.target_node_name()));
      if (view.nodes[target_id].is_drained && HasReplicasToEvacuate(view, spec)) {
        command.set_undrained_node_id(target_id);
      }
      return CheckReplacementOrder(view, node_id, target_id);
    }
    case proto::OPERATION_KIND_UNDRAIN_NODE:
      command.set_undrained_node_id(node_id);
      MarkDone(operation);
      return OkStatus();
    case proto::OPERATION_KIND_FORGET_NODE:
      command.set_forgotten_node_id(node_id);
      MarkDone(operation);
      return CheckHasNoReplicas(view, node_id);
    case proto::OPERATION_KIND_REBALANCE:
      return CheckAllHostsAreUp(view);
    case proto::OPERATION_KIND_BACKUP:
    case proto::OPERATION_KIND_RESTORE:
      return AdmitBackupOrRestore(view, operation);
    default:
      return OkStatus();
  }
}

}  // namespace

Status CheckSpecFields(const proto::OperationSpec& spec) {
  const SpecFields* fields = std::ranges::find(kSpecFields, spec.kind(), &SpecFields::kind);
  if (fields == std::end(kSpecFields)) {
    return MakeError(StatusCode::kInvalidArgument, "operation kind {} cannot be submitted",
                     int(spec.kind()));
  }
  if (spec.shard_ids_size() != fields->shard_count ||
      spec.node_name().empty() != (fields->node_count < 1) ||
      spec.target_node_name().empty() != (fields->node_count < 2)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "this kind of operation takes {} shard id(s), {} node and {} target node",
                     fields->shard_count, fields->node_count < 1 ? "no" : "a",
                     fields->node_count < 2 ? "no" : "a");
  }
  if (fields->node_count == 2 && spec.node_name() == spec.target_node_name()) {
    return MakeError(StatusCode::kInvalidArgument, "node {:?} cannot replace itself",
                     spec.node_name());
  }
  return CheckBackupFields(spec);
}

StatusOr<const proto::Operation*> FindRepeatedOperation(const OperationMap& operations,
                                                        uint64_t request_id,
                                                        const proto::OperationSpec& spec) {
  const proto::Operation* running_operation = nullptr;
  for (const auto& [id, operation] : operations) {
    const bool is_equal = AreSpecsEqual(operation.spec(), spec);
    if (request_id != 0 && operation.request_id() == request_id) {
      if (is_equal) return &operation;
      return MakeError(StatusCode::kInvalidArgument,
                       "the request_id belongs to operation {}, which has other parameters", id);
    }
    if (is_equal && operation.state() == proto::OPERATION_STATE_RUNNING &&
        !DependsOnStartTime(spec)) {
      running_operation = &operation;
    }
  }
  return running_operation;
}

StatusOr<proto::TopologyCommand> AdmitOperation(const ClusterView& view,
                                                const proto::OperationSpec& spec,
                                                int64_t wall_time_us) {
  proto::TopologyCommand command = MakeCommand(view.GetTopology(), {});
  proto::Operation& operation = *command.mutable_operation();
  *operation.mutable_spec() = spec;
  operation.set_start_time_us(wall_time_us);
  if (FindEarlierResult(view, operation)) {
    MarkDone(operation);
    return command;
  }
  for (const ShardId id : spec.shard_ids()) {
    if (view.FindShard(id) == nullptr) {
      return MakeMissingShardError(view.GetTopology().GetMessage(), id);
    }
  }
  NodeId node_id = 0;
  if (!spec.node_name().empty()) {
    ASSIGN_OR_RETURN(node_id, ResolveNode(view, spec.node_name()));
  }
  RETURN_IF_ERROR(CheckConflicts(view, spec));
  RETURN_IF_ERROR(AdmitKind(view, node_id, command));
  return command;
}

void AddPlan(const StepList& steps, bool has_replicas_to_evacuate, proto::Operation& operation) {
  operation.mutable_steps()->Add(steps.begin(), steps.end());
  if (steps.empty() && !has_replicas_to_evacuate) MarkDone(operation);
}

}  // namespace waybill
