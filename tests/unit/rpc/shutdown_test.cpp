#include "unit/rpc/rpc_fixture.h"

namespace waybill {
namespace {

TEST_F(RpcTest, DrainFinishesRunningCallsAndRefusesNewOnes) {
  response_padding_size_ = 8 * kMiB;
  const auto& running_reply = SpawnCall(CallEcho("a", 500ms));
  world_.RunFor(100ms);
  TaskScope drain;
  drain.Spawn(server_->Drain());
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kUnavailable);
  EXPECT_FALSE(running_reply);

  ASSERT_TRUE(world_.RunUntil([&] { return drain.IsEmpty(); }));
  server_.reset();
  ASSERT_TRUE(world_.RunUntil([&] { return running_reply.has_value(); }));
  EXPECT_EQ(running_reply->status(), OkStatus());
  EXPECT_EQ(finished_handler_count_, 1);
}

TEST_F(RpcTest, ForgettingAPeerFailsItsCallsAndAllowsNewOnes) {
  SpawnCall(CallEcho("a", 1min));
  world_.RunFor(100ms);
  client_.ForgetPeer(kAddress);
  client_.ForgetPeer("unknown:1");
  world_.RunFor(1s);
  EXPECT_EQ(CountReplies(StatusCode::kUnavailable), 1);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

}  // namespace
}  // namespace waybill
