#include "recovery/cluster_survey.h"

#include <algorithm>
#include <array>
#include <functional>
#include <set>

#include "manifest/api_keys.h"
#include "manifest/log_record.h"
#include "manifest/registration.h"
#include "manifest/retention.h"
#include "manifest/used_offsets.h"

namespace waybill {
namespace {

constexpr size_t kMaxDescribedShardCount = 8;

// Each term rises along one history. The version comes last, because a log that has regressed soon
// passes the versions of the lost changes, with registrations alone.
auto RankTopology(const proto::Topology& topology) {
  return std::tuple(GetEpoch(topology.version()), topology.last_replica_id(),
                    FindLastShardChange(topology), topology.version());
}

// After a fork, the newest topology may lack what the other branch has allocated.
void AddUnknownIds(const proto::Topology& source, proto::Topology& target) {
  target.set_last_shard_id(std::max(target.last_shard_id(), source.last_shard_id()));
  std::set<NodeId> ids;
  std::set<std::string> names;
  for (const proto::Process& process : target.processes()) {
    ids.insert(process.id());
    names.insert(process.name());
  }
  auto& processes = *target.mutable_processes();
  for (const proto::Process& process : source.processes()) {
    if (!ids.contains(process.id()) && !names.contains(process.name())) *processes.Add() = process;
  }
  std::sort(processes.pointer_begin(), processes.pointer_end(),
            [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

// The newest topology may be that of a regressed log, which lacks these changes.
void MergeOperatorChanges(const proto::Topology& source, proto::Topology& target) {
  if (GetEpoch(source.version()) != GetEpoch(target.version())) return;
  if (source.settings().revision() > target.settings().revision()) {
    *target.mutable_settings() = source.settings();
    *target.mutable_drained_node_ids() = source.drained_node_ids();
  }
  for (const proto::Process& tombstone : source.processes()) {
    const auto has_replica = [&](const proto::Shard& shard) {
      return FindAssignment(shard, tombstone.id()) != nullptr;
    };
    if (tombstone.role() != proto::ROLE_REMOVED ||
        std::ranges::any_of(target.shards(), has_replica)) {
      continue;
    }
    for (proto::Process& process : *target.mutable_processes()) {
      if (process.id() == tombstone.id() && process.name() == tombstone.name()) process = tombstone;
    }
  }
}

// Without a revision, only versions order the settings. Registrations raise the version of a
// regressed log, but not that of a stored topology.
void AdoptStoredSettings(const proto::Topology& stored, proto::Topology& target) {
  if (target.settings().revision() > 0 ||
      GetEpoch(stored.version()) != GetEpoch(target.version())) {
    return;
  }
  if (stored.has_settings()) *target.mutable_settings() = stored.settings();
  target.clear_drained_node_ids();
  for (const proto::Process& process : target.processes()) {
    if (process.role() == proto::ROLE_NODE &&
        std::ranges::count(stored.drained_node_ids(), process.id()) > 0) {
      target.add_drained_node_ids(process.id());
    }
  }
}

// A regressed log may have an older duration, which would expire events that the operator has since
// chosen to keep.
void MergeRetention(const proto::Retention& source, proto::Retention& target) {
  if (source.revision() > target.revision()) {
    target.set_revision(source.revision());
    target.set_duration_us(source.duration_us());
  }
  RaiseCutoff(ReadCutoff(source), target);
}

Status CheckAssignments(const proto::Topology& topology) {
  const Topology indexed(topology);
  for (const proto::Shard& shard : topology.shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (indexed.FindProcess(replica.node_id()) != nullptr) continue;
      return MakeError(StatusCode::kDataLoss,
                       "the topology assigns shard {} to the unknown node {}", shard.id(),
                       replica.node_id());
    }
  }
  return OkStatus();
}

bool IsIntact(const proto::SurveyNodeResponse* node, HashRange range) {
  return node != nullptr && HashRangeSet(node->intact_ranges()).Overlaps(range);
}

// A recovery activates an absent seeding replica, which may have been promoted, and marks it with
// state_version. No write is acknowledged while shard is restoring, so it is no holder of this
// epoch.
bool WasActivatedWhileAbsent(const Topology& topology, const proto::Shard& shard,
                             const proto::ReplicaAssignment& replica) {
  return replica.state_version() == GetFirstIndex(GetEpoch(topology.GetVersion())) &&
         !shard.restoring_replica_ids().empty() && !IsRestoringReplica(shard, replica.replica_id());
}

// A recovery activates a seeding or released replica that is intact for only some of the shard's
// hashes, so that it restores those. Its state_version tells the next recovery that it was no
// holder of the others. It may become one after the restore. From then on, only an intact range
// proves that the node was not emptied, and such a node restores its parts for the whole shard.
bool IsSeeding(const Topology& topology, const proto::ReplicaAssignment& replica,
               const proto::SurveyNodeResponse& node, HashRange range) {
  const proto::Shard& shard =
      topology.GetMessage().shards(int(topology.GetShardIndex(range.first)));
  const bool predates_epoch =
      node.highest_index() != 0 && GetEpoch(node.highest_index()) < GetEpoch(topology.GetVersion());
  return replica.state() == proto::REPLICA_STATE_SEEDING ||
         (predates_epoch && WasActivatedWhileAbsent(topology, shard, replica)) ||
         (replica.state_version() == GetFirstIndex(GetEpoch(topology.GetVersion())) &&
          (IsRestoringReplica(shard, replica.replica_id()) ||
           IsIntact(&node, FromProto(shard.hash_range()))));
}

const proto::NodeRun& FindRun(const NodeRuns& runs, const std::string& node_name) {
  const auto found = runs.find(node_name);
  return found == runs.end() ? proto::NodeRun::default_instance() : found->second;
}

// A replica that was activated while it was absent, and has run since its return, was not emptied,
// although it is not intact. It may have become a holder, so it still counts as missing.
bool IsReturnedSeed(const Topology& topology, const proto::Shard& shard,
                    const proto::ReplicaAssignment& replica, const proto::SurveyNodeResponse& node,
                    const NodeRuns& runs) {
  const LogIndex start_index = FindRun(runs, node.node_name()).start_index();
  return start_index != 0 && GetEpoch(start_index) < GetEpoch(topology.GetVersion()) &&
         !node.has_lost_files() && WasActivatedWhileAbsent(topology, shard, replica);
}

}  // namespace

Status ClusterSurvey::CheckClusterId(ClusterId cluster_id, std::string_view source) {
  if (cluster_id_ == 0) cluster_id_ = cluster_id;
  if (cluster_id == 0 || cluster_id == cluster_id_) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} belongs to cluster {:016x}, not to cluster {:016x}", source, cluster_id,
                   cluster_id_);
}

Status ClusterSurvey::AddTopology(const proto::Topology& topology) {
  if (topology.shards().empty()) return OkStatus();
  RETURN_IF_ERROR(CheckClusterId(topology.cluster_id(), "the topology"));
  RETURN_IF_ERROR(CheckClusterVersion(topology));
  RETURN_IF_ERROR(CheckAssignments(topology));
  highest_epoch_ = std::max(highest_epoch_, GetEpoch(topology.version()));
  proto::Topology other = topology;
  if (RankTopology(other) > RankTopology(topology_)) topology_.Swap(&other);
  AddUnknownIds(other, topology_);
  MergeOperatorChanges(other, topology_);
  // Any witness of a finalize counts: some node may already hold the new formats.
  topology_.set_cluster_version(std::max(topology_.cluster_version(), other.cluster_version()));
  if (other.has_api_keys()) MergeKeySets(other.api_keys(), *topology_.mutable_api_keys());
  if (other.has_used_offsets()) {
    MergeUsedOffsets(other.used_offsets(), *topology_.mutable_used_offsets());
  }
  if (other.has_retention()) MergeRetention(other.retention(), *topology_.mutable_retention());
  return OkStatus();
}

Status ClusterSurvey::AddLog(const proto::InspectLogResponse& log) {
  // Release 3 sends no state_index.
  LogIndex index = std::max(log.state_index(), log.topology().version());
  for (const proto::ManifestEntry& entry : log.last_inserts()) {
    index = std::max(index, entry.last_insert_version());
  }
  if (index > head_index_) current_coordinators_.insert(log.header().rpc_address());
  if (log.incarnation_at_head() != 0 && log.head().index() == head_index_) {
    incarnations_at_head_[log.header().rpc_address()] = log.incarnation_at_head();
    for (const auto& entry : log.caught_up_indexes()) {
      LogIndex& index = caught_up_indexes_[entry.node_id()];
      index = std::max(index, entry.index());
    }
  }
  return AddTopology(log.topology());
}

Status ClusterSurvey::AddNode(const proto::SurveyNodeResponse& node) {
  RETURN_IF_ERROR(CheckClusterId(node.cluster_id(), fmt::format("node {:?}", node.node_name())));
  RETURN_IF_ERROR(AddTopology(node.topology()));
  if (RankTopology(node.topology()) > RankTopology(newest_stored_topology_)) {
    newest_stored_topology_ = node.topology();
  }
  highest_epoch_ = std::max(highest_epoch_, GetEpoch(node.highest_index()));
  highest_order_version_ = std::max(highest_order_version_, node.highest_order_version());
  (nodes_[node.node_name()] = node).clear_topology();
  return OkStatus();
}

const proto::SurveyNodeResponse* ClusterSurvey::FindNode(const proto::Process& process) const {
  const auto found = nodes_.find(process.name());
  if (found == nodes_.end()) return nullptr;
  const NodeId id = found->second.node_id();
  return id == 0 || id == process.id() ? &found->second : nullptr;
}

// A seeding replica may have been promoted since the topology was stored, but only after it had
// stored its range as intact.
ClusterSurvey::ReplicaCondition ClusterSurvey::GetCondition(const Topology& topology,
                                                            const proto::ReplicaAssignment& replica,
                                                            HashRange range) const {
  const proto::SurveyNodeResponse* node = FindNode(*topology.FindProcess(replica.node_id()));
  if (node == nullptr) return ReplicaCondition::kAbsent;
  if (IsIntact(node, range)) return ReplicaCondition::kIntact;
  return IsSeeding(topology, replica, *node, range) && !node->has_lost_files()
             ? ReplicaCondition::kUnseeded
             : ReplicaCondition::kEmptied;
}

std::string ClusterSurvey::DescribeShortage(const Topology& topology, const proto::Shard& shard,
                                            bool allows_data_loss) const {
  // Indexed by ReplicaCondition.
  constexpr std::array<std::string_view, 4> kDescriptions = {
      "is intact", "has not finished seeding", "was emptied and has not caught up",
      "did not answer"};
  std::vector<HashRange> intact_ranges;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::SurveyNodeResponse* node = FindNode(*topology.FindProcess(replica.node_id()));
    if (node == nullptr) continue;
    for (const auto& range : node->intact_ranges()) intact_ranges.push_back(FromProto(range));
  }
  for (const HashRange range : PartitionRange(FromProto(shard.hash_range()), intact_ranges)) {
    std::vector<std::string> descriptions;
    size_t intact_count = 0;
    size_t missing_count = 0;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      const ReplicaCondition condition = GetCondition(topology, replica, range);
      if (condition != ReplicaCondition::kUnseeded) {
        ++(condition == ReplicaCondition::kIntact ? intact_count : missing_count);
      }
      descriptions.push_back(fmt::format("{} {}", topology.FindProcess(replica.node_id())->name(),
                                         kDescriptions.at(size_t(condition))));
    }
    if (intact_count == 0 || (missing_count > 1 && !allows_data_loss)) {
      return fmt::format("; shard {}: {}", shard.id(), fmt::join(descriptions, ", "));
    }
  }
  return "";
}

Status ClusterSurvey::CheckIntactReplicas(bool allows_data_loss) const {
  if (topology_.shards().empty()) {
    return absl::FailedPreconditionError("no node with a stored topology has answered");
  }
  const Topology topology(topology_);
  std::string details;
  size_t failed_count = 0;
  for (const proto::Shard& shard : topology_.shards()) {
    const std::string shortage = DescribeShortage(topology, shard, allows_data_loss);
    if (!shortage.empty() && ++failed_count <= kMaxDescribedShardCount) details += shortage;
  }
  if (failed_count == 0) return OkStatus();
  return MakeError(
      StatusCode::kFailedPrecondition, "{} of {} shards have {}{}", failed_count,
      topology_.shards_size(),
      allows_data_loss ? "no intact replica" : "more than one replica that is not intact", details);
}

// A coordinator knows of each commit that it has confirmed, and would contradict a log without it.
bool ClusterSurvey::IsLogCompleteFor(NodeId node_id) const {
  const auto caught_up = caught_up_indexes_.find(node_id);
  return caught_up != caught_up_indexes_.end() &&
         std::ranges::all_of(topology_.processes(), [&](const proto::Process& process) {
           const auto incarnation = incarnations_at_head_.find(process.rpc_address());
           return process.role() != proto::ROLE_COORDINATOR ||
                  (incarnation != incarnations_at_head_.end() &&
                   incarnation->second <= caught_up->second);
         });
}

std::string ClusterSurvey::DescribeUncertainty(const Topology& topology, const proto::Shard& shard,
                                               const NodeRuns& runs) const {
  const HashRange range = FromProto(shard.hash_range());
  std::vector<std::string> causes;
  std::vector<std::string> intact_names;
  bool is_log_complete = true;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::Process& process = *topology.FindProcess(replica.node_id());
    const ReplicaCondition condition = GetCondition(topology, replica, range);
    if (condition == ReplicaCondition::kIntact) intact_names.push_back(process.name());
    const bool is_absent = condition == ReplicaCondition::kAbsent;
    if (is_absent || (condition == ReplicaCondition::kEmptied &&
                      !IsReturnedSeed(topology, shard, replica, *FindNode(process), runs))) {
      causes.push_back(process.name() + (is_absent ? " did not answer" : " was emptied"));
      is_log_complete = is_log_complete && IsLogCompleteFor(process.id());
    }
  }
  if (causes.empty()) return "";
  std::vector<std::string> unproven_names;
  for (const std::string& name : intact_names) {
    const proto::NodeRun& run = FindRun(runs, name);
    // Otherwise an old copy of a directory may have caught up with an old copy of the log.
    const bool has_seen_last_log = is_log_complete || run.known_index() > head_index_;
    if (!has_seen_last_log || !HashRangeSet(run.current_ranges()).Contains(range)) {
      unproven_names.push_back(name);
    }
  }
  if (!unproven_names.empty()) {
    return fmt::format("; shard {}: {}, and {} cannot show being current", shard.id(),
                       fmt::join(causes, ", "), fmt::join(unproven_names, " and "));
  }
  // The others may have been cut off while a new replica joined. Its appender knows of it.
  const proto::Process* const coordinator = FindUnprovenCoordinator();
  if (is_log_complete || coordinator == nullptr) return "";
  return fmt::format("; shard {}: {}, and {} cannot show that no other replica was added",
                     shard.id(), fmt::join(causes, ", "), coordinator->name());
}

const proto::Process* ClusterSurvey::FindUnprovenCoordinator() const {
  for (const proto::Process& process : topology_.processes()) {
    if (process.role() == proto::ROLE_COORDINATOR &&
        !current_coordinators_.contains(process.rpc_address())) {
      return &process;
    }
  }
  return nullptr;
}

Status ClusterSurvey::CheckAbsentReplicas(const NodeRuns& runs) const {
  const Topology topology(topology_);
  std::string details;
  size_t failed_count = 0;
  for (const proto::Shard& shard : topology_.shards()) {
    const std::string detail = DescribeUncertainty(topology, shard, runs);
    if (!detail.empty() && ++failed_count <= kMaxDescribedShardCount) details += detail;
  }
  if (failed_count == 0) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} of {} shards have an absent or emptied replica that may have held the only "
                   "copy of events{}; if its data cannot return, and no other data directory is an "
                   "old copy or missing, pass --allow-absent",
                   failed_count, topology_.shards_size(), details);
}

std::set<std::string> ClusterSurvey::ListNodesBesideMissingReplicas() const {
  const Topology topology(MakeRecoveredTopology(highest_epoch_ + 1));
  std::set<std::string> names;
  std::set<ShardId> shard_ids;
  const auto get_name = [&](const proto::ReplicaAssignment& replica) {
    return topology.FindProcess(replica.node_id())->name();
  };
  for (size_t previous_count = SIZE_MAX; previous_count != shard_ids.size();) {
    previous_count = shard_ids.size();
    for (const proto::Shard& shard : topology.GetMessage().shards()) {
      if (std::ranges::none_of(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
            return !IsRestoringReplica(shard, replica.replica_id()) ||
                   names.contains(get_name(replica));
          })) {
        continue;
      }
      shard_ids.insert(shard.id());
      for (const auto& replica : shard.replicas()) names.insert(get_name(replica));
    }
  }
  if (std::ssize(shard_ids) == topology_.shards_size()) names.clear();
  return names;
}

void ClusterSurvey::RecoverReplicas(const Topology& topology, uint64_t epoch, proto::Shard& shard,
                                    ReplicaId& last_replica_id) const {
  const HashRange range = FromProto(shard.hash_range());
  const auto add_replica = [&](const proto::Process& process, bool was_holder) {
    proto::ReplicaAssignment& replica = *shard.add_replicas();
    replica.set_replica_id(++last_replica_id);
    replica.set_node_id(process.id());
    const proto::SurveyNodeResponse* node = FindNode(process);
    if (node == nullptr && !was_holder) replica.set_state_version(GetFirstIndex(epoch));
    if (!IsIntact(node, range)) return;
    shard.add_restoring_replica_ids(replica.replica_id());
    if (!was_holder && !HashRangeSet(node->intact_ranges()).Contains(range)) {
      replica.set_state_version(GetFirstIndex(epoch));
    }
  };
  const proto::Shard& surveyed_shard = *topology.FindShard(shard.id());
  for (const proto::ReplicaAssignment& replica : surveyed_shard.replicas()) {
    if (GetCondition(topology, replica, range) == ReplicaCondition::kUnseeded) continue;
    const proto::Process& process = *topology.FindProcess(replica.node_id());
    const proto::SurveyNodeResponse* node = FindNode(process);
    const bool is_seeding = node != nullptr
                                ? IsSeeding(topology, replica, *node, range)
                                : replica.state() == proto::REPLICA_STATE_SEEDING ||
                                      WasActivatedWhileAbsent(topology, surveyed_shard, replica);
    add_replica(process, /*was_holder=*/!is_seeding);
  }
  // Such a node has missed its release, or is a holder in another branch of a forked log.
  for (const proto::Process& process : topology_.processes()) {
    if (process.role() == proto::ROLE_NODE && FindAssignment(shard, process.id()) == nullptr &&
        IsIntact(FindNode(process), range)) {
      add_replica(process, /*was_holder=*/false);
    }
  }
  // The replicas restore in this order, so that the committed copy of a row precedes a failed
  // attempt at it on a node that was cut off.
  const auto get_highest_index = [&](ReplicaId id) {
    const auto replica =
        std::ranges::find(shard.replicas(), id, &proto::ReplicaAssignment::replica_id);
    return FindNode(*topology.FindProcess(replica->node_id()))->highest_index();
  };
  std::ranges::stable_sort(*shard.mutable_restoring_replica_ids(), std::greater(),
                           get_highest_index);
}

proto::Topology ClusterSurvey::MakeRecoveredTopology(uint64_t epoch) const {
  const Topology surveyed(topology_);
  proto::Topology topology = topology_;
  AdoptStoredSettings(newest_stored_topology_, topology);
  topology.set_version(GetFirstIndex(epoch));
  topology.clear_position();
  if (topology.has_api_keys()) topology.mutable_api_keys()->set_version(topology.version());
  if (topology.has_used_offsets()) topology.mutable_used_offsets()->set_version(topology.version());
  for (proto::Process& process : *topology.mutable_processes()) {
    process.clear_incarnation();
    process.clear_registration_nonce();
    if (const auto* node = FindNode(process)) process.set_rpc_address(node->rpc_address());
  }
  ReplicaId last_replica_id = (epoch - 1) << kReplicaIdEpochShift;
  topology.clear_shards();
  for (const proto::Shard& surveyed_shard : topology_.shards()) {
    proto::Shard& shard = *topology.add_shards();
    shard.set_id(surveyed_shard.id());
    *shard.mutable_hash_range() = surveyed_shard.hash_range();
    RecoverReplicas(surveyed, epoch, shard, last_replica_id);
  }
  topology.set_last_replica_id(last_replica_id);
  return topology;
}

}  // namespace waybill
