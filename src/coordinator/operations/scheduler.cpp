#include "coordinator/operations/scheduler.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>

#include "coordinator/backup/backup_status.h"
#include "coordinator/operations/abandoned_moves.h"
#include "coordinator/operations/move_step.h"
#include "coordinator/operations/operation_queries.h"
#include "coordinator/operations/rebalance_planner.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

constexpr size_t kMaxCommandCount = 4;
// An operation fails after this many new plans and rolled back moves.
constexpr uint32_t kMaxRetryCount = 32;

// Whether a rebalance has done all steps of a plan that kMaxRebalanceStepCount may have truncated.
// Such a plan can be shorter, because it omits the intermediate nodes of a replica.
bool NeedsAnotherPlan(const proto::Operation& operation) {
  return operation.spec().kind() == proto::OPERATION_KIND_REBALANCE &&
         size_t(operation.steps_size()) >= kMaxRebalanceStepCount / 4 &&
         std::ranges::all_of(operation.steps(), &proto::OperationStep::is_done);
}

void RecordSuccession(const Topology& topology, const proto::ShardChange& change,
                      proto::Operation& operation) {
  const bool is_split = change.kind() == proto::SHARD_CHANGE_KIND_SPLIT;
  auto& ids = *operation.mutable_created_shard_ids();
  ids.erase(std::remove(ids.begin(), ids.end(), change.shard_id()), ids.end());
  ids.Add(topology.GetMessage().last_shard_id() + 1);
  if (is_split) ids.Add(topology.GetMessage().last_shard_id() + 2);
}

class Scheduler {
 public:
  Scheduler(const ClusterView& view, int64_t wall_time_us)
      : view_(view),
        topology_(view.GetTopology()),
        wall_time_us_(wall_time_us),
        shard_usages_(view.shards.size()) {}

  OperationSchedule MakeSchedule() && {
    std::vector<const proto::Operation*> operations;
    for (const auto& [id, operation] : view_.operations) {
      if (HasFinished(operation)) continue;
      if (IsBackupOrRestore(operation.spec())) {
        SetActivity(operation, GetBackupProgress(view_, operation).activity());
      } else {
        operations.push_back(&operation);
      }
    }
    std::ranges::stable_partition(
        operations, [&](const proto::Operation* entry) { return IsUrgent(view_, entry->spec()); });
    for (const proto::Operation* operation : operations) AdvanceStartedSteps(*operation);
    for (const proto::Operation* operation : operations) {
      if (!ConcludeOperation(*operation)) StartPendingSteps(*operation);
    }
    return std::move(schedule_);
  }

 private:
  struct ShardUsage {
    uint64_t operation_id = 0;  // The first operation with an unfinished step on the shard.
    NodeSet busy_nodes;         // The sources and targets of the moves in progress.
    NodeSet departing_nodes;    // Those among them that will lose their replicas.
  };

  // Null if there are enough commands.
  proto::TopologyCommand* AddCommand(const proto::Operation& operation) {
    if (schedule_.commands.size() >= kMaxCommandCount) return nullptr;
    return &schedule_.commands.emplace_back(MakeCommand(topology_, operation));
  }

  void SetActivity(const proto::Operation& operation, const std::string& activity) {
    if (!activity.empty()) schedule_.activities.try_emplace(operation.id(), activity);
  }

  void ApplyDecision(const proto::Operation& operation, int step_index, StepDecision decision) {
    SetActivity(operation, decision.activity);
    proto::TopologyCommand* command = decision.IsWaiting() ? nullptr : AddCommand(operation);
    if (command == nullptr) return;
    proto::Operation& updated = *command->mutable_operation();
    proto::OperationStep& step = *updated.mutable_steps(step_index);
    if (decision.outcome == StepOutcome::kStarted) step.set_is_started(true);
    if (decision.outcome == StepOutcome::kDone) step.set_is_done(true);
    if (decision.outcome == StepOutcome::kRolledBack) {
      step.set_is_started(false);
      updated.set_retry_count(updated.retry_count() + 1);
      if (!decision.change) RecordAbandonedMove(view_, step, updated);
    }
    if (!decision.change) return;
    if (step.kind() != proto::STEP_KIND_MOVE) {
      RecordSuccession(topology_, *decision.change, updated);
    } else if (decision.change->kind() == proto::SHARD_CHANGE_KIND_PROMOTE) {
      const ShardView& shard = view_.GetShardOfHash(step.hash());
      step.set_byte_count(shard.FindReplica(step.target_node_id())->report->copied_byte_count());
    }
    *command->mutable_shard_change() = *std::move(decision.change);
  }

  void AdvanceStartedSteps(const proto::Operation& operation) {
    const proto::OperationSpec* successor = FindRebuildSuccessor(view_, operation);
    for (int index = 0; index < operation.steps_size(); ++index) {
      const proto::OperationStep& step = operation.steps(index);
      if (!IsInProgress(step)) continue;
      ShardUsage& usage = shard_usages_[topology_.GetShardIndex(step.hash())];
      usage.operation_id = operation.id();
      for (const NodeId id : {step.source_node_id(), step.target_node_id()}) {
        if (id != 0) usage.busy_nodes.push_back(id);
      }
      CountSeed(step);
      const bool is_revoked = IsStepRevoked(view_, operation, step, successor);
      usage.departing_nodes.push_back(is_revoked ? step.target_node_id() : step.source_node_id());
      const bool should_roll_back = is_revoked || !IsMoveFeasible(view_, step);
      ApplyDecision(operation, index, DecideMove(view_, step, should_roll_back));
    }
  }

  void CountSeed(const proto::OperationStep& step) {
    const ShardView& shard = view_.GetShardOfHash(step.hash());
    const ReplicaView* seed = shard.FindReplica(step.target_node_id());
    if (seed == nullptr || !seed->IsSeeding()) return;
    ++seed_count_;
    if (view_.nodes[seed->GetNodeId()].is_up &&
        !shard.ListNodes(&ReplicaView::CanSupplyParts).empty()) {
      seeding_node_ids_.insert(seed->GetNodeId());
    } else {
      stalled_node_ids_.insert(seed->GetNodeId());
    }
  }

  // A node that returns with few parts may take as long as the rebuild, so the faster one wins.
  bool IsObsoleteRebuild(const proto::Operation& operation) const {
    if (operation.spec().kind() != proto::OPERATION_KIND_REBUILD_NODE) return false;
    const NodeId id = view_.nodes.FindId(operation.spec().node_name());
    return FindRebuildSuccessor(view_, operation) != nullptr ||
           std::ranges::all_of(view_.ListShardsOfNode(id), [&](const ShardView* shard) {
             return view_.nodes[id].IsReliable() && shard->FindReplica(id)->IsCaughtUp() &&
                    shard->FindReplica(id)->report->missing_part_count() == 0;
           });
  }

  // Returns false if the operation should start further steps.
  bool ConcludeOperation(const proto::Operation& operation) {
    const bool has_started_steps = std::ranges::any_of(operation.steps(), IsInProgress);
    if (operation.state() == proto::OPERATION_STATE_CANCELLING) {
      if (!has_started_steps) {
        FinishOperation(operation, operation.error().empty() ? proto::OPERATION_STATE_CANCELLED
                                                             : proto::OPERATION_STATE_FAILED);
      }
      return true;
    }
    const bool has_pending_steps = std::ranges::any_of(operation.steps(), IsPending);
    if (NeedsAnotherPlan(operation) && operation.retry_count() <= kMaxRetryCount) {
      SetActivity(operation, "planning further steps");
      schedule_.outdated_operation_ids.push_back(operation.id());
    } else if (!has_started_steps && !has_pending_steps &&
               !HasReplicasToEvacuate(view_, operation.spec())) {
      FinishOperation(operation, proto::OPERATION_STATE_DONE);
    } else if (operation.retry_count() > kMaxRetryCount) {
      if (proto::TopologyCommand* command = AddCommand(operation)) {
        FailOperation(*command->mutable_operation(),
                      fmt::format("its steps became infeasible {} times, because of full disks, "
                                  "lost nodes or other operations",
                                  operation.retry_count()));
      }
    } else if (HasReplicasToEvacuate(view_, operation.spec()) && IsObsoleteRebuild(operation)) {
      if (proto::TopologyCommand* command = AddCommand(operation)) {
        command->mutable_operation()->set_state(proto::OPERATION_STATE_CANCELLING);
      }
    } else if (!has_started_steps && !has_pending_steps) {
      SetActivity(operation, "waiting for other operations that involve the node");
      schedule_.outdated_operation_ids.push_back(operation.id());
    } else {
      return false;
    }
    return true;
  }

  void FinishOperation(const proto::Operation& operation, proto::OperationState state) {
    proto::TopologyCommand* command = AddCommand(operation);
    if (command == nullptr) return;
    command->mutable_operation()->set_state(state);
    command->mutable_operation()->set_finish_time_us(wall_time_us_);
    const NodeId node_id = view_.nodes.FindId(operation.spec().node_name());
    if (state != proto::OPERATION_STATE_DONE && DrainsNode(operation.spec())) {
      command->set_undrained_node_id(node_id);
    }
  }

  void StartPendingSteps(const proto::Operation& operation) {
    const bool is_urgent = IsUrgent(view_, operation.spec());
    if (operation.spec().kind() == proto::OPERATION_KIND_REBUILD_NODE &&
        HasReplicasToEvacuate(view_, operation.spec()) &&
        (!is_urgent || !view_.rebuild_suspension_reason.empty())) {
      SetActivity(operation, is_urgent ? "suspended: " + view_.rebuild_suspension_reason
                                       : "waiting for the node, which is catching up");
      return;
    }
    bool is_outdated = false;
    for (int index = 0; index < operation.steps_size(); ++index) {
      const proto::OperationStep& step = operation.steps(index);
      if (!IsPending(step)) continue;
      if (!ClaimShards(operation, step, is_urgent)) {
        // The move that involves its target may be waiting for this step.
        is_outdated |= is_urgent && !IsMoveFeasible(view_, step);
        continue;
      }
      std::optional<StepDecision> decision = step.kind() == proto::STEP_KIND_MOVE
                                                 ? DecideMoveStart(operation, step, is_urgent)
                                                 : DecideCutover(operation, step);
      is_outdated |= !decision;
      if (decision) ApplyDecision(operation, index, *std::move(decision));
    }
    if (is_outdated) {
      SetActivity(operation, "planning its remaining steps again");
      schedule_.outdated_operation_ids.push_back(operation.id());
    }
  }

  // Returns whether it is the step's turn. Later steps on the same shards wait in either case.
  bool ClaimShards(const proto::Operation& operation, const proto::OperationStep& step,
                   bool is_urgent) {
    bool has_turn = true;
    const Range<size_t> indexes = GetShardIndexes(topology_, step);
    for (size_t index = indexes.first; index <= indexes.last; ++index) {
      ShardUsage& usage = shard_usages_[index];
      const bool must_wait = is_urgent ? ContainsNode(usage.busy_nodes, step.source_node_id()) ||
                                             ContainsNode(usage.busy_nodes, step.target_node_id())
                                       : usage.operation_id != 0;
      if (must_wait && !schedule_.activities.contains(operation.id())) {
        SetActivity(operation, fmt::format("waiting for operation {} on shard {}",
                                           usage.operation_id, view_.shards[index].GetId()));
      }
      has_turn &= !must_wait;
      if (usage.operation_id == 0) usage.operation_id = operation.id();
    }
    return has_turn;
  }

  // Formats only the first activity of an operation, which may have thousands of waiting steps.
  template <typename... Arguments>
  StepDecision MakeWait(const proto::Operation& operation, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) const {
    if (schedule_.activities.contains(operation.id())) return {};
    return {.activity = fmt::format(format, std::forward<Arguments>(arguments)...)};
  }

  // nullopt if the step is infeasible.
  std::optional<StepDecision> DecideMoveStart(const proto::Operation& operation,
                                              const proto::OperationStep& step, bool is_urgent) {
    if (!IsMoveFeasible(view_, step)) return std::nullopt;
    const ShardView& shard = view_.GetShardOfHash(step.hash());
    if (!shard.message->restoring_replica_ids().empty()) {
      return MakeWait(operation, "waiting for the recovery of shard {}", shard.GetId());
    }
    const NodeId target_id = step.target_node_id();
    if (target_id == 0) return StepDecision{.outcome = StepOutcome::kStarted};
    const NodeSet future_nodes = shard.ListNodes([&](const ReplicaView& replica) {
      return !ContainsNode(shard_usages_[&shard - view_.shards.data()].departing_nodes,
                           replica.GetNodeId());
    });
    if (!view_.nodes.KeepsRackSpread(future_nodes, step.source_node_id(), target_id,
                                     shard.ListAssignedNodes()))
      return std::nullopt;
    const std::string& name = view_.nodes.GetName(target_id);
    if (const NodeView& target = view_.nodes[target_id]; !target.is_up) {
      return MakeWait(operation, "waiting for a target: {} {}", name, target.DescribeOutage());
    }
    if (seeding_node_ids_.contains(target_id) ||
        (!is_urgent && stalled_node_ids_.contains(target_id))) {
      return MakeWait(operation, "waiting for another copy to {}", name);
    }
    // A copy that a down node has stalled must not hold back that node's rebuild.
    if ((is_urgent ? seeding_node_ids_.size() : seed_count_) >=
        view_.settings.max_concurrent_seeds) {
      return MakeWait(operation, "waiting for other copies: max_concurrent_seeds is {}",
                      view_.settings.max_concurrent_seeds);
    }
    // A copy would include the rows on the other side of the cut, and then the rewritten parts.
    if (operation.spec().kind() == proto::OPERATION_KIND_REBALANCE &&
        shard.totals.partly_visible_count > 0) {
      return MakeRewriteWait(operation, shard);
    }
    return StepDecision{MakeShardChange(proto::SHARD_CHANGE_KIND_ADD, shard, target_id),
                        StepOutcome::kStarted,
                        fmt::format("copying shard {} to {}", shard.GetId(), name)};
  }

  StepDecision MakeRewriteWait(const proto::Operation& operation, const ShardView& shard) const {
    return MakeWait(operation, "waiting for shard {} to rewrite {} parts that a split has divided",
                    shard.GetId(), shard.totals.partly_visible_count);
  }

  // For a split or a shard merge. nullopt if the step is infeasible.
  std::optional<StepDecision> DecideCutover(const proto::Operation& operation,
                                            const proto::OperationStep& step) const {
    const bool is_merge = step.kind() == proto::STEP_KIND_MERGE;
    const ShardView& lower = view_.GetShardOfHash(step.hash() - 1);
    const ShardView& upper = view_.GetShardOfHash(step.hash());
    if ((&lower != &upper) != is_merge ||
        !std::ranges::is_permutation(lower.replicas, upper.replicas, {}, &ReplicaView::GetNodeId,
                                     &ReplicaView::GetNodeId)) {
      return std::nullopt;
    }
    // A successor is ready only where all of its predecessors are.
    const NodeSet ready_nodes = lower.ListNodes([&](const ReplicaView& replica) {
      return replica.IsReady() && upper.FindReplica(replica.GetNodeId())->IsReady();
    });
    for (const ShardView* shard : {&lower, &upper}) {
      // The new plan of an earlier operation may have split a shard that this one names.
      const auto& named_ids = operation.spec().shard_ids();
      if (!named_ids.empty() && std::ranges::count(named_ids, shard->GetId()) == 0) {
        return std::nullopt;
      }
      if (!shard->message->restoring_replica_ids().empty() ||
          !std::ranges::all_of(shard->replicas, &ReplicaView::IsActive) ||
          !HasWriteQuorum(shard->ListNodes(&ReplicaView::IsReady).size())) {
        return MakeWait(operation, "waiting for shard {} to be writable", shard->GetId());
      }
      if (!HasWriteQuorum(ready_nodes.size())) {
        return MakeWait(operation, "waiting for two nodes on which shards {} and {} are both ready",
                        lower.GetId(), upper.GetId());
      }
      if (is_merge && shard->totals.partly_visible_count > 0) {
        return MakeRewriteWait(operation, *shard);
      }
    }
    proto::ShardChange change = MakeShardChange(
        is_merge ? proto::SHARD_CHANGE_KIND_MERGE : proto::SHARD_CHANGE_KIND_SPLIT, lower, 0);
    change.set_hash(step.hash());
    return StepDecision{
        std::move(change), StepOutcome::kDone,
        fmt::format("{} shard {}", is_merge ? "merging" : "splitting", lower.GetId())};
  }

  const ClusterView& view_;
  const Topology& topology_;
  const int64_t wall_time_us_;
  std::vector<ShardUsage> shard_usages_;
  size_t seed_count_ = 0;
  // The targets of the seeds that can make progress, and of those that a down node stalls.
  absl::flat_hash_set<NodeId> seeding_node_ids_;
  absl::flat_hash_set<NodeId> stalled_node_ids_;
  OperationSchedule schedule_;
};

auto GetStepKey(const proto::OperationStep& step) {
  return std::tuple(step.kind(), step.hash(), step.source_node_id(), step.target_node_id());
}

}  // namespace

OperationSchedule ScheduleOperations(const ClusterView& view, int64_t wall_time_us) {
  return Scheduler(view, wall_time_us).MakeSchedule();
}

void FailOperation(proto::Operation& operation, std::string_view error) {
  operation.set_state(proto::OPERATION_STATE_CANCELLING);
  operation.set_error(std::string(error));
}

std::optional<proto::TopologyCommand> MakeReplanCommand(const Topology& topology,
                                                        const proto::Operation& operation,
                                                        const StatusOr<StepList>& plan,
                                                        int64_t wall_time_us) {
  proto::TopologyCommand command = MakeCommand(topology, operation);
  proto::Operation& updated = *command.mutable_operation();
  if (!plan.ok()) {
    // The moves in progress are still useful, and may remove the obstacle.
    if (std::ranges::any_of(operation.steps(), IsInProgress)) return std::nullopt;
    FailOperation(updated, GetMessage(plan.status()));
    return command;
  }
  if (NeedsAnotherPlan(operation) && plan->empty()) {
    updated.set_state(proto::OPERATION_STATE_DONE);
    updated.set_finish_time_us(wall_time_us);
    return command;
  }
  StepList pending_steps;
  updated.clear_steps();
  for (const proto::OperationStep& step : operation.steps()) {
    (IsPending(step) ? pending_steps.emplace_back() : *updated.add_steps()) = step;
  }
  if (std::ranges::equal(pending_steps, *plan, {}, GetStepKey, GetStepKey)) return std::nullopt;
  if (auto& steps = *updated.mutable_steps();
      steps.size() + plan->size() > kMaxRebalanceStepCount) {
    steps.erase(std::remove_if(steps.begin(), steps.end(), std::not_fn(IsInProgress)), steps.end());
  }
  updated.mutable_steps()->Add(plan->begin(), plan->end());
  updated.set_retry_count(updated.retry_count() + 1);
  return command;
}

}  // namespace waybill
