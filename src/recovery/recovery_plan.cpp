#include "recovery/recovery_plan.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "manifest/log_record.h"

namespace waybill {
namespace {

constexpr size_t kMaxDescribedShardCount = 8;
constexpr const char* kUploadFreezeReason =
    "a recovery is running or was interrupted; nothing is deleted; if `waybill recover` has ended, "
    "run it again";

bool IsIntact(const proto::SurveyNodeResponse* node, const proto::ReplicaAssignment& replica) {
  return node != nullptr &&
         std::ranges::count(node->intact_replica_ids(), replica.replica_id()) > 0;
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
  const Topology indexed(topology);
  for (const proto::Shard& shard : topology.shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (indexed.FindProcess(replica.node_id()) != nullptr) continue;
      return MakeError(StatusCode::kDataLoss,
                       "the topology assigns shard {} to the unknown node {}", shard.id(),
                       replica.node_id());
    }
  }
  highest_epoch_ = std::max(highest_epoch_, GetEpoch(topology.version()));
  if (topology.version() > topology_.version()) topology_ = topology;
  return OkStatus();
}

Status ClusterSurvey::AddNode(const proto::SurveyNodeResponse& node) {
  RETURN_IF_ERROR(CheckClusterId(node.cluster_id(), fmt::format("node {:?}", node.node_name())));
  RETURN_IF_ERROR(AddTopology(node.topology()));
  highest_epoch_ = std::max(highest_epoch_, GetEpoch(node.highest_index()));
  (nodes_[node.node_name()] = node).clear_topology();
  return OkStatus();
}

const proto::SurveyNodeResponse* ClusterSurvey::FindNode(const proto::Process& process) const {
  const auto found = nodes_.find(process.name());
  if (found == nodes_.end()) return nullptr;
  const NodeId id = found->second.node_id();
  return id == 0 || id == process.id() ? &found->second : nullptr;
}

proto::Topology ClusterSurvey::MakeRecoveredTopology(uint64_t epoch) const {
  const Topology indexed(topology_);
  proto::Topology topology = topology_;
  topology.set_version(GetFirstIndex(epoch));
  for (proto::Process& process : *topology.mutable_processes()) {
    process.clear_incarnation();
    process.clear_registration_nonce();
    if (const auto* node = FindNode(process)) process.set_rpc_address(node->rpc_address());
  }
  for (proto::Shard& shard : *topology.mutable_shards()) {
    shard.clear_restoring_replica_ids();
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (IsIntact(FindNode(*indexed.FindProcess(replica.node_id())), replica)) {
        shard.add_restoring_replica_ids(replica.replica_id());
      }
    }
  }
  return topology;
}

Status ClusterSurvey::CheckIntactReplicas(size_t min_replica_count) const {
  if (topology_.shards().empty()) {
    return absl::FailedPreconditionError("no node with a stored topology has answered");
  }
  const Topology indexed(topology_);
  std::string details;
  size_t failed_count = 0;
  for (const proto::Shard& shard : topology_.shards()) {
    std::vector<std::string> states;
    size_t intact_count = 0;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      const proto::Process& process = *indexed.FindProcess(replica.node_id());
      const proto::SurveyNodeResponse* node = FindNode(process);
      intact_count += IsIntact(node, replica) ? 1 : 0;
      const char* const answered_state =
          IsIntact(node, replica) ? "is intact" : "was emptied and has not caught up";
      states.push_back(fmt::format("{} {}", process.name(),
                                   node == nullptr ? "did not answer" : answered_state));
    }
    if (intact_count < min_replica_count && ++failed_count <= kMaxDescribedShardCount) {
      details += fmt::format("; shard {}: {}", shard.id(), fmt::join(states, ", "));
    }
  }
  if (failed_count == 0) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} of {} shards have fewer than {} intact replicas{}", failed_count,
                   topology_.shards_size(), min_replica_count, details);
}

std::vector<proto::ManifestEntry> SelectRecoveredEntries(
    std::span<const proto::SurveyReplicaResponse> replicas) {
  absl::flat_hash_set<std::pair<PartId, uint64_t>> files;
  for (const proto::SurveyReplicaResponse& replica : replicas) {
    for (const proto::PartFile& file : replica.files()) {
      files.emplace(FromProto(file.id()), file.byte_count());
    }
  }
  std::vector<proto::ManifestEntry> selected;
  uint64_t selected_row_count = 0;
  for (const proto::SurveyReplicaResponse& replica : replicas) {
    std::vector<proto::ManifestEntry> entries;
    uint64_t row_count = 0;
    for (const proto::ManifestEntry& entry : replica.manifest().entries()) {
      if (!files.contains(std::pair(FromProto(entry.id()), entry.byte_count()))) continue;
      entries.push_back(entry);
      row_count += entry.row_count();
    }
    if (row_count <= selected_row_count) continue;
    selected = std::move(entries);
    selected_row_count = row_count;
  }
  return selected;
}

EpochWriter::EpochWriter(proto::Topology topology, uint64_t history_id,
                         std::string appender_address)
    : topology_(std::move(topology)),
      history_id_(history_id),
      appender_address_(std::move(appender_address)) {}

std::string EpochWriter::MakeFirstRecord() {
  proto::LogRecord record;
  *record.mutable_initial_topology() = topology_;
  for (const proto::Shard& shard : topology_.shards()) shard_versions_[shard.id()] = 0;
  for (const auto& [shard_id, version] : shard_versions_) {
    ToProto(MakeInitialHead(GetNextIndex(), shard_id), AddEdit(record, shard_id).mutable_head());
  }
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakeEntryRecord(ShardId shard_id,
                                         std::span<const proto::ManifestEntry> entries) {
  proto::LogRecord record;
  proto::ShardEdit& edit = AddEdit(record, shard_id);
  for (const proto::ManifestEntry& entry : entries) {
    *edit.add_added() = entry;
    entry_digest_ += HashPartId(FromProto(entry.id()));
  }
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakeLastRecord() { return FinishRecord({}, true); }

LogIndex EpochWriter::GetNextIndex() const {
  return head_.index() == 0 ? topology_.version() : head_.index() + 1;
}

proto::ShardEdit& EpochWriter::AddEdit(proto::LogRecord& record, ShardId shard_id) {
  proto::ShardEffect& effect = *record.add_shards();
  effect.set_shard_id(shard_id);
  proto::ShardEdit& edit = *effect.mutable_edit();
  edit.set_version(GetNextIndex());
  edit.set_previous_version(std::exchange(shard_versions_.at(shard_id), edit.version()));
  return edit;
}

std::string EpochWriter::FinishRecord(proto::LogRecord record, bool is_last) {
  record.set_format_version(GetFormatVersions(topology_.cluster_version()).log_record);
  record.set_cluster_id(topology_.cluster_id());
  record.set_index(GetNextIndex());
  record.set_history_id(history_id_);
  record.set_previous_checksum(head_.record_checksum());
  record.set_appender_address(appender_address_);
  record.set_entry_digest(entry_digest_);
  record.set_first_retained_index(topology_.version());
  if (!is_last) record.set_freeze_reason(kUploadFreezeReason);
  std::string bytes = record.SerializeAsString();
  head_.set_index(record.index());
  head_.set_record_checksum(ComputeChecksum(bytes));
  return bytes;
}

}  // namespace waybill
