#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "manifest/upgrade_rules.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

class UpgradeTest : public testing::Test, public TestCluster {
 protected:
  UpgradeTest() : TestCluster(MakeInitRequest(1, 4), 8, kMinClusterVersion) {}

  proto::RegisterRequest MakeOldRegistration(const std::string& name) const {
    proto::RegisterRequest request = MakeRegistration(name);
    request.mutable_process()->set_max_cluster_version(kMinClusterVersion);
    return request;
  }
  static proto::TopologyCommand MakeFinalize(ClusterVersion version = 2) {
    proto::TopologyCommand command;
    command.set_cluster_version(version);
    return command;
  }
  ClusterVersion GetClusterVersion() const { return GetTopology().GetMessage().cluster_version(); }
};

TEST_F(UpgradeTest, TheFinalizeRecordHasTheNewFormat) {
  EXPECT_EQ(AppendRecord().format_version(), 1);
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeFinalize()).value().ok());
  EXPECT_EQ(AppendRecord().format_version(), 2);
  EXPECT_EQ(GetClusterVersion(), 2);
  EXPECT_EQ(AppendRecord().format_version(), 2);
}

TEST_F(UpgradeTest, ARefusalNamesEveryOutdatedProcess) {
  ASSERT_TRUE(*SubmitRegistration(MakeOldRegistration("node-2")));
  proto::RegisterRequest coordinator = MakeOldRegistration("coordinator-1");
  coordinator.mutable_process()->set_role(proto::ROLE_COORDINATOR);
  ASSERT_TRUE(*SubmitRegistration(coordinator));
  const Status status = GetBuilder().AddTopologyCommand(MakeFinalize()).value().status();
  EXPECT_THAT(status.ToString(), testing::EndsWith("older binary: node-2, coordinator-1"));
  EXPECT_EQ(AppendRecord().format_version(), 1);
  EXPECT_EQ(GetClusterVersion(), 1);
}

TEST_F(UpgradeTest, AForgottenNodeDoesNotBlockFinalize) {
  ASSERT_TRUE(*SubmitRegistration(MakeOldRegistration("spare")));
  proto::TopologyCommand forget;
  forget.set_forgotten_node_id(GetTopology().FindProcessByName("spare")->id());
  ASSERT_TRUE(SubmitTopologyCommand(forget).ok());
  EXPECT_TRUE(SubmitTopologyCommand(MakeFinalize()).ok());
}

TEST_F(UpgradeTest, ARollbackEarlierInTheSameRecordWins) {
  ASSERT_TRUE(*GetBuilder().AddRegistration(MakeOldRegistration("node-1")).value());
  EXPECT_FALSE(GetBuilder().AddTopologyCommand(MakeFinalize()).has_value());
  AppendRecord();
  EXPECT_EQ(SubmitTopologyCommand(MakeFinalize()).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(UpgradeTest, AFinalizeEarlierInTheSameRecordWins) {
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeFinalize()).value().ok());
  EXPECT_FALSE(GetBuilder().AddRegistration(MakeOldRegistration("node-1")).has_value());
  AppendRecord();
  EXPECT_EQ(SubmitRegistration(MakeOldRegistration("node-1")).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(UpgradeTest, TheVersionNeverFallsOrPassesTheBinary) {
  EXPECT_FALSE(SubmitTopologyCommand(MakeFinalize(kMaxClusterVersion + 1)).ok());
  for (const ClusterVersion version : {2, 2, 1}) {
    EXPECT_TRUE(SubmitTopologyCommand(MakeFinalize(version)).ok());
    EXPECT_EQ(GetClusterVersion(), 2);
  }
}

TEST_F(UpgradeTest, AFormat2CommitIsRejectedUpToAndInTheFinalizeRecord) {
  proto::CommitRequest merge = MakeMerge({InsertPart(), InsertPart()});
  proto::CommitRequest insert = MakeInsert();
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeFinalize()).value().ok());
  for (proto::CommitRequest* request : {&insert, &merge}) {
    request->mutable_added(0)->set_format_version(2);
    EXPECT_THAT(GetBuilder().AddCommit(*request).value().status().ToString(),
                testing::HasSubstr("has format version 2, but the cluster version allows 1 to 1"));
  }
  EXPECT_TRUE(AppendRecord().shards().empty());
}

TEST_F(UpgradeTest, AnOfflineFinalizeCancelsAndSupersedesBeforeItRaisesTheVersion) {
  ASSERT_TRUE(*SubmitRegistration(MakeOldRegistration("node-2")));
  for (const auto state : {proto::OPERATION_STATE_RUNNING, proto::OPERATION_STATE_DONE,
                           proto::OPERATION_STATE_RUNNING}) {
    proto::TopologyCommand command;
    command.mutable_operation()->set_state(state);
    ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  }
  const proto::CommitRequest insert = MakeInsert();
  for (int step = 0; step < 4; ++step) {
    EXPECT_EQ(CheckIsServed(GetTopology().GetMessage()).code(), StatusCode::kUnavailable);
    ASSERT_TRUE(GetBuilder().AddOfflineFinalizeStep());
    EXPECT_FALSE(GetBuilder().AddOfflineFinalizeStep());
    EXPECT_EQ(AppendRecord().format_version(), step < 3 ? 1 : 3);
  }
  EXPECT_EQ(GetClusterVersion(), kMinServedClusterVersion);
  std::vector<proto::OperationState> states;
  for (const auto& [id, operation] : GetState().GetOperations())
    states.push_back(operation.state());
  EXPECT_THAT(states,
              testing::ElementsAre(proto::OPERATION_STATE_CANCELLING, proto::OPERATION_STATE_DONE,
                                   proto::OPERATION_STATE_CANCELLING));
  SubmitCommit(insert).IgnoreError();
  EXPECT_TRUE(GetManifest().GetEntries().empty());
  EXPECT_EQ(SubmitRegistration(MakeOldRegistration("node-2")).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_TRUE(*SubmitRegistration(MakeRegistration("node-2")));

  const LogIndex topology_version = GetTopology().GetVersion();
  ASSERT_TRUE(GetBuilder().AddOfflineFinalizeStep());
  AppendRecord();
  EXPECT_EQ(GetTopology().GetVersion(), topology_version);
}

TEST_F(UpgradeTest, AnOfflineFinalizeSupersedesARegistrationBetweenItsSteps) {
  ASSERT_TRUE(GetBuilder().AddOfflineFinalizeStep());
  AppendRecord();
  ASSERT_TRUE(*SubmitRegistration(MakeOldRegistration("node-2")));
  const LogIndex incarnation = GetTopology().FindProcessByName("node-2")->incarnation();
  ASSERT_TRUE(GetBuilder().AddOfflineFinalizeStep());
  AppendRecord();
  EXPECT_EQ(GetClusterVersion(), 1);
  EXPECT_GT(GetTopology().FindProcessByName("node-2")->incarnation(), incarnation);
}

}  // namespace
}  // namespace waybill
