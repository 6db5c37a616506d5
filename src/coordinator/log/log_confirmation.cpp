#include "coordinator/log/log_confirmation.h"

#include <algorithm>
#include <utility>

#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

bool ContainsAllButOneReplica(const std::set<NodeId>& node_ids, const proto::Shard& shard) {
  return std::ranges::count_if(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
           return replica.state() != proto::REPLICA_STATE_SEEDING &&
                  !node_ids.contains(replica.node_id());
         }) <= 1;
}

}  // namespace

void LogConfirmation::FollowState(const ClusterState& state) {
  // An old copy may yet replace an empty log.
  if (!state.IsInitialized()) return;
  const LogIndex index = state.GetIndex();
  const bool is_new_run = std::exchange(history_id_, state.GetHistoryId()) != state.GetHistoryId();
  if (!std::exchange(is_loaded_, true)) {
    load_index_ = index;
    // Only `init` or a recovery has written such a log.
    if (index == kFirstLogIndex || (GetEpoch(index) > 1 && state.GetHistoryRunCount() == 1)) return;
    for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
      rounds_[shard.id()] = {.first_index = index + 1};
    }
  }
  // Only a record that was appended after the load is certain not to be part of an old copy.
  if (index == load_index_) return;
  const std::vector<ShardId>& listed_ids = state.GetUnconfirmedShardIds();
  std::erase_if(rounds_, [&](const auto& element) {
    const auto& [id, round] = element;
    return state.GetTopology()->FindShard(id) == nullptr ||
           (index >= round.first_index && !std::ranges::binary_search(listed_ids, id));
  });
  for (const ShardId id : listed_ids) {
    if (state.GetTopology()->FindShard(id) == nullptr) continue;
    Round& round = rounds_.try_emplace(id, Round{.first_index = index}).first->second;
    // Another appender may have begun a new round.
    if (is_new_run) round = {.first_index = std::max(index, round.first_index)};
  }
}

void LogConfirmation::SuspectShards(const Topology& topology, NodeId node_id,
                                    LogIndex record_index) {
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (FindAssignment(shard, node_id) != nullptr) {
      rounds_[shard.id()] = {.first_index = record_index};
    }
  }
}

void LogConfirmation::AddWitness(const Topology& topology, const proto::SyncRequest& request) {
  const NodeId node_id = request.sender().node_id();
  for (const proto::ShardCursor& cursor : request.cursors()) {
    const auto round = rounds_.find(cursor.shard_id());
    if (round != rounds_.end() && cursor.has_decided_parts() &&
        cursor.position().index() >= round->second.first_index) {
      round->second.decided_node_ids.insert(node_id);
    }
  }
  for (auto& [id, round] : rounds_) {
    const proto::Shard& shard = *topology.FindShard(id);
    if (FindAssignment(shard, node_id) == nullptr) continue;
    round.checked_node_ids.insert(node_id);
    round.is_checked |= ContainsAllButOneReplica(round.checked_node_ids, shard);
    if (IsOutdated(*topology.FindProcess(node_id), kUndecidedPartsFeature.first_version)) {
      round.decided_node_ids.insert(node_id);
    }
    round.is_confirmed |= ContainsAllButOneReplica(round.decided_node_ids, shard);
  }
}

bool LogConfirmation::IsChecked(ShardId shard_id) const {
  const auto round = rounds_.find(shard_id);
  return round == rounds_.end() || round->second.is_checked;
}

bool LogConfirmation::IsConfirmed(ShardId shard_id) const {
  const auto round = rounds_.find(shard_id);
  return round == rounds_.end() || round->second.is_confirmed;
}

void LogConfirmation::FillRecord(proto::LogRecord& record) const {
  for (const auto& [id, round] : rounds_) {
    if (!round.is_confirmed) record.add_unconfirmed_shard_ids(id);
  }
}

}  // namespace waybill
