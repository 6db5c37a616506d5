#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class RegistrationTest : public testing::Test, public TestCluster {
 protected:
  std::string GetRefusal(const proto::RegisterRequest& request,
                         StatusCode expected_code = StatusCode::kFailedPrecondition) {
    const Status status = GetBuilder().AddRegistration(request).value().status();
    EXPECT_EQ(status.code(), expected_code);
    EXPECT_TRUE(GetBuilder().GetHistoryMismatch().ok());
    EXPECT_TRUE(AppendRecord().processes().empty());
    return std::string(GetMessage(status));
  }

  // The next run of the first replica of shard 1, with a journal that has reached the log's head.
  proto::RegisterRequest MakeRestartWithJournal() const {
    const proto::ReplicaAssignment& replica = GetTopology().FindShard(1)->replicas(0);
    proto::RegisterRequest request = MakeRegistration(MakeNodeName(replica.node_id()));
    request.set_cluster_id(kTestClusterId);
    request.mutable_process()->set_id(replica.node_id());
    proto::ReplicaIdentity& journal = *request.add_replicas();
    journal.set_cluster_id(kTestClusterId);
    journal.set_shard_id(1);
    journal.set_replica_id(replica.replica_id());
    journal.set_node_id(replica.node_id());
    proto::ShardCursor& cursor = *request.add_cursors();
    cursor.set_shard_id(1);
    cursor.set_version(GetManifest().GetVersion());
    *cursor.mutable_position() = GetState().GetPosition();
    return request;
  }
};

TEST_F(RegistrationTest, StoredTopologyWithoutAPositionWitnessesALostShardChange) {
  proto::RegisterRequest request = MakeRestartWithJournal();
  request.clear_cursors();
  request.set_last_shard_change(GetState().GetIndex() + 1);
  const Status status = GetBuilder().AddRegistration(request).value().status();
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(AppendRecord().freeze_reason(), HasSubstr("changed a shard"));
}

TEST_F(RegistrationTest, IsACompareAndSwapOnTheIncarnation) {
  proto::RegisterRequest request = MakeRegistration("node-2");
  EXPECT_TRUE(*SubmitRegistration(request));
  const LogIndex incarnation = GetState().GetIndex();
  EXPECT_TRUE(*SubmitRegistration(request));
  request.mutable_process()->set_registration_nonce(77);
  EXPECT_FALSE(*SubmitRegistration(request));
  EXPECT_EQ(GetTopology().GetVersion(), incarnation);
  EXPECT_EQ(GetTopology().FindProcess(2)->incarnation(), incarnation);
  EXPECT_EQ(GetTopology().FindProcess(2)->rack(), "rack-2");
}

TEST_F(RegistrationTest, NewNamesJoinWithDistinctIds) {
  EXPECT_TRUE(**GetBuilder().AddRegistration(MakeRegistration("spare-a")));
  EXPECT_TRUE(**GetBuilder().AddRegistration(MakeRegistration("spare-b")));
  EXPECT_FALSE(GetBuilder().AddRegistration(MakeRegistration("spare-a")).has_value());
  AppendRecord();
  EXPECT_EQ(GetTopology().FindProcessByName("spare-a")->id(), 7);
  EXPECT_EQ(GetTopology().FindProcessByName("spare-b")->id(), 8);
  EXPECT_EQ(GetTopology().GetMessage().processes_size(), 8);
}

TEST_F(RegistrationTest, ForeignClusterIsRefusedBeforeTheHistoryCheck) {
  proto::RegisterRequest request = MakeRegistration("node-1");
  request.set_cluster_id(0xf0);
  request.add_cursors()->mutable_position()->set_index(kFirstLogIndex + 1000);
  EXPECT_THAT(GetRefusal(request), AllOf(HasSubstr("00f0"), HasSubstr("00c1")));
}

TEST_F(RegistrationTest, AnotherNodesDirectoryIsRefused) {
  proto::RegisterRequest request = MakeRegistration("node-1");
  request.mutable_process()->set_id(2);
  EXPECT_THAT(GetRefusal(request), AllOf(HasSubstr("node-1"), HasSubstr("node-2")));
  request.mutable_process()->set_name("spare");
  EXPECT_THAT(GetRefusal(request), AllOf(HasSubstr("spare"), HasSubstr("node-2")));
}

TEST_F(RegistrationTest, JournalOfAnotherOwnerIsRefused) {
  std::vector<proto::RegisterRequest> requests(5, MakeRestartWithJournal());
  const proto::ReplicaAssignment& peer = GetTopology().FindShard(1)->replicas(1);
  requests[0].mutable_replicas(0)->set_cluster_id(0xf0);
  requests[1].mutable_replicas(0)->set_node_id(peer.node_id());
  requests[2].mutable_replicas(0)->set_replica_id(peer.replica_id());
  requests[3].mutable_replicas(0)->set_shard_id(2);
  requests[4].mutable_replicas(0)->set_replica_id(7);
  for (const auto& request : requests) {
    EXPECT_THAT(GetRefusal(request), HasSubstr("holds the journal of replica"));
  }
  EXPECT_TRUE(*SubmitRegistration(MakeRestartWithJournal()));
}

TEST_F(RegistrationTest, JournalOfAReplacedShardIsAccepted) {
  InsertPart();
  const proto::RegisterRequest request = MakeRestartWithJournal();
  ASSERT_TRUE(
      SubmitTopologyCommand(MakeShardCommand(GetTopology(), proto::SHARD_CHANGE_KIND_SPLIT, 1))
          .ok());
  EXPECT_TRUE(*SubmitRegistration(request));
}

TEST_F(RegistrationTest, UnknownReplicaBeyondTheHeadFreezesTheLog) {
  proto::RegisterRequest request = MakeRestartWithJournal();
  request.mutable_replicas(0)->set_replica_id(7);
  request.mutable_cursors(0)->mutable_position()->set_index(GetState().GetIndex() + 1);
  EXPECT_FALSE(SubmitRegistration(request).ok());
  EXPECT_THAT(GetState().GetFreezeReason(), HasSubstr("beyond the log's head"));
}

TEST_F(RegistrationTest, RoleChangeAndUnsupportedVersionAreRefused) {
  proto::RegisterRequest request = MakeRegistration("node-1");
  request.mutable_process()->set_role(proto::ROLE_COORDINATOR);
  EXPECT_THAT(GetRefusal(request),
              HasSubstr("belongs to a node, but this process is a coordinator"));
  request = MakeRegistration("node-1");
  request.mutable_process()->set_min_cluster_version(90);
  request.mutable_process()->set_max_cluster_version(91);
  EXPECT_THAT(GetRefusal(request), HasSubstr("versions 90 to 91, but the cluster has version"));
}

TEST_F(RegistrationTest, OnlyANodeWithoutReplicasMayChangeItsRack) {
  proto::RegisterRequest request = MakeRegistration("node-1");
  request.mutable_process()->set_rack("rack-2");
  EXPECT_THAT(GetRefusal(request), AllOf(HasSubstr("rack-1"), HasSubstr("rack-2")));
  for (const std::string rack : {"rack-1", "rack-2"}) {
    request = MakeRegistration("spare");
    request.mutable_process()->set_rack(rack);
    EXPECT_TRUE(SubmitRegistration(request).value());
    EXPECT_EQ(GetTopology().FindProcessByName("spare")->rack(), rack);
  }
}

TEST_F(RegistrationTest, MalformedRequestIsAnError) {
  EXPECT_THAT(GetRefusal({}, StatusCode::kInvalidArgument), HasSubstr("name"));
  EXPECT_THAT(GetRefusal(MakeRegistration(std::string(256, 'n')), StatusCode::kInvalidArgument),
              HasSubstr("256 bytes"));
  proto::RegisterRequest request = MakeRegistration("spare");
  request.mutable_process()->clear_registration_nonce();
  EXPECT_THAT(GetRefusal(request, StatusCode::kInvalidArgument), HasSubstr("registration_nonce"));
}

}  // namespace
}  // namespace waybill
