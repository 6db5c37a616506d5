#include <gmock/gmock.h>

#include "unit/rpc/rpc_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

// A connection that sends hand-built frames.
struct RawClient : ConnectionHandler {
  RawClient(Runtime& runtime, const std::string& address)
      : connection(runtime.network.Connect(address)) {
    connection->SetHandler(this);
  }
  void HandleData(std::string_view bytes) override {
    const auto store_header = [this](const FrameHeader& header, std::string_view) {
      headers.push_back(header);
      return OkStatus();
    };
    EXPECT_TRUE(decoder.DecodeFrames(bytes, store_header).ok());
  }
  void HandleClose(const Status&) override { is_closed = true; }

  std::unique_ptr<Connection> connection;
  FrameDecoder decoder;
  std::vector<FrameHeader> headers;
  bool is_closed = false;
};

Task<StatusOr<proto::WriteResponse>> ReturnError(proto::WriteRequest request) {
  co_return Status(StatusCode(request.hop_count()), request.rows());
}

TEST_F(RpcTest, MatchesOverlappingRepliesToTheirCalls) {
  world_.GetNetworkOptions().fragmentation_probability = 0.8;
  const auto make_rows = [](size_t index) { return std::string(index * index * 7, char(index)); };
  for (size_t index = 0; index < 100; ++index) {
    SpawnCall(CallEcho(make_rows(index), index * 37 % 100 * 1ms));
  }
  ASSERT_TRUE(world_.RunUntil([&] { return scope_.IsEmpty(); }));
  for (size_t index = 0; index < 100; ++index) {
    ASSERT_TRUE(replies_[index]->value().rows() == make_rows(index)) << index;
  }
}

TEST_F(RpcTest, SendsARequestWhoseTaskIsNeverAwaited) {
  std::ignore = CallEcho();
  world_.RunFor(1s);
  EXPECT_EQ(finished_handler_count_, 1);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(RpcTest, ReturnsTheHandlersCodeAndMessage) {
  server_->AddMethod(kWriteMethod, ReturnError);
  for (const StatusCode code : {StatusCode::kNotFound, StatusCode::kUnavailable}) {
    proto::WriteRequest request;
    request.set_hop_count(int(code));
    request.set_rows("cause {}");
    EXPECT_EQ(world_.RunTask(client_.Call(kWriteMethod, {kAddress}, request, 1s)).status(),
              Status(code, "cause {}"));
    EXPECT_TRUE(client_.IsReachable(kAddress));
  }
}

TEST_F(RpcTest, RefusesAnUnknownMethod) {
  const Status status = world_.RunTask(client_.Call(kWriteMethod, {kAddress}, {}, 1s)).status();
  EXPECT_EQ(status.code(), StatusCode::kUnimplemented);
  EXPECT_THAT(status.ToString(), HasSubstr("method 100"));
}

TEST_F(RpcTest, RefusesAnUnknownVersionOrPayloadAndKeepsTheConnection) {
  RawClient raw_client(client_process_.GetRuntime(), kAddress);
  FrameHeader header{.message_version = uint16_t(kMaxReadableFormats.message + 1),
                     .kind = FrameKind::kRequest,
                     .method_id = kEchoMethod.id,
                     .call_id = 7};
  SendFrame(*raw_client.connection, header);
  header.message_version = 1;
  SendFrame(*raw_client.connection, header, "\xff\xff");
  SendFrame(*raw_client.connection, header);
  ASSERT_TRUE(world_.RunUntil([&] { return raw_client.headers.size() == 3; }));
  EXPECT_EQ(StatusCode(raw_client.headers[0].code), StatusCode::kUnimplemented);
  EXPECT_EQ(raw_client.headers[0].call_id, 7);
  EXPECT_EQ(StatusCode(raw_client.headers[1].code), StatusCode::kInternal);
  EXPECT_EQ(raw_client.headers[2].kind, FrameKind::kResponse);
}

TEST_F(RpcTest, ClosesAConnectionAfterABadFrame) {
  RawClient text_client(client_process_.GetRuntime(), kAddress);
  text_client.connection->SendBytes(std::string(100, 'x'));
  RawClient response_client(client_process_.GetRuntime(), kAddress);
  SendFrame(*response_client.connection, {.message_version = 1, .kind = FrameKind::kResponse});
  EXPECT_TRUE(world_.RunUntil([&] { return text_client.is_closed && response_client.is_closed; }));
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(RpcTest, ChecksTheRecipientsIdentity) {
  server_->SetIdentity(0xa, 5);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
  recipient_node_id_ = 6;
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kFailedPrecondition);
  recipient_node_id_ = 5;
  client_.SetCluster(0xb, kMinClusterVersion);
  const Status status = world_.RunTask(CallEcho()).status();
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(status.ToString(), testing::ContainsRegex("cluster 0+b .* cluster 0+a"));
  client_.SetCluster(0xa, kMinClusterVersion);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
  EXPECT_EQ(finished_handler_count_, 2);
}

TEST_F(RpcTest, ExpiresEachCallAtItsDeadlineAndIgnoresTheLateReply) {
  const auto& slow_reply = SpawnCall(CallEcho("long timeout", 2s, Duration::max()));
  const Duration start_time = world_.GetElapsedTime();
  EXPECT_EQ(RunForCode(CallEcho("short timeout", 1s, 20ms)), StatusCode::kDeadlineExceeded);
  EXPECT_GE(world_.GetElapsedTime() - start_time, 20ms);
  EXPECT_LT(world_.GetElapsedTime() - start_time, 25ms);
  ASSERT_TRUE(world_.RunUntil([&] { return slow_reply.has_value(); }));
  EXPECT_EQ(slow_reply->value().rows(), "long timeout");
}

TEST_F(RpcTest, FinishesAHandlerAfterItsCallerIsDestroyed) {
  proto::WriteRequest request;
  request.set_hop_count(1000);
  std::optional<RpcClient> client(std::in_place, client_process_.GetRuntime());
  Task<Reply> call = client->Call(kEchoMethod, {kAddress}, request, 1h);
  world_.RunFor(10ms);
  client.reset();
  EXPECT_EQ(RunForCode(std::move(call)), StatusCode::kUnavailable);
  world_.RunFor(2s);
  EXPECT_EQ(finished_handler_count_, 1);
}

TEST_F(RpcTest, DestroyingTheServerCancelsItsHandlers) {
  const auto& reply = SpawnCall(CallEcho("", 1s));
  world_.RunFor(10ms);
  server_.reset();
  world_.RunFor(2s);
  EXPECT_EQ(finished_handler_count_, 0);
  EXPECT_EQ(reply.value().status().code(), StatusCode::kUnavailable);
}

TEST_F(RpcTest, EnforcesTheMessageSizeLimitInBothDirections) {
  constexpr size_t kFieldOverhead = 5;
  const std::string rows(kMaxFramePayloadSize - kFieldOverhead, 'x');
  EXPECT_TRUE(world_.RunTask(CallEcho(rows)).value().rows() == rows);
  EXPECT_EQ(RunForCode(CallEcho(rows + "x")), StatusCode::kOutOfRange);
  response_padding_size_ = rows.size();
  EXPECT_EQ(RunForCode(CallEcho("x")), StatusCode::kOutOfRange);
  EXPECT_TRUE(client_.IsReachable(kAddress));
}

TEST_F(RpcTest, BoundsTheClientsSendQueue) {
  for (int count = 0; count < 10; ++count) SpawnCall(CallEcho(std::string(8 * kMiB, 'x')));
  EXPECT_EQ(CountReplies(StatusCode::kResourceExhausted), 2);
  ASSERT_TRUE(world_.RunUntil([&] { return scope_.IsEmpty(); }));
  EXPECT_EQ(finished_handler_count_, 8);
}

TEST_F(RpcTest, BoundsTheServersSendQueue) {
  response_padding_size_ = 8 * kMiB;
  for (int count = 0; count < 10; ++count) SpawnCall(CallEcho("", 10ms));
  world_.RunFor(5ms);
  client_process_.Pause();
  world_.RunFor(1s);
  client_process_.Resume();
  ASSERT_TRUE(world_.RunUntil([&] { return scope_.IsEmpty(); }));
  EXPECT_GE(CountReplies(StatusCode::kOk), 4);
  EXPECT_GE(CountReplies(StatusCode::kResourceExhausted), 5);
}

TEST_F(RpcTest, BoundsTheRunningHandlers) {
  for (int count = 0; count < 10'000; ++count) std::ignore = CallEcho("", 10s);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kResourceExhausted);
  world_.RunFor(11s);
  EXPECT_EQ(finished_handler_count_, 8192);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

}  // namespace
}  // namespace waybill
