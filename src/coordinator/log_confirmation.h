#pragma once

#include <map>
#include <set>

#include "common/version.h"
#include "manifest/cluster_state.h"

namespace waybill {

// A log is not current just because etcd serves it: all members may have returned with an old copy,
// which a coordinator that has just started cannot notice. Every acknowledged write has two
// holders, so a shard's manifest is confirmed once all but one of its replicas have checked the log
// against their own positions. Records pass the result on to the other coordinators. Those of
// cluster version 1 cannot, so there only an insert into the shard tells them.
class LogConfirmation {
 public:
  // Call it after each change of state. The first one with a cluster makes every shard unconfirmed.
  void FollowState(const ClusterState& state);
  // The node's positions have passed the checks of a guarded write.
  void AddWitness(const Topology& topology, NodeId node_id);

  bool IsConfirmed(ShardId shard_id) const { return !unconfirmed_ids_.contains(shard_id); }
  void FillRecord(proto::LogRecord& record) const;

 private:
  bool is_loaded_ = false;
  LogIndex load_index_ = 0;
  std::set<ShardId> unconfirmed_ids_;
  std::set<NodeId> witness_ids_;
  std::map<ShardId, PartId> loaded_heads_;
  bool has_record_field_ = false;
};

}  // namespace waybill
