#pragma once

#include <atomic>

#include "replica/reconciler.h"
#include "replica/row_batch.h"

namespace waybill {

// Removes from a batch the rows that the shard already holds. In both methods, checked_version is
// the version through which the batch has been checked, and advances on success.
class DuplicateChecker {
 public:
  DuplicateChecker(NodeContext& context, ShardState& state, PeerGroup& peers,
                   Reconciler& reconciler);

  // Waits for the disk and for missing parts, so it runs outside the commit chain. If either wait
  // stalls, it marks the replica as degraded, so that another one becomes the writer. After an
  // error, a worker may still be changing batch.
  Task<Status> CheckBatch(std::shared_ptr<RowBatch> batch, LogIndex& checked_version);

  // Checks against what has committed since. Returns false if that would have to wait.
  bool RecheckBatch(RowBatch& batch, LogIndex& checked_version);

 private:
  struct Job {
    std::atomic<size_t> checked_part_count = 0;
    Future<Status> result;
  };

  Task<StatusOr<std::vector<VisiblePart>>> WaitForCandidates(const RowBatch& batch,
                                                             LogIndex checked_version);
  void CheckCachedParts(RowBatch& batch, std::vector<VisiblePart>& parts) const;
  Task<Status> WaitForJobSlot(size_t max_job_count, TimePoint deadline);
  Task<> RunJob(std::shared_ptr<Job> job, std::shared_ptr<RowBatch> batch,
                std::vector<VisiblePart> parts);
  Task<> MonitorJob(Job& job);
  // Fails if a peer should be the writer.
  Status CheckWriterRole();

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  Reconciler& reconciler_;
  size_t job_count_ = 0;
  Signal jobs_changed_;  // A job has finished or stalled.
  TaskScope tasks_;
};

}  // namespace waybill
