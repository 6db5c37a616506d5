#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "replica/peers/peer_group.h"
#include "replica/write/commit_trace.h"
#include "replica/write/row_batch.h"
#include "replica/write/write_receipts.h"
#include "runtime/latency_estimate.h"

namespace waybill {

// A writer's insert parts in flight. Each names the one before as its expected head, so they commit
// in order, and if one loses, so do all later ones. See journal/commit-pipeline.md.
class CommitChain {
 public:
  struct Link {
    PartIdentity identity;
    // The order version of its first new row, and once part is set, the highest one of the shard.
    // 0 before cluster version 4, where the commit version is both.
    uint64_t order_version = 0;
    PartId expected_head;
    LogIndex head_version = 0;  // Of the manifest against which its rows were checked.
    std::shared_ptr<const Part> part;
    std::vector<WriteReceipts::Receipt> receipts;
    CommitRoute route;  // Only its first attempt takes a relay.
    proto::CommitCohort cohort;
    CommitTrace trace;
    bool is_sent = false;  // Its commit request is on its way, or has succeeded.
    bool is_committed = false;
    bool is_finished = false;
  };
  using LinkHandle = std::list<Link>::iterator;

  CommitChain(NodeContext& context, ShardState& state, CoordinatorSession& session,
              PeerGroup& peers)
      : context_(context), state_(state), session_(session), peers_(peers) {}

  bool IsEmpty() const { return links_.empty(); }
  // False while the chain is full, or has lost.
  bool CanAddLink() const;
  bool ContainsAnyRow(const RowBatch& batch) const;

  // The link's rows must be in neither the current manifest nor the chain. The caller sets its
  // part.
  LinkHandle AddLink();
  // Whether the link has neither committed nor lost.
  bool IsUndecided(std::list<Link>::const_iterator link) const;
  // One attempt to replicate and commit the link's part.
  Task<Status> TryCommit(LinkHandle link);
  // Returns whether the link is known to have committed.
  bool FinishLink(LinkHandle link);

  WriteReceipts& GetReceipts() { return receipts_; }

 private:
  uint64_t ChooseOrderVersion() const;
  Task<StatusOr<proto::CommitOutcome>> SendCommit(proto::CommitRequest request, CommitRoute route);
  bool MayOvertakePredecessor(LinkHandle link) const;
  Task<Status> StorePart(std::shared_ptr<const Part> part, LogIndex head_version);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  WriteReceipts receipts_{context_.runtime.clock, context_.topology, state_};
  std::list<Link> links_;
  LatencyEstimate commit_latency_;                // Of the calls to the coordinator, by any route.
  std::optional<bool> was_commit_slow_;           // For the next ReplicateRequest.
  TimePoint direct_end_time_ = TimePoint::min();  // Until then no commit takes a relay.
  Signal changed_;
  TaskScope votes_;
};

}  // namespace waybill
