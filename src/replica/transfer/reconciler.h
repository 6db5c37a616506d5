#pragma once

#include <set>

#include "replica/transfer/fetch_plan.h"
#include "replica/transfer/part_fetcher.h"
#include "replica/transfer/scrubber.h"

namespace waybill {

// Carries out PlanReconciliation whenever the shard's state changes. Catch-up and repair are this
// one loop, and so is seeding. Each plan replaces the last, so nothing can get stuck in a queue.
class Reconciler {
 public:
  Reconciler(NodeContext& context, ShardState& state, PeerGroup& peers, PartFetcher& fetcher);

  void Start();

  Scrubber& GetScrubber() { return scrubber_; }
  // If error may be damage, checks the local copy, and replaces it if the damage is confirmed.
  void ReportReadError(PartId id, const Status& error) { scrubber_.ReportReadError(id, error); }

 private:
  Task<> RunReconciliation();
  FetchPlan Reconcile();
  // Deletes those of ids whose retirement is durable, and starts to make that of the others so.
  void DeleteRetiredParts(const std::vector<PartId>& ids);
  Task<> SyncRetirements(std::set<PartId> ids);
  void CheckForOverdueParts();
  // Fetches the plan's parts until the next plan is due.
  Task<> FollowBulkPlan(FetchPlan plan);
  // Returns null unless the part is live and missing, and not busy.
  const LivePart* FindFetchablePart(PartId id) const;
  void StartLiveFetch(PartId id);
  // Returns false if the part must wait for another transfer to end.
  bool StartBulkFetch(PartId id);
  // Adds weight to load for the duration of the transfer.
  Task<> FetchPart(ManifestEntry entry, TransferClass transfer_class, uint64_t& load,
                   uint64_t weight);

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  PartFetcher& fetcher_;
  Scrubber scrubber_;

  std::set<PartId> deletable_parts_;
  bool is_syncing_journal_ = false;
  // Parts that are in transit, or are waiting before another attempt.
  std::set<PartId> busy_parts_;
  // Counted apart, so that a small part that a write waits for never queues behind large ones.
  uint64_t small_transfer_count_ = 0;
  uint64_t large_transfer_count_ = 0;
  uint64_t bulk_transfer_weight_ = 0;

  TaskScope tasks_;
};

}  // namespace waybill
