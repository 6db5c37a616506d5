#include "coordinator/operations/layout.h"

#include <bit>
#include <cmath>

#include "common/hash.h"

namespace waybill {
namespace {

// The size of a small shard depends on how far its parts have been merged and compressed. So the
// bytes are smoothed, as if the mean shard held this much more, in proportion to its hashes.
constexpr double kSmoothingBytesPerShard = 1024.0 * kMiB;

// Writes and lookups follow the hash share, while disk use and scans follow the bytes.
double ComputeWeight(double hash_share, double byte_count, double total_byte_count,
                     size_t shard_count) {
  const double smoothing_bytes = kSmoothingBytesPerShard * double(shard_count);
  const double byte_share =
      (byte_count + smoothing_bytes * hash_share) / (total_byte_count + smoothing_bytes);
  return (hash_share + byte_share) / 2;
}

NodeSet SubtractNodes(NodeSet nodes, const NodeSet& removed_nodes) {
  for (const NodeId id : removed_nodes) nodes = ReplaceNode(std::move(nodes), id, 0);
  return nodes;
}

}  // namespace

double GetHashShare(HashRange range) {
  return std::ldexp(double(range.last - range.first) + 1, -64);
}

uint64_t FindCoarsestBoundary(HashRange range) {
  const uint64_t differing_bits = (range.first - 1) ^ range.last;
  return range.last & ~(std::bit_floor(differing_bits) - 1);
}

proto::OperationStep MakeMoveStep(const LayoutShard& shard, NodeId source, NodeId target) {
  proto::OperationStep step;
  step.set_kind(proto::STEP_KIND_MOVE);
  step.set_hash(shard.range.first);
  step.set_source_node_id(source);
  step.set_target_node_id(target);
  step.set_byte_count(target == 0 ? 0 : shard.byte_count);
  return step;
}

proto::OperationStep MakeBoundaryStep(proto::StepKind kind, uint64_t hash) {
  proto::OperationStep step;
  step.set_kind(kind);
  step.set_hash(hash);
  return step;
}

Layout::Layout(const ClusterView& view) : nodes_(view.nodes), loads_(nodes_.GetIdLimit()) {
  double total_byte_count = 0;
  for (const ShardView& shard : view.shards) total_byte_count += double(shard.totals.byte_count);
  for (const ShardView& shard : view.shards) {
    const HashRange range = FromProto(shard.message->hash_range());
    LayoutShard entry{.id = shard.GetId(),
                      .range = range,
                      .byte_count = shard.totals.byte_count,
                      .weight = ComputeWeight(GetHashShare(range), double(shard.totals.byte_count),
                                              total_byte_count, view.shards.size()),
                      .creation_version = shard.message->creation_version(),
                      .nodes = shard.ListNodes(std::not_fn(&ReplicaView::IsSeeding)),
                      .assigned_nodes = shard.ListAssignedNodes()};
    AddLoad(entry, 1);
    shards_.emplace_hint(shards_.end(), range.first, std::move(entry));
  }
}

const LayoutShard& Layout::GetShardOfHash(uint64_t hash) const {
  return std::prev(shards_.upper_bound(hash))->second;
}

const LayoutShard* Layout::FindShard(ShardId id) const {
  const proto::Shard* message = nodes_.GetTopology().FindShard(id);
  if (message == nullptr) return nullptr;
  const LayoutShard& shard = GetShardOfHash(message->hash_range().first());
  return shard.id == id ? &shard : nullptr;
}

double Layout::ComputeMeanLoad() const {
  double total_load = 0;
  size_t node_count = 0;
  for (const NodeId id : nodes_.GetIds()) {
    total_load += loads_[id];
    node_count += !nodes_[id].is_drained;
  }
  return total_load / double(std::max<size_t>(node_count, 1));
}

bool Layout::CanMove(const LayoutShard& shard, NodeId source, NodeId target) const {
  return nodes_[target].AcceptsReplicas() && !ContainsNode(shard.nodes, target) &&
         nodes_[target].HasSpaceFor(shard.byte_count) &&
         nodes_.KeepsRackSpread(shard.nodes, source, target, shard.assigned_nodes);
}

void Layout::AddLoad(const LayoutShard& shard, double factor) {
  for (const NodeId id : shard.nodes) loads_[id] += factor * shard.weight;
}

void Layout::MoveReplica(uint64_t hash, NodeId source, NodeId target) {
  LayoutShard& shard = GetMutableShard(hash);
  if (target != 0 && !ContainsNode(shard.nodes, target)) {
    NodeView& node = nodes_[target];
    node.available_byte_count -= std::min(node.available_byte_count, shard.byte_count);
    node.stored_byte_count += shard.byte_count;
    loads_[target] += shard.weight;
  }
  if (ContainsNode(shard.nodes, source)) loads_[source] -= shard.weight;
  shard.nodes = ReplaceNode(std::move(shard.nodes), source, target);
}

void Layout::SplitShard(uint64_t hash) {
  LayoutShard& lower = GetMutableShard(hash);
  if (lower.range.first == hash) return;
  lower.id = 0;
  LayoutShard upper = lower;
  upper.range.first = hash;
  const double upper_fraction = GetHashShare(upper.range) / GetHashShare(lower.range);
  upper.weight *= upper_fraction;
  upper.byte_count = uint64_t(double(upper.byte_count) * upper_fraction);
  lower.range.last = hash - 1;
  lower.weight -= upper.weight;
  lower.byte_count -= std::min(lower.byte_count, upper.byte_count);
  shards_.emplace(hash, std::move(upper));
}

void Layout::MergeShards(uint64_t hash) {
  const auto upper = shards_.find(hash);
  if (upper == shards_.end() || upper == shards_.begin()) return;
  LayoutShard& lower = std::prev(upper)->second;
  AddLoad(lower, -1);
  AddLoad(upper->second, -1);
  lower.id = 0;
  lower.range.last = upper->second.range.last;
  lower.weight += upper->second.weight;
  lower.byte_count += upper->second.byte_count;
  AddLoad(lower, 1);
  shards_.erase(upper);
}

void Layout::ApplyStep(const proto::OperationStep& step) {
  if (step.kind() == proto::STEP_KIND_SPLIT) {
    SplitShard(step.hash());
  } else if (step.kind() == proto::STEP_KIND_MERGE) {
    MergeShards(step.hash());
  } else {
    MoveReplica(step.hash(), step.source_node_id(), step.target_node_id());
  }
}

StepList Layout::PlanMovesToNodes(const LayoutShard& shard, const NodeSet& nodes) const {
  StepList steps;
  NodeSet current_nodes = shard.nodes;
  while (true) {
    const NodeSet targets = SubtractNodes(nodes, current_nodes);
    if (targets.empty()) return steps;
    NodeSet sources = SubtractNodes(current_nodes, nodes);
    if (sources.size() < targets.size()) sources = {0};
    std::tuple<size_t, bool, uint64_t, NodeId, NodeId> best_move;
    for (const NodeId source : sources) {
      for (const NodeId target : targets) {
        const size_t spread = nodes_.GetRackSpread(ReplaceNode(current_nodes, source, target));
        const bool is_within_rack = nodes_[source].rack_index == nodes_[target].rack_index;
        // Shards begin in different racks, so that their copies can run at the same time.
        const uint64_t order = ComputeChecksum(GetValueBytes(shard.range.first), source);
        best_move = std::max(best_move, {spread, is_within_rack, order, source, target});
      }
    }
    const auto [spread, is_within_rack, order, source, target] = best_move;
    steps.push_back(MakeMoveStep(shard, source, target));
    current_nodes = ReplaceNode(std::move(current_nodes), source, target);
  }
}

}  // namespace waybill
