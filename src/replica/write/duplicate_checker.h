#pragma once

#include <array>

#include "replica/transfer/reconciler.h"
#include "replica/write/combined_search.h"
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
  using Matches = std::vector<CombinedSearch::Matches>;

  // The part of a CheckBatch call that needs a worker.
  struct Check {
    std::shared_ptr<RowBatch> batch;
    std::vector<VisiblePart> parts;
    TimePoint deadline;
    AdmissionQueue::Ticket ticket;
    Future<Status> result;
  };

  // Costly checks of one kind. Those that arrive during a job form the next one.
  struct CheckGroup {
    Lane lane;
    size_t cost;  // Of a check, in queue_.
    bool has_job = false;
    std::vector<Check> waiting_checks;
  };

  Task<StatusOr<CandidateParts>> WaitForCandidates(RowBatch& batch, LogIndex checked_version);
  void CheckCachedParts(RowBatch& batch, std::vector<VisiblePart>& parts) const;
  Task<> RunGroupJobs(CheckGroup& group);
  // Returns when checks have their results, which may be before the workers have ended.
  Task<> RunJob(Lane lane, std::vector<Check> checks);
  // Fails if search has stalled, and a peer has become the writer.
  Task<Status> WaitForWorker(const CombinedSearch& search, Future<Matches> worker);
  // Fails if a peer should be the writer.
  Status CheckWriterRole();

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  Reconciler& reconciler_;
  AdmissionQueue queue_;
  std::array<CheckGroup, 2> groups_;  // By is_live.
  TimeBucketLoader bucket_loader_{context_, state_};
  TaskScope tasks_;
};

}  // namespace waybill
