#include "coordinator/log_confirmation.h"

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

TEST(LogConfirmationTest, RebuildOfAnAbsentReplicaIsNoConfirmation) {
  TestCluster cluster(1, 3);
  ASSERT_TRUE(**cluster.GetBuilder().AddRegistration(cluster.MakeRegistration(MakeNodeName(4))));
  cluster.AppendRecord();
  LogConfirmation confirmation;
  confirmation.FollowState(cluster.GetState());
  confirmation.AddWitness(cluster.GetTopology(), 3);

  const proto::TopologyCommand command =
      MakeShardCommand(cluster.GetTopology(), proto::SHARD_CHANGE_KIND_ADD, 1, 4);
  ASSERT_EQ(cluster.GetBuilder().AddTopologyCommand(command)->status(), OkStatus());
  AppendRecord(cluster, confirmation);
  confirmation.AddWitness(cluster.GetTopology(), 4);
  AppendRecord(cluster, confirmation);
  EXPECT_FALSE(confirmation.IsConfirmed(1));
  confirmation.AddWitness(cluster.GetTopology(), 2);
  EXPECT_TRUE(confirmation.IsConfirmed(1));
}

TEST(LogConfirmationTest, InClusterVersion1OnlyAnInsertConfirmsAShardForAFollower) {
  TestCluster cluster(MakeInitRequest(2, 3), 8, 1);
  LogConfirmation confirmation;
  confirmation.FollowState(cluster.GetState());
  AppendRecord(cluster, confirmation);
  EXPECT_TRUE(cluster.GetState().GetUnconfirmedShardIds().empty());
  EXPECT_FALSE(confirmation.IsConfirmed(1));

  ASSERT_EQ(**cluster.GetBuilder().AddCommit(cluster.MakeInsert(1)),
            proto::COMMIT_OUTCOME_COMMITTED);
  AppendRecord(cluster, confirmation);
  EXPECT_TRUE(confirmation.IsConfirmed(1));
  EXPECT_FALSE(confirmation.IsConfirmed(2));
}

}  // namespace
}  // namespace waybill
