#include "manifest/cluster_state.h"

#include <algorithm>

namespace waybill {

Status ClusterState::ApplyRecord(std::string_view bytes) {
  ASSIGN_OR_RETURN(const proto::LogRecord record, DecodeRecord(bytes));
  return ApplyRecord(record, ComputeChecksum(bytes));
}

Status ClusterState::ApplyRecord(const proto::LogRecord& record, uint64_t checksum) {
  RETURN_IF_ERROR(CheckSuccession(record));
  const bool is_replay = IsRestoring();
  index_ = record.index();
  record_checksum_ = checksum;
  appender_address_ = record.appender_address();
  freeze_reason_ = record.freeze_reason();
  first_retained_index_ = record.first_retained_index();

  if (history_.empty() || record.history_id() != GetHistoryId()) {
    MarkPage({proto::PAGE_KIND_HISTORY, 0, uint32_t(history_.size() / kHistoryRunsPerPage)});
    history_.push_back({index_, record.history_id()});
  }
  if (record.has_initial_topology()) {
    RETURN_IF_ERROR(SetTopology(record.initial_topology()));
    MarkPage({proto::PAGE_KIND_TOPOLOGY});
    for (const proto::Process& process : record.initial_topology().processes()) {
      MarkPage({proto::PAGE_KIND_PROCESSES, 0, process.id() / kProcessesPerPage});
    }
  }
  if (!record.processes().empty()) ApplyProcesses(record);
  if (!record.restored_replica_ids().empty()) ApplyRestoredReplicas(record);
  for (const proto::ShardEffect& effect : record.shards()) {
    RETURN_IF_ERROR(ApplyShardEffect(effect, is_replay));
  }
  if (record.has_completed_checkpoint()) {
    checkpoint_ = record.completed_checkpoint();
    absl::erase_if(page_change_indexes_,
                   [&](const auto& change) { return change.second <= checkpoint_.index(); });
  }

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
  topology_ = std::make_shared<Topology>(std::move(message));
  return OkStatus();
}

void ClusterState::ApplyProcesses(const proto::LogRecord& record) {
  proto::Topology message = topology_->GetMessage();
  message.set_version(index_);
  auto& processes = *message.mutable_processes();
  for (const proto::Process& process : record.processes()) {
    const auto index = int(std::partition_point(processes.begin(), processes.end(),
                                                [&](const proto::Process& other) {
                                                  return other.id() < process.id();
                                                }) -
                           processes.begin());
    if (index == processes.size() || processes[index].id() != process.id()) {
      processes.Add();
      std::rotate(processes.pointer_begin() + index, processes.pointer_end() - 1,
                  processes.pointer_end());
    }
    processes[index] = process;
    MarkPage({proto::PAGE_KIND_PROCESSES, 0, process.id() / kProcessesPerPage});
  }
  MarkPage({proto::PAGE_KIND_TOPOLOGY});
  topology_ = std::make_shared<Topology>(std::move(message));
}

void ClusterState::ApplyRestoredReplicas(const proto::LogRecord& record) {
  proto::Topology message = topology_->GetMessage();
  message.set_version(index_);
  for (proto::Shard& shard : *message.mutable_shards()) {
    auto& ids = *shard.mutable_restoring_replica_ids();
    for (const ReplicaId id : record.restored_replica_ids()) {
      ids.erase(std::remove(ids.begin(), ids.end(), id), ids.end());
    }
  }
  MarkPage({proto::PAGE_KIND_TOPOLOGY});
  topology_ = std::make_shared<Topology>(std::move(message));
}

Status ClusterState::ApplyShardEffect(const proto::ShardEffect& effect, bool is_replay) {
  const auto found = shards_.find(effect.shard_id());
  if (found == shards_.end() || effect.edit().version() != index_) {
    return MakeError(StatusCode::kDataLoss, "log record {} has an invalid edit {} of shard {}",
                     index_, effect.edit().version(), effect.shard_id());
  }
  ShardMetadata& shard = found->second;
  if (!is_replay) {
    if (const Status status = shard.GetManifest().CheckEdit(effect.edit()); !status.ok()) {
      return MakeError(StatusCode::kDataLoss, "shard {}: {}", effect.shard_id(), status);
    }
  }
  entry_digest_ -= shard.GetTotals().entry_digest;
  shard.ApplyEffect(effect, [&](uint32_t number) {
    MarkPage({proto::PAGE_KIND_SHARD, effect.shard_id(), number});
  });
  entry_digest_ += shard.GetTotals().entry_digest;
  return OkStatus();
}

proto::LogPosition ClusterState::GetPosition() const {
  proto::LogPosition position;
  position.set_index(index_);
  position.set_history_id(GetHistoryId());
  return position;
}

const ShardMetadata* ClusterState::FindShard(ShardId id) const {
  const auto found = shards_.find(id);
  return found == shards_.end() ? nullptr : &found->second;
}

Status ClusterState::CheckPosition(const proto::LogPosition& position) const {
  if (position.index() == 0) return OkStatus();
  if (position.index() > index_) {
    return MakeError(StatusCode::kFailedPrecondition, "record {} is beyond the log's head {}",
                     position.index(), index_);
  }
  const auto next_run =
      std::ranges::upper_bound(history_, position.index(), {}, &HistoryRun::first_index);
  const uint64_t history_id = next_run == history_.begin() ? 0 : std::prev(next_run)->history_id;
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

Status ClusterState::FillUpdate(const proto::ShardCursor& cursor,
                                proto::ManifestUpdate* update) const {
  const ShardMetadata* shard = FindShard(cursor.shard_id());
  if (shard == nullptr) {
    return MakeError(StatusCode::kNotFound, "shard {} does not exist", cursor.shard_id());
  }
  if (cursor.version() > shard->GetManifest().GetVersion()) {
    return MakeError(StatusCode::kUnavailable,
                     "the cursor of shard {} has version {}, but this coordinator has version {}",
                     cursor.shard_id(), cursor.version(), shard->GetManifest().GetVersion());
  }
  update->set_shard_id(cursor.shard_id());
  *update->mutable_position() = GetPosition();
  shard->FillUpdate(cursor.version(), update);
  return OkStatus();
}

size_t ClusterState::GetUpdateSize(const proto::ShardCursor& cursor) const {
  const ShardMetadata* shard = FindShard(cursor.shard_id());
  return shard == nullptr ? 0 : shard->GetUpdateSize(cursor.version());
}

}  // namespace waybill
