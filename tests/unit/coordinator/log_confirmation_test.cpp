#include "coordinator/log/log_confirmation.h"

#include <gtest/gtest.h>

#include "unit/manifest/command_factory.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

void AppendRecord(TestCluster& cluster, LogConfirmation& confirmation) {
  proto::LogRecord record = cluster.FinishRecord();
  confirmation.FillRecord(record);
  cluster.ApplyRecord(record.SerializeAsString());
  confirmation.FollowState(cluster.GetState());
}

// The node has no undecided part of shard 1 as of decided_index, unless that is 0.
void AddWitness(const TestCluster& cluster, LogConfirmation& confirmation, NodeId node_id,
                LogIndex decided_index) {
  proto::SyncRequest request;
  request.mutable_sender()->set_node_id(node_id);
  proto::ShardCursor& cursor = *request.add_cursors();
  cursor.set_shard_id(1);
  cursor.mutable_position()->set_index(decided_index != 0 ? decided_index
                                                          : cluster.GetState().GetIndex());
  cursor.set_has_decided_parts(decided_index != 0);
  confirmation.AddWitness(cluster.GetTopology(), request);
}

void AddDecidedWitness(const TestCluster& cluster, LogConfirmation& confirmation, NodeId node_id) {
  AddWitness(cluster, confirmation, node_id, cluster.GetState().GetIndex());
}

TEST(LogConfirmationTest, RebuildOfAnAbsentReplicaIsNoConfirmation) {
  TestCluster cluster(1, 3);
  ASSERT_TRUE(**cluster.GetBuilder().AddRegistration(cluster.MakeRegistration(MakeNodeName(4))));
  cluster.AppendRecord();
  LogConfirmation confirmation;
  confirmation.FollowState(cluster.GetState());
  AppendRecord(cluster, confirmation);
  AddDecidedWitness(cluster, confirmation, 3);

  const proto::TopologyCommand command =
      MakeShardCommand(cluster.GetTopology(), proto::SHARD_CHANGE_KIND_ADD, 1, 4);
  ASSERT_EQ(cluster.GetBuilder().AddTopologyCommand(command)->status(), OkStatus());
  AppendRecord(cluster, confirmation);
  AddDecidedWitness(cluster, confirmation, 4);
  AppendRecord(cluster, confirmation);
  EXPECT_FALSE(confirmation.IsChecked(1));
  EXPECT_FALSE(confirmation.IsConfirmed(1));
  AddDecidedWitness(cluster, confirmation, 2);
  EXPECT_TRUE(confirmation.IsConfirmed(1));
}

TEST(LogConfirmationTest, OnlyDecisionsAfterTheLoadConfirmAShard) {
  TestCluster cluster(1, 3);
  LogConfirmation confirmation;
  confirmation.FollowState(cluster.GetState());
  const LogIndex load_index = cluster.GetState().GetIndex();
  AppendRecord(cluster, confirmation);
  AddWitness(cluster, confirmation, 1, 0);
  AddWitness(cluster, confirmation, 2, load_index);
  AddDecidedWitness(cluster, confirmation, 3);
  AppendRecord(cluster, confirmation);
  EXPECT_TRUE(confirmation.IsChecked(1));
  EXPECT_TRUE(cluster.GetState().MayLackUndecidedParts(1));

  AddDecidedWitness(cluster, confirmation, 1);
  AppendRecord(cluster, confirmation);
  EXPECT_FALSE(cluster.GetState().MayLackUndecidedParts(1));
}

TEST(LogConfirmationTest, InClusterVersion3OnlyANodeOfRelease3SkipsTheSecondStep) {
  TestCluster cluster(MakeInitRequest(1, 3), 8, 3);
  proto::RegisterRequest registration = cluster.MakeRegistration(MakeNodeName(1));
  registration.mutable_process()->set_max_cluster_version(3);
  ASSERT_EQ(cluster.SubmitRegistration(registration).status(), OkStatus());
  LogConfirmation confirmation;
  confirmation.FollowState(cluster.GetState());
  AppendRecord(cluster, confirmation);
  EXPECT_EQ(cluster.GetState().GetUnconfirmedShardIds(), std::vector<ShardId>{1});
  EXPECT_TRUE(cluster.GetState().MayLackUndecidedParts(1));
  for (const NodeId id : {1, 2, 3}) AddWitness(cluster, confirmation, id, 0);
  EXPECT_FALSE(confirmation.IsConfirmed(1));
  AddDecidedWitness(cluster, confirmation, 2);
  EXPECT_TRUE(confirmation.IsConfirmed(1));
}

TEST(LogConfirmationTest, SuspicionDiscardsEarlierWitnessesAndReachesAFollower) {
  TestCluster cluster(1, 3);
  LogConfirmation appender;
  LogConfirmation follower;
  appender.FollowState(cluster.GetState());
  follower.FollowState(cluster.GetState());
  AppendRecord(cluster, appender);
  for (const NodeId id : {1, 2}) AddDecidedWitness(cluster, appender, id);
  AppendRecord(cluster, appender);
  follower.FollowState(cluster.GetState());
  ASSERT_TRUE(follower.IsConfirmed(1));

  // The record in flight was filled before the suspicion.
  appender.SuspectShards(cluster.GetTopology(), 3, cluster.GetState().GetIndex() + 2);
  cluster.AppendRecord();
  appender.FollowState(cluster.GetState());
  for (const NodeId id : {1, 2}) AddDecidedWitness(cluster, appender, id);
  AppendRecord(cluster, appender);
  follower.FollowState(cluster.GetState());
  EXPECT_FALSE(appender.IsConfirmed(1));
  EXPECT_FALSE(follower.IsConfirmed(1));
}

TEST(LogConfirmationTest, UnconfirmedShardIsNotSplit) {
  TestCluster cluster(1, 3);
  LogConfirmation confirmation;
  confirmation.FollowState(cluster.GetState());
  AppendRecord(cluster, confirmation);
  const proto::TopologyCommand command =
      MakeShardCommand(cluster.GetTopology(), proto::SHARD_CHANGE_KIND_SPLIT, 1);
  EXPECT_EQ(cluster.GetBuilder().AddTopologyCommand(command)->status(),
            absl::FailedPreconditionError("shard 1 is unconfirmed"));
}

}  // namespace
}  // namespace waybill
