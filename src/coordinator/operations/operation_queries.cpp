#include "coordinator/operations/operation_queries.h"

namespace waybill {

bool DrainsNode(const proto::OperationSpec& spec) {
  return spec.kind() == proto::OPERATION_KIND_REPLACE_NODE ||
         spec.kind() == proto::OPERATION_KIND_DRAIN_NODE;
}

bool EvacuatesNode(const proto::OperationSpec& spec) {
  return DrainsNode(spec) || spec.kind() == proto::OPERATION_KIND_REBUILD_NODE;
}

bool IsUrgent(const ClusterView& view, const proto::OperationSpec& spec) {
  if (!EvacuatesNode(spec)) return false;
  const NodeId id = view.nodes.FindId(spec.node_name());
  if (!view.nodes[id].IsReliable() || view.nodes[id].is_disk_full) return true;
  // Another move of the shard would wait for this replica, which may never become complete.
  const auto lacks_parts = [id](const ShardView* shard) {
    const ReplicaView& replica = *shard->FindReplica(id);
    return replica.IsActive() && replica.report != nullptr &&
           replica.report->missing_part_count() > 0;
  };
  return DrainsNode(spec) && std::ranges::any_of(view.ListShardsOfNode(id), lacks_parts);
}

bool HasReplicasToEvacuate(const ClusterView& view, const proto::OperationSpec& spec) {
  return EvacuatesNode(spec) && !view.ListShardsOfNode(view.nodes.FindId(spec.node_name())).empty();
}

bool SupersedesRebuild(const proto::OperationSpec& spec, const proto::Operation& operation) {
  return operation.spec().kind() == proto::OPERATION_KIND_REBUILD_NODE && DrainsNode(spec) &&
         spec.node_name() == operation.spec().node_name();
}

const proto::OperationSpec* FindRebuildSuccessor(const ClusterView& view,
                                                 const proto::Operation& operation) {
  for (const auto& [id, other] : view.operations) {
    if (other.state() == proto::OPERATION_STATE_RUNNING &&
        SupersedesRebuild(other.spec(), operation)) {
      return &other.spec();
    }
  }
  return nullptr;
}

bool IsStepRevoked(const ClusterView& view, const proto::Operation& operation,
                   const proto::OperationStep& step, const proto::OperationSpec* successor) {
  if (successor == nullptr) return operation.state() == proto::OPERATION_STATE_CANCELLING;
  return successor->kind() == proto::OPERATION_KIND_REPLACE_NODE &&
         view.nodes.FindId(successor->target_node_name()) != step.target_node_id();
}

Range<size_t> GetShardIndexes(const Topology& topology, const proto::OperationStep& step) {
  const size_t index = topology.GetShardIndex(step.hash());
  return {step.kind() == proto::STEP_KIND_MERGE ? topology.GetShardIndex(step.hash() - 1) : index,
          index};
}

proto::TopologyCommand MakeCommand(const Topology& topology, const proto::Operation& operation) {
  proto::TopologyCommand command;
  command.set_expected_topology_version(topology.GetVersion());
  *command.mutable_operation() = operation;
  return command;
}

}  // namespace waybill
