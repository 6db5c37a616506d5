#include "replica/state/shard_state.h"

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
constexpr Duration kJournalSyncTimeout = 1min;
constexpr Duration kJournalRetryDelay = 200ms;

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
  erasure_index_.FinishEdit(GetVersion());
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
    erasure_index_.InheritRuns(predecessor->erasure_index_);
    is_caught_up_ &= predecessor->is_caught_up_;
    was_ever_confirmed_ |= predecessor->was_ever_confirmed_;
    current_time_ = std::min(current_time_, predecessor->current_time_);
    agreement_time_ = std::min(agreement_time_, predecessor->agreement_time_);
  }
  manifest_ = Manifest::MakeSuccessor(manifests, shard);
  inherited_head_ = predecessors.front()->GetLastInsertId();
  position_ = predecessors.front()->position_;
  for (const auto& [id, entry] : manifest_.GetEntries()) ListPart(entry);
  erasure_index_.FinishEdit(GetVersion());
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
  cursor->set_has_decided_parts(is_unconfirmed_ && journal_ && !context_.has_unassigned_parts &&
                                ListUndecidedParts().empty());
}

void ShardState::ApplyUpdate(const proto::ManifestUpdate& update) {
  if (update.version() <= GetVersion() && update.position().index() <= GetKnownIndex()) return;
  // Its edits may apply although the position does not advance.
  is_unconfirmed_ |= update.is_unconfirmed();
  const auto advance_position = [&] {
    if (update.version() == GetVersion() && update.position().index() > GetKnownIndex()) {
      position_ = update.position();
      is_unconfirmed_ = update.is_unconfirmed();
    }
  };
  if (journal_) journal_->SetFormat(context_.topology->GetFormats().metadata);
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
  if (journal_) StartAttachSync();
  changed_.NotifyAll();
}

// Each attach sets the feed's start version.
bool ShardState::HasSyncedAttaches(LogIndex version) const {
  return synced_version_ >= std::min(version, manifest_.GetFeedStartVersion());
}

void ShardState::StartAttachSync() {
  if (!is_syncing_attaches_ && !HasSyncedAttaches(GetVersion())) tasks_.Spawn(SyncAttaches());
}

Task<> ShardState::SyncAttaches() {
  is_syncing_attaches_ = true;
  while (!is_retired_ && !HasSyncedAttaches(GetVersion())) {
    const LogIndex version = GetVersion();
    if (co_await journal_->Sync(context_.GetTime() + kJournalSyncTimeout)) {
      synced_version_ = version;
      changed_.NotifyAll();
    } else {
      co_await SleepFor(context_.runtime.clock, kJournalRetryDelay);
    }
  }
  is_syncing_attaches_ = false;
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
  erasure_index_.FinishEdit(GetVersion());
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
  if (context_.on_edit) context_.on_edit(*this, edit);
  // Adding first keeps a day's statistics when a merge replaces all of its parts.
  for (const proto::ManifestEntry& added : edit.added()) {
    const ManifestEntry entry = FromProto(added);
    ListPart(entry);
    KeepMergeInputs(*index_.FindPart(entry.part.id), edit);
    if (entry.level != 1) continue;
    last_merger_ = entry.part.id.GetCreator();
    last_merge_time_ = context_.GetTime();
  }
  const size_t insert_part_count = index_.GetInsertParts().size();
  for (const proto::PartId& removed : edit.removed()) RetirePart(FromProto(removed));
  for (const PartId id : expired_ids) RetirePart(id);
  if (index_.GetInsertParts().size() < insert_part_count) merge_backlog_.RecordMerge();
  erasure_index_.FinishEdit(GetVersion());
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
  if (output.stored || !IsMergeOutput(output.entry, edit)) return;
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
  update->set_is_unconfirmed(is_unconfirmed_);
  auto edit = std::ranges::lower_bound(recent_edits_, known_version, {},
                                       &proto::ShardEdit::previous_version);
  if (edit == recent_edits_.end() || edit->previous_version() != known_version) return;
  for (; edit != recent_edits_.end(); ++edit) *update->add_edits() = *edit;
}

void ShardState::StartJournal() {
  start_version_ = GetVersion();
  journal_.emplace(context_.runtime, context_.data_directory, GetIdentity(),
                   context_.topology->GetFormats(), context_.directory_guard);
  RewriteJournal();
  StartAttachSync();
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
  if (is_retired_ || !IsPositionTrusted()) return;
  current_time_ = std::max(current_time_, time);
  was_ever_confirmed_ |= !is_unconfirmed_;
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

bool ShardState::IsMergeBacklogFull() const {
  return merge_backlog_.IsFull(context_.store.GetMemoryBytes());
}

void ShardState::FillReport(proto::ReplicaReport* report) const {
  report->set_shard_id(shard_id_);
  report->set_replica_id(replica_id_);
  report->set_membership_version(membership_version_);
  const TimePoint cutoff = context_.GetTime() - kMissingReportDelay;
  // A replica that was cut off does not know yet what it lacks.
  report->set_is_caught_up(is_caught_up_ && !is_unconfirmed_ &&
                           (is_retired_ || GetFreshTime() >= cutoff));
  report->set_is_seeded(is_seeded_ && IsSeeding() && seeded_witness_.replica_id() != 0 &&
                        !is_seeded_report_blocked_);
  if (report->is_seeded()) *report->mutable_seeded_witness() = seeded_witness_;
  report->set_complete_version(ComputeCompleteVersion());
  // `recover` times out unless this count or that of the restored rows changes.
  report->set_unrestored_entry_count(unrestored_entry_count_ +
                                     context_.store.GetPendingQuarantineMoveCount());
  report->set_unmergeable_part_count(unmergeable_part_count_);
  report->set_is_merge_backlog_full(IsMergeBacklogFull());
  report->set_restored_row_count(restored_row_count_);
  report->set_has_restored_quarantine(is_restoring_ && has_restored_quarantine_);
  report->set_quarantined_part_count(context_.store.CountQuarantinedParts(shard_id_));
  report->set_has_stalled_merge(context_.GetTime() < merge_stall_end_time_);
  if (!write_error_.ok()) report->mutable_write_error()->assign(GetMessage(write_error_));
  uint64_t missing_part_count = unreadable_part_count_;
  // After a start, the replica can neither read nor write until it has loaded its erasures.
  if (const LivePart* part = erasure_index_.FindMissingPart(HashRange());
      part != nullptr && !incomplete_parts_.contains(part->entry.part.id) &&
      PredatesStart(part->entry)) {
    ++missing_part_count;
  }
  uint64_t missing_byte_count = 0;
  for (const auto& element : incomplete_parts_by_version_) {
    const LivePart& part = *element.second;
    if (!is_caught_up_ || part.is_unavailable || part.min_commit_time < cutoff) {
      ++missing_part_count;
      missing_byte_count += part.entry.part.byte_count;
    }
    if (part.is_unavailable && report->unavailable_parts_size() < kMaxReportedUnavailableParts) {
      ToProto(part.entry.part.id, report->add_unavailable_parts());
    }
  }
  for (const auto& [id, entry] : manifest_.GetPendingParts()) {
    if (is_restoring_ || report->unavailable_parts_size() == kMaxReportedUnavailableParts) break;
    ToProto(id, report->add_unavailable_parts());
  }
  for (const PartId id : unrestorable_ids_) {
    if (report->unavailable_parts_size() == kMaxReportedUnavailableParts) break;
    ToProto(id, report->add_unavailable_parts());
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
