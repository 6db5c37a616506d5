#pragma once

#include <absl/container/inlined_vector.h>

#include <limits>
#include <map>
#include <string>
#include <vector>

#include "health/links.h"
#include "manifest/settings.h"
#include "manifest/shard_metadata.h"
#include "manifest/topology.h"
#include "proto/coordinator.pb.h"
#include "runtime/clock.h"

namespace waybill {

using NodeSet = absl::InlinedVector<NodeId, 6>;
using OperationMap = std::map<uint64_t, proto::Operation>;

inline bool ContainsNode(const NodeSet& nodes, NodeId id) {
  return std::ranges::find(nodes, id) != nodes.end();
}
// Returns nodes without source and with target. Either may be 0.
NodeSet ReplaceNode(NodeSet nodes, NodeId source, NodeId target);

struct NodeView {
  // Whether byte_count more bytes leave the node's reserve free.
  bool HasSpaceFor(uint64_t byte_count) const;
  // Why it is not up, as in "is down".
  std::string_view DescribeOutage() const { return fault.empty() ? "is down" : fault; }
  // Unless it is, its rebuild delay runs.
  bool IsReliable() const { return is_up && !is_disk_unreliable; }
  bool AcceptsReplicas() const { return process != nullptr && !is_drained && !is_lost; }

  const proto::Process* process = nullptr;  // Null unless the id belongs to a storage node.
  size_t rack_index = 0;
  // It sends heartbeats and has no fault.
  bool is_up = false;
  // Set if it sends heartbeats but cannot hold a replica.
  std::string_view fault;
  bool may_be_unreachable = false;  // It is the last choice as a target.
  // How often it was lost as the target of a move. The lowest is preferred, so each gets its turn.
  uint32_t loss_count = 0;
  // Down and not expected back, according to the OutageMonitor.
  bool is_lost = false;
  bool is_drained = false;
  bool is_disk_full = false;
  bool is_disk_unreliable = false;  // As in proto::HealthReport.
  uint64_t available_byte_count = std::numeric_limits<uint64_t>::max();
  uint64_t stored_byte_count = 0;
};

// The storage nodes of one topology. A copy may be used on any thread.
class NodeTable {
 public:
  explicit NodeTable(SharedTopology topology);

  const Topology& GetTopology() const { return *topology_; }
  // In ascending order.
  const std::vector<NodeId>& GetIds() const { return ids_; }
  size_t GetIdLimit() const { return nodes_.size(); }
  size_t GetRackCount() const { return rack_count_; }
  // id is 0 or belongs to a process of the topology.
  const NodeView& operator[](NodeId id) const { return nodes_[id]; }
  NodeView& operator[](NodeId id) { return nodes_[id]; }
  const std::string& GetName(NodeId id) const { return topology_->FindProcess(id)->name(); }
  // Returns 0 unless a storage node has this name.
  NodeId FindId(std::string_view name) const;

  // The number of racks that nodes span, up to kReplicasPerShard.
  size_t GetRackSpread(const NodeSet& nodes) const;
  // The rack rule: a replica may be added in any rack, but the removal of source must not lower the
  // spread that nodes have together with source and target. A shard whose assigned_nodes span fewer
  // racks without target only has to keep that spread.
  bool KeepsRackSpread(const NodeSet& nodes, NodeId source, NodeId target,
                       const NodeSet& assigned_nodes = {}) const;

 private:
  SharedTopology topology_;
  std::vector<NodeView> nodes_;  // By id.
  std::vector<NodeId> ids_;
  size_t rack_count_ = 0;
};

struct ReplicaView {
  NodeId GetNodeId() const { return assignment->node_id(); }
  bool IsActive() const { return waybill::IsActive(*assignment); }
  bool IsSeeding() const { return assignment->state() == proto::REPLICA_STATE_SEEDING; }
  bool IsLeaving() const { return assignment->state() == proto::REPLICA_STATE_LEAVING; }
  // Its node may have a fault, such as a disk that has become read-only.
  bool CanSupplyParts() const { return report != nullptr && report->is_caught_up(); }
  bool IsCaughtUp() const { return CanSupplyParts() && !has_fault; }
  // Whether it can be a holder now.
  bool IsReady() const { return IsActive() && IsCaughtUp(); }
  bool IsComplete() const { return IsReady() && report->missing_part_count() == 0; }

  const proto::ReplicaAssignment* assignment;
  const proto::ReplicaReport* report = nullptr;  // Null unless its node has recently reported it.
  bool has_fault = false;
};

struct ShardView {
  ShardId GetId() const { return message->id(); }
  const ReplicaView* FindReplica(NodeId node_id) const;
  // The nodes of the ready replicas, or else of the active ones that can still be read.
  NodeSet ListSourceNodes() const;
  // The nodes of the replicas that satisfy predicate.
  template <typename Predicate>
  NodeSet ListNodes(Predicate predicate) const {
    NodeSet nodes;
    for (const ReplicaView& replica : replicas) {
      if (std::invoke(predicate, replica)) nodes.push_back(replica.GetNodeId());
    }
    return nodes;
  }
  NodeSet ListAssignedNodes() const {
    return ListNodes([](const ReplicaView&) { return true; });
  }

  const proto::Shard* message;
  ShardTotals totals;
  absl::InlinedVector<ReplicaView, 4> replicas;
};

// Everything from which operations are planned and driven: the log's state and the nodes' reports.
// It refers to the operations and the reports, so it must not be used after a suspension.
struct ClusterView {
  // Every node is down, and every shard is empty.
  ClusterView(const SharedTopology& topology, const OperationMap& operations);

  void SetShardTotals(size_t shard_index, const ShardTotals& totals);
  // Leaves a node with a fault down, so SetNodeHealth must have been called for all nodes.
  void SetNodeUp(NodeId id, const proto::DiskReport& disk,
                 const google::protobuf::RepeatedPtrField<proto::ReplicaReport>& reports);
  void SetNodeHealth(NodeId id, const proto::HealthReport& report);

  const Topology& GetTopology() const { return nodes.GetTopology(); }
  const ShardView& GetShardOfHash(uint64_t hash) const {
    return shards[GetTopology().GetShardIndex(hash)];
  }
  const ShardView* FindShard(ShardId id) const;
  // The shards that have a replica, in any state, on the node.
  std::vector<const ShardView*> ListShardsOfNode(NodeId node_id) const;

  NodeTable nodes;
  LinkTable links;
  std::vector<ShardView> shards;  // In the order of the topology.
  const OperationMap& operations;
  Settings settings;
  // Why no rebuild may start, or empty.
  std::string rebuild_suspension_reason;
  // The current progress of the unfinished backups and restores, by operation id.
  std::map<uint64_t, proto::BackupProgress> backup_summaries;
};

}  // namespace waybill
