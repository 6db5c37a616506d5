#include "coordinator/operations/rebalance_planner.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "manifest/operation_table.h"
#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

struct ClusterShape {
  uint32_t shard_count;
  NodeId host_count;
  std::vector<size_t> racks;  // Of each node, the hosts first.
  // Each shard's size is drawn from 1 TB times 1 +/- this.
  double size_variation = 0;
};

ClusterShape MakeRegularShape(uint32_t shard_count, NodeId host_count, NodeId node_count,
                              size_t rack_count) {
  ClusterShape shape{shard_count, host_count};
  for (NodeId index = 0; index < node_count; ++index) shape.racks.push_back(index % rack_count);
  return shape;
}

ClusterShape MakeRandomShape(std::mt19937_64& random, NodeId max_node_count) {
  const NodeId host_count = 3 + random() % (max_node_count * 2 / 3);
  ClusterShape shape{uint32_t(1 + random() % std::min<NodeId>(host_count, 480)), host_count};
  const size_t rack_count = 1 + random() % 7;
  const bool is_skewed = random() % 2 == 0;
  for (size_t count = host_count + random() % (max_node_count / 3 - 2); count > 0; --count) {
    const size_t rack = random() % rack_count;
    shape.racks.push_back(is_skewed ? std::min(rack, random() % rack_count) : rack);
  }
  shape.size_variation = double(random() % 3) * 0.25;
  return shape;
}

Layout MakeLayout(const ClusterShape& shape, uint64_t seed = 0) {
  proto::InitRequest request = MakeInitRequest(shape.shard_count, shape.host_count);
  const auto get_rack = [&](size_t index) { return std::to_string(shape.racks[index]); };
  for (int index = 0; index < request.nodes_size(); ++index) {
    request.mutable_nodes(index)->set_rack(get_rack(index));
  }
  proto::Topology topology = PlanTopology(request).value();
  for (NodeId id = shape.host_count + 1; id <= shape.racks.size(); ++id) {
    proto::Process& node = *topology.add_processes();
    node.set_id(id);
    node.set_name(MakeNodeName(id));
    node.set_role(proto::ROLE_NODE);
    node.set_rack(get_rack(id - 1));
  }
  const OperationMap operations;
  ClusterView view(std::make_shared<Topology>(topology), operations);
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> variation(-1, 1);
  for (size_t index = 0; index < view.shards.size(); ++index) {
    view.SetShardTotals(
        index, {.byte_count = uint64_t(1e12 * (1 + shape.size_variation * variation(random)))});
  }
  for (const NodeId id : view.nodes.GetIds()) view.SetNodeUp(id, {}, {});
  return Layout(view);
}

struct PlanSummary {
  size_t split_count = 0;
  size_t move_count = 0;
  double copied_load = 0;
  // The load that must be copied to bring every node exactly to its target.
  double deficit = 0;
  double max_deviation = 0;
};

// Applies the plan to layout, and checks each step.
PlanSummary RunRebalance(Layout& layout) {
  const NodeTable& nodes = layout.GetNodes();
  const std::vector<double> targets = ComputeTargetLoads(layout);
  PlanSummary summary;
  for (const NodeId id : nodes.GetIds()) {
    summary.deficit += std::max(targets[id] - layout.GetLoad(id), 0.0);
  }
  proto::Operation operation;
  for (const proto::OperationStep& step : PlanRebalance(layout)) {
    const LayoutShard& shard = layout.GetShardOfHash(step.hash());
    if (step.kind() == proto::STEP_KIND_SPLIT) {
      EXPECT_GT(step.hash(), shard.range.first);
      ++summary.split_count;
    } else {
      EXPECT_TRUE(ContainsNode(shard.nodes, step.source_node_id()));
      EXPECT_TRUE(layout.CanMove(shard, step.source_node_id(), step.target_node_id()));
      ++summary.move_count;
      summary.copied_load += shard.weight;
    }
    layout.ApplyStep(step);
    proto::OperationStep& stored_step = *operation.add_steps() = step;
    stored_step.set_is_started(true);
    stored_step.set_is_done(true);
  }
  EXPECT_LT(operation.ByteSizeLong(), OperationTable::kMaxOperationSize);
  for (const auto& [first_hash, shard] : layout.GetShards()) {
    EXPECT_EQ(shard.nodes.size(), 3);
    EXPECT_EQ(nodes.GetRackSpread(shard.nodes), std::min<size_t>(nodes.GetRackCount(), 3));
  }
  for (const NodeId id : nodes.GetIds()) {
    summary.max_deviation =
        std::max(summary.max_deviation, std::abs(layout.GetLoad(id) / targets[id] - 1));
  }
  return summary;
}

TEST(RebalancePlannerTest, LeavesAnEvenClusterAlone) {
  for (const uint32_t shard_count : {1, 4, 48, 480}) {
    ClusterShape shape = MakeRegularShape(shard_count, 3 * shard_count, 3 * shard_count, 3);
    shape.size_variation = 0.1;
    EXPECT_TRUE(PlanRebalance(MakeLayout(shape)).empty());
  }
}

TEST(RebalancePlannerTest, SplitsOnlyWhereMovesDoNotSuffice) {
  Layout layout = MakeLayout(MakeRegularShape(12, 12, 18, 3));
  const PlanSummary summary = RunRebalance(layout);
  EXPECT_EQ(summary.split_count, 0);
  EXPECT_EQ(summary.move_count, 12);
  EXPECT_NEAR(summary.max_deviation, 0, 1e-9);
}

TEST(RebalancePlannerTest, SharesCoarseCutsBetweenTheRacks) {
  Layout layout = MakeLayout(MakeRegularShape(4, 12, 18, 3));
  const PlanSummary summary = RunRebalance(layout);
  EXPECT_EQ(summary.split_count, 4);
  EXPECT_EQ(summary.move_count, 12);
  EXPECT_LE(summary.copied_load, 1.01 * summary.deficit);
  EXPECT_LE(summary.max_deviation, 0.04);
  for (const auto& [first_hash, shard] : layout.GetShards()) {
    EXPECT_GE(std::countr_zero(first_hash), 64 - 7);
  }
}

TEST(RebalancePlannerTest, FillsFewNewNodesWithoutSplittingEveryShard) {
  Layout layout = MakeLayout(MakeRegularShape(48, 144, 147, 3));
  const PlanSummary summary = RunRebalance(layout);
  EXPECT_LE(summary.split_count, 16);
  EXPECT_LE(summary.max_deviation, kEvenLoadTolerance);
}

TEST(RebalancePlannerTest, LimitsTheTargetOfARackToOneReplicaOfEachShard) {
  const Layout layout = MakeLayout({4, 9, {0, 0, 0, 0, 0, 0, 1, 2, 3}});
  const std::vector<double> targets = ComputeTargetLoads(layout);
  EXPECT_NEAR(targets[1], 1.0 / 6, 1e-9);
  EXPECT_NEAR(targets[9], 2.0 / 3, 1e-9);
}

TEST(RebalancePlannerTest, UsesNoDrainedNodeAndFillsNoDisk) {
  Layout layout = MakeLayout(MakeRegularShape(12, 12, 18, 3));
  layout.GetMutableNode(13).is_drained = true;
  layout.GetMutableNode(14).available_byte_count = uint64_t(1.5e12);
  uint64_t copied_byte_count = 0;
  for (const proto::OperationStep& step : PlanRebalance(layout)) {
    EXPECT_NE(step.target_node_id(), 13);
    if (step.target_node_id() == 14) copied_byte_count += step.byte_count();
  }
  EXPECT_GE(copied_byte_count, 1e12);
  EXPECT_LE(copied_byte_count, 1.5e12 - 4096 * kMiB);
}

TEST(RebalancePlannerTest, EvensOutRandomClusters) {
  double copied_load = 0;
  double deficit = 0;
  size_t split_count = 0;
  size_t node_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const ClusterShape shape = MakeRandomShape(random, seed % 100 == 0 ? 1440 : 60);
    Layout layout = MakeLayout(shape, seed);
    PlanSummary summary = RunRebalance(layout);
    // Each rack may need its own cuts, about one for each node.
    EXPECT_LE(summary.split_count, 3 * shape.racks.size());
    copied_load += summary.copied_load;
    deficit += summary.deficit;
    split_count += summary.split_count;
    node_count += shape.racks.size();
    // Far more nodes than shards can take more steps than one operation holds.
    if (shape.racks.size() > 1000 && shape.racks.size() > 10 * size_t{shape.shard_count})
      summary = RunRebalance(layout);
    EXPECT_LE(summary.max_deviation, kEvenLoadTolerance);
    EXPECT_TRUE(PlanRebalance(layout).empty());
  }
  EXPECT_LE(copied_load, 1.05 * deficit);
  EXPECT_LE(split_count, node_count * 2 / 3);
}

TEST(RebalancePlannerTest, GrowsToTheDesignLimit) {
  for (const size_t rack_count : {3, 36}) {
    Layout layout = MakeLayout(MakeRegularShape(320, 960, 1440, rack_count));
    const PlanSummary summary = RunRebalance(layout);
    EXPECT_LE(summary.max_deviation, kEvenLoadTolerance);
    EXPECT_LE(summary.split_count, 330);
    EXPECT_LE(summary.copied_load, 1.05 * summary.deficit);
  }
}

}  // namespace
}  // namespace waybill
