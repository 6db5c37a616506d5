#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace waybill
