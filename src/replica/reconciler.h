#pragma once

#include <map>
#include <set>

#include "replica/part_fetcher.h"

namespace waybill {

// Carries out PlanReconciliation whenever the shard's state changes. Catch-up and repair are this
// one loop; it keeps no queue, so nothing can get stuck in one.
class Reconciler {
 public:
  Reconciler(NodeContext& context, ShardState& state, PartFetcher& fetcher);

  void Start();

  // If error is corruption, checks the local copy, and replaces it if the damage is confirmed.
  void ReportReadError(PartId id, const Status& error);

 private:
  Task<> RunReconciliation();
  void StartFetches(const std::vector<const LivePart*>& missing_parts);
  Task<> FetchPart(PartInfo info, size_t& transfer_count);
  Task<> VerifyPart(PartId id);

  NodeContext& context_;
  ShardState& state_;
  PartFetcher& fetcher_;

  // Parts that are in transit, or are waiting before another attempt.
  std::set<PartId> busy_parts_;
  // Counted apart, so that a small part that a write waits for never queues behind large ones.
  size_t small_transfer_count_ = 0;
  size_t large_transfer_count_ = 0;
  std::set<PartId> suspect_parts_;

  TaskScope tasks_;
};

}  // namespace waybill
