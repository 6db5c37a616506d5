#pragma once

#include <map>
#include <vector>

#include "coordinator/operations/cluster_view.h"

namespace waybill {

using StepList = std::vector<proto::OperationStep>;

struct LayoutShard {
  ShardId id = 0;  // 0 for the result of a planned split or merge.
  HashRange range;
  uint64_t byte_count = 0;
  // Its share of the cluster's work and data. The weights add up to 1.
  double weight = 0;
  // Equal and not 0 for the two results of one split.
  LogIndex creation_version = 0;
  NodeSet nodes;
  // The nodes that have a replica now, in any state. Planned steps do not change it.
  NodeSet assigned_nodes;
};

// A model of where the data is, on which planners try steps. A copy may be used on any thread.
class Layout {
 public:
  // Seeding replicas are left out.
  explicit Layout(const ClusterView& view);

  const NodeTable& GetNodes() const { return nodes_; }
  NodeView& GetMutableNode(NodeId id) { return nodes_[id]; }
  // By their first hash. Only a merge invalidates a reference, and a split keeps the lower part.
  const std::map<uint64_t, LayoutShard>& GetShards() const { return shards_; }
  const LayoutShard& GetShardOfHash(uint64_t hash) const;
  const LayoutShard* FindShard(ShardId id) const;

  // The sum of the weights of the node's replicas.
  double GetLoad(NodeId id) const { return loads_[id]; }
  // Of the nodes that are not drained.
  double ComputeMeanLoad() const;

  // Whether source, which has a replica of shard, can hand it to target. source may be 0.
  bool CanMove(const LayoutShard& shard, NodeId source, NodeId target) const;

  // Each has no effect on what is in place already. A move frees no space, because the space may
  // be needed before the move ends.
  void MoveReplica(uint64_t hash, NodeId source, NodeId target);
  void SplitShard(uint64_t hash);
  void MergeShards(uint64_t hash);
  void ApplyStep(const proto::OperationStep& step);

  // The moves that give shard the replica set nodes, which is no smaller than its own, in an order
  // that keeps its replicas on as many racks as possible.
  StepList PlanMovesToNodes(const LayoutShard& shard, const NodeSet& nodes) const;

 private:
  LayoutShard& GetMutableShard(uint64_t hash) {
    return std::prev(shards_.upper_bound(hash))->second;
  }
  void AddLoad(const LayoutShard& shard, double factor);

  NodeTable nodes_;
  std::map<uint64_t, LayoutShard> shards_;
  std::vector<double> loads_;  // By node id.
};

// The fraction of all hashes that range holds.
double GetHashShare(HashRange range);
// The hash with the most trailing zero bits in range, which does not contain 0. Part merges slice
// at power-of-two boundaries, so a split at a coarse one divides few parts.
uint64_t FindCoarsestBoundary(HashRange range);

proto::OperationStep MakeMoveStep(const LayoutShard& shard, NodeId source, NodeId target);
// kind is a split or a merge.
proto::OperationStep MakeBoundaryStep(proto::StepKind kind, uint64_t hash);

}  // namespace waybill
