#include "coordinator/operations/scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "coordinator/operations/operation_queries.h"
#include "coordinator/operations/rebalance_planner.h"
#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum proto::OperationKind;
using enum proto::OperationState;
using enum proto::ReplicaState;

// The commands of a move: add, promote, mark and release.
constexpr int kMoveCommandCount = 4;

void AppendCommands(OperationModel& model, int count) {
  for (int index = 0; index < count; ++index) ASSERT_TRUE(model.AppendNextCommand());
}

void ExpectEvenLoad(OperationModel& model) {
  const Layout layout(model.MakeView());
  for (const NodeId id : layout.GetNodes().GetIds()) {
    const double expected_load = layout.GetNodes()[id].is_drained ? 0 : 1;
    EXPECT_NEAR(layout.GetLoad(id) / layout.ComputeMeanLoad(), expected_load, 0.1) << id;
  }
}

TEST(SchedulerTest, RebalanceContinuesAfterAPlanOfTheGreatestSize) {
  OperationModel model(4, 6, 6);
  const uint64_t id = model.SubmitOperation(MakeSpec(OPERATION_KIND_REBALANCE)).value();
  proto::TopologyCommand command = MakeCommand(model.GetTopology(), model.GetOperation(id));
  proto::OperationStep step = command.operation().steps(0);
  step.set_is_done(true);
  command.mutable_operation()->clear_steps();
  for (size_t count = 0; count < kMaxRebalanceStepCount; ++count) {
    *command.mutable_operation()->add_steps() = step;
  }
  model.AppendCommand(command);
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(id).state(), OPERATION_STATE_DONE);
  ExpectEvenLoad(model);

  // An even cluster needs no further plan.
  command.mutable_operation()->clear_id();
  command.set_expected_topology_version(model.GetTopology().GetVersion());
  const uint64_t second_id = model.AppendCommand(command);
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(second_id).state(), OPERATION_STATE_DONE);
  EXPECT_NE(model.GetOperation(second_id).finish_time_us(), 0);
}

TEST(SchedulerTest, MergeFailsIfOneOfItsShardsIsSplitMeanwhile) {
  OperationModel model(2, 3, 0);
  const uint64_t id = model.SubmitOperation(MakeSpec(OPERATION_KIND_MERGE_SHARDS, {1, 2})).value();
  proto::TopologyCommand split;
  split.set_expected_topology_version(model.GetTopology().GetVersion());
  split.mutable_shard_change()->set_kind(proto::SHARD_CHANGE_KIND_SPLIT);
  split.mutable_shard_change()->set_shard_id(1);
  split.mutable_shard_change()->set_hash(uint64_t{1} << 62);
  model.AppendCommand(split);
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(id).state(), OPERATION_STATE_FAILED);
  EXPECT_THAT(model.GetOperation(id).error(), HasSubstr("replaces shard 1"));
  EXPECT_EQ(model.GetTopology().GetMessage().shards_size(), 3);
}

TEST(SchedulerTest, AdditionEndsOnceTheNewReplicaIsComplete) {
  OperationModel model(1, 3, 1);
  const uint64_t id = model.SubmitOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4)).value();
  AppendCommands(model, 2);
  model.incomplete_ids = {4};
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(id).state(), OPERATION_STATE_RUNNING);
  model.incomplete_ids.clear();
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(id).state(), OPERATION_STATE_DONE);
}

TEST(SchedulerTest, ShardMergeWaitsForAQuorumThatIsReadyInBothShards) {
  OperationModel model(2, 3, 0);
  model.catching_up_replicas = {{1, 1}, {2, 2}};
  const uint64_t id = model.SubmitOperation(MakeSpec(OPERATION_KIND_MERGE_SHARDS, {1, 2})).value();
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(id).state(), OPERATION_STATE_RUNNING);
  model.catching_up_replicas = {{1, 1}};
  model.RunUntilIdle();
  EXPECT_EQ(model.GetOperation(id).state(), OPERATION_STATE_DONE);
}

TEST(SchedulerTest, RefusesAReplacementWithSwappedNames) {
  OperationModel model(1, 3, 1);
  EXPECT_THAT(
      GetMessage(model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 4, 1)).status()),
      HasSubstr("name the old node first"));
  model.down_ids = model.lost_ids = {1};
  model.RunOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 1));
  model.down_ids.clear();
  EXPECT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).ok());
}

TEST(SchedulerTest, GrowsShrinksMergesAndReplacesEveryNode) {
  OperationModel model(4, 12, 6);
  const auto created_ids =
      model.RunOperation(MakeSpec(OPERATION_KIND_REBALANCE)).created_shard_ids();
  EXPECT_THAT(created_ids, ElementsAre(5, 6, 7, 8, 9, 10, 11, 12));
  ExpectEvenLoad(model);
  for (NodeId id = 13; id <= 18; ++id) {
    ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, id)).ok());
  }
  model.RunUntilIdle();
  EXPECT_THAT(model.RunOperation(MakeSpec(OPERATION_KIND_REBALANCE)).steps(), IsEmpty());
  ExpectEvenLoad(model);
  for (ShardId id = 5; id <= 12; id += 2) {
    EXPECT_EQ(model.RunOperation(MakeSpec(OPERATION_KIND_MERGE_SHARDS, {id, id + 1})).steps_size(),
              1);
  }
  ExpectEvenLoad(model);
  for (NodeId id = 12; id >= 1; --id) {
    model.RunOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, id, id + 6));
  }
  EXPECT_THAT(model.GetTopology().GetMessage().drained_node_ids(),
              testing::UnorderedElementsAre(1, 2, 3, 4, 5, 6));
  ExpectEvenLoad(model);
}

TEST(SchedulerTest, ColocatesShardsEvenlyAndWaitsForRewrites) {
  OperationModel model(4, 6, 0);
  for (const ShardId id : {1, 3}) {
    model.totals.partly_visible_count = 1;
    const uint64_t operation_id =
        model.SubmitOperation(MakeSpec(OPERATION_KIND_MERGE_SHARDS, {id, id + 1})).value();
    model.RunUntilIdle();
    EXPECT_EQ(model.ListNodes(id), model.ListNodes(id + 1));
    EXPECT_THAT(ScheduleOperations(model.MakeView(), 0).activities[operation_id],
                HasSubstr("to rewrite 1 parts"));
    model.totals.partly_visible_count = 0;
    model.RunUntilIdle();
    EXPECT_EQ(model.GetOperation(operation_id).state(), OPERATION_STATE_DONE);
  }
  ExpectEvenLoad(model);
}

TEST(SchedulerTest, LimitsSeedsInTheClusterAndForEachNode) {
  OperationModel model(16, 6, 6);
  model.are_seeds_finished = false;
  ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 7)).ok());
  model.RunUntilIdle();
  EXPECT_EQ(model.CountReplicas(REPLICA_STATE_SEEDING), 1);
  model.CancelOperation(1);
  model.RunUntilIdle();
  ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REBALANCE)).ok());
  for (const uint32_t limit : {2, 3}) {
    proto::Settings settings;
    settings.set_max_concurrent_seeds(limit);
    model.UpdateSettings(settings);
    model.RunUntilIdle();
    EXPECT_EQ(model.CountReplicas(REPLICA_STATE_SEEDING), limit);
  }
}

// Node 4 replaces node 1, and has got as far as the parameter's number of commands.
class InterruptedMoveTest : public testing::TestWithParam<int> {
 protected:
  void StartMove(const proto::OperationSpec& spec = MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1,
                                                             4)) {
    ASSERT_TRUE(model_.SubmitOperation(spec).ok());
    AppendCommands(model_, GetParam());
  }
  static bool IsPromoted() { return GetParam() >= 2; }
  void LoseNode(NodeId id) { model_.down_ids = model_.lost_ids = {id}; }
  void ExpectResult(proto::OperationState state, const std::vector<NodeId>& nodes) {
    model_.RunUntilIdle();
    EXPECT_EQ(model_.GetOperation(1).state(), state);
    EXPECT_EQ(model_.ListNodes(1), nodes);
    EXPECT_EQ(model_.CountReplicas(REPLICA_STATE_ACTIVE), 3);
    EXPECT_EQ(model_.MakeView().nodes[1].is_drained, state == OPERATION_STATE_DONE);
  }

  OperationModel model_{1, 3, 4};
};

INSTANTIATE_TEST_SUITE_P(EachCommand, InterruptedMoveTest, testing::Range(0, kMoveCommandCount));

TEST_P(InterruptedMoveTest, RollsBackWhenCancelled) {
  StartMove();
  model_.CancelOperation(1);
  ExpectResult(OPERATION_STATE_CANCELLED, {1, 2, 3});
}

TEST_P(InterruptedMoveTest, KeepsTheNewReplicaOfADeadNodeWhenCancelled) {
  LoseNode(1);
  StartMove();
  model_.CancelOperation(1);
  ExpectResult(OPERATION_STATE_CANCELLED,
               IsPromoted() ? std::vector<NodeId>{2, 3, 4} : std::vector<NodeId>{1, 2, 3});
}

TEST_P(InterruptedMoveTest, FinishesWithoutItsSource) {
  StartMove();
  model_.down_ids = {1};
  ExpectResult(OPERATION_STATE_DONE, {2, 3, 4});
}

TEST_P(InterruptedMoveTest, WaitsForATargetThatIsDownAndFailsOnceItIsLost) {
  StartMove();
  model_.down_ids = {4};
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(1).state(), OPERATION_STATE_RUNNING);
  EXPECT_EQ(model_.CountReplicas(REPLICA_STATE_LEAVING), 0);
  LoseNode(4);
  ExpectResult(OPERATION_STATE_FAILED, {1, 2, 3});
  EXPECT_EQ(model_.GetOperation(1).error(), R"(node "node-4" is down)");
}

TEST_P(InterruptedMoveTest, DrainsToAnotherNodeIfTheTargetIsLost) {
  StartMove(MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 1));
  LoseNode(4);
  ExpectResult(OPERATION_STATE_DONE, {2, 3, 7});
}

TEST_P(InterruptedMoveTest, LetsTheRebuildOfTheNodeThatBlocksItGoFirst) {
  StartMove();
  LoseNode(2);
  model_.RunUntilIdle();
  EXPECT_EQ(model_.CountReplicas(REPLICA_STATE_LEAVING), 0);
  EXPECT_EQ(ScheduleOperations(model_.MakeView(), 0).activities[1],
            "waiting for the replica of shard 1 on node-2, which is down");
  model_.RunOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 2));
  ExpectResult(OPERATION_STATE_DONE, {3, 4, 5});
}

TEST_P(InterruptedMoveTest, RollsBackAfterBothNodesHaveRestarted) {
  StartMove();
  model_.down_ids = {1, 4};
  model_.CancelOperation(1);
  model_.RunUntilIdle();
  model_.down_ids.clear();
  ExpectResult(OPERATION_STATE_CANCELLED, {1, 2, 3});
}

TEST_P(InterruptedMoveTest, CancelsARebuildWhoseNodeReturnsBeforeTheCopyIsComplete) {
  LoseNode(1);
  StartMove(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 1));
  model_.are_seeds_finished = false;
  model_.down_ids.clear();
  if (IsPromoted()) {
    model_.RunUntilIdle();
    EXPECT_EQ(model_.GetOperation(1).state(), OPERATION_STATE_DONE);
    EXPECT_THAT(model_.ListNodes(1), ElementsAre(2, 3, 4));
    EXPECT_THAT(model_.GetTopology().GetMessage().drained_node_ids(), IsEmpty());
  } else {
    ExpectResult(OPERATION_STATE_CANCELLED, {1, 2, 3});
  }
}

TEST(SchedulerTest, PromotesASeedOnlyWhileTheRunOfItsWitnessIsCurrent) {
  OperationModel model(1, 3, 1);
  ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4)).ok());
  ASSERT_TRUE(model.AppendNextCommand());
  ClusterView view = model.MakeView();
  ReplicaView& seed = view.shards[0].replicas.back();
  const ReplicaView& witness = view.shards[0].replicas.front();
  proto::ReplicaReport report = *seed.report;
  seed.report = &report;
  report.mutable_seeded_witness()->set_replica_id(witness.assignment->replica_id());
  const LogIndex incarnation = view.nodes[witness.GetNodeId()].process->incarnation();
  report.mutable_seeded_witness()->set_incarnation(incarnation - 1);
  EXPECT_THAT(ScheduleOperations(view, 0).commands, IsEmpty());
  report.mutable_seeded_witness()->set_incarnation(incarnation);
  EXPECT_EQ(ScheduleOperations(view, 0).commands.at(0).shard_change().kind(),
            proto::SHARD_CHANGE_KIND_PROMOTE);
}

TEST(SchedulerTest, RemovesASurplusReplicaWithoutCopying) {
  for (const proto::OperationSpec& spec : {MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 1),
                                           MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)}) {
    OperationModel model(1, 3, 4);
    model.RunOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4));
    EXPECT_EQ(model.RunOperation(spec).steps(0).target_node_id(), 0);
    EXPECT_THAT(model.ListNodes(1), ElementsAre(2, 3, 4));
  }
}

TEST(SchedulerTest, HandsTheSeedOfARebuildToAReplacementWithTheSameTarget) {
  for (const NodeId target_id : {4, 7}) {
    OperationModel model(1, 3, 4);
    model.down_ids = model.lost_ids = {1};
    model.are_seeds_finished = false;
    ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 1)).ok());
    model.RunUntilIdle();
    ASSERT_TRUE(
        model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, target_id)).ok());
    model.RunUntilIdle();
    model.are_seeds_finished = true;
    model.RunUntilIdle();
    EXPECT_EQ(model.GetOperation(2).state(), OPERATION_STATE_DONE);
    EXPECT_THAT(model.ListNodes(1), ElementsAre(2, 3, target_id));
    EXPECT_EQ(model.GetTopology().GetMessage().last_replica_id(), target_id == 4 ? 4 : 5);
  }
}

TEST(SchedulerTest, RebuildsTwoReplicasOfOneShardWithOneSeedAtATime) {
  OperationModel model(1, 3, 3);
  proto::Settings settings;
  settings.set_max_concurrent_seeds(1);
  model.UpdateSettings(settings);
  model.down_ids = model.lost_ids = {1, 2};
  for (const NodeId id : {1, 2}) {
    ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, id)).ok());
  }
  while (model.AppendNextCommand()) EXPECT_LE(model.CountReplicas(REPLICA_STATE_SEEDING), 1);
  EXPECT_THAT(model.ListNodes(1), ElementsAre(3, 4, 5));
}

// Mixes operations, cancellations, outages and up to two permanent losses.
class RandomScenario {
 public:
  explicit RandomScenario(uint64_t seed)
      : random_(seed),
        rack_count_(3 + seed % 3),
        model_(1 + seed / 3 % 4, rack_count_, 3 * rack_count_, rack_count_) {}

  void RunScenario() {
    for (int count = 0; count < 150; ++count) ApplyRandomEvent();
    model_.are_seeds_finished = true;
    model_.down_ids = model_.lost_ids;
    for (int round = 0; round < 4; ++round) {
      StartRebuilds();
      model_.RunUntilIdle();
    }
    CheckFinalState();
  }

 private:
  NodeId DrawNode() { return 1 + random_() % (4 * rack_count_); }

  void SubmitRandomOperation() {
    const auto& shards = model_.GetTopology().GetMessage().shards();
    const int index = int(random_() % shards.size());
    const ShardId id = shards[index].id();
    const NodeId host_id = shards[index].replicas(int(random_() % 3)).node_id();
    const NodeId other_id = DrawNode();
    const proto::OperationSpec specs[] = {
        MakeSpec(OPERATION_KIND_ADD_REPLICA, {id}, other_id),
        MakeSpec(OPERATION_KIND_REMOVE_REPLICA, {id}, host_id),
        MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, host_id, other_id),
        MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, host_id),
        MakeSpec(OPERATION_KIND_UNDRAIN_NODE, {}, other_id),
        MakeSpec(OPERATION_KIND_SPLIT_SHARD, {id}),
        MakeSpec(OPERATION_KIND_MERGE_SHARDS, {id, shards[(index + 1) % shards.size()].id()}),
        MakeSpec(OPERATION_KIND_REBALANCE)};
    const proto::OperationSpec& spec = specs[random_() % std::size(specs)];
    if (host_id == other_id || !model_.SubmitOperation(spec).ok()) return;
    has_added_replica_ |= spec.kind() == OPERATION_KIND_ADD_REPLICA;
  }

  void StartRebuilds() {
    for (const NodeId id : model_.lost_ids) {
      const ClusterView view = model_.MakeView();
      const bool is_evacuated = std::ranges::any_of(view.operations, [&](const auto& entry) {
        return !HasFinished(entry.second) && EvacuatesNode(entry.second.spec()) &&
               entry.second.spec().node_name() == MakeNodeName(id);
      });
      const bool has_data = std::ranges::any_of(
          view.ListShardsOfNode(id),
          [&](const ShardView* shard) { return shard->FindReplica(id)->IsActive(); });
      if (is_evacuated || !has_data) continue;
      model_.SubmitOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, id)).IgnoreError();
    }
  }

  void CancelRandomOperation() {
    for (const auto& [id, operation] : model_.MakeView().operations) {
      if (operation.state() == OPERATION_STATE_RUNNING && random_() % 2 == 0) {
        model_.CancelOperation(id);
        return;
      }
    }
  }

  void ApplyRandomEvent() {
    const uint64_t draw = random_() % 100;
    if (draw < 12) {
      SubmitRandomOperation();
    } else if (draw < 15) {
      CancelRandomOperation();
    } else if (draw < 19) {
      model_.down_ids.insert(DrawNode());
    } else if (draw < 23) {
      model_.down_ids = model_.lost_ids;
    } else if (draw < 25 && model_.lost_ids.size() < 2) {
      model_.down_ids.insert(*model_.lost_ids.insert(DrawNode()).first);
    } else if (draw < 30) {
      StartRebuilds();
    } else if (draw < 35) {
      model_.are_seeds_finished = random_() % 3 != 0;
    } else {
      model_.AppendNextCommand();
    }
  }

  void CheckFinalState() {
    // Drains may have left a rack without a node for a rebuild.
    for (NodeId id = 1; id <= 4 * rack_count_; ++id) {
      model_.SubmitOperation(MakeSpec(OPERATION_KIND_UNDRAIN_NODE, {}, id)).IgnoreError();
    }
    for (int round = 0; round < 2; ++round) {
      StartRebuilds();
      model_.RunUntilIdle();
    }
    const ClusterView view = model_.MakeView();
    for (const auto& [id, operation] : view.operations) {
      EXPECT_TRUE(HasFinished(operation))
          << operation.ShortDebugString() << ": " << ScheduleOperations(view, 0).activities[id];
      EXPECT_LE(operation.retry_count(), 16) << operation.ShortDebugString();
    }
    for (const ShardView& shard : view.shards) {
      EXPECT_TRUE(std::ranges::all_of(shard.replicas, &ReplicaView::IsReady))
          << shard.message->ShortDebugString();
      if (!has_added_replica_ && model_.lost_ids.empty()) EXPECT_EQ(shard.replicas.size(), 3);
    }
  }

  std::mt19937_64 random_;
  const uint32_t rack_count_;
  OperationModel model_;
  bool has_added_replica_ = false;
};

TEST(SchedulerTest, FinishesRandomOperationsUnderFaults) {
  for (uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomScenario(seed).RunScenario();
  }
}

TEST(SchedulerTest, ReplacesANodeThatLacksPartsBesideTheMoveThatWaitsForIt) {
  OperationModel model(1, 3, 2);
  model.incomplete_ids = {2};
  ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).ok());
  model.RunUntilIdle();
  model.RunOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 2, 5));
  EXPECT_THAT(model.ListNodes(1), testing::ElementsAre(3, 4, 5));
}

TEST(SchedulerTest, ReplacesANodeBesideAnUnreliableDisk) {
  OperationModel model(1, 3, 1);
  model.health_reports[2].set_is_disk_unreliable(true);
  for (const NodeId id : {1, 3, 4}) {
    proto::LinkReport& link = *model.health_reports[2].add_links();
    link.set_process_id(id);
    link.set_incarnation(model.GetTopology().FindProcess(id)->incarnation());
  }
  model.down_ids = {1};
  model.RunOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4));
  EXPECT_THAT(model.ListNodes(1), testing::ElementsAre(2, 3, 4));
}

// Operation 1 moves a replica from node 1 to node 4, and has promoted the target.
class PromotedMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    model_.down_ids = {2};
    ASSERT_TRUE(
        model_.SubmitOperation(MakeSpec(proto::OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).ok());
    model_.RunUntilIdle();
    ASSERT_EQ(model_.CountReplicas(proto::REPLICA_STATE_ACTIVE), 4);
    model_.down_ids.clear();
  }

  void FillDisk(NodeId node_id) {
    model_.disks[node_id].set_is_full(true);
    model_.incomplete_ids.insert(node_id);
  }

  void CheckReplacementOfTarget() {
    model_.RunUntilIdle();
    model_.RunOperation(MakeSpec(proto::OPERATION_KIND_REPLACE_NODE, {}, 4, 7));
    EXPECT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_DONE);
    EXPECT_THAT(model_.ListNodes(1), testing::ElementsAre(2, 3, 7));
  }

  OperationModel model_{1, 3, 4};
};

TEST_F(PromotedMoveTest, CancellationCompletesAMoveFromAFullDisk) {
  FillDisk(1);
  model_.CancelOperation(1);
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_CANCELLED);
  EXPECT_THAT(model_.ListNodes(1), testing::ElementsAre(2, 3, 4));
}

TEST_F(PromotedMoveTest, UndoesAMoveWhoseTargetFillsUp) {
  FillDisk(4);
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_FAILED);
  EXPECT_THAT(model_.ListNodes(1), testing::ElementsAre(1, 2, 3));
}

TEST_F(PromotedMoveTest, UndoesAMoveWhoseFullTargetRestarts) {
  FillDisk(4);
  model_.catching_up_replicas = {{1, 4}};
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_FAILED);
  EXPECT_THAT(model_.ListNodes(1), testing::ElementsAre(1, 2, 3));
}

TEST_F(PromotedMoveTest, ReplacesTheFullTargetOfASourceThatIsDown) {
  model_.down_ids = {1};
  FillDisk(4);
  CheckReplacementOfTarget();
}

TEST_F(PromotedMoveTest, ReplacesTheFullAndRestartedTargetOfALostSource) {
  model_.down_ids = model_.lost_ids = {1};
  FillDisk(4);
  model_.catching_up_replicas = {{1, 4}};
  CheckReplacementOfTarget();
}

TEST_F(PromotedMoveTest, ReplacesTheFullTargetOfAFullSource) {
  FillDisk(1);
  FillDisk(4);
  CheckReplacementOfTarget();
}

TEST_F(PromotedMoveTest, CancellationEndsBetweenTwoFullDisks) {
  FillDisk(1);
  FillDisk(4);
  model_.CancelOperation(1);
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_CANCELLED);
  EXPECT_EQ(model_.CountReplicas(proto::REPLICA_STATE_ACTIVE), 4);
}

TEST_F(PromotedMoveTest, CancellationEndsBesideALostSourceAndANodeThatIsDown) {
  model_.down_ids = {1, 2};
  model_.lost_ids = {1};
  model_.CancelOperation(1);
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_CANCELLED);
  EXPECT_EQ(model_.CountReplicas(proto::REPLICA_STATE_ACTIVE), 4);
}

TEST_F(PromotedMoveTest, RebuildsTheLostTargetOfAFullSource) {
  FillDisk(1);
  model_.down_ids = model_.lost_ids = {4};
  model_.RunUntilIdle();
  ASSERT_TRUE(model_.SubmitOperation(MakeSpec(proto::OPERATION_KIND_REBUILD_NODE, {}, 4)).ok());
  model_.RunUntilIdle();
  EXPECT_THAT(model_.ListNodes(1), testing::ElementsAre(2, 3, 7));
}

}  // namespace
}  // namespace waybill
