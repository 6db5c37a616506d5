#include "rpc/error_codec.h"
#include "unit/rpc/rpc_fixture.h"

namespace waybill {
namespace {

using TestMethod = Method<proto::WriteRequest, proto::WriteResponse>;
using TestReply = StatusOr<proto::WriteResponse>;

Task<TestReply> MakeReplyTask(TestReply reply) { co_return reply; }

class ErrorDetailsTest : public RpcTest {
 protected:
  Status CallMethod(TestMethod method, Duration timeout = 1s,
                    std::optional<RequestClass> request_class = {}) {
    return world_.RunTask(client_.Call(method, {kAddress}, {}, timeout, request_class)).status();
  }

  void AddFailingMethod(TestMethod method, const Status& error) {
    server_->AddMethod(method, [error](proto::WriteRequest) { return MakeReplyTask(error); });
  }
};

TEST_F(ErrorDetailsTest, ReasonAndOutcomeDoNotDependOnTheMessage) {
  AddFailingMethod({1}, MakeRefusal(ErrorReason::kMergeBacklog, "any text"));
  AddFailingMethod({2}, absl::ResourceExhaustedError("shard 1 has 9 bytes of writes waiting"));
  const Status refusal = CallMethod({1});
  EXPECT_EQ(GetReason(refusal), ErrorReason::kMergeBacklog);
  EXPECT_EQ(GetWriteOutcome(refusal), WriteOutcome::kNotApplied);
  EXPECT_EQ(CallMethod({2}), absl::ResourceExhaustedError("shard 1 has 9 bytes of writes waiting"));
}

TEST_F(ErrorDetailsTest, OutcomeOfANestedCallIsPassedOnOnlyExplicitly) {
  AddFailingMethod({1}, MakeRefusal(ErrorReason::kOverloaded, "full"));
  const Status nested_error = CallMethod({1});
  AddFailingMethod({2}, nested_error);
  AddFailingMethod({3}, WithOutcome(nested_error, GetWriteOutcome(nested_error)));
  EXPECT_EQ(GetReason(CallMethod({2})), ErrorReason::kOverloaded);
  EXPECT_EQ(GetWriteOutcome(CallMethod({2})), WriteOutcome::kUnknown);
  EXPECT_EQ(GetWriteOutcome(CallMethod({3})), WriteOutcome::kNotApplied);
}

TEST_F(ErrorDetailsTest, OnlyARequestThatNoHandlerSawIsNotApplied) {
  EXPECT_EQ(GetWriteOutcome(CallMethod({77})), WriteOutcome::kNotApplied) << "an unknown method";
  EXPECT_EQ(GetWriteOutcome(world_.RunTask(CallEcho("", 1s, 10ms)).status()),
            WriteOutcome::kUnknown);
  const auto& interrupted_reply = SpawnCall(CallEcho("", 1s));
  world_.RunFor(10ms);
  server_.reset();
  ASSERT_TRUE(world_.RunUntil([&] { return interrupted_reply.has_value(); }));
  EXPECT_EQ(GetWriteOutcome(interrupted_reply->status()), WriteOutcome::kUnknown);
  EXPECT_EQ(GetWriteOutcome(world_.RunTask(CallEcho()).status()), WriteOutcome::kNotApplied);
}

TEST_F(ErrorDetailsTest, HandlerLearnsTheClassAndTheDeadline) {
  constexpr TestMethod kMethod{.id = 1, .request_class = RequestClass::kInteractive};
  const Clock& clock = server_process_.GetRuntime().clock;
  RpcServer::Caller caller;
  TimePoint arrival_time;
  server_->AddMethod(kMethod, [&](proto::WriteRequest, RpcServer::Caller from) {
    caller = std::move(from);
    arrival_time = clock.GetTime();
    return MakeReplyTask(proto::WriteResponse());
  });
  ASSERT_EQ(CallMethod(kMethod, 249'001us), OkStatus());
  EXPECT_EQ(caller.GetClass(), RequestClass::kInteractive);
  EXPECT_EQ(caller.GetDeadline(), arrival_time + 250ms);
  EXPECT_FALSE(caller.IsExpired(arrival_time + 249ms));
  EXPECT_TRUE(caller.IsExpired(arrival_time + 250ms));

  ASSERT_EQ(CallMethod(kMethod, 66s, RequestClass::kBulk), OkStatus());
  EXPECT_EQ(caller.GetClass(), RequestClass::kBulk);
  EXPECT_EQ(caller.GetDeadline(), TimePoint::max());
  client_.ForgetPeer(kAddress);
  EXPECT_TRUE(world_.RunUntil([&] { return caller.IsExpired(clock.GetTime()); }));
}

TEST(ErrorCodecTest, ClassifiesTheMessagesOfRelease3) {
  const auto classify = [](StatusCode code, std::string_view message) {
    const Status error = DecodeError(uint32_t(code), 0, message);
    return std::pair(GetReason(error), GetWriteOutcome(error) == WriteOutcome::kNotApplied);
  };
  constexpr StatusCode kExhausted = StatusCode::kResourceExhausted;
  using enum ErrorReason;
  EXPECT_EQ(classify(kExhausted, "shard 1 has 9 bytes of writes waiting"),
            std::pair(kOverloaded, true));
  EXPECT_EQ(classify(kExhausted, "shard 1 has 9 bytes of late or repeated events waiting"),
            std::pair(kOverloaded, true));
  EXPECT_EQ(classify(kExhausted, "shard 1 has 9 parts of 9 bytes waiting for a merge"),
            std::pair(kMergeBacklog, true));
  EXPECT_EQ(classify(kExhausted, "too few replicas of shard 1 have space: the disk is full on a"),
            std::pair(kDiskFull, true));
  EXPECT_EQ(classify(kExhausted, "the commit is undecided: too few replicas of shard 1 have space"),
            std::pair(kNone, false));
  EXPECT_EQ(classify(kExhausted, "the recipient is overloaded: 8192 requests"),
            std::pair(kSaturated, false));
  EXPECT_EQ(classify(StatusCode::kUnavailable, "the topology has changed: no replica"),
            std::pair(kMisrouted, false));
  EXPECT_EQ(classify(StatusCode::kUnavailable, "cannot forward: commits are frozen: a fork"),
            std::pair(kLogFrozen, false));
}

TEST(ErrorCodecTest, ContextKeepsTheReasonButNotTheOutcome) {
  const Status error = AddContext(MakeRefusal(ErrorReason::kDiskFull, "full"), "undecided");
  EXPECT_EQ(GetReason(error), ErrorReason::kDiskFull);
  EXPECT_EQ(GetWriteOutcome(error), WriteOutcome::kUnknown);
}

}  // namespace
}  // namespace waybill
