#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "proto/coordinator.pb.h"
#include "runtime/signal.h"

namespace waybill {

// Resolves to the replica if it is a holder.
using HolderVote = Task<std::optional<proto::Holder>>;

// Collects concurrent votes. The votes run in scope, so that a slow one outlives the poll.
class HolderPoll {
 public:
  using HolderPredicate = std::function<bool(std::span<const proto::Holder>)>;

  HolderPoll(Clock& clock, TaskScope& scope) : clock_(clock), scope_(scope) {}

  void AddVote(HolderVote vote);

  // Returns false if all votes end, or deadline passes, without a write quorum.
  // Holders for which needs_more is true are no quorum.
  Task<bool> WaitForQuorum(TimePoint deadline, HolderPredicate needs_more = nullptr);
  Task<bool> WaitForAllVotes(TimePoint deadline);
  bool HasPendingVotes() const { return tally_->pending_count > 0; }

  void FillHolders(proto::CommitRequest& request) const;

 private:
  struct Tally {
    std::vector<proto::Holder> holders;
    size_t pending_count = 0;
    Signal changed;
  };

  static Task<> CountVote(std::shared_ptr<Tally> tally, HolderVote vote);

  Clock& clock_;
  TaskScope& scope_;
  std::shared_ptr<Tally> tally_ = std::make_shared<Tally>();
};

}  // namespace waybill
