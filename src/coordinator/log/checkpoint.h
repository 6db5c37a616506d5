// Fuzzy checkpoints of a ClusterState. See docs/formats/log.md.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/log/coordination_log.h"
#include "manifest/cluster_state.h"
#include "runtime/worker_pool.h"

namespace waybill {

// The append of record alone.
LogAppend MakePlainAppend(const proto::LogRecord& record);

// Spreads checkpoint rounds and trimming over the appends of one coordinator.
//
// A round stays valid when other coordinators append in the middle of it: they too write only
// current pages, so a stored page never moves back to an older version. From cluster version 3 the
// records state its progress, and the next appender continues it.
class CheckpointWriter {
 public:
  explicit CheckpointWriter(uint64_t interval_records) : interval_records_(interval_records) {}

  // Returns the append of record on top of state, with the next pages and the next trim step.
  // Only one such append may be in flight. Other records may lie between state and record.
  LogAppend MakeAppend(const ClusterState& state, proto::LogRecord& record);
  // Reports that the last append from MakeAppend has succeeded. Otherwise its pages are repeated.
  void ConfirmAppend();

 private:
  void UpdateRound(const ClusterState& state);
  void AddPages(const ClusterState& state, proto::LogRecord& record, LogAppend& append);
  void AddProgress(proto::LogRecord& record) const;

  uint64_t interval_records_;
  proto::CheckpointMark round_;  // Its index is 0 between rounds.
  std::vector<PageId> round_pages_;
  size_t written_page_count_ = 0;
  size_t unconfirmed_page_count_ = 0;
};

// Returns the state from which to apply the records up to checkpoint.head. That is the empty state
// if no round has been completed. Fails with kDataLoss or kUnimplemented.
// loader may hold shards whose pages were removed from checkpoint.
StatusOr<ClusterState> LoadCheckpoint(const Checkpoint& checkpoint, ClusterStateLoader loader);
// The same, with the shards loaded in parallel.
Task<StatusOr<ClusterState>> LoadCheckpointOnWorkers(WorkerPool& workers, Checkpoint checkpoint,
                                                     size_t retained_edits_per_shard);

}  // namespace waybill
