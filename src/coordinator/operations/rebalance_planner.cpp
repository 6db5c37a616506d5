#include "coordinator/operations/rebalance_planner.h"

#include <bit>
#include <cmath>
#include <optional>

#include "manifest/placement.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

// Below kEvenLoadTolerance, so that a small drift after a rebalance does not call for another.
constexpr double kPlanTolerance = 0.07;
// The part of the tolerance that may be spent on rounding one cut.
constexpr double kRoundingFraction = 1.0 / 3;
// An exchange of two replicas may copy this many times the load that it transfers.
constexpr double kMaxExchangeCopyFactor = 4;
constexpr int kBisectionCount = 60;

struct RackLimits {
  double node_count = 0;
  double min_load = 0;
  double max_load = 0;

  double GetLoad(double node_load) const {
    return std::min({std::max(node_count * node_load, min_load), max_load, node_count});
  }
};

// The number of racks that a shard should span.
size_t ComputeRequiredSpread(const NodeTable& nodes) {
  NodeSet one_node_per_rack;
  for (const NodeId id : nodes.GetIds()) {
    if (!nodes[id].AcceptsReplicas()) continue;
    one_node_per_rack.push_back(id);
    if (nodes.GetRackSpread(one_node_per_rack) < one_node_per_rack.size()) {
      one_node_per_rack.pop_back();
    }
  }
  return one_node_per_rack.size();
}

// How much load one node should pass to another.
struct Transfer {
  NodeId source = 0;
  NodeId target = 0;
  double gap = 0;  // The source's excess plus the target's deficit.
  double ideal_weight = 0;
  double max_weight = 0;
  double rounding_weight = 0;

  // The reduction of the sum of the squared deviations, halved.
  double GetGain(double weight) const { return weight * (gap - weight); }
};

enum class Mode : uint8_t {
  // No node is pushed out of the tolerance, so no load is copied twice.
  kDirect,
  // Two nodes even out between them. This passes load on where the racks allow no direct transfer.
  kIndirect,
};

// A greedy search on a copy of the layout. The plan is the difference between the two.
class Rebalancer {
 public:
  explicit Rebalancer(const Layout& layout)
      : initial_layout_(layout), layout_(layout), shards_by_node_(nodes_.GetIdLimit()) {
    for (const NodeId id : nodes_.GetIds()) {
      if (nodes_[id].AcceptsReplicas()) node_ids_.push_back(id);
    }
    for (const auto& [first_hash, shard] : layout_.GetShards()) IndexShard(shard);
    target_loads_ = ComputeTargetLoads(layout_);
  }

  StepList PlanSteps() {
    SpreadShardsOverRacks();
    const auto is_even = [&](NodeId id) { return GetDeviation(id) <= kEvenLoadTolerance; };
    // Load that must pass through other nodes stops at those just within the tolerance.
    for (const double tolerance : {kPlanTolerance, kPlanTolerance / 2}) {
      if (std::ranges::all_of(node_ids_, is_even)) break;
      tolerance_ = tolerance;
      while (ImproveNodes([&](NodeId id) { return TryMove(id, Mode::kDirect); }) ||
             ImproveNodes([&](NodeId id) { return TryAnyStep(id, Mode::kDirect); }) ||
             ImproveNodes([&](NodeId id) { return TryAnyStep(id, Mode::kIndirect); })) {
      }
    }
    return ListSteps();
  }

 private:
  double GetExcess(NodeId id) const { return layout_.GetLoad(id) - target_loads_[id]; }
  double GetDeviation(NodeId id) const { return std::abs(GetExcess(id)) / target_loads_[id]; }

  void IndexShard(const LayoutShard& shard) {
    for (const NodeId id : shard.nodes) shards_by_node_[id].push_back(&shard);
  }

  void MoveReplica(const LayoutShard& shard, NodeId source, NodeId target) {
    layout_.MoveReplica(shard.range.first, source, target);
    std::erase(shards_by_node_[source], &shard);
    shards_by_node_[target].push_back(&shard);
    ++step_count_;
  }

  void SpreadShardsOverRacks() {
    const size_t required_spread = ComputeRequiredSpread(nodes_);
    for (const auto& [first_hash, shard] : layout_.GetShards()) {
      while (nodes_.GetRackSpread(shard.nodes) < required_spread && TrySpreadShard(shard)) {
      }
    }
  }

  bool TrySpreadShard(const LayoutShard& shard) {
    const size_t spread = nodes_.GetRackSpread(shard.nodes);
    std::optional<Transfer> best;
    for (const NodeId source : shard.nodes) {
      if (!nodes_[source].AcceptsReplicas()) continue;
      for (const NodeId target : node_ids_) {
        const double gap = GetExcess(source) - GetExcess(target);
        if ((!best || gap > best->gap) && layout_.CanMove(shard, source, target) &&
            nodes_.GetRackSpread(ReplaceNode(shard.nodes, source, target)) > spread) {
          best = {source, target, gap};
        }
      }
    }
    if (best) MoveReplica(shard, best->source, best->target);
    return best.has_value();
  }

  // Offers one step to each node outside the tolerance, the worst first.
  bool ImproveNodes(absl::FunctionRef<bool(NodeId)> try_step) {
    std::vector<NodeId> ids = node_ids_;
    std::ranges::stable_sort(ids, std::greater(), [&](NodeId id) { return GetDeviation(id); });
    bool has_improved = false;
    for (const NodeId id : ids) {
      if (step_count_ + 2 > kMaxRebalanceStepCount) return false;
      if (GetDeviation(id) > tolerance_) has_improved |= try_step(id);
    }
    return has_improved;
  }

  bool TryAnyStep(NodeId id, Mode mode) {
    return TryMove(id, mode) || (mode == Mode::kDirect && TryExchange(id)) || TrySplit(id, mode);
  }

  // Calls visit with each transfer that would bring the node closer to its target load.
  template <typename Visitor>
  void VisitTransfers(NodeId id, Mode mode, Visitor visit) const {
    const bool is_source = GetExcess(id) > 0;
    for (const NodeId partner : node_ids_) {
      const Transfer transfer =
          is_source ? MakeTransfer(id, partner, mode) : MakeTransfer(partner, id, mode);
      if (transfer.gap > 0 && transfer.max_weight > 0) visit(transfer);
    }
  }

  Transfer MakeTransfer(NodeId source, NodeId target, Mode mode) const {
    const double smaller_load = std::min(target_loads_[source], target_loads_[target]);
    Transfer transfer{source, target, GetExcess(source) - GetExcess(target)};
    transfer.rounding_weight = kRoundingFraction * tolerance_ * smaller_load;
    if (mode == Mode::kIndirect) {
      transfer.ideal_weight = transfer.gap / 2;
      transfer.max_weight = transfer.ideal_weight + transfer.rounding_weight;
      return transfer;
    }
    transfer.ideal_weight = transfer.max_weight = transfer.gap;
    for (const auto& [id, need] :
         {std::pair(source, GetExcess(source)), std::pair(target, -GetExcess(target))}) {
      const double slack = tolerance_ * target_loads_[id];
      // A node that is within the tolerance offers all of its slack, which saves splits.
      const double ideal_weight = need > slack ? need : need + slack - transfer.rounding_weight;
      transfer.ideal_weight = std::min(transfer.ideal_weight, ideal_weight);
      transfer.max_weight = std::min(transfer.max_weight, need + slack);
    }
    return transfer;
  }

  bool TryMove(NodeId id, Mode mode) {
    Transfer best_transfer;
    const LayoutShard* best_shard = nullptr;
    double best_gain = 0;
    VisitTransfers(id, mode, [&](const Transfer& transfer) {
      for (const LayoutShard* shard : shards_by_node_[transfer.source]) {
        const double gain = transfer.GetGain(shard->weight);
        // The margin keeps rounding errors from moving a replica back and forth.
        if (shard->weight <= std::min(transfer.max_weight, transfer.gap * 0.999) &&
            gain > best_gain && layout_.CanMove(*shard, transfer.source, transfer.target)) {
          std::tie(best_transfer, best_shard, best_gain) = std::tie(transfer, shard, gain);
        }
      }
    });
    if (best_shard != nullptr) MoveReplica(*best_shard, best_transfer.source, best_transfer.target);
    return best_shard != nullptr;
  }

  // Exchanges a large replica for a small one, if that brings the node within the tolerance.
  bool TryExchange(NodeId id) {
    const double min_weight = std::abs(GetExcess(id)) - tolerance_ * target_loads_[id];
    Transfer best_transfer;
    const LayoutShard* best_large = nullptr;
    const LayoutShard* best_small = nullptr;
    double best_gain = 0;
    VisitTransfers(id, Mode::kDirect, [&](const Transfer& transfer) {
      if (transfer.max_weight < min_weight) return;
      for (const LayoutShard* large : shards_by_node_[transfer.source]) {
        for (const LayoutShard* small : shards_by_node_[transfer.target]) {
          const double weight = large->weight - small->weight;
          const double gain = transfer.GetGain(weight);
          if (weight >= min_weight && weight <= transfer.max_weight && gain > best_gain &&
              large->weight + small->weight <= kMaxExchangeCopyFactor * weight &&
              layout_.CanMove(*large, transfer.source, transfer.target) &&
              layout_.CanMove(*small, transfer.target, transfer.source)) {
            std::tie(best_transfer, best_large, best_small, best_gain) =
                std::tie(transfer, large, small, gain);
          }
        }
      }
    });
    if (best_large == nullptr) return false;
    MoveReplica(*best_large, best_transfer.source, best_transfer.target);
    MoveReplica(*best_small, best_transfer.target, best_transfer.source);
    return true;
  }

  // Cuts a piece off a shard and moves it. The other racks may then move the same piece.
  bool TrySplit(NodeId id, Mode mode) {
    if (layout_.GetShards().size() >= kMaxShardCount) return false;
    Transfer best_transfer;
    const LayoutShard* best_shard = nullptr;
    std::tuple<double, double, double> best_score;
    VisitTransfers(id, mode, [&](const Transfer& transfer) {
      const double largest_piece = transfer.ideal_weight + transfer.rounding_weight;
      if (transfer.ideal_weight < 1.25 * transfer.rounding_weight ||
          largest_piece >= transfer.gap) {
        return;
      }
      for (const LayoutShard* shard : shards_by_node_[transfer.source]) {
        const std::tuple score(transfer.ideal_weight, transfer.gap, shard->weight);
        if (shard->weight > largest_piece && score > best_score &&
            CanMovePiece(*shard, largest_piece, transfer)) {
          std::tie(best_transfer, best_shard, best_score) = std::tie(transfer, shard, score);
        }
      }
    });
    if (best_shard == nullptr) return false;
    MoveReplica(CutPiece(*best_shard, best_transfer), best_transfer.source, best_transfer.target);
    return true;
  }

  bool CanMovePiece(LayoutShard shard, double weight, const Transfer& transfer) const {
    // A narrower shard has no boundary within the rounding tolerance.
    if (double(shard.range.last - shard.range.first) * transfer.rounding_weight <
        4 * shard.weight) {
      return false;
    }
    shard.byte_count = uint64_t(double(shard.byte_count) * weight / shard.weight);
    return layout_.CanMove(shard, transfer.source, transfer.target);
  }

  // Takes the piece from the end of the shard that has the coarser boundary.
  const LayoutShard& CutPiece(const LayoutShard& shard, const Transfer& transfer) {
    const HashRange range = shard.range;
    const auto count_hashes = [&](double weight) {
      const double fraction = std::min(weight / shard.weight, std::nextafter(1.0, 0.0));
      return std::clamp<uint64_t>(uint64_t(fraction * double(range.last - range.first)), 1,
                                  range.last - range.first);
    };
    const uint64_t min_count = count_hashes(transfer.ideal_weight - transfer.rounding_weight);
    const uint64_t max_count = count_hashes(transfer.ideal_weight + transfer.rounding_weight);
    const uint64_t lower_cut =
        FindCoarsestBoundary({range.first + min_count, range.first + max_count});
    const uint64_t upper_cut =
        FindCoarsestBoundary({range.last - max_count + 1, range.last - min_count + 1});
    const bool is_lower = std::countr_zero(lower_cut) > std::countr_zero(upper_cut);
    const uint64_t cut = is_lower ? lower_cut : upper_cut;
    layout_.SplitShard(cut);
    IndexShard(layout_.GetShardOfHash(cut));
    ++step_count_;
    return layout_.GetShardOfHash(is_lower ? range.first : cut);
  }

  StepList ListSteps() const {
    StepList steps;
    Layout split_layout = initial_layout_;
    for (const auto& [first_hash, shard] : layout_.GetShards()) {
      if (initial_layout_.GetShards().contains(first_hash)) continue;
      steps.push_back(MakeBoundaryStep(proto::STEP_KIND_SPLIT, first_hash));
      split_layout.SplitShard(first_hash);
    }
    for (const auto& [first_hash, shard] : layout_.GetShards()) {
      std::ranges::move(
          split_layout.PlanMovesToNodes(split_layout.GetShardOfHash(first_hash), shard.nodes),
          std::back_inserter(steps));
    }
    return steps;
  }

  const Layout& initial_layout_;
  Layout layout_;
  const NodeTable& nodes_ = layout_.GetNodes();
  std::vector<NodeId> node_ids_;  // Those that accept replicas.
  std::vector<std::vector<const LayoutShard*>> shards_by_node_;
  std::vector<double> target_loads_;
  double tolerance_ = kPlanTolerance;
  size_t step_count_ = 0;
};

}  // namespace

std::vector<double> ComputeTargetLoads(const Layout& layout) {
  const NodeTable& nodes = layout.GetNodes();
  std::vector<double> loads(nodes.GetIdLimit());
  std::vector<RackLimits> racks(nodes.GetRackCount());
  double total_load = 0;
  double movable_load = 0;
  for (const NodeId id : nodes.GetIds()) {
    loads[id] = layout.GetLoad(id);
    total_load += loads[id];
    RackLimits& rack = racks[nodes[id].rack_index];
    if (nodes[id].AcceptsReplicas()) {
      ++rack.node_count;
      movable_load += loads[id];
    } else {
      rack.min_load -= loads[id];
      rack.max_load -= loads[id];
    }
  }
  // One replica of every shard is a load of 1.
  const size_t rack_count = std::ranges::count_if(racks, &RackLimits::node_count);
  const size_t required_spread = std::min(rack_count, kReplicasPerShard);
  for (RackLimits& rack : racks) {
    rack.min_load += rack_count == required_spread ? 1 : 0;
    rack.max_load += total_load + 1 - double(required_spread);
  }

  // Raises the load of all nodes together, until the racks hold everything.
  Range<double> node_load{0, 1};
  for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
    const double middle = (node_load.first + node_load.last) / 2;
    double held_load = 0;
    for (const RackLimits& rack : racks) held_load += std::max(rack.GetLoad(middle), 0.0);
    (held_load < movable_load ? node_load.first : node_load.last) = middle;
  }
  for (const NodeId id : nodes.GetIds()) {
    if (!nodes[id].AcceptsReplicas()) continue;
    const RackLimits& rack = racks[nodes[id].rack_index];
    // Positive, because deviations are relative to it.
    loads[id] = std::max(rack.GetLoad(node_load.last) / rack.node_count, 1e-6);
  }
  return loads;
}

StepList PlanRebalance(const Layout& layout) { return Rebalancer(layout).PlanSteps(); }

}  // namespace waybill
