#pragma once

#include "replica/reconciler.h"
#include "replica/row_batch.h"

namespace waybill {

// Removes from a batch the rows that the shard already holds. In both methods, checked_version is
// the version through which the batch has been checked, and advances on success.
class DuplicateChecker {
 public:
  DuplicateChecker(NodeContext& context, ShardState& state, Reconciler& reconciler);

  // Waits for the disk and for missing parts, so it runs outside the commit chain.
  Task<Status> CheckBatch(std::shared_ptr<RowBatch> batch, LogIndex& checked_version);

  // Checks against what has committed since. Returns false if that would have to wait.
  bool RecheckBatch(RowBatch& batch, LogIndex& checked_version);

 private:
  Task<Status> CheckOnWorker(std::shared_ptr<RowBatch> batch, std::vector<VisiblePart> parts);

  NodeContext& context_;
  ShardState& state_;
  Reconciler& reconciler_;
  size_t job_count_ = 0;
  Signal job_finished_;
};

}  // namespace waybill
