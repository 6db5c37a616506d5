#include "coordinator/log_confirmation.h"

#include <algorithm>
#include <utility>

namespace waybill {

void LogConfirmation::FollowState(const ClusterState& state) {
  // An old copy may yet replace an empty log.
  if (!state.IsInitialized()) return;
  // The record that finalizes cluster version 1 was filled before the state had the feature.
  const bool had_record_field =
      std::exchange(has_record_field_, state.GetTopology()->HasFeature(kLogConfirmationFeature));
  if (!std::exchange(is_loaded_, true)) {
    load_index_ = state.GetIndex();
    // Only `init` or a recovery has written such a log.
    const bool is_new_log = load_index_ == kFirstLogIndex ||
                            (GetEpoch(load_index_) > 1 && state.GetHistoryRunCount() == 1);
    if (is_new_log) return;
    for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
      unconfirmed_ids_.insert(shard.id());
      loaded_heads_[shard.id()] = state.FindShard(shard.id())->GetManifest().GetHead();
    }
  }
  // Only a record that was appended after the load is certain not to be part of an old copy.
  if (state.GetIndex() == load_index_) return;
  std::erase_if(unconfirmed_ids_, [&](ShardId id) {
    if (state.GetTopology()->FindShard(id) == nullptr) return true;
    return had_record_field ? !std::ranges::binary_search(state.GetUnconfirmedShardIds(), id)
                            : state.FindShard(id)->GetManifest().GetHead() != loaded_heads_.at(id);
  });
}

void LogConfirmation::AddWitness(const Topology& topology, NodeId node_id) {
  if (unconfirmed_ids_.empty() || !witness_ids_.insert(node_id).second) return;
  std::erase_if(unconfirmed_ids_, [&](ShardId id) {
    const auto is_missing = [this](const proto::ReplicaAssignment& replica) {
      return replica.state() != proto::REPLICA_STATE_SEEDING &&
             !witness_ids_.contains(replica.node_id());
    };
    return std::ranges::count_if(topology.FindShard(id)->replicas(), is_missing) <= 1;
  });
}

void LogConfirmation::FillRecord(proto::LogRecord& record) const {
  if (!has_record_field_) return;
  record.mutable_unconfirmed_shard_ids()->Add(unconfirmed_ids_.begin(), unconfirmed_ids_.end());
}

}  // namespace waybill
