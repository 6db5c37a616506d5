#pragma once

#include <set>

#include "replica/part_fetcher.h"
#include "replica/scrubber.h"

namespace waybill {

// Carries out PlanReconciliation whenever the shard's state changes. Catch-up and repair are this
// one loop; it keeps no queue, so nothing can get stuck in one.
class Reconciler {
 public:
  Reconciler(NodeContext& context, ShardState& state, PeerGroup& peers, PartFetcher& fetcher);

  void Start();

  Scrubber& GetScrubber() { return scrubber_; }
  // If error may be damage, checks the local copy, and replaces it if the damage is confirmed.
  void ReportReadError(PartId id, const Status& error) { scrubber_.ReportReadError(id, error); }

 private:
  Task<> RunReconciliation();
  void StartFetches(const std::vector<const LivePart*>& missing_parts);
  Task<> FetchPart(PartInfo info, size_t& transfer_count);

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  PartFetcher& fetcher_;
  Scrubber scrubber_;

  // Parts that are in transit, or are waiting before another attempt.
  std::set<PartId> busy_parts_;
  // Counted apart, so that a small part that a write waits for never queues behind large ones.
  size_t small_transfer_count_ = 0;
  size_t large_transfer_count_ = 0;

  TaskScope tasks_;
};

}  // namespace waybill
