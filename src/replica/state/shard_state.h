#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "proto/coordinator.pb.h"
#include "replica/state/erasure_index.h"
#include "replica/state/merge_backlog.h"
#include "replica/state/node_context.h"
#include "replica/state/part_index.h"
#include "storage/manifest_journal.h"

namespace waybill {

// A part that is on this node, or on its way here, but not in the manifest.
struct UnlistedPart {
  enum class State : uint8_t {
    kPendingInsert,  // May still commit, while ShardState::CanCommitInsert.
    kPendingMerge,   // May still commit, while all of inputs are live.
    kRetired,        // Has left the manifest, or is a merge output that cannot count on this copy.
  };

  State state = State::kRetired;
  ManifestEntry entry;
  LogIndex expected_head_version = 0;
  std::vector<PartId> inputs;
  // An attach is a pending merge without inputs, which no record after this one commits.
  LogIndex max_version = UINT64_MAX;
  // False if this process skipped edits, one of which may have committed the part.
  bool has_seen_all_edits = true;
  bool is_recovered = false;   // Found at the start, and not received again.
  bool was_listed = false;     // In this run.
  bool is_reinserted = false;  // Since the shard became unconfirmed.
};

// What one replica knows of its shard's manifest, and which of the parts it holds.
class ShardState {
 public:
  ShardState(NodeContext& context, const proto::Shard& shard, ReplicaId replica_id,
             std::optional<RecoveredJournal> journal);
  ShardState(const ShardState&) = delete;
  ShardState& operator=(const ShardState&) = delete;
  ~ShardState();

  ShardId GetShardId() const { return shard_id_; }
  ReplicaId GetReplicaId() const { return replica_id_; }
  HashRange GetHashRange() const { return hash_range_; }
  // Notified after every change that a getter of this class can show.
  Signal& GetChangeSignal() { return changed_; }
  JournalIdentity GetIdentity() const;
  // task is destroyed with this object.
  void Spawn(Task<> task) { tasks_.Spawn(std::move(task)); }

  // The assignment.

  // shard lists this replica.
  void UpdateAssignment(const proto::Shard& shard);
  LogIndex GetMembershipVersion() const { return membership_version_; }
  bool IsActive() const { return assignment_.state() == proto::REPLICA_STATE_ACTIVE; }
  bool IsSeeding() const { return assignment_.state() == proto::REPLICA_STATE_SEEDING; }
  bool IsLeaving() const { return assignment_.state() == proto::REPLICA_STATE_LEAVING; }
  // Takes the manifest and the standing of predecessors, which have all applied their final edit.
  void SucceedShards(std::span<const ShardState* const> predecessors, const proto::Shard& shard);
  // True once the shard's final edit has been applied or the replica is not assigned any more. It
  // then starts no work and deletes nothing, but keeps its parts until it is destroyed.
  bool IsRetired() const { return is_retired_; }
  void Retire();
  bool HasFinalEdit() const { return has_final_edit_; }
  // Work that may add a part to the store holds a guard, which delays the replica's destruction.
  using WorkGuard = std::shared_ptr<const void>;
  WorkGuard BeginWork() const { return work_guard_; }
  bool HasWork() const { return work_guard_.use_count() > 1; }

  // The manifest.

  const Manifest& GetManifest() const { return manifest_; }
  LogIndex GetVersion() const { return manifest_.GetVersion(); }
  int64_t GetCutoff() const { return manifest_.GetCutoff(); }
  // The head, or before the first insert of a successor, that of its first predecessor.
  PartId GetLastInsertId() const;
  // The shard has no edit after GetVersion() up to this log index.
  LogIndex GetKnownIndex() const { return position_.index(); }
  const proto::LogPosition& GetPosition() const { return position_; }
  void FillCursor(proto::ShardCursor* cursor) const;
  // Applies whatever in update is new and follows the current version.
  void ApplyUpdate(const proto::ManifestUpdate& update);
  // The sum of HashPartId over the manifest's entries.
  uint64_t GetEntryDigest() const { return entry_digest_; }
  // Whether the sender of update, whose manifest has entry_digest, provably follows the same log.
  bool IsSameHistory(const proto::ManifestUpdate& update, uint64_t entry_digest) const;
  // Includes the edits after known_version if they are all still in memory.
  void FillUpdate(LogIndex known_version, proto::ManifestUpdate* update) const;
  // Starts to keep the journal. Call it once every recovered part has been accounted for.
  void StartJournal();
  // Also records which of the unlisted parts a restart may delete.
  void RewriteJournal();
  // Whether the journal durably has every attach up to version. No replica inserts the rows of an
  // attached part again if the log loses its commit, so only a journal can show that loss.
  bool HasSyncedAttaches(LogIndex version) const;
  // Null before StartJournal.
  ManifestJournal* GetJournal() { return journal_ ? &*journal_ : nullptr; }

  // The local parts.

  const PartIndex& GetIndex() const { return index_; }
  ErasureIndex& GetErasureIndex() { return erasure_index_; }
  const ErasureIndex& GetErasureIndex() const { return erasure_index_; }
  // Null if the shard has none. Fails with kUnavailable if it lacks some within hash_range.
  StatusOr<std::shared_ptr<const ErasureSet>> GetErasures(HashRange hash_range) const;
  // The live parts that are missing or not yet synced.
  const std::set<PartId>& GetIncompleteParts() const { return incomplete_parts_; }
  // The same parts, by their last insert version.
  using PartsByVersion = absl::btree_map<std::pair<LogIndex, PartId>, const LivePart*>;
  const PartsByVersion& GetIncompletePartsByVersion() const { return incomplete_parts_by_version_; }
  const std::map<PartId, UnlistedPart>& GetUnlistedParts() const { return unlisted_parts_; }
  bool IsKnownPart(PartId id) const;
  // Returns the local copy of a live or unlisted part, or null.
  std::shared_ptr<const StoredPart> FindStoredPart(PartId id) const;
  // Whether every live part that may hold rows within all three ranges is durable here, apart
  // from excluded_parts.
  bool HoldsRows(VersionRange insert_versions, HashRange hash_range, TimeRange time_range,
                 const std::set<PartId>& excluded_parts = {}) const;
  // Whether this replica needs no row of entry within hash_range: it holds them, or they have all
  // expired.
  bool CanDeletePart(const ManifestEntry& entry, HashRange hash_range) const;

  // Whether the head is still that of expected_head_version, or an earlier part of the same chain.
  bool CanCommitInsert(PartId id, LogIndex expected_head_version) const;
  // Starts to store an insert part that was built on the head of expected_head_version.
  StatusOr<std::shared_ptr<const StoredPart>> AddInsertPart(std::shared_ptr<const Part> part,
                                                            LogIndex expected_head_version);
  void AddPendingMerge(std::span<const ManifestEntry> inputs, std::span<const PartInfo> outputs);
  // Never shortens an earlier max_version.
  void AddPendingAttach(std::span<const PartInfo> parts, LogIndex max_version);
  // For merge outputs whose commit was never sent, or was refused for good.
  void AbandonMerge(std::span<const PartInfo> outputs);
  // Takes over a part from an earlier run that is not in the manifest, or quarantines it.
  void AddRecoveredPart(const PartInfo& info, bool is_retired);
  // Takes over a part that another local replica was done with, unless this one knows it.
  void AddRetiredPart(const ManifestEntry& entry);
  // Records that a fetch has put the part into the store.
  void AddFetchedPart(const PartInfo& info);
  void MarkUnavailable(PartId id);
  void SetTimeBuckets(PartId id, std::shared_ptr<const TimeBuckets> buckets) {
    if (LivePart* part = index_.FindPart(id)) part->time_buckets = std::move(buckets);
  }
  // Both leave the bytes to the last local replica that knows the part, unless they are corrupt.
  void DeleteUnlistedPart(PartId id);
  // A live part becomes missing.
  void QuarantinePart(PartId id, QuarantineReason reason, std::string detail);
  bool HasFoundCorruption() const { return has_found_corruption_; }
  // Drops the reference to the local copy, but leaves it in the store. A live part becomes missing.
  void DetachPart(PartId id);
  // The inputs that a missing merge output keeps pin their files, whose space its fetch may need.
  void ReleaseExpiredMergeInputs(int64_t cutoff_us);
  // Whether entry may hold rows that were inserted before StartJournal.
  bool PredatesStart(const ManifestEntry& entry) const {
    return entry.insert_versions.first <= start_version_;
  }
  void AddCopiedBytes(uint64_t byte_count) { copied_byte_count_ += byte_count; }

  // The replica's standing.

  // Once true, it stays true for the incarnation. Never true while the replica is seeding.
  bool IsCaughtUp() const { return is_caught_up_; }
  // Fails unless the replica is caught up and not retired.
  Status CheckServing() const;
  // To be caught up, or seeded, the replica must hold the manifest as of this version.
  LogIndex GetCatchUpVersion() const;
  void MarkCaughtUp();
  bool IsSeeded() const { return is_seeded_; }
  // The report does not say that it is seeded until a peer knows; see PeerState::is_unseeded.
  const proto::Holder& GetSeededWitness() const { return seeded_witness_; }
  void SetSeededWitness(const proto::Holder& witness) { seeded_witness_ = witness; }
  // While blocked, the report does not say that the replica is seeded, so it is not promoted.
  void SetSeededReportBlocked(bool is_blocked) { is_seeded_report_blocked_ = is_blocked; }
  // The manifest has every edit that was committed before this time.
  TimePoint GetCurrentTime() const { return current_time_; }
  void MarkCurrent(TimePoint time);
  // The manifest has every write that was acknowledged before this time.
  TimePoint GetFreshTime() const { return std::max(current_time_, agreement_time_); }
  void MarkAgreed(TimePoint time);
  // True while the log may be an old copy that lacks the commit of an undecided part. The replica
  // then serves only stale reads, and inserts the rows of its own such parts again.
  bool IsUnconfirmed() const { return is_unconfirmed_; }
  // Whether an insert part that the manifest lacks has not been acknowledged.
  bool IsConfirmed() const { return !is_unconfirmed_ && IsPositionTrusted(); }
  bool WasEverConfirmed() const { return was_ever_confirmed_; }
  // The stored insert parts that are neither known to have committed nor reinserted.
  std::vector<PartId> ListUndecidedParts() const;
  void MarkReinserted(PartId id);
  // True after a recovery, while the manifest may lack acknowledged events.
  bool IsRestoring() const { return is_restoring_; }
  void SetUnrestoredEntryCount(uint64_t count) { unrestored_entry_count_ = count; }
  void AddRestoredRows(uint64_t count) { restored_row_count_ += count; }
  // The parts that the restore waits for, because no replica has an intact copy.
  void SetUnrestorableParts(std::vector<PartId> ids) { unrestorable_ids_ = std::move(ids); }
  void MarkQuarantineRestored() { has_restored_quarantine_ = true; }
  bool HasRestoredQuarantine() const { return has_restored_quarantine_; }
  // The node that last merged insert parts, or 0 if this process has seen no recent one.
  NodeId GetLastMerger() const;
  // Whether writes must be refused until insert parts have been merged.
  bool IsMergeBacklogFull() const;
  MergeBacklog& GetMergeBacklog() { return merge_backlog_; }
  void ReportMergeStallUntil(TimePoint time) { merge_stall_end_time_ = time; }
  void SetWriteError(Status error) { write_error_ = std::move(error); }
  void SetUnmergeablePartCount(uint64_t count) { unmergeable_part_count_ = count; }
  // The stored parts that can be neither read nor replaced. The report counts them as missing.
  void SetUnreadablePartCount(uint64_t count) { unreadable_part_count_ = count; }
  void FillReport(proto::ReplicaReport* report) const;

 private:
  void ApplySnapshot(const proto::ManifestSnapshot& snapshot);
  bool ApplyEdit(const proto::ShardEdit& edit);
  void KeepMergeInputs(LivePart& output, const proto::ShardEdit& edit) const;
  void StartAttachSync();
  Task<> SyncAttaches();
  void ListPart(const ManifestEntry& entry);
  void RetirePart(PartId id);
  void SetIncomplete(const LivePart& part, bool is_incomplete);
  void AttachStoredPart(LivePart& part);
  Task<> WaitForSync(PartId id, std::shared_ptr<const StoredPart> stored);
  ManifestEntry MakeUnlistedEntry(const PartInfo& info) const;
  bool IsSharedPart(PartId id) const;
  bool IsPositionTrusted() const { return GetKnownIndex() >= context_.min_trusted_index; }
  LogIndex ComputeCompleteVersion() const;

  NodeContext& context_;
  const ShardId shard_id_;
  const ReplicaId replica_id_;
  const HashRange hash_range_;
  proto::ReplicaAssignment assignment_;
  LogIndex membership_version_ = 0;
  bool is_retired_ = false;
  bool has_final_edit_ = false;
  const WorkGuard work_guard_ = std::make_shared<char>();

  Manifest manifest_;
  PartId inherited_head_;
  proto::LogPosition position_;
  uint64_t entry_digest_ = 0;
  std::deque<proto::ShardEdit> recent_edits_;
  std::optional<ManifestJournal> journal_;
  LogIndex synced_version_ = 0;  // journal_ durably has at least this version.
  bool is_syncing_attaches_ = false;

  PartIndex index_;
  MergeBacklog merge_backlog_{index_, context_.options.write};
  ErasureIndex erasure_index_;
  std::set<PartId> incomplete_parts_;
  PartsByVersion incomplete_parts_by_version_;
  std::map<PartId, UnlistedPart> unlisted_parts_;

  LogIndex start_version_ = 0;
  uint64_t copied_byte_count_ = 0;
  bool has_found_corruption_ = false;
  bool is_seeded_ = false;
  proto::Holder seeded_witness_;  // Its replica_id is 0 if there is none.
  bool is_seeded_report_blocked_ = false;
  bool is_caught_up_ = false;
  TimePoint current_time_ = TimePoint::min();
  TimePoint agreement_time_ = TimePoint::min();
  NodeId last_merger_ = 0;
  TimePoint last_merge_time_ = TimePoint::min();
  uint64_t unmergeable_part_count_ = 0;
  uint64_t unreadable_part_count_ = 0;
  TimePoint merge_stall_end_time_ = TimePoint::min();
  Status write_error_;
  bool is_unconfirmed_ = false;
  bool was_ever_confirmed_ = false;
  bool is_restoring_;
  uint64_t unrestored_entry_count_ = 0;
  uint64_t restored_row_count_ = 0;
  std::vector<PartId> unrestorable_ids_;
  bool has_restored_quarantine_ = false;

  Signal changed_;
  TaskScope tasks_;
};

// Whether any replica on the node knows the part.
bool IsKnownPart(const NodeContext& context, PartId id);
// Deletes a part that one replica is done with, unless another one knows it or may lack its rows.
void DisposeOfPart(NodeContext& context, const ManifestEntry& entry);

}  // namespace waybill
