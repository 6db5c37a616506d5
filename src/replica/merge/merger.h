#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "replica/merge/merge_failures.h"
#include "replica/merge/merge_planner.h"
#include "replica/transfer/reconciler.h"

namespace waybill {

// Runs the shard's merges while this replica is the preferred one, and adopts those of its peers.
// The preference only avoids wasted work: a merge commits only if its inputs are still live. So do
// the announcements of running merges, without which each change of the preference repeats them.
class Merger {
 public:
  Merger(NodeContext& context, ShardState& state, CoordinatorSession& session, PeerGroup& peers,
         PartFetcher& fetcher, Reconciler& reconciler);

  void Start();

  // Succeeds if this replica has synced the outputs and has checked their rows.
  Task<Status> AdoptMerge(proto::AdoptMergeRequest request);

  // Rewrites each live part with a row that a kReorder row lowers, for the readers of stored order
  // versions. Resolves to false if it has rewritten only some of them in its time limit.
  Task<StatusOr<bool>> ApplyReorders();

  // Checks the live parts for rows that the erasures up to erasure_version cover, and rewrites
  // those with any if this replica is the merger. Resolves to the number of parts that may still
  // have one.
  Task<StatusOr<size_t>> PurgeErasedRows(uint64_t erasure_version);

  uint64_t ComputeBacklogBytes() {
    return planner_.ComputeBacklogBytes(state_.GetIndex(), context_.GetTime());
  }

 private:
  struct Merge {
    std::vector<ManifestEntry> inputs;
    std::vector<PartInfo> outputs;            // Empty if no row of the inputs is visible.
    int64_t cutoff_us = kNoCutoff;            // The outputs omit the rows below it.
    std::optional<uint64_t> erasure_version;  // As in proto::AdoptMergeRequest.
    RowSummary erased_rows;  // With the duplicates. Known only to the replica that merges.

    bool HasOnlyInsertParts() const;
    // Those of erasures, which may be null, that the merge applies to input.
    PartErasures SelectErasures(const std::shared_ptr<const ErasureSet>& erasures,
                                const ManifestEntry& input) const;
    // For the entries of the outputs.
    uint64_t GetOutputErasureVersion() const;
  };

  // A merge that this replica runs.
  struct RunningMerge {
    MergeClass merge_class;
    bool is_stalled = false;
    // Of the rows that the worker has read. The job may outlive this object.
    std::shared_ptr<std::atomic<uint64_t>> row_count = std::make_shared<std::atomic<uint64_t>>(0);
  };

  // What this process has found out about the erased rows of a live part.
  struct PurgeState {
    uint64_t clean_version = 0;  // As ManifestEntry::erasure_version.
    bool is_dirty = false;
  };

  // A merge must run to its end, even if the request for it is cancelled.
  template <typename Result>
  Task<Result> RunToCompletion(Task<Result> task) {
    Future<Result> result;
    tasks_.Spawn([](Task<Result> inner_task, Future<Result> future) -> Task<> {
      future.SetValue(co_await std::move(inner_task));
    }(std::move(task), result));
    co_return co_await result.TakeValue();
  }

  // A lower rank is preferred, for merging and for checking rows.
  std::pair<proto::Health, bool> GetRank(NodeId node_id, NodeId writer) const;
  bool ShouldMerge(MergeClass merge_class, const std::set<PartId>& excluded_parts);
  // Whether a peer has announced a merge whose end this replica should wait for.
  bool IsPeerMerging(MergeClass merge_class) const;
  void AnnounceMerges();
  Lane SelectLane(const Merge& merge);
  PartIndex::PartList PlanMerge(MergeClass merge_class, std::set<PartId> excluded_parts);
  Task<> RunMerges(MergeClass merge_class);
  // A retryable error says nothing about the inputs.
  Task<Status> RunMerge(MergeClass merge_class, PartIndex::PartList inputs);
  // Sets the outputs of merge, and its erased_rows.
  Task<Status> WriteOutputs(const RunningMerge& running, std::vector<VisiblePart> inputs,
                            Merge& merge);
  // Returns only when the outcome is known.
  Task<Status> CommitMerge(const Merge& merge, Duration write_time);
  // Returns whether poll has a quorum. Gives up early if next_checker, which may be null, becomes
  // the healthier one.
  Task<bool> WaitForChecker(HolderPoll& poll, const Peer& checker, const Peer* next_checker,
                            Duration timeout);
  // These run beside the local steps of this replica's merge, and of a peer's.
  Task<> MonitorProgress(RunningMerge& running);
  Task<> MonitorAdoption(Duration timeout);
  // Writes stop unless insert parts are merged, so this leaves that work to the peers.
  void ReportInsertMergeStall();
  bool HoldsMostInputBytes(const Merge& merge) const;
  Task<Status> FetchOutputs(const Merge& merge);
  // Returns whether one of the local copies that CheckOutputRows reads was damaged.
  Task<bool> QuarantineDamagedCopies(const Merge& merge);
  Task<Status> CheckOutputsStored(std::vector<PartInfo> outputs);
  Task<Status> CheckOutputRows(const Merge& merge);
  Task<StatusOr<bool>> RewriteReorderedParts();
  // Resolves to whether erasures reorder a row of the part. If so, it has tried to rewrite it.
  Task<StatusOr<bool>> ReorderPart(PartId id, std::shared_ptr<const ErasureSet> erasures);
  // Merges the part by itself, unless another merge takes it first.
  Task<Status> RewritePart(PartId id);
  // Null if the part is not live. Fails if it is missing.
  StatusOr<const LivePart*> FindStoredPart(PartId id) const;
  // Lowers cutoff_us, and that of each part's erasures, until no erasure of parts expires that has
  // committed within kErasureExpiryDelayUs. Backups, mirrors and feed consumers need that time.
  Task<Status> KeepRecentErasures(std::span<VisiblePart> parts, int64_t& cutoff_us);
  // Merges each pair of parts that has a common row. It ends after one complete pass.
  Task<> RemoveDuplicates();
  Task<Status> MergeIfRowsAreCommon(PartId left_id, PartId right_id);
  Task<> RunPacedPurges();
  Task<StatusOr<size_t>> PurgeParts(uint64_t erasure_version, bool is_paced);
  Task<Status> PurgePart(PartId id, uint64_t erasure_version, bool is_paced);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  PartFetcher& fetcher_;
  Reconciler& reconciler_;

  MergePlanner planner_;
  MergeFailures failures_;
  std::set<PartId> busy_parts_;
  std::list<RunningMerge> running_merges_;
  std::map<PartId, PurgeState> purge_states_;
  PartId oldest_insert_part_;
  TimePoint oldest_insert_change_time_;
  TaskScope tasks_;
};

}  // namespace waybill
