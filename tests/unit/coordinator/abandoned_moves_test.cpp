#include "coordinator/operations/abandoned_moves.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum proto::OperationKind;

// The replacement of node 1 by node 4 is cancelled after the promotion, with nodes 1 and 2 lost.
class AbandonedMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    model_.down_ids = {2};
    ASSERT_TRUE(model_.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).ok());
    model_.RunUntilIdle();
    model_.down_ids = model_.lost_ids = {1, 2};
    model_.CancelOperation(1);
    model_.RunUntilIdle();
    ASSERT_EQ(model_.GetOperation(1).state(), proto::OPERATION_STATE_CANCELLED);
    ASSERT_THAT(model_.ListNodes(1), ElementsAre(1, 2, 3, 4));
    ASSERT_THAT(ListRemovals(), IsEmpty());
    model_.down_ids = model_.lost_ids = {};
  }

  std::vector<proto::OperationSpec> ListRemovals() {
    return ListSurplusRemovals(model_.MakeView());
  }

  OperationModel model_{1, 3, 4};
};

TEST_F(AbandonedMoveTest, RemovesTheTargetOnceEveryReplicaIsComplete) {
  model_.incomplete_ids = {1};
  EXPECT_THAT(ListRemovals(), IsEmpty());
  model_.incomplete_ids.clear();
  ASSERT_EQ(ListRemovals().size(), 1);
  model_.RunOperation(ListRemovals().front());
  EXPECT_THAT(model_.ListNodes(1), ElementsAre(1, 2, 3));
  EXPECT_THAT(ListRemovals(), IsEmpty());
}

TEST_F(AbandonedMoveTest, RemovesItFromBothHalvesOfASplit) {
  model_.RunOperation(MakeSpec(OPERATION_KIND_SPLIT_SHARD, {1}));
  for (const ShardId id : {2, 3}) {
    ASSERT_FALSE(ListRemovals().empty());
    model_.RunOperation(ListRemovals().front());
    EXPECT_THAT(model_.ListNodes(id), ElementsAre(1, 2, 3));
  }
}

TEST_F(AbandonedMoveTest, KeepsAReplicaThatTheOperatorHasAddedSince) {
  model_.RunOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4));
  EXPECT_THAT(ListRemovals(), IsEmpty());
}

TEST_F(AbandonedMoveTest, DoesNotRepeatACancelledRemoval) {
  ASSERT_EQ(ListRemovals().size(), 1);
  model_.CancelOperation(model_.SubmitOperation(ListRemovals().front()).value());
  model_.RunUntilIdle();
  EXPECT_THAT(model_.ListNodes(1), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(ListRemovals(), IsEmpty());
}

TEST_F(AbandonedMoveTest, WaitsForTheEndOfMaintenanceMode) {
  proto::Settings settings;
  for (const bool is_on : {true, false}) {
    settings.set_is_maintenance_mode(is_on);
    model_.UpdateSettings(settings);
    EXPECT_EQ(ListRemovals().empty(), is_on);
  }
}

TEST(SettledMoveTest, KeepsAReplicaThatLaterMovesBackToTheSource) {
  OperationModel model(1, 3, 4);
  model.RunOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 7));
  model.down_ids = {2, 7};
  ASSERT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).ok());
  model.RunUntilIdle();
  model.down_ids = model.lost_ids = {1, 2, 7};
  model.CancelOperation(2);
  model.RunUntilIdle();
  ASSERT_EQ(model.GetOperation(2).abandoned_moves_size(), 1);
  model.down_ids = model.lost_ids = {1};
  model.RunOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 1));
  model.down_ids = model.lost_ids = {};
  model.RunOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 7, 1));
  ASSERT_THAT(model.ListNodes(1), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(ListSurplusRemovals(model.MakeView()), IsEmpty());
}

}  // namespace
}  // namespace waybill
