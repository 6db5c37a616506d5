#pragma once

#include <atomic>

#include "replica/transfer/reconciler.h"
#include "replica/write/row_batch.h"
#include "replica/write/time_bucket_loader.h"
#include "runtime/admission_queue.h"

namespace waybill {

// Removes from a batch the rows that the shard already holds. In both methods, checked_version is
// the version through which the batch has been checked, and advances on success.
class DuplicateChecker {
 public:
  DuplicateChecker(NodeContext& context, ShardState& state, PeerGroup& peers,
                   Reconciler& reconciler);

  // Waits for the disk and for missing parts, so it runs outside the commit chain. If either wait
  // stalls, it marks the replica as degraded, so that another one becomes the writer. After an
  // error, a worker may still be changing batch. is_live is as in proto::WriteRequest.
  // No job is awaited after deadline.
  Task<Status> CheckBatch(std::shared_ptr<RowBatch> batch, LogIndex& checked_version,
                          bool is_live = false, TimePoint deadline = TimePoint::max());

  // Checks against what has committed since. Returns false if that would have to wait.
  bool RecheckBatch(RowBatch& batch, LogIndex& checked_version);

 private:
  struct Job {
    std::atomic<size_t> step_count = 0;
    Future<Status> result;
    AdmissionQueue::Ticket ticket;  // Only the event loop uses it.
  };

  Task<StatusOr<CandidateParts>> WaitForCandidates(RowBatch& batch, LogIndex checked_version);
  void CheckCachedParts(RowBatch& batch, std::vector<VisiblePart>& parts) const;
  Task<> RunJob(Lane lane, std::shared_ptr<Job> job, std::shared_ptr<RowBatch> batch,
                std::vector<VisiblePart> parts);
  Task<> MonitorJob(Job& job);
  // Fails if a peer should be the writer.
  Status CheckWriterRole();

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  Reconciler& reconciler_;
  AdmissionQueue queue_;
  TimeBucketLoader bucket_loader_{context_, state_};
  TaskScope tasks_;
};

}  // namespace waybill
