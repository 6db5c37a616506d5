// Decides from the nodes' answers whether a recovery is safe, and with which topology. Performs no
// I/O. journal/recovery.md has the argument.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "manifest/topology.h"
#include "proto/recovery.pb.h"
#include "recovery/hash_range_set.h"

namespace waybill {

// By node name, the runs that were registered when the log stopped. A node that has restarted
// since cannot show that its directory is not an old copy.
using NodeRuns = std::map<std::string, proto::NodeRun>;

// What the nodes of one cluster have answered.
class ClusterSurvey {
 public:
  // head_index is that of the log that is being replaced.
  explicit ClusterSurvey(LogIndex head_index = 0) : head_index_(head_index) {}

  // All three fail with kFailedPrecondition for another cluster than the earlier calls named.
  Status AddTopology(const proto::Topology& topology);
  Status AddLog(const proto::InspectLogResponse& log);
  Status AddNode(const proto::SurveyNodeResponse& node);

  // The newest topology so far, with the processes of all of them; without shards if there is none.
  const proto::Topology& GetTopology() const { return topology_; }
  uint64_t GetHighestEpoch() const { return highest_epoch_; }
  uint64_t GetHighestOrderVersion() const { return highest_order_version_; }
  // Null unless a node with the id and the name of process has answered.
  const proto::SurveyNodeResponse* FindNode(const proto::Process& process) const;

  // Fails with kFailedPrecondition, naming the state of each replica, if both holders of an
  // acknowledged event may be missing. With allows_data_loss, only if all replicas of a hash are.
  Status CheckIntactReplicas(bool allows_data_loss) const;
  // Fails with kFailedPrecondition if a replica is absent or emptied, and may have held the only
  // copy of an event, because the other holder may be an old copy or an unknown, absent replica.
  Status CheckAbsentReplicas(const NodeRuns& runs) const;
  // Whether every coordinator has run since before the loss, so one of them has seen each commit.
  bool AreAllCoordinatorsCurrent() const { return FindUnprovenCoordinator() == nullptr; }
  // The nodes of the shards with an absent or emptied replica, and of all shards that share a node
  // with those, since a damaged part may belong to any shard of its node. Empty if no other
  // remains.
  std::set<std::string> ListNodesBesideMissingReplicas() const;
  // Treats the node as absent.
  void RemoveNode(const std::string& name) { nodes_.erase(name); }
  // The topology of a new epoch. No process is registered, every replica is active, and every node
  // that is intact for a hash has a replica of its shard, which has yet to restore its quarantine.
  proto::Topology MakeRecoveredTopology(uint64_t epoch) const;

 private:
  enum class ReplicaCondition : uint8_t { kIntact, kUnseeded, kEmptied, kAbsent };

  Status CheckClusterId(ClusterId cluster_id, std::string_view source);
  // kIntact if the replica is intact for any hash in range.
  ReplicaCondition GetCondition(const Topology& topology, const proto::ReplicaAssignment& replica,
                                HashRange range) const;
  // Empty if shard has enough intact replicas.
  std::string DescribeShortage(const Topology& topology, const proto::Shard& shard,
                               bool allows_data_loss) const;
  // Empty if shard passes CheckAbsentReplicas.
  std::string DescribeUncertainty(const Topology& topology, const proto::Shard& shard,
                                  const NodeRuns& runs) const;
  // Null if all are in current_coordinators_.
  const proto::Process* FindUnprovenCoordinator() const;
  // Whether the log has every commit since a time at which the node had caught up with it.
  bool IsLogCompleteFor(NodeId node_id) const;
  void RecoverReplicas(const Topology& topology, uint64_t epoch, proto::Shard& shard,
                       ReplicaId& last_replica_id) const;

  LogIndex head_index_;
  ClusterId cluster_id_ = 0;
  uint64_t highest_epoch_ = 0;
  uint64_t highest_order_version_ = 0;
  proto::Topology topology_;
  proto::Topology newest_stored_topology_;  // Of the nodes, without that of the log.
  std::map<std::string, proto::SurveyNodeResponse> nodes_;  // By name, without topologies.
  // The addresses of the coordinators that have run since before the loss of the log.
  std::set<std::string> current_coordinators_;
  // From the coordinators whose state is that of the log's head: by address, and by node id.
  std::map<std::string, LogIndex> incarnations_at_head_;
  std::map<NodeId, LogIndex> caught_up_indexes_;
};

}  // namespace waybill
