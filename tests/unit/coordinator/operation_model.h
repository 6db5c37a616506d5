#pragma once

#include <set>

#include "coordinator/operations/layout.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {

proto::OperationSpec MakeSpec(proto::OperationKind kind, const std::vector<ShardId>& shard_ids = {},
                              NodeId node_id = 0, NodeId target_id = 0);

// What a node would report if each of its replicas had everything, apart from unfinished seeds.
google::protobuf::RepeatedPtrField<proto::ReplicaReport> MakeReports(const ClusterState& state,
                                                                     NodeId node_id,
                                                                     bool are_seeds_finished);

// Runs the planners and the scheduler against the real state machine, with ideal nodes. Node N is
// in rack N % rack_count. It checks the safety of each command.
class OperationModel {
 public:
  // The nodes after the first host_count start without replicas.
  OperationModel(uint32_t shard_count, NodeId host_count, NodeId spare_count,
                 uint32_t rack_count = 3);

  const Topology& GetTopology() const { return cluster_.GetTopology(); }
  const proto::Operation& GetOperation(uint64_t id) const {
    return cluster_.GetState().GetOperations().at(id);
  }
  ClusterView MakeView();
  // Sorted.
  std::vector<NodeId> ListNodes(ShardId shard_id) const;
  size_t CountReplicas(proto::ReplicaState state) const;

  StatusOr<uint64_t> SubmitOperation(const proto::OperationSpec& spec);
  void CancelOperation(uint64_t id);
  void UpdateSettings(const proto::Settings& settings);
  uint64_t AppendCommand(const proto::TopologyCommand& command);
  // Returns false if every operation has finished or is waiting.
  bool AppendNextCommand();
  void RunUntilIdle();
  // Submits an operation and runs it to its end.
  proto::Operation RunOperation(const proto::OperationSpec& spec);

  std::set<NodeId> down_ids;
  std::set<NodeId> lost_ids;  // Only those that are also down count.
  std::map<NodeId, proto::DiskReport> disks;
  std::map<NodeId, proto::HealthReport> health_reports;
  std::set<NodeId> incomplete_ids;  // Their replicas lack a part.
  std::set<std::pair<ShardId, NodeId>> catching_up_replicas;
  ShardTotals totals{.byte_count = 100 * kMiB};  // Of each shard.
  bool are_seeds_finished = true;

 private:
  TestCluster cluster_;
  std::map<NodeId, google::protobuf::RepeatedPtrField<proto::ReplicaReport>> reports_;
};

}  // namespace waybill
