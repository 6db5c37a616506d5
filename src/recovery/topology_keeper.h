#pragma once

#include <string>
#include <vector>

#include "proto/storage.pb.h"
#include "replica/shard_state.h"

namespace waybill {

// Keeps a node's TOPOLOGY file up to date, so that a recovery can do without the coordinators' log.
class TopologyKeeper {
 public:
  TopologyKeeper(Runtime& runtime, std::string data_directory);

  // Takes over what ReadStoredTopology returned, unless it belongs to another node. A replica
  // without a journal has lost files, so it is no longer intact. Changes no file.
  void AdoptStored(proto::StoredTopology stored, ClusterId cluster_id, NodeId node_id,
                   const std::vector<RecoveredJournal>& journals);

  // Stores what must be durable before the node creates a part or a journal, and then writes each
  // later change in the background.
  Task<Status> Start(NodeId node_id, proto::Topology topology);
  void SetTopology(proto::Topology topology);
  // Marks the replica as intact once it holds every event that was acknowledged before incarnation.
  Task<> MarkWhenIntact(ShardState& shard, LogIndex incarnation);

  // What the file holds.
  const proto::StoredTopology& GetStored() const { return stored_; }
  bool IsIntact(ReplicaId replica_id) const;

 private:
  Task<Status> WriteFile();
  Task<> RunWriteLoop();

  Runtime& runtime_;
  const std::string data_directory_;
  proto::StoredTopology stored_;
  proto::StoredTopology latest_;
  bool has_lost_intact_replica_ = false;
  bool has_changes_ = false;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace waybill
