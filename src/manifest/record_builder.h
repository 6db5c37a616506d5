#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "manifest/arena_message.h"
#include "manifest/cluster_state.h"
#include "manifest/commit_rules.h"

namespace waybill {

// A command's result, which is valid only once the record has been appended on top of the state.
// nullopt: the command does not fit into this record and must be offered to the next.
template <typename Value>
using Decision = std::optional<StatusOr<Value>>;

// Validates commands against a state and the commands before them, and collects their effects into
// the next log record. Apart from AddInitialTopology, every command needs an initialized state.
class RecordBuilder {
 public:
  // Bounds the effects of the commands in one record.
  static constexpr size_t kMaxEffectsSize = 384 * kKiB;
  // Bounds the encoded size of an edit without its parts.
  static constexpr size_t kMaxEditHeaderSize = 90;
  // Keeps a snapshot within one message, and a checkpoint page within one append.
  static constexpr size_t kMaxEntriesPerShard = 150'000;

  // state must not change while the builder is in use.
  explicit RecordBuilder(const ClusterState& state);
  // Builds on predecessors: the finished records that follow state and are still being appended.
  // Each must satisfy CanPrecedeChainedRecord, and must exist until FinishRecord. Only AddCommit
  // and AddSync may be called, and a history mismatch proves nothing.
  RecordBuilder(const ClusterState& state, std::vector<const RecordBuilder*> predecessors,
                uint64_t previous_checksum);

  LogIndex GetIndex() const { return index_; }

  // Has no effect if the state or this record already has a topology.
  void AddInitialTopology(const proto::Topology& topology);
  // The value is false if the expected incarnation is wrong.
  Decision<bool> AddRegistration(const proto::RegisterRequest& request);
  // The value is false if the coordinator is removed already.
  Decision<bool> AddCoordinatorRemoval(const proto::RemoveCoordinatorRequest& request);
  Decision<proto::CommitOutcome> AddCommit(const proto::CommitRequest& request);
  // The value has the parts that were live. Defined in accepted_loss.cpp.
  Decision<std::vector<PartId>> AddAcceptedLoss(const proto::AcceptLossRequest& request);
  // The value is the number of parts that were pending. Defined in pending_parts.cpp.
  Decision<size_t> AddResolvedParts(const proto::ResolvePartsRequest& request);
  // The value is the id of command.operation(), or 0. A new operation whose request_id is known has
  // no effect, and yields the known id. Fails as PlanTopologyChange and OperationTable::PlanChange
  // do. A record takes one such command. If that changes the topology, the record has no
  // registration and no commit to a changed shard, so each rule sees the state that it applies to.
  Decision<uint64_t> AddTopologyCommand(const proto::TopologyCommand& command);
  // Adds the next step towards kMinServedClusterVersion: it cancels a running operation, or else
  // ends the registered incarnations, or else raises the version. An older release can continue the
  // log before the last step. Returns false to wait for the next record. Defined in
  // upgrade_rules.cpp.
  bool AddOfflineFinalizeStep();
  // The value is false if the topology has the change already. Otherwise it takes the place of a
  // topology command.
  Decision<bool> AddUsedOffsets(const proto::UsedOffsetsChange& change);
  // Raises shards to cutoff_us, but not above the topology's cutoff. It stops when the record has
  // enough entries to scan, and skips the shards that the record already changes.
  void AddExpiries(int64_t cutoff_us);
  // Checks what the sender has seen, and records the replicas that have restored their quarantine.
  void AddSync(const proto::SyncRequest& request);

  // If not OK, the record has no effects, and freezes the log.
  const Status& GetHistoryMismatch() const { return history_mismatch_; }

  // False if there is no cluster that the record could belong to.
  bool CanFinish() const { return state_.IsInitialized() || record_->has_initial_topology(); }
  // The builder owns the result.
  proto::LogRecord& FinishRecord(uint64_t history_id, uint64_t nonce,
                                 const std::string& appender_address);
  // Whether the finished record has no effects other than inserts and merges.
  bool CanPrecedeChainedRecord() const;

 private:
  // Checks cursor against the state's history, and remembers the first mismatch.
  Status CheckCursor(const proto::ShardCursor& cursor, NodeId sender_id);
  Status CheckLastChange(std::string_view subject, LogIndex seen_index, LogIndex last_index,
                         NodeId sender_id);
  void AddHistoryMismatch(const Status& mismatch, NodeId sender_id);
  void AddTombstone(const proto::Process& process);
  // Adds the final edits of the predecessors.
  void AddCutover(const proto::TopologyEffect& effect);
  bool ReserveBytes(size_t byte_count);
  bool IsCurrent(NodeId node_id, LogIndex incarnation) const;
  size_t CountHolders(const proto::CommitRequest& request, const proto::Shard& shard) const;
  Decision<proto::CommitOutcome> DecideCommit(const proto::CommitRequest& request,
                                              const proto::Shard& shard, const Commit& commit);
  bool OverlapsPendingEdit(ShardId shard_id, const Commit& commit) const;
  // The head after the predecessors and this record's commits so far.
  // Whether the commit's AttachCondition fails.
  bool HasAttachConflict(const proto::CommitRequest& request, const Manifest& manifest,
                         const Commit& commit) const;
  // Replaces the head, so that the parts in flight lose and are checked against the attached ones.
  void SetAttachHead(const proto::CommitRequest& request, const Manifest& manifest);
  PartId FindHead(ShardId shard_id, const Manifest& manifest) const;
  proto::ShardEdit& GetEdit(ShardId shard_id, LogIndex previous_version);
  void AddEffects(ShardId shard_id, const Manifest& manifest, const Commit& commit);

  const ClusterState& state_;
  std::vector<const RecordBuilder*> chain_;  // The predecessors, then this.
  const uint64_t previous_checksum_;
  const LogIndex index_;
  ArenaMessage<proto::LogRecord> record_;
  absl::btree_map<ShardId, proto::ShardEdit*> edits_;  // On the arena of record_.
  absl::flat_hash_set<PartId> edited_part_ids_;
  absl::flat_hash_set<NodeId> registered_ids_;
  absl::flat_hash_set<std::string> registered_names_;
  std::vector<ShardId> changed_shard_ids_;  // By the topology command.
  NodeId joined_process_count_ = 0;
  uint64_t entry_digest_change_ = 0;
  size_t effects_size_ = 0;
  size_t commit_effects_size_ = 0;  // Part of effects_size_.
  Status history_mismatch_;
};

}  // namespace waybill
