#pragma once

#include <atomic>

#include "replica/transfer/reconciler.h"
#include "replica/write/row_batch.h"

namespace waybill {

// Removes from a batch the rows that the shard already holds. In both methods, checked_version is
// the version through which the batch has been checked, and advances on success.
class DuplicateChecker {
 public:
  DuplicateChecker(NodeContext& context, ShardState& state, CoordinatorSession& session,
                   PeerGroup& peers, Reconciler& reconciler);

  // Waits for the disk and for missing parts, so it runs outside the commit chain. If either wait
  // stalls, it marks the replica as degraded, so that another one becomes the writer. After an
  // error, a worker may still be changing batch. is_live is as in proto::WriteRequest.
  Task<Status> CheckBatch(std::shared_ptr<RowBatch> batch, LogIndex& checked_version,
                          bool is_live = false);

  // Checks against what has committed since. Returns false if that would have to wait.
  bool RecheckBatch(RowBatch& batch, LogIndex& checked_version);

  // The size of the batches in the backfill lane's queues, which have their own limits.
  size_t GetBackfillByteCount() const {
    return backfill_jobs_.waiting_byte_count + backfill_jobs_.running_byte_count +
           partly_late_jobs_.waiting_byte_count + partly_late_jobs_.running_byte_count;
  }

 private:
  struct Job {
    std::atomic<size_t> step_count = 0;
    Future<Status> result;
  };

  struct JobQueue {
    Lane lane;
    size_t job_count = 0;
    size_t running_byte_count = 0;
    size_t waiting_byte_count = 0;
    Signal jobs_changed;  // A job has finished or stalled.
  };

  Task<StatusOr<CandidateParts>> WaitForCandidates(const RowBatch& batch, LogIndex checked_version);
  void CheckCachedParts(RowBatch& batch, std::vector<VisiblePart>& parts) const;
  Task<Status> WaitForJobSlot(JobQueue& queue, size_t byte_count, size_t max_job_count,
                              TimePoint deadline);
  Task<> RunJob(JobQueue& queue, std::shared_ptr<Job> job, std::shared_ptr<RowBatch> batch,
                std::vector<VisiblePart> parts);
  Task<> MonitorJob(JobQueue& queue, Job& job);
  // Fails if a peer should be the writer.
  Status CheckWriterRole();

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  Reconciler& reconciler_;
  // Checks of a few late events, and checks that may read the disk for much of their batch.
  JobQueue live_jobs_{Lane::kDuplicateCheck};
  JobQueue backfill_jobs_{Lane::kRead};
  // Live batches that are as costly as a backfill. They neither wait for one nor delay live_jobs_.
  JobQueue partly_late_jobs_{Lane::kRead};
  TaskScope tasks_;
};

}  // namespace waybill
