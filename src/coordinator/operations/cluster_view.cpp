#include "coordinator/operations/cluster_view.h"

#include "common/disk_reserve.h"
#include "manifest/quorum.h"

namespace waybill {

NodeSet ReplaceNode(NodeSet nodes, NodeId source, NodeId target) {
  nodes.erase(std::ranges::remove(nodes, source).begin(), nodes.end());
  if (target != 0 && !ContainsNode(nodes, target)) nodes.push_back(target);
  return nodes;
}

bool NodeView::HasSpaceFor(uint64_t byte_count) const {
  return !is_disk_full &&
         available_byte_count >= byte_count + ComputeReserveBytes(stored_byte_count + byte_count);
}

NodeTable::NodeTable(SharedTopology topology) : topology_(std::move(topology)) {
  const proto::Topology& message = topology_->GetMessage();
  nodes_.resize(message.processes().rbegin()->id() + 1);
  absl::flat_hash_map<absl::string_view, size_t> rack_indexes;
  for (const proto::Process& process : message.processes()) {
    if (process.role() != proto::ROLE_NODE) continue;
    ids_.push_back(process.id());
    NodeView& node = nodes_[process.id()];
    node.process = &process;
    node.rack_index = rack_indexes.try_emplace(process.rack(), rack_indexes.size()).first->second;
  }
  rack_count_ = rack_indexes.size();
  for (const NodeId id : message.drained_node_ids()) nodes_[id].is_drained = true;
}

NodeId NodeTable::FindId(std::string_view name) const {
  const proto::Process* process = topology_->FindProcessByName(name);
  return process != nullptr && process->role() == proto::ROLE_NODE ? process->id() : 0;
}

size_t NodeTable::GetRackSpread(const NodeSet& nodes) const {
  size_t rack_count = 0;
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    rack_count += std::none_of(nodes.begin(), node, [&](NodeId earlier) {
      return nodes_[earlier].rack_index == nodes_[*node].rack_index;
    });
  }
  return std::min(rack_count, kReplicasPerShard);
}

bool NodeTable::KeepsRackSpread(const NodeSet& nodes, NodeId source, NodeId target,
                                const NodeSet& assigned_nodes) const {
  const NodeSet during = ReplaceNode(ReplaceNode(nodes, 0, source), 0, target);
  const size_t earlier_spread = std::max(GetRackSpread(ReplaceNode(during, target, 0)),
                                         GetRackSpread(ReplaceNode(assigned_nodes, target, 0)));
  return GetRackSpread(ReplaceNode(during, source, 0)) >=
         std::min(GetRackSpread(during), earlier_spread);
}

const ReplicaView* ShardView::FindReplica(NodeId node_id) const {
  const auto* const found = std::ranges::find(replicas, node_id, &ReplicaView::GetNodeId);
  return found == replicas.end() ? nullptr : found;
}

NodeSet ShardView::ListSourceNodes() const {
  NodeSet nodes = ListNodes(&ReplicaView::IsReady);
  if (!nodes.empty()) return nodes;
  return ListNodes(
      [](const ReplicaView& replica) { return replica.IsActive() && replica.CanSupplyParts(); });
}

ClusterView::ClusterView(const SharedTopology& topology, const OperationMap& operations)
    : nodes(topology),
      operations(operations),
      settings(FromProto(topology->GetMessage().settings())) {
  shards.reserve(topology->GetMessage().shards_size());
  for (const proto::Shard& message : topology->GetMessage().shards()) {
    ShardView& shard = shards.emplace_back(ShardView{&message});
    for (const proto::ReplicaAssignment& assignment : message.replicas()) {
      shard.replicas.push_back({&assignment});
    }
  }
}

void ClusterView::SetShardTotals(size_t shard_index, const ShardTotals& totals) {
  ShardView& shard = shards[shard_index];
  shard.totals = totals;
  for (const ReplicaView& replica : shard.replicas) {
    if (!replica.IsSeeding()) nodes[replica.GetNodeId()].stored_byte_count += totals.byte_count;
  }
}

void ClusterView::SetNodeUp(
    NodeId id, const proto::DiskReport& disk,
    const google::protobuf::RepeatedPtrField<proto::ReplicaReport>& reports) {
  NodeView& node = nodes[id];
  if (links.IsConfirmedUnreachable(*node.process)) node.fault = "is unreachable";
  if (links.CannotCallNodes(id)) node.fault = "cannot reach other nodes";
  node.may_be_unreachable = !links.FindUnreachableError(*node.process).empty();
  node.is_up = node.fault.empty();
  node.is_lost &= !node.is_up;
  node.is_disk_full = disk.is_full();
  if (disk.capacity_byte_count() != 0) node.available_byte_count = disk.available_byte_count();
  for (const proto::ReplicaReport& report : reports) {
    const ShardView* shard = FindShard(report.shard_id());
    if (shard == nullptr) continue;
    for (ReplicaView& replica : shards[shard - shards.data()].replicas) {
      // The report may be about an earlier replica of the shard on this node.
      if (replica.GetNodeId() == id && replica.assignment->replica_id() == report.replica_id()) {
        replica.report = &report;
        replica.has_fault = !node.is_up;
      }
    }
  }
}

void ClusterView::SetNodeHealth(NodeId id, const proto::HealthReport& report) {
  if (!report.disk_error().empty()) {
    nodes[id].fault = report.is_out_of_resources() ? "cannot create files" : "has a failed disk";
  }
  nodes[id].is_disk_unreliable = report.is_disk_unreliable();
  links.AddReport(id, report);
}

const ShardView* ClusterView::FindShard(ShardId id) const {
  const proto::Shard* shard = GetTopology().FindShard(id);
  return shard == nullptr ? nullptr : &GetShardOfHash(shard->hash_range().first());
}

std::vector<const ShardView*> ClusterView::ListShardsOfNode(NodeId node_id) const {
  std::vector<const ShardView*> result;
  for (const ShardView& shard : shards) {
    if (shard.FindReplica(node_id) != nullptr) result.push_back(&shard);
  }
  return result;
}

}  // namespace waybill
