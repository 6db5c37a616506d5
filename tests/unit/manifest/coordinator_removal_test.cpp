#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

class CoordinatorRemovalTest : public testing::Test, public TestCluster {
 protected:
  CoordinatorRemovalTest() {
    for (const char* name : {"old", "new"}) {
      WAYBILL_CHECK(SubmitRegistration(MakeCoordinatorRegistration(name)).value());
    }
  }

  proto::RegisterRequest MakeCoordinatorRegistration(const std::string& name) const {
    proto::RegisterRequest request = MakeRegistration(name);
    request.mutable_process()->set_role(proto::ROLE_COORDINATOR);
    return request;
  }
  Decision<bool> AddRemoval(const std::string& name, const std::string& replacement_name) {
    proto::RemoveCoordinatorRequest request;
    request.set_name(name);
    request.set_replacement_name(replacement_name);
    return GetBuilder().AddCoordinatorRemoval(request);
  }
};

TEST_F(CoordinatorRemovalTest, SupersedesTheProcessAndRetiresItsName) {
  EXPECT_TRUE(AddRemoval("old", "new").value().value());
  EXPECT_FALSE(GetBuilder().AddRegistration(MakeCoordinatorRegistration("old")).has_value());
  AppendRecord();
  const proto::Process tombstone = *GetTopology().FindProcessByName("old");
  EXPECT_EQ(tombstone.role(), proto::ROLE_REMOVED);
  EXPECT_EQ(tombstone.incarnation(), GetState().GetIndex());
  EXPECT_EQ(tombstone.rpc_address(), "");
  EXPECT_FALSE(AddRemoval("old", "new").value().value());
  EXPECT_EQ(SubmitRegistration(MakeCoordinatorRegistration("old")).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(CoordinatorRemovalTest, NeedsTwoCurrentCoordinators) {
  EXPECT_EQ(AddRemoval("old", "unknown").value().status().code(), StatusCode::kNotFound);
  EXPECT_EQ(AddRemoval("unknown", "new").value().status().code(), StatusCode::kNotFound);
  EXPECT_EQ(AddRemoval("node-1", "new").value().status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(AddRemoval("old", "old").value().status().code(), StatusCode::kInvalidArgument);
  EXPECT_TRUE(AppendRecord().processes().empty());
}

TEST_F(CoordinatorRemovalTest, TwoCoordinatorsCannotRemoveEachOther) {
  EXPECT_TRUE(AddRemoval("old", "new").value().value());
  EXPECT_FALSE(AddRemoval("new", "old").has_value());
  AppendRecord();
  EXPECT_EQ(AddRemoval("new", "old").value().status().code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace waybill
