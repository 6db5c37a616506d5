// What the checkers know of one shard. They derive it from the log, without the production code.
#pragma once

#include <map>

#include "manifest/manifest.h"
#include "simulation/cluster/event_model.h"
#include "simulation/cluster/simulated_cluster.h"

namespace waybill {

struct CommittedPart {
  ManifestEntry entry;
  LogIndex version = 0;
  std::string bytes;
  EventList events;
  // A recovery has listed it again, perhaps when only one replica had not merged it away.
  // Cleared once two replicas hold it after the recovery.
  bool is_relisted = false;
};

struct ReplicaModel {
  bool IsActive() const { return state == proto::REPLICA_STATE_ACTIVE; }
  bool IsSeeding() const { return state == proto::REPLICA_STATE_SEEDING; }

  Server* node = nullptr;
  ReplicaId id = 0;
  proto::ReplicaState state = proto::REPLICA_STATE_ACTIVE;
  // The index of the record that set state.
  LogIndex state_version = 0;
  // From this index on, node has had a replica of every hash of the shard that is not seeding.
  LogIndex promotion_version = 0;
};

struct ShardModel {
  // Null if node has no replica of the shard.
  const ReplicaModel* FindReplica(const Server& node) const;
  bool HasReplicaOn(const Server& node) const { return FindReplica(node) != nullptr; }
  // Whether node has an active or a leaving replica.
  bool HasPromotedReplicaOn(const Server& node) const;
  std::vector<Server*> ListNodes() const;
  std::vector<Server*> ListActiveNodes() const;
  size_t CountActiveRacks() const;
  bool Contains(const ModelEvent& event) const {
    return hash_range.Contains(event.GetRow().GetHash());
  }
  // Whether ModelEvent::visible_entry_count counts this shard's entries.
  bool IsEventCounted(const ModelEvent& event) const {
    return Contains(event) && event.GetRow().GetTime() >= cutoff_us &&
           !event.IsExpiredErasure(cutoff_us);
  }
  bool IsEventVisible(const ModelEvent& event) const {
    return IsEventCounted(event) && !event.IsErased();
  }

  ShardId id = 0;
  HashRange hash_range;
  LogIndex version = 0;
  int64_t cutoff_us = kNoCutoff;
  // The creator of the last insert part, or null.
  Server* writer = nullptr;
  std::vector<ReplicaModel> replicas;
  // Of each part, the events within hash_range are visible, unless they are expired or erased.
  std::map<PartId, const CommittedPart*> live_parts;
};

using ShardModelMap = std::map<ShardId, ShardModel>;

}  // namespace waybill
