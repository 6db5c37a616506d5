#include <gmock/gmock.h>

#include "unit/rpc/rpc_fixture.h"

namespace waybill {
namespace {

constexpr Duration kDetectionTime = ProbeOptions{}.probe_delay + ProbeOptions{}.probe_timeout;

class FailureDetectionTest : public RpcTest {
 protected:
  FailureDetectionTest() { EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk); }

  bool WaitUntilReachable(Duration timeout) {
    return world_.RunUntil([&] { return client_.IsReachable(kAddress); }, timeout);
  }

  // Returns the outcome of a call during which server_process is paused for duration.
  StatusCode CallDuringPause(SimulatedProcess& server_process, const char* address,
                             Duration duration) {
    server_process.Pause();
    const auto& reply = SpawnCall(client_.Call(kEchoMethod, {address}, {}, 1h));
    world_.RunFor(duration);
    server_process.Resume();
    world_.RunFor(10ms);
    return reply.value().status().code();
  }

  StatusCode CallDuringPause(Duration duration) {
    return CallDuringPause(server_process_, kAddress, duration);
  }

  uint64_t CountEventsDuring(Duration duration) {
    const uint64_t initial_count = world_.GetEventCount();
    world_.RunFor(duration);
    return world_.GetEventCount() - initial_count;
  }
};

TEST_F(RpcTest, PreconnectDetectsAStoppedServerWithoutACall) {
  server_.reset();
  EXPECT_TRUE(client_.Preconnect(kAddress));
  EXPECT_FALSE(client_.Preconnect(kAddress));
  ASSERT_TRUE(world_.RunUntil([&] { return !client_.IsReachable(kAddress); }, 1s));
  StartServer();
  ASSERT_TRUE(world_.RunUntil([&] { return client_.IsReachable(kAddress); }, 1s));
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, SlowReplyIsNotAFailure) {
  EXPECT_EQ(RunForCode(CallEcho("", 30s)), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, SlowUploadIsNotAFailure) {
  world_.GetNetworkOptions().latency = {5ms, 5ms};
  const Duration start_time = world_.GetElapsedTime();
  EXPECT_EQ(RunForCode(CallEcho(std::string(30 * kMiB, 'x'))), StatusCode::kOk);
  EXPECT_GT(world_.GetElapsedTime() - start_time, 4 * kDetectionTime);
}

TEST_F(FailureDetectionTest, IdleConnectionCausesNoEvents) {
  world_.RunFor(1s);
  EXPECT_EQ(CountEventsDuring(10min), 0);
}

TEST_F(FailureDetectionTest, PausedServerIsUnreachableUntilItResumes) {
  server_process_.Pause();
  const auto& reply = SpawnCall(CallEcho("before"));
  world_.RunFor(kDetectionTime - 1ms);
  EXPECT_FALSE(reply.has_value());
  world_.RunFor(5ms);
  EXPECT_EQ(reply.value().status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(SpawnCall(CallEcho()).value().status().code(), StatusCode::kUnavailable);
  EXPECT_FALSE(WaitUntilReachable(5s));

  server_process_.Resume();
  ASSERT_TRUE(WaitUntilReachable(10ms));
  EXPECT_EQ(world_.RunTask(CallEcho("after")).value().rows(), "after");
}

TEST_F(FailureDetectionTest, TimeoutGrowsAfterThreeLateRepliesInARowAndRecovers) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(CallDuringPause(400ms), StatusCode::kUnavailable);
  }
  for (int index = 0; index < 50; ++index) EXPECT_EQ(CallDuringPause(400ms), StatusCode::kOk);
  EXPECT_EQ(CallDuringPause(1s), StatusCode::kUnavailable);
  world_.RunFor(3s);
  EXPECT_EQ(CallDuringPause(kDetectionTime + 5ms), StatusCode::kUnavailable);
}

TEST_F(FailureDetectionTest, CallerOnContendedCpusWaitsLongerWithinABound) {
  client_process_.SetRunQueueDelay(1s);
  const auto record_contention = [this] {
    world_.RunTask(SleepFor(client_process_.GetRuntime().clock, 1s));
  };
  record_contention();
  EXPECT_EQ(CallDuringPause(kDetectionTime + 300ms), StatusCode::kOk);
  record_contention();
  EXPECT_EQ(CallDuringPause(kDetectionTime + 405ms), StatusCode::kUnavailable);
}

TEST_F(FailureDetectionTest, PausesOneSecondApartDoNotExtendTheTimeout) {
  for (int index = 0; index < 50; ++index) {
    EXPECT_EQ(CallDuringPause(kDetectionTime + 5ms), StatusCode::kUnavailable);
    world_.RunFor(1s);
  }
}

TEST_F(FailureDetectionTest, OnlySeveralSlowServersExtendTheTimeoutOfAnother) {
  SimulatedProcess& other_process = world_.AddProcess("other");
  RpcServer first_server(other_process.GetRuntime());
  RpcServer second_server(other_process.GetRuntime());
  ASSERT_TRUE(first_server.Listen("other:1").ok());
  ASSERT_TRUE(second_server.Listen("other:2").ok());

  for (int index = 0; index < 10; ++index) CallDuringPause(other_process, "other:1", 400ms);
  EXPECT_EQ(CallDuringPause(kDetectionTime + 5ms), StatusCode::kUnavailable);

  for (const char* address : {"other:1", "other:2", "other:1", "other:2"}) {
    CallDuringPause(other_process, address, 400ms);
  }
  EXPECT_EQ(CallDuringPause(400ms), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, FailureOfASlowPeerIsDetectedAsSoonAsAnother) {
  for (Duration call_age = 0ms; call_age < 1s; call_age += 70ms) {
    for (int index = 0; index < 20; ++index) {
      ASSERT_EQ(RunForCode(CallEcho("", 500ms)), StatusCode::kOk);
    }
    const auto& reply = SpawnCall(CallEcho("", 2s));
    world_.RunFor(call_age);
    server_process_.Pause();
    world_.RunFor(kDetectionTime + 5ms);
    EXPECT_TRUE(reply.has_value()) << "call_age_ms=" << call_age / 1ms;
    server_process_.Resume();
    ASSERT_TRUE(WaitUntilReachable(1s));
  }
}

class ManySlowPeersTest : public FailureDetectionTest {
 protected:
  static constexpr int kPeerCount = 96;

  ManySlowPeersTest() {
    for (int index = 0; index < kPeerCount; ++index) {
      RpcServer& server = servers_.emplace_back(server_process_.GetRuntime());
      server.AddMethod(kEchoMethod,
                       [this](proto::WriteRequest request) { return Echo(std::move(request)); });
      EXPECT_EQ(server.Listen(GetAddress(index)), OkStatus());
    }
  }

  static std::string GetAddress(int index) { return fmt::format("server:{}", 100 + index); }

  void CallEveryPeer(Duration handler_delay) {
    proto::WriteRequest request;
    request.set_hop_count(handler_delay / 1ms);
    for (int index = 0; index < kPeerCount; ++index) {
      SpawnCall(client_.Call(kEchoMethod, {GetAddress(index)}, request, 1h));
    }
  }

  std::deque<RpcServer> servers_;
};

TEST_F(ManySlowPeersTest, ProbesDoNotGrowInProportionToTheLatency) {
  const auto count_events_of_calls = [&](Duration handler_delay) {
    CallEveryPeer(handler_delay);
    return CountEventsDuring(2s);
  };
  count_events_of_calls(1ms);
  const uint64_t unprobed_count = count_events_of_calls(1ms);
  // A probe causes about as many events as a call, and a fixed delay would send 30 for each.
  EXPECT_LT(count_events_of_calls(1500ms), 7 * unprobed_count);
  EXPECT_EQ(CountReplies(StatusCode::kOk), 3 * kPeerCount);
}

TEST_F(ManySlowPeersTest, CallAfterAFailureDetectsItAsSoonAsAnother) {
  CallEveryPeer(10s);
  world_.RunFor(900ms);
  server_process_.Pause();
  CallEveryPeer(10s);
  world_.RunFor(kDetectionTime + 5ms);
  EXPECT_EQ(CountReplies(StatusCode::kUnavailable), 2 * kPeerCount);
}

TEST_F(FailureDetectionTest, OneSlowReplyDelaysNoDetection) {
  EXPECT_EQ(RunForCode(CallEcho("", 2s)), StatusCode::kOk);
  EXPECT_EQ(CallDuringPause(kDetectionTime + 5ms), StatusCode::kUnavailable);
}

TEST_F(FailureDetectionTest, ProbesOfUnreachablePeersDoNotGrowWithTheirCount) {
  const auto count_events_of_peers = [&](int peer_count) {
    RpcClient client(client_process_.GetRuntime());
    for (int index = 0; index < peer_count; ++index) client.Preconnect(fmt::format("a:{}", index));
    world_.RunFor(10s);
    return CountEventsDuring(40s);
  };
  EXPECT_LT(count_events_of_peers(160), 2 * count_events_of_peers(6));
}

TEST_F(FailureDetectionTest, CalledPeerIsFoundSoonBesideManyUnreachableOnes) {
  for (int index = 0; index < 160; ++index) client_.Preconnect(fmt::format("a:{}", index));
  server_.reset();
  world_.RunFor(20s);
  StartServer();
  std::ignore = CallEcho();
  EXPECT_TRUE(WaitUntilReachable(210ms));
}

TEST_F(FailureDetectionTest, OnlyAnUnusedConnectionIsClosed) {
  client_.CloseUnusedConnections();
  EXPECT_FALSE(client_.Preconnect(kAddress));
  const auto& reply = SpawnCall(CallEcho("", 2min));
  world_.RunFor(90s);
  client_.CloseUnusedConnections();
  world_.RunFor(40s);
  EXPECT_EQ(reply.value().status(), OkStatus());
  client_.CloseUnusedConnections();
  EXPECT_TRUE(client_.Preconnect(kAddress));
}

TEST_F(FailureDetectionTest, AbandonedCallsDetectASilentServer) {
  server_process_.Pause();
  for (Duration time{}; time <= kDetectionTime; time += 10ms) {
    std::ignore = CallEcho();
    world_.RunFor(10ms);
  }
  EXPECT_FALSE(client_.IsReachable(kAddress));
}

TEST_F(FailureDetectionTest, PausedClientDoesNotSuspectTheServer) {
  world_.GetNetworkOptions().latency = {2ms, 10ms};
  for (Duration pause_time = 1ms; pause_time < 2 * kDetectionTime; pause_time += 3ms) {
    const auto& reply = SpawnCall(CallEcho("", 3s));
    world_.RunFor(pause_time);
    // Both pause, so that no probe reply is waiting when the client's overdue timer fires.
    client_process_.Pause();
    server_process_.Pause();
    world_.RunFor(1s);
    client_process_.Resume();
    world_.RunFor(20ms);
    server_process_.Resume();
    ASSERT_TRUE(world_.RunUntil([&] { return reply.has_value(); }));
    ASSERT_TRUE(reply->ok()) << reply->status();
  }
}

TEST_F(FailureDetectionTest, CrashFailsCallsAtOnceAndARestartIsNoticedSoon) {
  const auto& reply = SpawnCall(CallEcho("", 1s));
  world_.RunFor(5ms);
  server_.reset();
  server_process_.Crash();
  world_.RunFor(5ms);
  EXPECT_EQ(reply.value().status().code(), StatusCode::kUnavailable);
  EXPECT_THAT(reply->status().ToString(), testing::HasSubstr(kAddress));
  EXPECT_FALSE(WaitUntilReachable(5min));

  StartServer();
  ASSERT_TRUE(WaitUntilReachable(210ms));
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, OneWayPartitionIsDetectedAndHeals) {
  World::CutOneWayLink(server_process_, client_process_);
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kUnavailable);
  EXPECT_FALSE(WaitUntilReachable(10s));
  world_.HealAllLinks();
  ASSERT_TRUE(WaitUntilReachable(3s));
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, SilentConnectionIsReplaced) {
  // The paused process keeps the old connection open and silent; another takes over its address.
  server_process_.Pause();
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kUnavailable);
  ASSERT_TRUE(server_->Listen("server:2").ok());
  RpcServer successor(world_.AddProcess("successor").GetRuntime());
  ASSERT_TRUE(successor.Listen(kAddress).ok());
  EXPECT_FALSE(WaitUntilReachable(1s));
  EXPECT_TRUE(WaitUntilReachable(1500ms));
}

TEST_F(FailureDetectionTest, AnotherNodeAtTheAddressDoesNotMakeItReachable) {
  recipient_node_id_ = 5;
  server_.reset();
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kUnavailable);
  StartServer();
  server_->SetIdentity(0, 6);
  EXPECT_FALSE(WaitUntilReachable(5s));
  const Status status = world_.RunTask(CallEcho()).status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.ToString(), testing::ContainsRegex("node 5 .* node 6"));

  recipient_node_id_ = 6;
  std::ignore = CallEcho();
  ASSERT_TRUE(WaitUntilReachable(210ms));
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, UnusedAddressStopsBeingProbed) {
  server_.reset();
  EXPECT_GT(CountEventsDuring(2min), 100);
  EXPECT_EQ(CountEventsDuring(2min), 0);
  StartServer();
  EXPECT_EQ(RunForCode(CallEcho()), StatusCode::kOk);
}

TEST_F(FailureDetectionTest, EveryCallEndsWithItsOwnReplyOrARetryableErrorUnderFaults) {
  world_.GetNetworkOptions().reset_probability = 0.01;
  world_.GetNetworkOptions().long_latency_probability = 0.01;
  for (int index = 0; index < 5000; ++index) {
    SpawnCall(CallEcho(std::to_string(index), index % 7 * 10ms, 200ms));
    world_.RunFor(2ms);
  }
  world_.RunFor(1s);
  for (size_t index = 0; index < replies_.size(); ++index) {
    const Reply& reply = replies_[index].value();
    ASSERT_TRUE(reply.ok() ? reply->rows() == std::to_string(index) : IsRetryable(reply.status()));
  }
  EXPECT_GT(CountReplies(StatusCode::kOk), 0);
  EXPECT_GT(CountReplies(StatusCode::kUnavailable), 0);
}

}  // namespace
}  // namespace waybill
