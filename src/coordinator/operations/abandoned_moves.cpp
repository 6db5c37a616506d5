#include "coordinator/operations/abandoned_moves.h"

#include <algorithm>

#include "common/version.h"
#include "manifest/operation_table.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

// Whether step has given a node of move a new replica, which is no surplus.
bool IsNewReplica(const proto::OperationStep& step, const proto::AbandonedMove& move,
                  const ShardView& shard) {
  const auto& range = shard.message->hash_range();
  return step.is_done() &&
         (step.target_node_id() == move.source_node_id() ||
          step.target_node_id() == move.target_node_id()) &&
         step.hash() >= std::min(range.first(), move.first_hash()) &&
         step.hash() <= std::max(range.last(), move.last_hash());
}

// Whether a later operation has chosen the shard's replicas, or has tried to remove the surplus.
bool IsSuperseded(const ClusterView& view, const proto::AbandonedMove& move,
                  const ShardView& shard) {
  return std::ranges::any_of(view.operations, [&](const auto& entry) {
    const proto::Operation& operation = entry.second;
    const proto::OperationSpec& spec = operation.spec();
    if (operation.version() <= move.version()) return false;
    if (spec.kind() != proto::OPERATION_KIND_ADD_REPLICA &&
        spec.kind() != proto::OPERATION_KIND_REMOVE_REPLICA) {
      return std::ranges::any_of(operation.steps(), [&](const proto::OperationStep& step) {
        return IsNewReplica(step, move, shard);
      });
    }
    // It may have applied to a predecessor of the shard.
    return spec.shard_ids(0) == shard.GetId() || view.FindShard(spec.shard_ids(0)) == nullptr;
  });
}

// Returns 0 unless a replica of move can go.
NodeId ChooseSurplusNode(const ClusterView& view, const proto::AbandonedMove& move,
                         const ShardView& shard) {
  const NodeSet nodes = shard.ListNodes(&ReplicaView::IsComplete);
  if (nodes.size() != shard.replicas.size() || nodes.size() <= kReplicasPerShard ||
      !ContainsNode(nodes, move.source_node_id()) || !ContainsNode(nodes, move.target_node_id()) ||
      IsSuperseded(view, move, shard)) {
    return 0;
  }
  for (const NodeId id : {move.target_node_id(), move.source_node_id()}) {
    if (view.nodes.KeepsRackSpread(nodes, id, 0)) return id;
  }
  return 0;
}

}  // namespace

void RecordAbandonedMove(const ClusterView& view, const proto::OperationStep& step,
                         proto::Operation& operation) {
  const ShardView& shard = view.GetShardOfHash(step.hash());
  if (shard.FindReplica(step.source_node_id()) == nullptr ||
      shard.FindReplica(step.target_node_id()) == nullptr) {
    return;
  }
  proto::AbandonedMove& move = *operation.add_abandoned_moves();
  move.set_first_hash(shard.message->hash_range().first());
  move.set_last_hash(shard.message->hash_range().last());
  move.set_source_node_id(step.source_node_id());
  move.set_target_node_id(step.target_node_id());
  move.set_version(view.GetTopology().GetVersion());
}

std::vector<proto::OperationSpec> ListSurplusRemovals(const ClusterView& view) {
  std::vector<proto::OperationSpec> specs;
  if (view.settings.is_maintenance_mode) return specs;
  const Topology& topology = view.GetTopology();
  for (const auto& [operation_id, operation] : view.operations) {
    if (!HasFinished(operation)) continue;
    for (const proto::AbandonedMove& move : operation.abandoned_moves()) {
      const size_t last_index = topology.GetShardIndex(move.last_hash());
      for (size_t index = topology.GetShardIndex(move.first_hash()); index <= last_index; ++index) {
        const NodeId node_id = ChooseSurplusNode(view, move, view.shards[index]);
        if (node_id == 0) continue;
        proto::OperationSpec& spec = specs.emplace_back();
        spec.set_kind(proto::OPERATION_KIND_REMOVE_REPLICA);
        spec.add_shard_ids(view.shards[index].GetId());
        spec.set_node_name(view.nodes.GetName(node_id));
      }
    }
  }
  return specs;
}

}  // namespace waybill
