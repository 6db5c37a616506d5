#include "replica/shard_state.h"

#include <algorithm>

#include "common/log.h"
#include "manifest/log_record.h"

namespace waybill {
namespace {

// A peer that is further behind catches up from the coordinator.
constexpr size_t kRecentEditCount = 64;
// Under load a replica always lacks the newest part for a moment, which is not worth reporting.
constexpr Duration kMissingReportDelay = 2s;
// A replica that has missed the last merge of an idle shard disagrees with the others about the
// merger, and each may leave the role to another. They agree again when they have forgotten it.
constexpr Duration kLastMergerLifetime = 10s;
constexpr int kMaxReportedUnavailableParts = 16;

}  // namespace

ShardState::ShardState(NodeContext& context, const proto::Shard& shard, ReplicaId replica_id,
                       std::optional<RecoveredJournal> journal)
    : context_(context),
      shard_id_(shard.id()),
      replica_id_(replica_id),
      hash_range_(FromProto(shard.hash_range())),
      is_restoring_(!shard.restoring_replica_ids().empty()) {
  context.shard_states.push_back(this);
  UpdateAssignment(shard);
  if (!journal) return;
  manifest_ = std::move(journal->manifest);
  position_ = journal->position;
  for (const auto& [id, entry] : manifest_.GetEntries()) ListPart(entry);
}

ShardState::~ShardState() { std::erase(context_.shard_states, this); }

JournalIdentity ShardState::GetIdentity() const {
  return {context_.topology->GetClusterId(), shard_id_, replica_id_, context_.node_id, hash_range_};
}

void ShardState::UpdateAssignment(const proto::Shard& shard) {
  if (const auto* assignment = FindAssignment(shard, context_.node_id)) assignment_ = *assignment;
  membership_version_ = shard.membership_version();
  changed_.NotifyAll();
}

void ShardState::SucceedShards(std::span<const ShardState* const> predecessors,
                               const proto::Shard& shard) {
  std::vector<const Manifest*> manifests;
  is_caught_up_ = !IsSeeding();
  current_time_ = agreement_time_ = TimePoint::max();
  for (const ShardState* predecessor : predecessors) {
    manifests.push_back(&predecessor->manifest_);
    is_caught_up_ &= predecessor->is_caught_up_;
    current_time_ = std::min(current_time_, predecessor->current_time_);
    agreement_time_ = std::min(agreement_time_, predecessor->agreement_time_);
  }
  manifest_ = Manifest::MakeSuccessor(manifests, shard);
  inherited_head_ = predecessors.front()->GetLastInsertId();
  position_ = predecessors.front()->position_;
  for (const auto& [id, entry] : manifest_.GetEntries()) ListPart(entry);
}

void ShardState::Retire() {
  is_retired_ = true;
  changed_.NotifyAll();
}

PartId ShardState::GetLastInsertId() const {
  return manifest_.GetHead().GetCreator() == 0 ? inherited_head_ : manifest_.GetHead();
}

void ShardState::FillCursor(proto::ShardCursor* cursor) const {
  cursor->set_shard_id(shard_id_);
  cursor->set_version(GetVersion());
  *cursor->mutable_position() = position_;
}

void ShardState::ApplyUpdate(const proto::ManifestUpdate& update) {
  if (update.version() <= GetVersion() && update.position().index() <= GetKnownIndex()) return;
  const auto advance_position = [&] {
    if (update.version() == GetVersion() && update.position().index() > GetKnownIndex()) {
      position_ = update.position();
    }
  };
  if (update.snapshot().version() > GetVersion()) {
    ApplySnapshot(update.snapshot());
    advance_position();
    if (journal_) RewriteJournal();
  }
  for (const proto::ShardEdit& edit : update.edits()) {
    if (edit.previous_version() != GetVersion() || !ApplyEdit(edit)) continue;
    advance_position();
    if (journal_) journal_->AppendEdit(edit, position_);
  }
  advance_position();
  if (journal_ && journal_->NeedsRewrite()) RewriteJournal();
  changed_.NotifyAll();
}

void ShardState::ApplySnapshot(const proto::ManifestSnapshot& snapshot) {
  const Manifest previous = std::exchange(manifest_, Manifest(snapshot));
  recent_edits_.clear();
  for (auto& [id, part] : unlisted_parts_) part.has_seen_all_edits = false;
  for (const auto& [id, entry] : previous.GetEntries()) {
    if (manifest_.FindEntry(id) == nullptr) RetirePart(id);
  }
  for (const auto& [id, entry] : manifest_.GetEntries()) {
    if (previous.FindEntry(id) == nullptr) ListPart(entry);
  }
  ReleaseExpiredMergeInputs(GetCutoff());
}

bool ShardState::ApplyEdit(const proto::ShardEdit& edit) {
  const std::vector<PartId> expired_ids = manifest_.ListExpiredParts(ReadCutoff(edit));
  if (const Status status = manifest_.ApplyEdit(edit); !status.ok()) {
    LogError("cannot apply an edit", {{"shard", shard_id_},
                                      {"version", fmt::format("{:#x}", edit.version())},
                                      {"error", status}});
    return false;
  }
  // Adding first keeps a day's statistics when a merge replaces all of its parts.
  for (const proto::ManifestEntry& added : edit.added()) {
    const ManifestEntry entry = FromProto(added);
    ListPart(entry);
    KeepMergeInputs(*index_.FindPart(entry.part.id), edit);
    if (entry.level != 1) continue;
    last_merger_ = entry.part.id.GetCreator();
    last_merge_time_ = context_.GetTime();
  }
  for (const proto::PartId& removed : edit.removed()) RetirePart(FromProto(removed));
  for (const PartId id : expired_ids) RetirePart(id);
  if (edit.has_cutoff_us()) ReleaseExpiredMergeInputs(GetCutoff());
  has_final_edit_ = edit.is_final();
  is_retired_ |= has_final_edit_;
  recent_edits_.push_back(edit);
  if (recent_edits_.size() > kRecentEditCount) recent_edits_.pop_front();
  return true;
}

// Lets the duplicate check continue while the output is being fetched. An edit may hold several
// merges, whose other inputs only add rows that the shard has too.
void ShardState::KeepMergeInputs(LivePart& output, const proto::ShardEdit& edit) const {
  if (output.stored || output.entry.level == 0) return;
  std::vector<LivePart> inputs;
  for (const proto::PartId& id : edit.removed()) {
    const LivePart& input = *index_.FindPart(FromProto(id));
    if (!input.stored) return;
    inputs.push_back(input);
  }
  output.merge_inputs = std::move(inputs);
}

void ShardState::ReleaseExpiredMergeInputs(int64_t cutoff_us) {
  for (const PartId id : incomplete_parts_) {
    std::erase_if(index_.FindPart(id)->merge_inputs,
                  [&](const LivePart& input) { return input.entry.part.IsExpired(cutoff_us); });
  }
}

bool ShardState::IsSameHistory(const proto::ManifestUpdate& update, uint64_t entry_digest) const {
  // One run of an appender never spans a fork.
  if (update.position().history_id() == position_.history_id()) return true;
  uint64_t expected_digest = entry_digest_;
  for (const proto::ShardEdit& edit : update.edits()) {
    if (edit.version() <= GetVersion()) continue;
    for (const auto& added : edit.added()) expected_digest += HashPartId(FromProto(added.id()));
    for (const auto& removed : edit.removed()) expected_digest -= HashPartId(FromProto(removed));
    expected_digest -= edit.expired_entry_digest();
  }
  return expected_digest == entry_digest;
}

void ShardState::FillUpdate(LogIndex known_version, proto::ManifestUpdate* update) const {
  update->set_shard_id(shard_id_);
  update->set_version(GetVersion());
  *update->mutable_position() = position_;
  auto edit = std::ranges::lower_bound(recent_edits_, known_version, {},
                                       &proto::ShardEdit::previous_version);
  if (edit == recent_edits_.end() || edit->previous_version() != known_version) return;
  for (; edit != recent_edits_.end(); ++edit) *update->add_edits() = *edit;
}

void ShardState::StartJournal() {
  start_version_ = GetVersion();
  journal_.emplace(context_.runtime, context_.data_directory, GetIdentity(),
                   context_.topology->GetFormats());
  RewriteJournal();
}

void ShardState::RewriteJournal() {
  std::vector<PartId> retired_parts = context_.store.ListResidualParts();
  // A released replica never learns the outcome of its last insert part, and need not keep it.
  const Topology& topology = *context_.topology;
  const bool is_released =
      is_retired_ && topology.FindShard(shard_id_) != nullptr &&
      FindAssignedShard(topology, shard_id_, context_.node_id, replica_id_) == nullptr;
  for (const auto& [id, part] : unlisted_parts_) {
    // A restart ends this copy's vote for a pending merge, whose inputs the manifest still lists.
    if (is_released || part.state != UnlistedPart::State::kPendingInsert) {
      retired_parts.push_back(id);
    }
  }
  journal_->Rewrite(manifest_, position_, retired_parts);
}

void ShardState::ListPart(const ManifestEntry& entry) {
  entry_digest_ += HashPartId(entry.part.id);
  unlisted_parts_.erase(entry.part.id);
  AttachStoredPart(index_.InsertPart(entry, context_.GetTime()));
}

void ShardState::RetirePart(PartId id) {
  entry_digest_ -= HashPartId(id);
  if (context_.store.HasPart(id)) unlisted_parts_[id] = {.entry = index_.FindPart(id)->entry};
  SetIncomplete(*index_.FindPart(id), false);
  index_.ErasePart(id);
}

void ShardState::SetIncomplete(const LivePart& part, bool is_incomplete) {
  const PartId id = part.entry.part.id;
  const std::pair key(part.entry.insert_versions.last, id);
  if (is_incomplete) {
    incomplete_parts_.insert(id);
    incomplete_parts_by_version_.emplace(key, &part);
  } else if (incomplete_parts_.erase(id) > 0) {
    incomplete_parts_by_version_.erase(key);
  }
}

void ShardState::AttachStoredPart(LivePart& part) {
  const PartId id = part.entry.part.id;
  auto stored = context_.store.FindPart(part.entry.part);
  if (stored.ok()) {
    index_.AttachStoredPart(part, *std::move(stored));
    part.attach_time = context_.GetTime();
    part.is_unavailable = false;
    part.merge_inputs = std::vector<LivePart>();
  } else if (stored.status().code() == StatusCode::kDataLoss) {
    QuarantinePart(id, QuarantineReason::kCorrupt, std::string(GetMessage(stored.status())));
  }
  SetIncomplete(part, !part.stored || !part.stored->is_durable);
  if (part.stored && !part.stored->is_durable) tasks_.Spawn(WaitForSync(id, part.stored));
}

Task<> ShardState::WaitForSync(PartId id, std::shared_ptr<const StoredPart> stored) {
  const Status status = co_await context_.store.WaitUntilDurable(stored);
  LivePart* part = index_.FindPart(id);
  if (part == nullptr || part->stored != stored) co_return;
  if (status.ok()) {
    SetIncomplete(*part, false);
  } else {
    part->stored = nullptr;
  }
  changed_.NotifyAll();
}

bool ShardState::IsKnownPart(PartId id) const {
  return index_.FindPart(id) != nullptr || unlisted_parts_.contains(id);
}

bool IsKnownPart(const NodeContext& context, PartId id) {
  return std::ranges::any_of(context.shard_states,
                             [&](const ShardState* state) { return state->IsKnownPart(id); });
}

std::shared_ptr<const StoredPart> ShardState::FindStoredPart(PartId id) const {
  if (const LivePart* part = index_.FindPart(id)) return part->stored;
  const auto unlisted = unlisted_parts_.find(id);
  if (unlisted == unlisted_parts_.end()) return nullptr;
  return context_.store.FindPart(unlisted->second.entry.part).value_or(nullptr);
}

bool ShardState::HoldsRows(VersionRange insert_versions, HashRange hash_range,
                           TimeRange time_range) const {
  // This skips the whole backlog of a seeding replica for each new part that it retires.
  const auto first = incomplete_parts_by_version_.lower_bound({insert_versions.first, PartId()});
  return std::none_of(first, incomplete_parts_by_version_.end(), [&](const auto& element) {
    const ManifestEntry& entry = element.second->entry;
    return entry.insert_versions.Overlaps(insert_versions) &&
           entry.visible_range.Overlaps(hash_range) && entry.part.time_range.Overlaps(time_range);
  });
}

bool ShardState::CanDeletePart(const ManifestEntry& entry, HashRange hash_range) const {
  return entry.part.IsExpired(GetCutoff()) ||
         HoldsRows(entry.insert_versions, hash_range, entry.part.time_range);
}

ManifestEntry ShardState::MakeUnlistedEntry(const PartInfo& info) const {
  ManifestEntry entry = MakeEntry(info);
  // A new replica may get a recovered part before its first manifest.
  entry.insert_versions = {0, std::max(GetVersion(), context_.incarnation)};
  return entry;
}

StatusOr<std::shared_ptr<const StoredPart>> ShardState::AddInsertPart(
    std::shared_ptr<const Part> part, LogIndex expected_head_version) {
  const PartInfo info = part->GetInfo();
  LivePart* live = index_.FindPart(info.id);
  if (live == nullptr && manifest_.GetHeadVersion() > expected_head_version) {
    return MakeError(StatusCode::kUnavailable, "part {} expects head version {}, but it is {}",
                     info.id, expected_head_version, manifest_.GetHeadVersion());
  }
  if (!context_.store.HasPart(info.id))
    RETURN_IF_ERROR(context_.store.GetDiskSpace().CheckNotFull());
  ASSIGN_OR_RETURN(auto stored, context_.store.AddPart(std::move(part)));
  if (live == nullptr) {
    unlisted_parts_[info.id] = {.state = UnlistedPart::State::kPendingInsert,
                                .entry = MakeUnlistedEntry(info),
                                .expected_head_version = expected_head_version};
  } else if (!live->stored) {
    AttachStoredPart(*live);
    changed_.NotifyAll();
  }
  return stored;
}

void ShardState::AddPendingMerge(std::span<const ManifestEntry> inputs,
                                 std::span<const PartInfo> outputs) {
  if (outputs.empty()) return;
  std::vector<PartId> input_ids;
  for (const ManifestEntry& input : inputs) input_ids.push_back(input.part.id);
  std::ranges::sort(input_ids);
  const auto is_input = [&](PartId id) { return std::ranges::binary_search(input_ids, id); };
  // A process merges an input again only after it has abandoned its earlier merge of that input.
  const PartId first_id = std::ranges::min(outputs, {}, &PartInfo::id).id;
  for (auto& [id, part] : unlisted_parts_) {
    if (part.state == UnlistedPart::State::kPendingMerge && id < first_id &&
        id.GetCreator() == first_id.GetCreator() && id.incarnation == first_id.incarnation &&
        std::ranges::any_of(part.inputs, is_input)) {
      part.state = UnlistedPart::State::kRetired;
    }
  }
  for (const PartInfo& output : outputs) {
    if (index_.FindPart(output.id) != nullptr) continue;
    unlisted_parts_[output.id] = {.state = UnlistedPart::State::kPendingMerge,
                                  .entry = MakeUnlistedEntry(output),
                                  .inputs = input_ids};
  }
  changed_.NotifyAll();
}

void ShardState::AbandonMerge(std::span<const PartInfo> outputs) {
  for (const PartInfo& output : outputs) {
    const auto part = unlisted_parts_.find(output.id);
    if (part != unlisted_parts_.end()) part->second.state = UnlistedPart::State::kRetired;
  }
  changed_.NotifyAll();
}

void ShardState::AddRecoveredPart(const PartInfo& info, bool is_retired) {
  // Such a part cannot commit any more, but it may have committed in a log that was lost or has
  // regressed, and the journal's last edits are not synced. So its rows may be in no other part.
  if (!is_retired && (info.id.GetOrigin() == PartOrigin::kMerge ||
                      GetEpoch(info.id.incarnation) != GetEpoch(context_.incarnation))) {
    QuarantinePart(
        info.id, QuarantineReason::kUnknown,
        fmt::format("from an earlier run, and not in manifest version {:#x}", GetVersion()));
    return;
  }
  // A recovered insert part was built on the current head or an earlier one.
  unlisted_parts_[info.id] = {
      .state = is_retired ? UnlistedPart::State::kRetired : UnlistedPart::State::kPendingInsert,
      .entry = MakeUnlistedEntry(info),
      .expected_head_version = manifest_.GetHeadVersion(),
      .has_seen_all_edits = false};
}

void ShardState::AddRetiredPart(const ManifestEntry& entry) {
  if (IsKnownPart(entry.part.id)) return;
  UnlistedPart& part = unlisted_parts_[entry.part.id] = {.entry = entry};
  part.entry.visible_range = entry.part.hash_range;
  changed_.NotifyAll();
}

void ShardState::AddFetchedPart(const PartInfo& info) {
  if (LivePart* part = index_.FindPart(info.id)) {
    if (!part->stored) AttachStoredPart(*part);
  } else {
    // Only live parts and merge outputs are fetched, so an unknown one was retired meanwhile.
    unlisted_parts_.try_emplace(info.id, UnlistedPart{.entry = MakeUnlistedEntry(info)});
  }
  changed_.NotifyAll();
}

void ShardState::MarkUnavailable(PartId id) {
  LivePart* part = index_.FindPart(id);
  if (part == nullptr || part->stored || part->is_unavailable) return;
  LogError("no reachable replica can supply a part", {{"shard", shard_id_}, {"part", id}});
  part->is_unavailable = true;
  changed_.NotifyAll();
}

bool ShardState::IsSharedPart(PartId id) const {
  return std::ranges::any_of(context_.shard_states, [&](const ShardState* state) {
    return state != this && state->IsKnownPart(id);
  });
}

void ShardState::DeleteUnlistedPart(PartId id) {
  if (const auto part = unlisted_parts_.extract(id)) DisposeOfPart(context_, part.mapped().entry);
}

// A replica does not know a part that left its manifest while the node was down, or that another
// replica fetched.
void DisposeOfPart(NodeContext& context, const ManifestEntry& entry) {
  const PartInfo& info = entry.part;
  if (!context.store.HasPart(info.id)) return;
  for (ShardState* state : context.shard_states) {
    if (!state->IsRetired() && state->GetHashRange().Overlaps(info.hash_range) &&
        (state->GetVersion() == 0 || !state->CanDeletePart(entry, info.hash_range))) {
      state->AddRetiredPart(entry);
    }
  }
  if (!IsKnownPart(context, info.id)) context.store.DeletePart(info.id);
}

void ShardState::QuarantinePart(PartId id, QuarantineReason reason, std::string detail) {
  if (reason != QuarantineReason::kCorrupt && IsSharedPart(id)) {
    DetachPart(id);
    return;
  }
  if (context_.store.HasPart(id)) {
    LogWarning("quarantining a part", {{"shard", shard_id_}, {"part", id}, {"detail", detail}});
    context_.store.QuarantinePart(id, {shard_id_, reason, std::move(detail)});
    has_found_corruption_ |= reason == QuarantineReason::kCorrupt;
  }
  for (ShardState* state : context_.shard_states) state->DetachPart(id);
}

void ShardState::DetachPart(PartId id) {
  unlisted_parts_.erase(id);
  if (LivePart* part = index_.FindPart(id)) {
    part->stored = nullptr;
    SetIncomplete(*part, true);
    changed_.NotifyAll();
  }
}

Status ShardState::CheckServing() const {
  if (is_retired_ || IsSeeding()) {
    return MakeMisroutedError(fmt::format("the replica of shard {} is {}", shard_id_,
                                          is_retired_ ? "retired" : "seeding"));
  }
  if (is_caught_up_) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "the replica of shard {} is catching up", shard_id_);
}

LogIndex ShardState::GetCatchUpVersion() const {
  return std::max(context_.incarnation, assignment_.state_version());
}

void ShardState::MarkCaughtUp() {
  if (std::exchange(IsSeeding() ? is_seeded_ : is_caught_up_, true)) return;
  LogInfo("the replica has caught up", {{"shard", shard_id_},
                                        {"seeding", IsSeeding()},
                                        {"version", fmt::format("{:#x}", GetVersion())},
                                        {"parts", index_.GetParts().size()}});
  changed_.NotifyAll();
}

void ShardState::MarkCurrent(TimePoint time) {
  // The successors of a retired shard may have edits.
  if (is_retired_) return;
  current_time_ = std::max(current_time_, time);
  // The restored rows were committed before the topology that says so.
  if (is_restoring_ && GetKnownIndex() >= context_.topology->GetVersion()) {
    is_restoring_ = !context_.topology->FindShard(shard_id_)->restoring_replica_ids().empty();
  }
  changed_.NotifyAll();
}

void ShardState::MarkAgreed(TimePoint time) {
  if (is_retired_) return;
  agreement_time_ = std::max(agreement_time_, time);
  changed_.NotifyAll();
}

NodeId ShardState::GetLastMerger() const {
  return context_.GetTime() < last_merge_time_ + kLastMergerLifetime ? last_merger_ : 0;
}

LogIndex ShardState::ComputeCompleteVersion() const {
  LogIndex version = GetKnownIndex();
  for (const auto& [key, part] : incomplete_parts_by_version_) {
    const LogIndex first_version = part->entry.insert_versions.first;
    version = std::min(version, std::max<LogIndex>(first_version, 1) - 1);
  }
  return version;
}

void ShardState::FillReport(proto::ReplicaReport* report) const {
  report->set_shard_id(shard_id_);
  report->set_replica_id(replica_id_);
  report->set_membership_version(membership_version_);
  report->set_is_caught_up(is_caught_up_);
  report->set_is_seeded(is_seeded_ && IsSeeding() && !is_seeded_report_blocked_);
  report->set_complete_version(ComputeCompleteVersion());
  report->set_unrestored_entry_count(unrestored_entry_count_);
  report->set_restored_row_count(restored_row_count_);
  report->set_has_restored_quarantine(is_restoring_ && has_restored_quarantine_);
  report->set_quarantined_part_count(context_.store.CountQuarantinedParts(shard_id_));
  const TimePoint cutoff = context_.GetTime() - kMissingReportDelay;
  uint64_t missing_part_count = 0;
  uint64_t missing_byte_count = 0;
  for (const auto& element : incomplete_parts_by_version_) {
    const LivePart& part = *element.second;
    if (!is_caught_up_ || part.is_unavailable || part.listed_time < cutoff) {
      ++missing_part_count;
      missing_byte_count += part.entry.part.byte_count;
    }
    if (part.is_unavailable && report->unavailable_parts_size() < kMaxReportedUnavailableParts) {
      ToProto(part.entry.part.id, report->add_unavailable_parts());
    }
  }
  for (const auto& [id, received_size] : context_.transfers->GetPartialFiles()) {
    if (!incomplete_parts_.contains(id)) continue;
    missing_byte_count -= std::min(missing_byte_count, received_size);
  }
  report->set_missing_part_count(missing_part_count);
  report->set_missing_byte_count(missing_byte_count);
  report->set_copied_byte_count(copied_byte_count_);
}

}  // namespace waybill
