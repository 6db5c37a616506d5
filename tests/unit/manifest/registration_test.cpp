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
};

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
