#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "manifest/log_record.h"
#include "manifest/operation_table.h"
#include "manifest/shard_metadata.h"
#include "manifest/topology.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// A replica of release 3 would serve an unconfirmed shard, and quarantine its undecided parts.
inline constexpr Feature kUndecidedPartsFeature{"reinserting undecided parts", 4};

// The result of applying the coordinators' log up to one record. Performs no I/O.
class ClusterState {
 public:
  static constexpr uint32_t kProcessesPerPage = 128;
  static constexpr uint32_t kHistoryRunsPerPage = 1024;
  // The PageId::number that deletes all pages of a replaced shard.
  static constexpr uint32_t kAllPagesNumber = ShardMetadata::kHashedPageCount + 1;

  // The state of an empty log, whose first record will have first_index.
  explicit ClusterState(size_t retained_edits_per_shard = 0, LogIndex first_index = kFirstLogIndex)
      : retained_edits_per_shard_(retained_edits_per_shard), first_index_(first_index) {}

  // Decodes and applies the next record. Fails with kFailedPrecondition, changing nothing, if the
  // record does not follow the last one. After any other error the state must not be used.
  Status ApplyRecord(std::string_view bytes);
  // The same for a decoded record; checksum is the ComputeChecksum of its bytes.
  Status ApplyRecord(const proto::LogRecord& record, uint64_t checksum);

  bool IsInitialized() const { return topology_ != nullptr; }
  // True from ClusterStateLoader until the records up to the checkpoint's head have been applied.
  // Meanwhile the topology and the manifests mix versions.
  bool IsRestoring() const { return index_ < restore_index_; }

  // These describe the last record, and are zero or empty before the first.
  LogIndex GetIndex() const { return index_; }
  uint64_t GetRecordChecksum() const { return record_checksum_; }
  uint64_t GetHistoryId() const { return history_.empty() ? 0 : history_.back().history_id; }
  const std::string& GetAppenderAddress() const { return appender_address_; }
  LogIndex GetFirstRetainedIndex() const { return first_retained_index_; }
  uint64_t GetEntryDigest() const { return entry_digest_; }
  const std::string& GetFreezeReason() const { return freeze_reason_; }
  const std::vector<ShardId>& GetUnconfirmedShardIds() const { return unconfirmed_shard_ids_; }
  // Whether the manifest may lack acknowledged rows that its replicas have yet to insert again.
  bool MayLackUndecidedParts(ShardId shard_id) const;
  proto::LogPosition GetPosition() const { return GetPositionAt(index_); }
  // index is that of an applied record.
  proto::LogPosition GetPositionAt(LogIndex index) const;

  LogIndex GetNextIndex() const { return index_ == 0 ? first_index_ : index_ + 1; }
  size_t GetHistoryRunCount() const { return history_.size(); }
  // The first position of each of the last max_count runs, ascending.
  std::vector<proto::LogPosition> ListLastRuns(size_t max_count) const;

  // Null until the cluster is initialized.
  const SharedTopology& GetTopology() const { return topology_; }
  // Whether MakeTopologyDelta can describe the changes after that version of the topology.
  bool HasTopologyDeltaAfter(LogIndex version) const { return version >= topology_base_version_; }
  // Whether that version of the topology differs from the current one at most in its used offsets.
  bool IsTopologyUnchangedSince(LogIndex version) const {
    return version >= min_equivalent_version_ && version <= topology_->GetVersion();
  }
  // Null unless the shard is in the topology.
  const ShardMetadata* FindShard(ShardId id) const;
  // Whether a split or a shard merge has removed the shard.
  bool IsReplaced(ShardId id) const;
  // The entries of replaced shards that are still in memory for the checkpoint.
  size_t CountReplacedEntries() const;
  // The lowest of the shards' cutoffs.
  int64_t FindLowestCutoff() const;

  // The unfinished operations and the most recently finished ones, by id.
  const std::map<uint64_t, proto::Operation>& GetOperations() const {
    return operations_.GetOperations();
  }
  const OperationTable& GetOperationTable() const { return operations_; }

  // Each fails with kFailedPrecondition unless this log contains what the caller has seen. That
  // proves a fork or a regression only if this state is current. A zero position is always valid.
  Status CheckPosition(const proto::LogPosition& position) const;
  Status CheckCursor(const proto::ShardCursor& cursor) const;

  // Brings cursor, which has passed CheckCursor, up to the last record. A replaced shard is
  // brought up to its cutover by edits, and gets version 0 if they are not retained. update is
  // only for sending; see ShardMetadata::FillUpdate.
  Status FillUpdate(const proto::ShardCursor& cursor, proto::ManifestUpdate* update) const;
  // The number of edits or snapshot entries that FillUpdate would produce.
  size_t GetUpdateSize(const proto::ShardCursor& cursor) const;

  // The last completed round; all zero before the first.
  const proto::CheckpointMark& GetCheckpoint() const { return checkpoint_; }
  // The last one in a record. Its round may have ended since.
  const proto::CheckpointProgress& GetCheckpointProgress() const { return checkpoint_progress_; }
  // The pages that have changed after GetCheckpoint().index().
  std::vector<PageId> ListChangedPages() const;
  // id is the root, whose contents the caller sets, or comes from ListChangedPages.
  void FillPage(PageId id, proto::StatePage& page) const;

 private:
  friend class ClusterStateLoader;

  struct HistoryRun {
    LogIndex first_index;
    uint64_t history_id;
  };

  // A round that began before the cutover still writes its pages, since a replay from that round
  // needs them. They are deleted once a later round has completed.
  struct ReplacedShard {
    ShardId id;
    ShardMetadata metadata;
    bool has_pages = true;
  };

  Status CheckSuccession(const proto::LogRecord& record) const;
  Status SetTopology(proto::Topology message);
  Status ApplyTopologyEffects(const proto::LogRecord& record);
  Status ApplyShardEffect(const proto::ShardEffect& effect, bool is_replay);
  Status ApplyCutover(const proto::TopologyEffect& effect);
  void MarkObsoleteShards();
  void ReleaseObsoleteShard();
  Status FinishRestore();
  const ReplacedShard* FindReplacedShard(ShardId id) const;
  // Null if no update can be made for cursor.
  const ShardMetadata* FindUpdateSource(const proto::ShardCursor& cursor) const;
  void FillShardPage(PageId id, proto::ManifestSnapshot* page) const;
  void MarkShardForDeletion(ShardId id) { MarkPage({proto::PAGE_KIND_SHARD, id, kAllPagesNumber}); }
  void MarkPage(PageId id) { page_change_indexes_[id] = index_; }

  size_t retained_edits_per_shard_;
  LogIndex first_index_;
  LogIndex index_ = 0;
  uint64_t record_checksum_ = 0;
  std::string appender_address_;
  std::string freeze_reason_;
  std::vector<ShardId> unconfirmed_shard_ids_;
  LogIndex first_retained_index_ = 0;
  uint64_t entry_digest_ = 0;
  LogIndex restore_index_ = 0;
  // The last records that the loaded pages reflect.
  LogIndex topology_page_index_ = 0;
  LogIndex operations_page_index_ = 0;
  LogIndex topology_base_version_ = 0;   // No later record has a change that a delta would omit.
  LogIndex min_equivalent_version_ = 0;  // Later topologies changed only the used offsets.
  SharedTopology topology_;              // Its processes are in ascending order of id.
  absl::node_hash_map<ShardId, ShardMetadata> shards_;
  std::deque<ReplacedShard> replaced_shards_;  // In the order of their cutovers.
  size_t released_shard_count_ = 0;            // The first ones, which keep only their last edits.
  OperationTable operations_;
  std::vector<HistoryRun> history_;
  proto::CheckpointMark checkpoint_;
  proto::CheckpointProgress checkpoint_progress_;
  absl::flat_hash_map<PageId, LogIndex> page_change_indexes_;
};

// Assembles a ClusterState from the pages of a checkpoint, given in any order.
class ClusterStateLoader {
 public:
  explicit ClusterStateLoader(size_t retained_edits_per_shard) : state_(retained_edits_per_shard) {}

  // Fastest if the pages of each shard are consecutive.
  Status AddPage(const proto::StatePage& page);
  // Completes the work that AddPage has deferred. The methods below do so too.
  void FlushEntries();
  // other has all pages of some shards, and no other page.
  Status AddShards(ClusterStateLoader other);
  // For a log that has no checkpoint.
  ClusterState MakeEmptyState(LogIndex first_index) const {
    return ClusterState(state_.retained_edits_per_shard_, first_index);
  }
  // head_index was the log's head when the pages were read. The result IsRestoring.
  StatusOr<ClusterState> FinishLoading(LogIndex head_index) &&;

 private:
  Status CheckClusterId(ClusterId cluster_id);

  ClusterState state_;
  ClusterId cluster_id_ = 0;
  // Entries that are not yet in their manifest, which takes them fastest in order of id.
  ShardId pending_shard_id_ = 0;
  std::vector<ManifestEntry> pending_entries_;
  proto::Topology topology_;
  std::map<NodeId, proto::Process> processes_;
  std::vector<proto::KeyBucket> key_buckets_;
  std::map<LogIndex, uint64_t> history_ids_;
};

}  // namespace waybill
