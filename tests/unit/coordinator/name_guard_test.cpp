#include <gmock/gmock.h>

#include <memory>
#include <optional>

#include "rpc/rpc_server.h"
#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

// The address of node 1 answers no probe, as behind a firewall.
class NameGuardTest : public CoordinatorFixture {
 protected:
  NameGuardTest() {
    StartCluster();
    SendHeartbeat();
    EXPECT_EQ(server_.Listen(MakeNodeName(1) + ":1"), OkStatus());
    world_.IsolateProcess(holder_process_);
  }

  void SendHeartbeat() {
    ASSERT_EQ(CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_PERIODIC)).status(), OkStatus());
  }

  void StartRegistration() {
    tasks_.Spawn(
        World::StoreResult(rpc_.Call(kRegisterMethod, {GetAppender().address},
                                     MakeRegisterRequest(*topology_, MakeNodeName(1)), 10s),
                           response_));
  }

  Status WaitForRegistration() {
    EXPECT_TRUE(world_.RunUntil([this] { return response_.has_value(); }, 20s));
    return response_ ? response_->status() : absl::UnknownError("no response");
  }

  SimulatedProcess& holder_process_ = world_.AddProcess(MakeNodeName(1));
  RpcServer server_{holder_process_.GetRuntime()};
  std::optional<StatusOr<proto::RegisterResponse>> response_;
};

// A partition that heals delivers the last heartbeats of a process that has exited.
TEST_F(NameGuardTest, DelayedHeartbeatDoesNotKeepTheName) {
  StartRegistration();
  world_.RunFor(500ms);
  ASSERT_FALSE(response_.has_value());
  SendHeartbeat();
  EXPECT_EQ(WaitForRegistration(), OkStatus());
}

// A coordinator that regains the log forwards further ones, later than those of the partition.
TEST_F(NameGuardTest, RegistrationCanBeRepeatedAfterTwoDelayedHeartbeats) {
  StartRegistration();
  for (const Duration delay : {500ms, 750ms}) {
    world_.RunFor(delay);
    SendHeartbeat();
  }
  const Status status = WaitForRegistration();
  EXPECT_TRUE(IsRetryable(status)) << status;
  response_.reset();
  StartRegistration();
  EXPECT_EQ(WaitForRegistration(), OkStatus());
}

TEST_F(NameGuardTest, ContinuingHeartbeatsKeepTheName) {
  StartHeartbeats(1);
  StartRegistration();
  EXPECT_THAT(WaitForRegistration().ToString(), testing::HasSubstr("is in use"));
}

}  // namespace
}  // namespace waybill
