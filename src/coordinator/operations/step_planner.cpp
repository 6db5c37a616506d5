#include "coordinator/operations/step_planner.h"

#include <bit>
#include <cmath>
#include <optional>

#include "common/disk_reserve.h"
#include "coordinator/operations/operation_queries.h"
#include "coordinator/operations/rebalance_planner.h"
#include "manifest/placement.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

// Leaves room for the seeding replicas of moves.
constexpr size_t kMaxPlannedReplicaCount = 5;
// In a shard merge, copying a mean load costs as much as a node that deviates by 10% too much.
constexpr double kCopyCostFactor = 0.01;

template <typename... Arguments>
Status MakeRefusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

std::string DescribeShard(const LayoutShard& shard) {
  return shard.id != 0 ? fmt::format("shard {}", shard.id)
                       : fmt::format("the planned shard at hash {:016x}", shard.range.first);
}

// Explains Layout::CanMove.
Status CheckMove(const Layout& layout, const LayoutShard& shard, NodeId source, NodeId target) {
  if (layout.CanMove(shard, source, target)) return OkStatus();
  const NodeTable& nodes = layout.GetNodes();
  const NodeView& node = nodes[target];
  const std::string& name = nodes.GetName(target);
  if (node.is_drained) return MakeRefusal("node {:?} is drained; undrain it first", name);
  if (node.is_lost) return MakeRefusal("node {:?} {}", name, node.DescribeOutage());
  if (ContainsNode(shard.nodes, target)) {
    return MakeRefusal("node {:?} already has a replica of {}", name, DescribeShard(shard));
  }
  if (!nodes.KeepsRackSpread(shard.nodes, source, target, shard.assigned_nodes)) {
    return MakeRefusal("{} would have two replicas in one rack: node {:?} is in rack {:?}",
                       DescribeShard(shard), name, node.process->rack());
  }
  if (node.is_disk_full) return MakeRefusal("the disk of node {:?} is full", name);
  return MakeRefusal(
      "the disk of node {:?} would be full: {} bytes are available after the planned copies, but "
      "{} takes {} and the reserve {}",
      name, node.available_byte_count, DescribeShard(shard), shard.byte_count,
      ComputeReserveBytes(node.stored_byte_count + shard.byte_count));
}

Status CheckRemoval(const NodeTable& nodes, const LayoutShard& shard, const NodeSet& replica_nodes,
                    NodeId source) {
  if (replica_nodes.size() <= kReplicasPerShard) {
    return MakeRefusal("{} would have fewer than three replicas; add one first",
                       DescribeShard(shard));
  }
  if (!nodes.KeepsRackSpread(replica_nodes, source, 0)) {
    return MakeRefusal(
        "node {:?} has the only replica of {} in rack {:?}, and two others share a rack",
        nodes.GetName(source), DescribeShard(shard), nodes[source].process->rack());
  }
  return OkStatus();
}

StatusOr<StepList> PlanAddition(const Layout& layout, const LayoutShard& shard, NodeId target) {
  if (ContainsNode(shard.nodes, target)) return StepList();
  if (shard.nodes.size() >= kMaxPlannedReplicaCount) {
    return MakeRefusal("{} has {} replicas, which is the limit", DescribeShard(shard),
                       shard.nodes.size());
  }
  RETURN_IF_ERROR(CheckMove(layout, shard, 0, target));
  return StepList{MakeMoveStep(shard, 0, target)};
}

StatusOr<StepList> PlanRemoval(const Layout& layout, const LayoutShard& shard, NodeId source) {
  if (!ContainsNode(shard.nodes, source)) return StepList();
  RETURN_IF_ERROR(CheckRemoval(layout.GetNodes(), shard, shard.nodes, source));
  return StepList{MakeMoveStep(shard, source, 0)};
}

// The largest first, so that the small ones even out the result.
std::vector<const LayoutShard*> ListShardsByWeight(const Layout& layout, NodeId node_id) {
  std::vector<const LayoutShard*> shards;
  for (const auto& [first_hash, shard] : layout.GetShards()) {
    if (ContainsNode(shard.nodes, node_id)) shards.push_back(&shard);
  }
  std::ranges::stable_sort(shards, std::greater(), &LayoutShard::weight);
  return shards;
}

StatusOr<StepList> PlanReplacement(Layout& layout, NodeId source, NodeId target) {
  StepList steps;
  for (const LayoutShard* shard : ListShardsByWeight(layout, source)) {
    // A recovery or a blocked rollback leaves both replicas. That of target may be moving on.
    const bool is_target_evacuated =
        layout.GetNodes()[target].is_drained && ContainsNode(shard->assigned_nodes, target);
    const bool is_copied = (ContainsNode(shard->nodes, target) || is_target_evacuated) &&
                           CheckRemoval(layout.GetNodes(), *shard, shard->nodes, source).ok();
    if (!is_copied) RETURN_IF_ERROR(CheckMove(layout, *shard, source, target));
    layout.ApplyStep(steps.emplace_back(MakeMoveStep(*shard, source, is_copied ? 0 : target)));
  }
  return steps;
}

// The nodes of the shard that came from the same split as shard.
NodeSet ListSiblingNodes(const Layout& layout, const LayoutShard& shard) {
  for (const uint64_t hash : {shard.range.first - 1, shard.range.last + 1}) {
    const LayoutShard& neighbor = layout.GetShardOfHash(hash);
    if (shard.creation_version != 0 && neighbor.creation_version == shard.creation_version) {
      return neighbor.nodes;
    }
  }
  return {};
}

// Returns the least loaded node that can take over, or 0. A node with the shard's sibling wins a
// close decision, because the two can then be merged without a copy.
NodeId ChooseTarget(const Layout& layout, const LayoutShard& shard, NodeId source) {
  const NodeTable& nodes = layout.GetNodes();
  const NodeSet sibling_nodes = ListSiblingNodes(layout, shard);
  const double sibling_bonus = kEvenLoadTolerance * layout.ComputeMeanLoad();
  NodeId best_id = 0;
  std::tuple<bool, uint32_t, double, bool> best_cost;
  for (const NodeId id : nodes.GetIds()) {
    const std::tuple cost(
        !nodes[id].IsReliable() || nodes[id].may_be_unreachable, nodes[id].loss_count,
        layout.GetLoad(id) - (ContainsNode(sibling_nodes, id) ? sibling_bonus : 0),
        nodes[id].rack_index != nodes[source].rack_index);
    // An assigned node may be unable to give up its replica before source has been replaced.
    if ((best_id == 0 || cost < best_cost) && !ContainsNode(shard.assigned_nodes, id) &&
        layout.CanMove(shard, source, id)) {
      std::tie(best_id, best_cost) = std::tie(id, cost);
    }
  }
  return best_id;
}

StatusOr<proto::OperationStep> PlanEvacuationStep(const Layout& layout, const LayoutShard& shard,
                                                  NodeId source) {
  const NodeTable& nodes = layout.GetNodes();
  if (CheckRemoval(nodes, shard, shard.nodes, source).ok()) return MakeMoveStep(shard, source, 0);
  const NodeId target = ChooseTarget(layout, shard, source);
  // Without a target, a move that source blocks can still supply the third replica.
  if (target != 0 ||
      (!nodes[source].is_up && CheckRemoval(nodes, shard, shard.assigned_nodes, source).ok())) {
    return MakeMoveStep(shard, source, target);
  }
  return MakeRefusal(
      "{} would have fewer than three replicas on separate racks: no other node is up, not "
      "drained, in a rack without another replica of it, and has disk space for its {} bytes",
      DescribeShard(shard), shard.byte_count);
}

// With is_partial_allowed, it fails only if no replica can move.
StatusOr<StepList> PlanEvacuation(Layout& layout, NodeId source, bool is_partial_allowed) {
  StepList steps;
  Status refusal;
  for (const LayoutShard* shard : ListShardsByWeight(layout, source)) {
    const StatusOr<proto::OperationStep> step = PlanEvacuationStep(layout, *shard, source);
    refusal.Update(step.status());
    if (step.ok()) layout.ApplyStep(steps.emplace_back(*step));
  }
  if (steps.empty() || !is_partial_allowed) RETURN_IF_ERROR(refusal);
  return steps;
}

StatusOr<StepList> PlanSplit(const Layout& layout, const LayoutShard& shard) {
  if (layout.GetShards().size() >= kMaxShardCount) {
    return MakeRefusal("the cluster has {} shards, which is the limit", kMaxShardCount);
  }
  const HashRange range = shard.range;
  if (range.first == range.last) {
    return MakeRefusal("{} holds a single hash", DescribeShard(shard));
  }
  const uint64_t middle = range.first + (range.last - range.first) / 2 + 1;
  // The halves differ from their mean by 1/32 at most.
  const uint64_t margin = (range.last - range.first) / 64;
  return StepList{MakeBoundaryStep(proto::STEP_KIND_SPLIT,
                                   FindCoarsestBoundary({middle - margin, middle + margin}))};
}

// The cost of placing both shards on chosen_nodes, or nullopt if that is not allowed.
std::optional<double> ComputeColocationCost(const Layout& layout,
                                            std::array<const LayoutShard*, 2> shards,
                                            const NodeSet& candidates, const NodeSet& chosen_nodes,
                                            const std::vector<double>& target_loads) {
  const NodeTable& nodes = layout.GetNodes();
  if (nodes.GetRackSpread(chosen_nodes) < nodes.GetRackSpread(candidates)) return std::nullopt;
  const double mean_load = layout.ComputeMeanLoad();
  double cost = 0;
  for (const NodeId id : candidates) {
    const bool is_chosen = ContainsNode(chosen_nodes, id);
    double load = layout.GetLoad(id);
    for (const LayoutShard* shard : shards) {
      if (ContainsNode(shard->nodes, id) == is_chosen) continue;
      load += is_chosen ? shard->weight : -shard->weight;
      if (!is_chosen) continue;
      if (!nodes[id].AcceptsReplicas() || !nodes[id].HasSpaceFor(shard->byte_count)) {
        return std::nullopt;
      }
      cost += kCopyCostFactor * shard->weight / mean_load;
    }
    const double deviation = std::abs(load - target_loads[id]) / mean_load;
    cost += std::pow(std::max(deviation - kEvenLoadTolerance, 0.0), 2);
  }
  return cost;
}

StatusOr<StepList> PlanMerge(const Layout& layout, std::array<const LayoutShard*, 2> shards) {
  std::ranges::sort(shards, {}, &LayoutShard::range);
  const auto [lower, upper] = shards;
  if (lower == upper || lower->range.last + 1 != upper->range.first) {
    return MakeRefusal("the hash ranges of shards {} and {} are not adjacent", lower->id,
                       upper->id);
  }
  NodeSet candidates = lower->nodes;
  for (const NodeId id : upper->nodes) candidates = ReplaceNode(std::move(candidates), 0, id);
  const size_t replica_count = std::max(lower->nodes.size(), upper->nodes.size());
  const std::vector<double> target_loads = ComputeTargetLoads(layout);
  NodeSet best_nodes;
  double best_cost = std::numeric_limits<double>::infinity();
  for (uint64_t subset = 0; subset < uint64_t{1} << candidates.size(); ++subset) {
    if (size_t(std::popcount(subset)) != replica_count) continue;
    NodeSet chosen_nodes;
    for (size_t index = 0; index < candidates.size(); ++index) {
      if ((subset >> index & 1) != 0) chosen_nodes.push_back(candidates[index]);
    }
    const auto cost = ComputeColocationCost(layout, shards, candidates, chosen_nodes, target_loads);
    if (cost && *cost < best_cost) std::tie(best_nodes, best_cost) = std::tie(chosen_nodes, *cost);
  }
  if (best_nodes.empty()) {
    return MakeRefusal(
        "shards {} and {} cannot be placed on the same nodes: too few of their nodes are up, not "
        "drained, on separate racks, and have disk space for both",
        lower->id, upper->id);
  }
  StepList steps = layout.PlanMovesToNodes(*lower, best_nodes);
  std::ranges::move(layout.PlanMovesToNodes(*upper, best_nodes), std::back_inserter(steps));
  steps.push_back(MakeBoundaryStep(proto::STEP_KIND_MERGE, upper->range.first));
  return steps;
}

void ProjectStartedSteps(const ClusterView& view, const proto::OperationSpec& spec,
                         const proto::Operation& operation, Layout& layout) {
  const proto::OperationSpec* successor =
      SupersedesRebuild(spec, operation) ? &spec : FindRebuildSuccessor(view, operation);
  for (const proto::OperationStep& step : operation.steps()) {
    if (!IsInProgress(step)) continue;
    if (IsStepRevoked(view, operation, step, successor)) {
      layout.MoveReplica(step.hash(), step.target_node_id(), step.source_node_id());
    } else {
      layout.ApplyStep(step);
    }
  }
}

}  // namespace

Layout ProjectLayout(const ClusterView& view, const proto::OperationSpec& spec,
                     uint64_t operation_id) {
  Layout layout(view);
  for (const NodeId id : view.nodes.GetIds()) {
    // A replacement waits for a running target, whose fault may end with its start.
    const bool is_awaited =
        !view.nodes[id].fault.empty() && view.nodes.GetName(id) == spec.target_node_name();
    if (operation_id == 0 && !view.nodes[id].is_up && !is_awaited)
      layout.GetMutableNode(id).is_lost = true;
  }
  if (operation_id == 0 && spec.kind() == proto::OPERATION_KIND_REPLACE_NODE) {
    layout.GetMutableNode(view.nodes.FindId(spec.target_node_name())).is_drained = false;
  }
  for (const auto& [id, operation] : view.operations) {
    if (!HasFinished(operation)) ProjectStartedSteps(view, spec, operation, layout);
  }
  for (const auto& [id, operation] : view.operations) {
    if (id == operation_id) break;
    if (operation.state() != proto::OPERATION_STATE_RUNNING || SupersedesRebuild(spec, operation) ||
        (IsUrgent(view, spec) && !IsUrgent(view, operation.spec()))) {
      continue;
    }
    for (const proto::OperationStep& step : operation.steps()) {
      if (IsPending(step)) layout.ApplyStep(step);
    }
  }
  return layout;
}

StatusOr<StepList> PlanSteps(const proto::OperationSpec& spec, Layout layout) {
  std::vector<const LayoutShard*> shards;
  for (const ShardId id : spec.shard_ids()) {
    if (shards.emplace_back(layout.FindShard(id)) == nullptr) {
      return MakeRefusal("a split or a shard merge replaces shard {}", id);
    }
  }
  const NodeId node_id = layout.GetNodes().FindId(spec.node_name());
  const NodeId target_id = layout.GetNodes().FindId(spec.target_node_name());
  if (spec.kind() == proto::OPERATION_KIND_ADD_REPLICA && node_id == 0) {
    return MakeRefusal("node {:?} has been forgotten", spec.node_name());
  }
  if (spec.kind() == proto::OPERATION_KIND_REPLACE_NODE && target_id == 0) {
    return MakeRefusal("node {:?} has been forgotten", spec.target_node_name());
  }
  switch (spec.kind()) {
    case proto::OPERATION_KIND_ADD_REPLICA:
      return PlanAddition(layout, *shards[0], node_id);
    case proto::OPERATION_KIND_REMOVE_REPLICA:
      return PlanRemoval(layout, *shards[0], node_id);
    case proto::OPERATION_KIND_REPLACE_NODE:
      return PlanReplacement(layout, node_id, target_id);
    case proto::OPERATION_KIND_DRAIN_NODE:
    case proto::OPERATION_KIND_REBUILD_NODE:
      return PlanEvacuation(layout, node_id, spec.kind() == proto::OPERATION_KIND_REBUILD_NODE);
    case proto::OPERATION_KIND_SPLIT_SHARD:
      return PlanSplit(layout, *shards[0]);
    case proto::OPERATION_KIND_MERGE_SHARDS:
      return PlanMerge(layout, {shards[0], shards[1]});
    case proto::OPERATION_KIND_REBALANCE:
      return PlanRebalance(layout);
    default:
      return StepList();
  }
}

}  // namespace waybill
