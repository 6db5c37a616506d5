#include "manifest/record_builder.h"

#include <algorithm>
#include <ranges>

#include "manifest/api_keys.h"
#include "manifest/registration.h"
#include "manifest/topology_effects.h"
#include "manifest/topology_rules.h"
#include "manifest/used_offsets.h"

namespace waybill {
namespace {

// Upper bounds of encoded sizes.
constexpr size_t kMaxReplicaIdSize = 16;
constexpr size_t kMaxProcessSize = 5 * kMaxProcessTextSize + 80;
// Bounds the time for which expiries delay the commits of a record (journal/retention.md).
constexpr size_t kMaxExpiryScanCount = 16'384;

}  // namespace

RecordBuilder::RecordBuilder(const ClusterState& state)
    : RecordBuilder(state, {}, state.GetRecordChecksum()) {}

RecordBuilder::RecordBuilder(const ClusterState& state,
                             std::vector<const RecordBuilder*> predecessors,
                             uint64_t previous_checksum)
    : state_(state),
      chain_(std::move(predecessors)),
      previous_checksum_(previous_checksum),
      index_(state.GetNextIndex() + chain_.size()) {
  chain_.push_back(this);
}

void RecordBuilder::AddInitialTopology(const proto::Topology& topology) {
  if (CanFinish()) return;
  *record_->mutable_initial_topology() = topology;
  for (const proto::Shard& shard : topology.shards()) {
    ToProto(MakeInitialHead(index_, shard.id()), GetEdit(shard.id(), 0).mutable_head());
  }
}

Decision<bool> RecordBuilder::AddRegistration(const proto::RegisterRequest& request) {
  const Topology& topology = *state_.GetTopology();
  const proto::Process& process = request.process();
  RETURN_IF_ERROR(CheckRegisterRequest(topology, request));
  // Only a data directory that names this cluster is a witness of its history.
  if (request.cluster_id() != 0) {
    for (const proto::ShardCursor& cursor : request.cursors()) {
      RETURN_IF_ERROR(CheckCursor(cursor, process.id()));
    }
    RETURN_IF_ERROR(CheckLastChange("a shard", request.last_shard_change(),
                                    FindLastShardChange(topology.GetMessage()), process.id()));
    RETURN_IF_ERROR(CheckLastChange("the API keys", request.key_set_version(),
                                    FindLastKeyChange(topology.GetMessage()), process.id()));
  }
  if (registered_names_.contains(process.name()) || record_->has_topology()) return std::nullopt;
  // After the cursors: a replica that the log does not know may be due to a regression.
  RETURN_IF_ERROR(CheckReplicaAssignments(topology, request));
  RETURN_IF_ERROR(CheckProcessIdentity(topology, request));

  const proto::Process* found = topology.FindProcessByName(process.name());
  const proto::Process& logged = found != nullptr ? *found : proto::Process::default_instance();
  if (logged.registration_nonce() == process.registration_nonce()) return true;
  if (logged.incarnation() != process.incarnation()) return false;

  const NodeId last_id = topology.GetMessage().processes().rbegin()->id() + joined_process_count_;
  if (found == nullptr && last_id >= kMaxProcessCount) {
    return MakeError(StatusCode::kOutOfRange, "{:?} cannot join: the cluster has {} processes",
                     process.name(), last_id);
  }
  if (!ReserveBytes(kMaxProcessSize)) return std::nullopt;
  if (found == nullptr) ++joined_process_count_;

  proto::Process& registered = *record_->add_processes();
  registered = process;
  registered.DiscardUnknownFields();
  registered.set_id(found != nullptr ? logged.id() : last_id + 1);
  registered.set_incarnation(index_);
  if (process.rack().empty()) registered.set_rack(logged.rack());
  registered_ids_.insert(registered.id());
  registered_names_.insert(registered.name());
  return true;
}

Decision<bool> RecordBuilder::AddCoordinatorRemoval(
    const proto::RemoveCoordinatorRequest& request) {
  if (registered_names_.contains(request.name()) ||
      registered_names_.contains(request.replacement_name())) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(CheckCoordinatorRemoval(*state_.GetTopology(), request));
  const proto::Process& logged = *state_.GetTopology()->FindProcessByName(request.name());
  if (logged.role() == proto::ROLE_REMOVED) return false;
  if (!ReserveBytes(kMaxProcessSize)) return std::nullopt;
  AddTombstone(logged);
  return true;
}

// The new incarnation supersedes the running process, which therefore exits.
void RecordBuilder::AddTombstone(const proto::Process& process) {
  proto::Process& tombstone = *record_->add_processes();
  tombstone.set_id(process.id());
  tombstone.set_name(process.name());
  tombstone.set_role(proto::ROLE_REMOVED);
  tombstone.set_incarnation(index_);
  registered_names_.insert(process.name());
}

Decision<uint64_t> RecordBuilder::AddTopologyCommand(const proto::TopologyCommand& command) {
  if (record_->has_topology() || record_->has_operation()) return std::nullopt;
  proto::Operation operation;
  if (command.has_operation()) {
    const OperationTable& table = state_.GetOperationTable();
    const proto::Operation* known = table.FindByRequestId(command.operation().request_id());
    if (command.operation().id() == 0 && known != nullptr) return known->id();
    ASSIGN_OR_RETURN(operation, table.PlanChange(command.operation(), index_));
  }
  ASSIGN_OR_RETURN(const proto::TopologyEffect effect, PlanTopologyChange(state_, command));

  const size_t effect_size = effect.ByteSizeLong();
  std::vector<ShardId> shard_ids = ListOutdatedShards(effect, index_);
  if ((effect_size > 0 && !record_->processes().empty()) ||
      std::ranges::any_of(shard_ids, [&](ShardId id) { return edits_.contains(id); }) ||
      !ReserveBytes(effect_size + operation.ByteSizeLong() + kMaxProcessSize +
                    shard_ids.size() * kMaxEditHeaderSize)) {
    return std::nullopt;
  }
  changed_shard_ids_ = std::move(shard_ids);
  if (effect_size > 0) *record_->mutable_topology() = effect;
  if (IsCutover(effect, index_)) AddCutover(effect);
  if (effect.forgotten_node_id() != 0) {
    AddTombstone(*state_.GetTopology()->FindProcess(effect.forgotten_node_id()));
  }
  if (command.has_operation()) *record_->mutable_operation() = operation;
  return operation.id();
}

Decision<bool> RecordBuilder::AddUsedOffsets(const proto::UsedOffsetsChange& change) {
  const Topology& topology = *state_.GetTopology();
  ASSIGN_OR_RETURN(std::optional<proto::UsedOffsets> used,
                   ApplyUsedOffsetsChange(topology.GetMessage().used_offsets(), change,
                                          topology.HasFeature(kPackedOffsetsFeature)));
  if (!used) return false;
  if (record_->has_topology() || record_->has_operation() || !record_->processes().empty()) {
    return std::nullopt;
  }
  used->set_version(index_);
  if (!ReserveBytes(used->ByteSizeLong())) return std::nullopt;
  *record_->mutable_topology()->mutable_used_offsets() = *std::move(used);
  return true;
}

void RecordBuilder::AddCutover(const proto::TopologyEffect& effect) {
  for (const ShardId shard_id : changed_shard_ids_) {
    const Manifest& manifest = state_.FindShard(shard_id)->GetManifest();
    GetEdit(shard_id, manifest.GetVersion()).set_is_final(true);
    if (effect.shards_size() == 1) continue;
    // A part that straddles the cut enters both manifests.
    const uint64_t cut = effect.shards(1).hash_range().first();
    for (const auto& [id, entry] : manifest.GetEntries()) {
      if (entry.visible_range.Contains(HashRange{cut - 1, cut})) {
        entry_digest_change_ += HashPartId(id);
      }
    }
  }
}

void RecordBuilder::AddExpiries(int64_t cutoff_us) {
  const Topology& topology = *state_.GetTopology();
  cutoff_us = std::min(cutoff_us, topology.GetCutoff());
  size_t scanned_count = 0;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    const Manifest& manifest = state_.FindShard(shard.id())->GetManifest();
    if (manifest.GetCutoff() >= cutoff_us || edits_.contains(shard.id()) ||
        std::ranges::count(changed_shard_ids_, shard.id()) > 0) {
      continue;
    }
    if (scanned_count >= kMaxExpiryScanCount || !ReserveBytes(kMaxEditHeaderSize)) return;
    if (manifest.MayHaveExpiredEntries(cutoff_us)) scanned_count += manifest.GetEntries().size();
    uint64_t digest = 0;
    for (const PartId id : manifest.ListExpiredParts(cutoff_us)) digest += HashPartId(id);
    proto::ShardEdit& edit = GetEdit(shard.id(), manifest.GetVersion());
    edit.set_cutoff_us(cutoff_us);
    edit.set_expired_entry_digest(digest);
    entry_digest_change_ -= digest;
  }
}

void RecordBuilder::AddSync(const proto::SyncRequest& request) {
  const proto::Incarnation& sender = request.sender();
  for (const proto::ShardCursor& cursor : request.cursors()) {
    CheckCursor(cursor, sender.node_id()).IgnoreError();
  }
  // The only evidence of a node without a replica, or with a new one.
  if (request.has_sender()) {
    CheckLastChange("the topology", request.topology_version(), state_.GetTopology()->GetVersion(),
                    sender.node_id())
        .IgnoreError();
  }
  // Registrations soon raise the version of a regressed log above that of the lost topology.
  proto::ShardCursor topology_cursor;
  *topology_cursor.mutable_position() = request.topology_position();
  CheckCursor(topology_cursor, sender.node_id()).IgnoreError();
  // The only evidence of a node that has registered, but has not yet received a manifest.
  if (sender.incarnation() > state_.GetIndex()) {
    AddHistoryMismatch(
        MakeError(StatusCode::kFailedPrecondition, "incarnation {} is beyond the log's head {}",
                  sender.incarnation(), state_.GetIndex()),
        sender.node_id());
  }
  for (const proto::ReplicaReport& report : request.reports()) {
    if (!report.has_restored_quarantine()) continue;
    const proto::Shard* shard = state_.GetTopology()->FindShard(report.shard_id());
    const auto* replica = shard == nullptr ? nullptr : FindAssignment(*shard, sender.node_id());
    if (replica == nullptr || !IsRestoringReplica(*shard, replica->replica_id())) continue;
    // The restore has skipped the rows below the topology's cutoff, so no read may expect them.
    const int64_t shard_cutoff_us = state_.FindShard(shard->id())->GetManifest().GetCutoff();
    // A report that has no effect is repeated with the next sync.
    if (shard_cutoff_us == state_.GetTopology()->GetCutoff() &&
        IsCurrent(sender.node_id(), sender.incarnation()) && ReserveBytes(kMaxReplicaIdSize)) {
      record_->add_restored_replica_ids(replica->replica_id());
    }
  }
}

Status RecordBuilder::CheckCursor(const proto::ShardCursor& cursor, NodeId sender_id) {
  // A recovery has replaced that history.
  if (GetEpoch(cursor.position().index()) < GetEpoch(index_)) return OkStatus();
  const Status status = state_.CheckCursor(cursor);
  if (!status.ok()) AddHistoryMismatch(status, sender_id);
  return status;
}

Status RecordBuilder::CheckLastChange(std::string_view subject, LogIndex seen_index,
                                      LogIndex last_index, NodeId sender_id) {
  if (seen_index <= last_index) return OkStatus();
  Status status = MakeError(StatusCode::kFailedPrecondition,
                            "record {} changed {}, but the log's last such record is {}",
                            seen_index, subject, last_index);
  AddHistoryMismatch(status, sender_id);
  return status;
}

void RecordBuilder::AddHistoryMismatch(const Status& mismatch, NodeId sender_id) {
  history_mismatch_.Update(AddContext(
      mismatch, fmt::format("node {} has seen a record that is not in the log", sender_id)));
}

bool RecordBuilder::ReserveBytes(size_t byte_count) {
  if (effects_size_ + byte_count > kMaxEffectsSize) return false;
  effects_size_ += byte_count;
  return true;
}

bool RecordBuilder::IsCurrent(NodeId node_id, LogIndex incarnation) const {
  const proto::Process* process = state_.GetTopology()->FindProcess(node_id);
  return process != nullptr && incarnation != 0 && process->incarnation() == incarnation &&
         !registered_ids_.contains(node_id);
}

proto::ShardEdit& RecordBuilder::GetEdit(ShardId shard_id, LogIndex previous_version) {
  for (const RecordBuilder* builder : std::views::reverse(chain_)) {
    const auto found = builder->edits_.find(shard_id);
    if (found == builder->edits_.end()) continue;
    if (builder == this) return *found->second;
    previous_version = builder->index_;
    break;
  }
  proto::ShardEdit* const edit = edits_[shard_id] = record_.CreateField<proto::ShardEdit>();
  edit->set_version(index_);
  edit->set_previous_version(previous_version);
  return *edit;
}

proto::LogRecord& RecordBuilder::FinishRecord(uint64_t history_id, uint64_t nonce,
                                              const std::string& appender_address) {
  if (!history_mismatch_.ok()) {
    record_->Clear();
    edits_.clear();
    entry_digest_change_ = 0;
    record_->set_freeze_reason(MakeFreezeReason(history_mismatch_));
  }
  const proto::Topology& topology =
      state_.IsInitialized() ? state_.GetTopology()->GetMessage() : record_->initial_topology();
  // An older binary ignores an unknown effect in a format that it reads, and would go on appending.
  const ClusterVersion version =
      std::max(topology.cluster_version(), record_->topology().cluster_version());
  record_->set_format_version(GetFormatNumbers(version).log_record);
  record_->set_cluster_id(topology.cluster_id());
  record_->set_index(index_);
  record_->set_history_id(history_id);
  record_->set_nonce(nonce);
  record_->set_previous_checksum(previous_checksum_);
  record_->set_appender_address(appender_address);
  record_->set_entry_digest(state_.GetEntryDigest() + entry_digest_change_);
  record_->set_first_retained_index(state_.IsInitialized() ? state_.GetFirstRetainedIndex()
                                                           : index_);
  if (chain_.size() > 1) {
    const proto::LogRecord& previous = *chain_.end()[-2]->record_;
    record_->set_entry_digest(previous.entry_digest() + entry_digest_change_);
    record_->set_first_retained_index(previous.first_retained_index());
  }
  chain_.clear();
  for (auto& [shard_id, edit] : edits_) {
    proto::ShardEffect& effect = *record_->add_shards();
    effect.set_shard_id(shard_id);
    if (!edit->added().empty()) {
      effect.set_header_level_limit(
          state_.FindShard(shard_id)->ChooseHeaderLevelLimit(edit->added_size()));
    }
    effect.set_allocated_edit(edit);
  }
  return *record_;
}

bool RecordBuilder::CanPrecedeChainedRecord() const {
  return effects_size_ == commit_effects_size_ && history_mismatch_.ok() &&
         !record_->has_initial_topology();
}

}  // namespace waybill
