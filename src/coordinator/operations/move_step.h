// The life cycle of one move: add, promote, mark as leaving, release, and the way back.
#pragma once

#include <optional>
#include <string>

#include "coordinator/operations/cluster_view.h"

namespace waybill {

enum class StepOutcome : uint8_t { kUnchanged, kStarted, kDone, kRolledBack };

// The next thing to do for a step. With neither a change nor an outcome, the step waits.
struct StepDecision {
  bool IsWaiting() const { return !change && outcome == StepOutcome::kUnchanged; }

  std::optional<proto::ShardChange> change;
  StepOutcome outcome = StepOutcome::kUnchanged;
  std::string activity;
};

proto::ShardChange MakeShardChange(proto::ShardChangeKind kind, const ShardView& shard,
                                   NodeId node_id);

// Whether the move, pending or in progress, can still end in a valid layout.
bool IsMoveFeasible(const ClusterView& view, const proto::OperationStep& step);

// Advances a move in progress. With should_roll_back it restores the previous replicas, unless the
// new ones are better by now.
StepDecision DecideMove(const ClusterView& view, const proto::OperationStep& step,
                        bool should_roll_back);

}  // namespace waybill
