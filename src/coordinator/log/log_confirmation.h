#pragma once

#include <map>
#include <set>

#include "manifest/cluster_state.h"

namespace waybill {

// A log is not current just because etcd serves it: all members may have returned with an old copy,
// which a coordinator that has just started cannot notice. Every acknowledged write has two
// holders, so all but one of a shard's replicas confirm its manifest, in two steps:
//
// 1. They check the log against their own positions. Only then do they get updates.
// 2. They insert the rows of their undecided parts again, because a holder may not know that a part
//    has committed. Only then do they serve. A node of release 3 skips this step.
//
// Each record lists the unconfirmed shards, for the replicas and the other coordinators.
class LogConfirmation {
 public:
  // Call it after each change of state. The first one with a cluster makes every shard unconfirmed.
  void FollowState(const ClusterState& state);
  // Makes the node's shards unconfirmed, from the record at record_index on.
  void SuspectShards(const Topology& topology, NodeId node_id, LogIndex record_index);
  // request has the cursors of all of its sender's replicas, and a guarded write has checked them.
  void AddWitness(const Topology& topology, const proto::SyncRequest& request);

  // Whether step 1 is complete.
  bool IsChecked(ShardId shard_id) const;
  bool IsConfirmed(ShardId shard_id) const;
  void FillRecord(proto::LogRecord& record) const;

 private:
  struct Round {
    // The first record that is certain to follow any loss. Step 2 counts only from there.
    LogIndex first_index = 0;
    std::set<NodeId> checked_node_ids;
    std::set<NodeId> decided_node_ids;
    bool is_checked = false;
    bool is_confirmed = false;
  };

  bool is_loaded_ = false;
  LogIndex load_index_ = 0;
  uint64_t history_id_ = 0;
  // A round ends at the first of its records that does not list the shard.
  std::map<ShardId, Round> rounds_;
};

}  // namespace waybill
