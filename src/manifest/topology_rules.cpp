#include "manifest/topology_rules.h"
#include "manifest/api_keys.h"

#include <algorithm>

#include "manifest/key_buckets.h"
#include "manifest/placement.h"
#include "manifest/quorum.h"
#include "manifest/record_builder.h"
#include "manifest/retention.h"
#include "manifest/settings.h"
#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

bool IsDrained(const Topology& topology, NodeId node_id) {
  return std::ranges::count(topology.GetMessage().drained_node_ids(), node_id) > 0;
}

// Cluster versions 3 and 4 import the order versions of another cluster differently.
Status CheckNoRestoreRuns(const ClusterState& state) {
  for (const auto& [id, operation] : state.GetOperations()) {
    if (operation.spec().kind() != proto::OPERATION_KIND_RESTORE ||
        operation.state() != proto::OPERATION_STATE_RUNNING) {
      continue;
    }
    return MakeError(StatusCode::kFailedPrecondition,
                     "cannot finalize while operation {}, a restore, runs; wait for it, or cancel "
                     "it and repeat it after the finalize",
                     id);
  }
  return OkStatus();
}

StatusOr<const proto::Process*> FindNode(const Topology& topology, NodeId node_id) {
  const proto::Process* process = topology.FindProcess(node_id);
  if (process == nullptr) {
    return MakeError(StatusCode::kNotFound, "node {} does not exist", node_id);
  }
  if (process->role() != proto::ROLE_NODE) {
    return MakeError(
        StatusCode::kInvalidArgument, "{:?} {}", process->name(),
        process->role() == proto::ROLE_REMOVED ? "was removed" : "is a coordinator, not a node");
  }
  return process;
}

// Checks one ShardChange, and produces the shards that it changes or creates.
class ShardChangePlanner {
 public:
  ShardChangePlanner(const ClusterState& state, const proto::ShardChange& change,
                     const proto::Shard& shard, proto::TopologyEffect& effect)
      : state_(state),
        topology_(*state.GetTopology()),
        index_(state.GetNextIndex()),
        change_(change),
        shard_(shard),
        effect_(effect) {}

  Status PlanChange() {
    switch (change_.kind()) {
      case proto::SHARD_CHANGE_KIND_ADD:
        return PlanAddition();
      case proto::SHARD_CHANGE_KIND_PROMOTE:
        return PlanPromotion();
      case proto::SHARD_CHANGE_KIND_MARK_LEAVING:
        return PlanMarkLeaving();
      case proto::SHARD_CHANGE_KIND_UNMARK_LEAVING:
        return PlanUnmarkLeaving();
      case proto::SHARD_CHANGE_KIND_RELEASE:
        return PlanRelease();
      case proto::SHARD_CHANGE_KIND_SPLIT:
        return PlanSplit();
      case proto::SHARD_CHANGE_KIND_MERGE:
        return PlanMerge();
      default:
        return MakeError(StatusCode::kInvalidArgument, "the shard change has the unknown kind {}",
                         int(change_.kind()));
    }
  }

 private:
  Status PlanAddition() {
    ASSIGN_OR_RETURN(const proto::Process* node, FindNode(topology_, change_.node_id()));
    if (FindAssignment(shard_, node->id()) != nullptr) {
      return MakeError(StatusCode::kInvalidArgument, "{:?} already has a replica of shard {}",
                       node->name(), shard_.id());
    }
    if (IsDrained(topology_, node->id()) && effect_.undrained_node_id() != node->id()) {
      return MakeError(StatusCode::kInvalidArgument, "{:?} is drained", node->name());
    }
    if (shard_.replicas_size() >= kMaxReplicasPerShard) {
      return MakeError(StatusCode::kOutOfRange, "shard {} has reached the limit of {} replicas",
                       shard_.id(), kMaxReplicasPerShard);
    }
    AddReplica(AddChangedShard(), node->id(), proto::REPLICA_STATE_SEEDING);
    return CheckTopologySize();
  }

  Status PlanPromotion() {
    ASSIGN_OR_RETURN(const auto* seeding, FindReplica(proto::REPLICA_STATE_SEEDING));
    if (!GetEvidence(*seeding).is_seeded()) {
      return MakeEvidenceError(*seeding, "has been seeded");
    }
    // Then the replicas of the earlier membership can no longer agree on a version without it.
    if (std::ranges::none_of(shard_.replicas(), [&](const proto::ReplicaAssignment& other) {
          return other.state() != proto::REPLICA_STATE_SEEDING &&
                 GetEvidence(other).membership_version() >= GetStateVersion(*seeding);
        })) {
      return MakeEvidenceError(*seeding, "is known to another replica");
    }
    SetReplicaState(proto::REPLICA_STATE_ACTIVE);
    return OkStatus();
  }

  Status PlanMarkLeaving() {
    ASSIGN_OR_RETURN(const auto* replica, FindReplica(proto::REPLICA_STATE_ACTIVE));
    RETURN_IF_ERROR(CheckCanLeave(*replica));
    SetReplicaState(proto::REPLICA_STATE_LEAVING);
    return OkStatus();
  }

  Status PlanUnmarkLeaving() {
    RETURN_IF_ERROR(FindReplica(proto::REPLICA_STATE_LEAVING).status());
    SetReplicaState(proto::REPLICA_STATE_ACTIVE);
    return OkStatus();
  }

  Status PlanRelease() {
    if (!FindReplica(proto::REPLICA_STATE_SEEDING).ok()) {
      ASSIGN_OR_RETURN(const auto* leaving, FindReplica(proto::REPLICA_STATE_LEAVING));
      RETURN_IF_ERROR(CheckCanLeave(*leaving));
      const LogIndex mark_version = GetStateVersion(*leaving);
      for (const proto::ReplicaAssignment& other : shard_.replicas()) {
        const bool is_complete = GetEvidence(other).complete_version() >= mark_version;
        if (IsActive(other) && !is_complete) {
          return MakeEvidenceError(other, fmt::format("holds version {}", mark_version));
        }
      }
    }
    auto& replicas = *AddChangedShard().mutable_replicas();
    replicas.erase(
        std::ranges::find(replicas, change_.node_id(), &proto::ReplicaAssignment::node_id));
    return OkStatus();
  }

  Status PlanSplit() {
    const HashRange range = FromProto(shard_.hash_range());
    if (change_.hash() <= range.first || change_.hash() > range.last) {
      return MakeError(StatusCode::kInvalidArgument,
                       "shard {} has the range {:016x}-{:016x}, and cannot be cut before {:016x}",
                       shard_.id(), range.first, range.last, change_.hash());
    }
    if (topology_.GetMessage().shards_size() >= int{kMaxShardCount}) {
      return MakeError(StatusCode::kOutOfRange, "the cluster has reached the limit of {} shards",
                       kMaxShardCount);
    }
    RETURN_IF_ERROR(CheckCanReplace(shard_));
    AddSuccessor({range.first, change_.hash() - 1});
    AddSuccessor({change_.hash(), range.last});
    return CheckTopologySize();
  }

  Status PlanMerge() {
    const auto& shards = topology_.GetMessage().shards();
    const int next_index = int(topology_.GetShardIndex(shard_.hash_range().last())) + 1;
    if (next_index == shards.size()) {
      return MakeError(StatusCode::kInvalidArgument, "no shard follows shard {}", shard_.id());
    }
    const proto::Shard& next = shards[next_index];
    size_t entry_count = 0;
    for (const proto::Shard* shard : {&shard_, &next}) {
      RETURN_IF_ERROR(CheckCanReplace(*shard));
      const ShardMetadata& metadata = *state_.FindShard(shard->id());
      // Such a part could be in both manifests, or regain rows that a merge has already copied.
      if (metadata.GetTotals().partly_visible_count > 0) {
        return MakeError(StatusCode::kFailedPrecondition,
                         "shard {} has yet to rewrite {} parts from before a split", shard->id(),
                         metadata.GetTotals().partly_visible_count);
      }
      entry_count += metadata.GetManifest().GetEntries().size();
    }
    if (state_.FindShard(shard_.id())->GetManifest().GetCutoff() !=
        state_.FindShard(next.id())->GetManifest().GetCutoff()) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "shards {} and {} have yet to reach one cutoff", shard_.id(), next.id());
    }
    const auto get_node_id = &proto::ReplicaAssignment::node_id;
    if (!std::ranges::is_permutation(shard_.replicas(), next.replicas(), {}, get_node_id,
                                     get_node_id)) {
      return MakeError(StatusCode::kInvalidArgument, "shards {} and {} are not on the same nodes",
                       shard_.id(), next.id());
    }
    if (entry_count > RecordBuilder::kMaxEntriesPerShard) {
      return MakeError(StatusCode::kOutOfRange,
                       "shards {} and {} have {} parts, above the limit of {} for one shard",
                       shard_.id(), next.id(), entry_count, RecordBuilder::kMaxEntriesPerShard);
    }
    AddSuccessor({shard_.hash_range().first(), next.hash_range().last()})
        .add_predecessor_ids(next.id());
    return OkStatus();
  }

  StatusOr<const proto::ReplicaAssignment*> FindReplica(proto::ReplicaState expected_state) const {
    const proto::ReplicaAssignment* replica = FindAssignment(shard_, change_.node_id());
    if (replica == nullptr) {
      return MakeError(StatusCode::kNotFound, "shard {} has no replica on node {}", shard_.id(),
                       change_.node_id());
    }
    if (replica->state() != expected_state) {
      return MakeError(StatusCode::kInvalidArgument, "{} has {}, but the change needs {}",
                       DescribeReplica(*replica), proto::ReplicaState_Name(replica->state()),
                       proto::ReplicaState_Name(expected_state));
    }
    return replica;
  }

  std::string DescribeReplica(const proto::ReplicaAssignment& replica) const {
    return fmt::format("the replica of shard {} on {:?}", shard_.id(),
                       topology_.FindProcess(replica.node_id())->name());
  }

  // Never 0, which is what missing evidence states.
  LogIndex GetStateVersion(const proto::ReplicaAssignment& replica) const {
    return std::max(replica.state_version(), GetFirstIndex(GetEpoch(index_)));
  }

  // Empty unless the replica's current incarnation has supplied it.
  const proto::ReplicaEvidence& GetEvidence(const proto::ReplicaAssignment& replica) const {
    const LogIndex incarnation = topology_.FindProcess(replica.node_id())->incarnation();
    for (const proto::ReplicaEvidence& evidence : change_.evidence()) {
      if (evidence.replica_id() == replica.replica_id() && evidence.incarnation() == incarnation &&
          incarnation != 0) {
        return evidence;
      }
    }
    return proto::ReplicaEvidence::default_instance();
  }

  Status MakeEvidenceError(const proto::ReplicaAssignment& replica, std::string_view claim) const {
    return MakeError(StatusCode::kFailedPrecondition,
                     "no current incarnation has reported that {} {}", DescribeReplica(replica),
                     claim);
  }

  // Until the restore ends, an unlisted part may hold the only copy of an acknowledged event.
  Status CheckNotRestoring(const proto::Shard& shard) const {
    if (state_.MayLackUndecidedParts(shard.id())) {
      return MakeError(StatusCode::kFailedPrecondition, "shard {} is unconfirmed", shard.id());
    }
    if (shard.restoring_replica_ids().empty()) return OkStatus();
    return MakeError(StatusCode::kFailedPrecondition, "shard {} is being restored after a recovery",
                     shard.id());
  }

  Status CheckCanLeave(const proto::ReplicaAssignment& replica) const {
    const size_t remaining_count =
        std::ranges::count_if(shard_.replicas(), IsActive) - (IsActive(replica) ? 1 : 0);
    if (remaining_count < kReplicasPerShard) {
      return MakeError(StatusCode::kInvalidArgument,
                       "without {}, the shard has {} active replicas, but needs {}",
                       DescribeReplica(replica), remaining_count, kReplicasPerShard);
    }
    return CheckNotRestoring(shard_);
  }

  Status CheckCanReplace(const proto::Shard& shard) const {
    if (!std::ranges::all_of(shard.replicas(), IsActive)) {
      return MakeError(StatusCode::kFailedPrecondition, "shard {} has a seeding or leaving replica",
                       shard.id());
    }
    if (const size_t count = state_.CountReplacedEntries(); count >= kMaxReplacedEntryCount) {
      return MakeError(StatusCode::kResourceExhausted,
                       "replaced shards with {} parts wait for the next checkpoint round", count);
    }
    return CheckNotRestoring(shard);
  }

  Status CheckTopologySize() const {
    size_t size =
        topology_.GetMessage().ByteSizeLong() + effect_.ByteSizeLong() - shard_.ByteSizeLong();
    // Each bucket has its own page, and follows the first record of an epoch.
    for (const proto::KeyBucket& bucket : topology_.GetMessage().api_keys().buckets()) {
      size -= bucket.ByteSizeLong();
    }
    if (size <= kMaxTopologySize) return OkStatus();
    return MakeError(StatusCode::kOutOfRange,
                     "the topology would take {} bytes, above the limit of {}", size,
                     kMaxTopologySize);
  }

  proto::Shard& AddChangedShard() {
    proto::Shard& changed = *effect_.add_shards();
    changed = shard_;
    changed.set_membership_version(index_);
    return changed;
  }

  void SetReplicaState(proto::ReplicaState state) {
    proto::ReplicaAssignment& replica =
        *std::ranges::find(*AddChangedShard().mutable_replicas(), change_.node_id(),
                           &proto::ReplicaAssignment::node_id);
    replica.set_state(state);
    replica.set_state_version(index_);
  }

  void AddReplica(proto::Shard& shard, NodeId node_id, proto::ReplicaState state) {
    proto::ReplicaAssignment& replica = *shard.add_replicas();
    replica.set_replica_id(topology_.GetMessage().last_replica_id() + ++added_replica_count_);
    replica.set_node_id(node_id);
    replica.set_state(state);
    replica.set_state_version(index_);
  }

  proto::Shard& AddSuccessor(HashRange hash_range) {
    proto::Shard& successor = *effect_.add_shards();
    successor.set_id(topology_.GetMessage().last_shard_id() + effect_.shards_size());
    ToProto(hash_range, successor.mutable_hash_range());
    successor.set_membership_version(index_);
    successor.set_creation_version(index_);
    successor.add_predecessor_ids(shard_.id());
    // The writer comes first, so that the gateways' requests need not change nodes.
    const NodeId writer_id = state_.FindShard(shard_.id())->GetManifest().GetHead().GetCreator();
    for (const bool is_writer : {true, false}) {
      for (const proto::ReplicaAssignment& replica : shard_.replicas()) {
        if ((replica.node_id() == writer_id) != is_writer) continue;
        AddReplica(successor, replica.node_id(), proto::REPLICA_STATE_ACTIVE);
      }
    }
    return successor;
  }

  const ClusterState& state_;
  const Topology& topology_;
  const LogIndex index_;
  const proto::ShardChange& change_;
  const proto::Shard& shard_;
  proto::TopologyEffect& effect_;
  ReplicaId added_replica_count_ = 0;
};

Status PlanSettings(const Topology& topology, const proto::Settings& changes,
                    proto::TopologyEffect& effect) {
  const proto::Settings& logged = topology.GetMessage().settings();
  proto::Settings settings = logged;
  if (changes.has_indexed_fields()) {
    RETURN_IF_ERROR(topology.CheckFeature(kFieldIndexFeature));
    settings.clear_indexed_fields();
  }
  settings.MergeFrom(changes);
  settings.DiscardUnknownFields();
  RETURN_IF_ERROR(CheckSettings(settings));
  logged.has_revision() ? settings.set_revision(logged.revision()) : settings.clear_revision();
  const bool is_changed = settings.SerializeAsString() != logged.SerializeAsString();
  if (changes.has_revision() && changes.revision() != logged.revision()) {
    if (!is_changed) return OkStatus();  // An earlier attempt may have made the change.
    return MakeError(StatusCode::kInvalidArgument,
                     "the change is meant for revision {} of the settings, which have revision {}; "
                     "check them and repeat it",
                     changes.revision(), logged.revision());
  }
  // A request that repeats the present values also supersedes the delayed ones.
  if (is_changed || changes.has_revision()) *effect.mutable_settings() = std::move(settings);
  return OkStatus();
}

void RaiseSettingsRevision(const Topology& topology, proto::TopologyEffect& effect) {
  if (!effect.has_settings() && effect.drained_node_id() == 0 && effect.undrained_node_id() == 0 &&
      effect.forgotten_node_id() == 0) {
    return;
  }
  const proto::Settings& logged = topology.GetMessage().settings();
  if (!effect.has_settings()) *effect.mutable_settings() = logged;
  effect.mutable_settings()->set_revision(logged.revision() + 1);
}

// A backup records erasures in another cluster's directory only with this evidence, because they
// remove events from every later restore of it.
void PlanSourceCluster(const Topology& topology, const proto::Operation& operation,
                       proto::TopologyEffect& effect) {
  constexpr int kMaxSourceCount = 16;
  const proto::BackupSource& source = operation.backup().source();
  if (operation.spec().kind() != proto::OPERATION_KIND_RESTORE || operation.spec().has_filter() ||
      operation.state() != proto::OPERATION_STATE_DONE || source.cluster_id() == 0 ||
      source.cluster_id() == topology.GetClusterId()) {
    return;
  }
  if (!effect.has_settings()) *effect.mutable_settings() = topology.GetMessage().settings();
  auto& sources = *effect.mutable_settings()->mutable_source_clusters();
  const auto known =
      std::ranges::find(sources, source.cluster_id(), &proto::SourceCluster::cluster_id);
  if (known != sources.end()) sources.erase(known);
  if (sources.size() >= kMaxSourceCount) sources.erase(sources.begin());
  proto::SourceCluster& added = *sources.Add();
  added.set_cluster_id(source.cluster_id());
  added.set_last_backup_time_us(source.erasure_record_time_us());
}

Status PlanKeys(const ClusterState& state, const proto::KeyChange& change,
                proto::TopologyEffect& effect) {
  const proto::KeySet& logged = state.GetTopology()->GetMessage().api_keys();
  ASSIGN_OR_RETURN(const proto::KeySet keys,
                   ApplyKeyChange(logged, change, state.GetNextIndex(),
                                  state.GetTopology()->HasFeature(kKeyBucketFeature)));
  if (keys.version() == logged.version()) return OkStatus();
  *effect.mutable_api_keys() = SelectKeyBuckets(
      keys, [&](const proto::KeyBucket& bucket) { return bucket.version() == keys.version(); });
  return OkStatus();
}

Status PlanDrains(const Topology& topology, const proto::TopologyCommand& command,
                  proto::TopologyEffect& effect) {
  if (const NodeId id = command.drained_node_id(); id != 0) {
    RETURN_IF_ERROR(FindNode(topology, id).status());
    if (id == command.undrained_node_id()) {
      return MakeError(StatusCode::kInvalidArgument, "the command drains and undrains node {}", id);
    }
    if (!IsDrained(topology, id)) effect.set_drained_node_id(id);
  }
  if (const NodeId id = command.undrained_node_id(); id != 0) {
    RETURN_IF_ERROR(FindNode(topology, id).status());
    if (IsDrained(topology, id)) effect.set_undrained_node_id(id);
  }
  return OkStatus();
}

// effect has the command's shard change, which may release the node's last replica or add one.
Status PlanForgetting(const Topology& topology, NodeId node_id, proto::TopologyEffect& effect) {
  const proto::Process* process = topology.FindProcess(node_id);
  if (process != nullptr && process->role() == proto::ROLE_REMOVED) return OkStatus();
  RETURN_IF_ERROR(FindNode(topology, node_id).status());
  for (const proto::Shard& logged : topology.GetMessage().shards()) {
    const bool is_changed = !effect.shards().empty() && effect.shards(0).id() == logged.id();
    if (FindAssignment(is_changed ? effect.shards(0) : logged, node_id) != nullptr) {
      return MakeError(StatusCode::kInvalidArgument, "{:?} still has a replica of shard {}",
                       process->name(), logged.id());
    }
  }
  effect.set_forgotten_node_id(node_id);
  return OkStatus();
}

}  // namespace

StatusOr<proto::TopologyEffect> PlanTopologyChange(const ClusterState& state,
                                                   const proto::TopologyCommand& command) {
  const Topology& topology = *state.GetTopology();
  const LogIndex expected_version = command.expected_topology_version();
  if ((expected_version != 0 || command.has_shard_change() || command.has_retention()) &&
      !state.IsTopologyUnchangedSince(expected_version)) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "the command expects topology version {}, but the topology has version {}",
                     expected_version, topology.GetVersion());
  }
  proto::TopologyEffect effect;
  if (command.has_settings()) RETURN_IF_ERROR(PlanSettings(topology, command.settings(), effect));
  if (command.has_key_change()) RETURN_IF_ERROR(PlanKeys(state, command.key_change(), effect));
  if (command.has_retention()) {
    RETURN_IF_ERROR(CheckRetentionDuration(command.retention().duration_us()));
    *effect.mutable_retention() = command.retention();
    RaiseCutoff(topology.GetCutoff(), *effect.mutable_retention());
  }
  if (command.cluster_version() > topology.GetMessage().cluster_version()) {
    RETURN_IF_ERROR(CheckFinalize(topology.GetMessage(), command.cluster_version()));
    RETURN_IF_ERROR(CheckNoRestoreRuns(state));
    effect.set_cluster_version(command.cluster_version());
  }
  RETURN_IF_ERROR(PlanDrains(topology, command, effect));
  if (command.has_shard_change()) {
    const proto::ShardChange& change = command.shard_change();
    const proto::Shard* shard = topology.FindShard(change.shard_id());
    if (shard == nullptr) {
      return MakeError(StatusCode::kNotFound, "shard {} does not exist", change.shard_id());
    }
    RETURN_IF_ERROR(ShardChangePlanner(state, change, *shard, effect).PlanChange());
  }
  if (command.forgotten_node_id() != 0) {
    RETURN_IF_ERROR(PlanForgetting(topology, command.forgotten_node_id(), effect));
  }
  RaiseSettingsRevision(topology, effect);
  PlanSourceCluster(topology, command.operation(), effect);
  return effect;
}

}  // namespace waybill
