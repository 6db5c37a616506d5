#include "manifest/cluster_state.h"

#include <algorithm>
#include <span>

#include "manifest/arena_message.h"
#include "manifest/key_buckets.h"
#include "manifest/topology_effects.h"

namespace waybill {

Status ClusterState::ApplyRecord(std::string_view bytes) {
  const ArenaMessage<proto::LogRecord> record;
  RETURN_IF_ERROR(DecodeRecord(bytes, *record));
  return ApplyRecord(*record, ComputeChecksum(bytes));
}

Status ClusterState::ApplyRecord(const proto::LogRecord& record, uint64_t checksum) {
  RETURN_IF_ERROR(CheckSuccession(record));
  const bool is_replay = IsRestoring();
  index_ = record.index();
  record_checksum_ = checksum;
  appender_address_ = record.appender_address();
  freeze_reason_ = record.freeze_reason();
  unconfirmed_shard_ids_.assign(record.unconfirmed_shard_ids().begin(),
                                record.unconfirmed_shard_ids().end());
  first_retained_index_ = record.first_retained_index();

  if (history_.empty() || record.history_id() != GetHistoryId()) {
    MarkPage({proto::PAGE_KIND_HISTORY, 0, uint32_t(history_.size() / kHistoryRunsPerPage)});
    history_.push_back({index_, record.history_id()});
  }
  if (record.has_initial_topology()) {
    RETURN_IF_ERROR(SetTopology(record.initial_topology()));
    MarkPage({proto::PAGE_KIND_TOPOLOGY});
    MarkPage({proto::PAGE_KIND_OPERATIONS});
    for (const proto::Process& process : record.initial_topology().processes()) {
      MarkPage({proto::PAGE_KIND_PROCESSES, 0, process.id() / kProcessesPerPage});
    }
  }
  RETURN_IF_ERROR(ApplyTopologyEffects(record));
  if (record.has_operation() && index_ > operations_page_index_) {
    operations_.SetOperation(record.operation());
    MarkPage({proto::PAGE_KIND_OPERATIONS});
  }
  for (const proto::ShardEffect& effect : record.shards()) {
    RETURN_IF_ERROR(ApplyShardEffect(effect, is_replay));
  }
  if (IsCutover(record.topology(), index_)) RETURN_IF_ERROR(ApplyCutover(record.topology()));
  if (record.has_checkpoint_progress()) checkpoint_progress_ = record.checkpoint_progress();
  if (record.has_completed_checkpoint()) {
    checkpoint_ = record.completed_checkpoint();
    absl::erase_if(page_change_indexes_,
                   [&](const auto& change) { return change.second <= checkpoint_.index(); });
    MarkObsoleteShards();
  }
  ReleaseObsoleteShard();
  if (is_replay && !IsRestoring()) RETURN_IF_ERROR(FinishRestore());

  // Replicas delete the parts that leave a manifest, so a lost page must never go unnoticed.
  if (!IsRestoring() && entry_digest_ != record.entry_digest()) {
    return MakeError(StatusCode::kDataLoss,
                     "the manifests have entry digest {:016x}, but log record {} states {:016x}",
                     entry_digest_, index_, record.entry_digest());
  }
  return OkStatus();
}

Status ClusterState::CheckSuccession(const proto::LogRecord& record) const {
  if (record.index() != GetNextIndex() || record.previous_checksum() != record_checksum_) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "log record {} follows a record with checksum {:016x}, but the last applied "
                     "record is {} with checksum {:016x}",
                     record.index(), record.previous_checksum(), index_, record_checksum_);
  }
  if (record.has_initial_topology() == IsInitialized()) {
    return MakeError(StatusCode::kDataLoss,
                     "log record {} is invalid: exactly the first record has an initial topology",
                     record.index());
  }
  const ClusterId cluster_id =
      IsInitialized() ? topology_->GetClusterId() : record.initial_topology().cluster_id();
  if (record.cluster_id() != cluster_id) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "log record {} belongs to cluster {:016x}, not to cluster {:016x}",
                     record.index(), record.cluster_id(), cluster_id);
  }
  return OkStatus();
}

Status ClusterState::SetTopology(proto::Topology message) {
  RETURN_IF_ERROR(CheckClusterVersion(message));
  for (const proto::Shard& shard : message.shards()) {
    shards_.try_emplace(shard.id(), retained_edits_per_shard_);
  }
  topology_base_version_ = std::max(index_, message.version());
  min_equivalent_version_ = message.version();
  topology_ = std::make_shared<Topology>(std::move(message));
  for (const proto::Shard& shard : topology_->GetMessage().shards()) {
    if (topology_->FindShard(shard.id()) != &shard) {
      return MakeError(StatusCode::kDataLoss, "the topology has shard id {} twice", shard.id());
    }
  }
  return OkStatus();
}

Status ClusterState::ApplyTopologyEffects(const proto::LogRecord& record) {
  if (record.processes().empty() && record.restored_replica_ids().empty() &&
      !record.has_topology()) {
    return OkStatus();
  }
  proto::Topology message = topology_->GetMessage();
  message.set_version(index_);
  for (const proto::Process& process : record.processes()) {
    SetProcess(process, message);
    MarkPage({proto::PAGE_KIND_PROCESSES, 0, process.id() / kProcessesPerPage});
  }
  // Their pages may be older than the topology's.
  for (const proto::KeyBucket& bucket : record.topology().api_keys().buckets()) {
    MergeKeyBucket(bucket, *message.mutable_api_keys());
    MarkPage({proto::PAGE_KIND_KEYS, 0, bucket.number()});
  }
  if (index_ > topology_page_index_) {
    RETURN_IF_ERROR(ApplyTopologyEffect(record.topology(), index_, message));
  }
  // After the effect, whose shard may still list them.
  for (const ReplicaId id : record.restored_replica_ids()) MarkReplicaRestored(id, message);
  if (IsCutover(record.topology(), index_) || !record.restored_replica_ids().empty()) {
    topology_base_version_ = std::max(topology_base_version_, index_);
  }
  // An effect with used offsets has no other field.
  if (!record.topology().has_used_offsets() || !record.processes().empty() ||
      !record.restored_replica_ids().empty()) {
    min_equivalent_version_ = index_;
  }
  MarkPage({proto::PAGE_KIND_TOPOLOGY});
  topology_ = std::make_shared<Topology>(std::move(message));
  return OkStatus();
}

proto::LogPosition ClusterState::GetPositionAt(LogIndex index) const {
  const auto next_run = std::ranges::upper_bound(history_, index, {}, &HistoryRun::first_index);
  proto::LogPosition position;
  position.set_index(index);
  if (next_run != history_.begin()) position.set_history_id(std::prev(next_run)->history_id);
  return position;
}

std::vector<proto::LogPosition> ClusterState::ListLastRuns(size_t max_count) const {
  std::vector<proto::LogPosition> runs;
  for (const HistoryRun& run : std::span(history_).last(std::min(max_count, history_.size()))) {
    runs.push_back(GetPositionAt(run.first_index));
  }
  return runs;
}

Status ClusterState::CheckPosition(const proto::LogPosition& position) const {
  if (position.index() == 0) return OkStatus();
  if (position.index() > index_) {
    return MakeError(StatusCode::kFailedPrecondition, "record {} is beyond the log's head {}",
                     position.index(), index_);
  }
  const uint64_t history_id = GetPositionAt(position.index()).history_id();
  if (history_id != position.history_id()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "record {} was seen with history id {:016x}, but the log has {:016x}",
                     position.index(), position.history_id(), history_id);
  }
  return OkStatus();
}

Status ClusterState::CheckCursor(const proto::ShardCursor& cursor) const {
  if (cursor.position().index() == 0) return OkStatus();
  RETURN_IF_ERROR(CheckPosition(cursor.position()));
  const ShardMetadata* shard = FindShard(cursor.shard_id());
  if (shard != nullptr && cursor.version() > shard->GetManifest().GetVersion()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "version {} of shard {} is beyond its last edit {}", cursor.version(),
                     cursor.shard_id(), shard->GetManifest().GetVersion());
  }
  return OkStatus();
}

}  // namespace waybill
