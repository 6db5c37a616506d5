#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>
#include <filesystem>
#include <functional>

#include "common/bytes.h"
#include "runtime/event_loop.h"
#include "support/recorded_connection.h"
#include "support/reserved_port.h"

namespace waybill {
namespace {

using testing::HasSubstr;

using Endpoint = RecordedConnection;

class TcpNetworkTest : public testing::Test {
 protected:
  explicit TcpNetworkTest(size_t network_thread_count = 0) : loop_(network_thread_count) {}

  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address) {
    return network_.Listen(address, [this](std::unique_ptr<Connection> connection) {
      servers_.emplace_back(std::move(connection), changed_);
      changed_.NotifyAll();
    });
  }
  Endpoint& Connect(const std::string& address) {
    return clients_.emplace_back(network_.Connect(address), changed_);
  }
  std::pair<Endpoint&, Endpoint&> ConnectPair() {
    Endpoint& client = Connect(port_.GetAddress());
    WAYBILL_CHECK(RunUntil([&] { return !servers_.empty(); }));
    return {client, servers_.front()};
  }
  bool RunUntil(std::function<bool()> predicate, Duration timeout = 60s) {
    Clock& clock = loop_.GetRuntime().clock;
    return loop_.RunTask(
        changed_.WaitUntil(clock, clock.GetTime() + timeout, std::move(predicate)));
  }

  ReservedPort port_;
  EventLoop loop_;
  Network& network_ = loop_.GetRuntime().network;
  Signal changed_;
  std::deque<Endpoint> clients_;
  std::deque<Endpoint> servers_;
  std::unique_ptr<Listener> listener_ = Listen(port_.GetAddress()).value();
};

TEST_F(TcpNetworkTest, SendsBytesQueuedBeforeAHostNameIsResolved) {
  ReservedPort port;
  const std::string address = fmt::format("localhost:{}", port.GetNumber());
  const auto listener = Listen(address).value();
  Endpoint& client = Connect(address);
  client.connection->SendBytes("one ");
  client.connection->SendBytes("two");
  EXPECT_EQ(client.connection->GetQueuedByteCount(), 7);
  ASSERT_TRUE(RunUntil([&] { return !servers_.empty() && servers_[0].received == "one two"; }));
  servers_[0].connection->SendBytes("reply");
  EXPECT_TRUE(RunUntil([&] { return client.received == "reply"; }));
}

TEST_F(TcpNetworkTest, PacedListenerPausesAndThenAcceptsAll) {
  listener_->SetAcceptInterval(1s);
  const TimePoint start_time = loop_.GetRuntime().clock.GetTime();
  ConnectPair();
  listener_->SetAcceptInterval({});
  for (int count = 0; count < 20; ++count) Connect(port_.GetAddress());
  ASSERT_TRUE(RunUntil([&] { return servers_.size() > 1; }));
  EXPECT_GE(loop_.GetRuntime().clock.GetTime() - start_time, 1s);
  EXPECT_TRUE(RunUntil([&] { return servers_.size() == 21; }));
}

TEST_F(TcpNetworkTest, AppliesBackpressureAndReportsTheDrain) {
  auto [client, server] = ConnectPair();
  server.connection->SetReadingEnabled(false);
  std::string expected;
  while (expected.size() < 64 * kMiB) AppendValue(expected, loop_.GetRuntime().random());
  client.connection->SendBytes(std::string_view(expected).substr(0, 48 * kMiB));
  EXPECT_FALSE(RunUntil([&] { return !server.received.empty() || client.drain_count > 0; }, 50ms));
  EXPECT_GT(client.connection->GetQueuedByteCount(), 0);

  server.connection->SetReadingEnabled(true);
  ASSERT_TRUE(RunUntil([&] { return server.received.size() > 25 * kMiB; }));
  client.connection->SendBytes(std::string_view(expected).substr(48 * kMiB));
  ASSERT_TRUE(RunUntil([&] { return server.received.size() == expected.size(); }));
  EXPECT_TRUE(server.received == expected);
  EXPECT_GE(client.drain_count, 1);
  EXPECT_EQ(client.connection->GetQueuedByteCount(), 0);
}

TEST_F(TcpNetworkTest, DeliversTheLastWriteAndTheCloseOnlyWhileReading) {
  auto [client, server] = ConnectPair();
  client.connection->SetReadingEnabled(false);
  server.connection->SendBytes("last");
  server.connection.reset();
  EXPECT_FALSE(RunUntil([&] { return client.close_cause || !client.received.empty(); }, 50ms));
  client.connection->SetReadingEnabled(true);
  ASSERT_TRUE(RunUntil([&] { return client.close_cause.has_value(); }));
  EXPECT_EQ(client.received, "last");
  EXPECT_FALSE(server.close_cause.has_value());
}

TEST_F(TcpNetworkTest, HandlerMayDestroyItsConnection) {
  auto [client, server] = ConnectPair();
  server.should_close_on_data = true;
  client.connection->SendBytes(std::string(32 * kMiB, 'x'));
  ASSERT_TRUE(RunUntil([&] { return client.close_cause.has_value(); }));
  EXPECT_EQ(client.close_cause->code(), StatusCode::kUnavailable);
  EXPECT_LT(server.received.size(), kMiB);
}

TEST_F(TcpNetworkTest, DiscardsTheReadyEventOfADestroyedConnection) {
  Endpoint& first_client = Connect(port_.GetAddress());
  Endpoint& second_client = Connect(port_.GetAddress());
  ASSERT_TRUE(RunUntil([&] { return servers_.size() == 2; }));
  // Both servers become readable before the next wait.
  for (Endpoint* client : {&first_client, &second_client}) client->connection->SendBytes("x");
  const auto count_bytes = [&] {
    return servers_[0].received.size() + servers_[1].received.size();
  };
  ASSERT_TRUE(RunUntil([&] {
    if (count_bytes() == 0) return false;
    for (Endpoint& server : servers_) server.connection.reset();
    return true;
  }));
  ASSERT_TRUE(RunUntil([&] { return first_client.close_cause && second_client.close_cause; }));
  EXPECT_EQ(count_bytes(), 1);
}

TEST_F(TcpNetworkTest, AcceptCallbackMayDestroyItsListener) {
  listener_.reset();
  int accept_count = 0;
  listener_ = network_
                  .Listen(port_.GetAddress(),
                          [&](std::unique_ptr<Connection> /*connection*/) {
                            listener_.reset();
                            ++accept_count;
                          })
                  .value();
  Endpoint& first_client = Connect(port_.GetAddress());
  Endpoint& second_client = Connect(port_.GetAddress());
  ASSERT_TRUE(RunUntil([&] { return first_client.close_cause && second_client.close_cause; }));
  EXPECT_EQ(accept_count, 1);
}

TEST_F(TcpNetworkTest, ReportsConnectFailuresAsynchronously) {
  listener_.reset();
  Endpoint& refused = Connect(port_.GetAddress());
  Endpoint& malformed = Connect("127.0.0.1:port");
  Endpoint& destroyed = Connect(port_.GetAddress());
  destroyed.connection.reset();
  EXPECT_FALSE(refused.close_cause || malformed.close_cause);
  ASSERT_TRUE(RunUntil([&] { return refused.close_cause && malformed.close_cause; }));
  EXPECT_THAT(refused.close_cause->ToString(), HasSubstr("refused"));
  EXPECT_THAT(malformed.close_cause->ToString(), HasSubstr("\"127.0.0.1:port\" is not HOST:PORT"));
  EXPECT_FALSE(destroyed.close_cause.has_value());
}

TEST_F(TcpNetworkTest, ListensAgainOnlyAfterTheListenerIsDestroyed) {
  EXPECT_THAT(Listen(port_.GetAddress()).status().ToString(), HasSubstr(port_.GetAddress()));
  ConnectPair().second.connection.reset();
  listener_.reset();
  EXPECT_TRUE(Listen(port_.GetAddress()).ok());
}

TEST_F(TcpNetworkTest, RejectsMalformedListenAddresses) {
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:", ":1", "127.0.0.1:65536"}) {
    EXPECT_EQ(Listen(address).status().code(), StatusCode::kInvalidArgument) << address;
  }
}

TEST_F(TcpNetworkTest, OpensEverySocketCloseOnExec) {
  ConnectPair();
  int socket_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor <= STDERR_FILENO || !entry.is_socket()) continue;
    ++socket_count;
    EXPECT_EQ(fcntl(descriptor, F_GETFD), FD_CLOEXEC);
  }
  EXPECT_EQ(socket_count, 4);  // With the listener and the reserved port.
}

TEST_F(TcpNetworkTest, AcceptsAgainAfterTheDescriptorLimitWasReached) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer's vptr check needs free descriptors for a pipe";
#endif
  Connect(port_.GetAddress()).connection->SendBytes("request");
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit low_limit{3, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const bool has_accepted = RunUntil([&] { return !servers_.empty(); }, 120ms);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_FALSE(has_accepted);
  EXPECT_TRUE(RunUntil([&] { return !servers_.empty() && servers_[0].received == "request"; }));
}

class ThreadedNetworkTest : public TcpNetworkTest {
 protected:
  ThreadedNetworkTest() : TcpNetworkTest(3) {}
};

TEST_F(ThreadedNetworkTest, KeepsTheBytesOfEachConnectionInOrder) {
  constexpr size_t kConnectionCount = 20;
  std::vector<std::string> expected(kConnectionCount);
  for (size_t index = 0; index < kConnectionCount; ++index) {
    Connect(port_.GetAddress());
    ASSERT_TRUE(RunUntil([&] { return servers_.size() > index; }));
  }
  for (int round = 0; round < 200; ++round) {
    for (size_t index = 0; index < kConnectionCount; ++index) {
      const std::string bytes = fmt::format("{:{}}/{};", round, 1 + round * round / 4, index);
      expected[index] += bytes;
      clients_[index].connection->SendBytes(bytes);
      servers_[index].connection->SendBytes(bytes);
    }
    const size_t index = round % kConnectionCount;
    ASSERT_TRUE(RunUntil([&] { return servers_[index].received == expected[index]; }));
  }
  for (const auto* endpoints : {&clients_, &servers_}) {
    EXPECT_TRUE(RunUntil(
        [&] { return std::ranges::equal(*endpoints, expected, {}, &Endpoint::received); }));
  }
}

TEST_F(ThreadedNetworkTest, CountsQueuedBytesAndReportsTheDrain) {
  auto [client, server] = ConnectPair();
  client.connection->SetReadingEnabled(false);
  server.connection->SendBytes(std::string(64 * kMiB, 'x'));
  // These round trips outlast the thread's report of the blocked write.
  for (const std::string_view expected : {"a", "aa", "aaa"}) {
    client.connection->SendBytes("a");
    ASSERT_TRUE(RunUntil([&] { return server.received == expected; }));
  }
  EXPECT_GT(server.connection->GetQueuedByteCount(), 32 * kMiB);
  EXPECT_EQ(server.drain_count, 0);

  client.connection->SetReadingEnabled(true);
  ASSERT_TRUE(
      RunUntil([&] { return client.received.size() == 64 * kMiB && server.drain_count == 1; }));
  EXPECT_EQ(server.connection->GetQueuedByteCount(), 0);
}

TEST_F(ThreadedNetworkTest, WritesTheLastBytesBeforeItCloses) {
  auto [client, server] = ConnectPair();
  server.connection->SendBytes("last");
  server.connection.reset();
  ASSERT_TRUE(RunUntil([&] { return client.close_cause.has_value(); }));
  EXPECT_EQ(client.received, "last");
}

TEST_F(ThreadedNetworkTest, DeliversTheLastBytesAndTheClose) {
  auto [client, server] = ConnectPair();
  client.connection->SendBytes("last");
  client.connection.reset();
  ASSERT_TRUE(RunUntil([&] { return server.close_cause.has_value(); }));
  EXPECT_EQ(server.received, "last");
  EXPECT_EQ(server.close_cause->code(), StatusCode::kUnavailable);
}

TEST_F(ThreadedNetworkTest, HandlerMayDestroyItsConnection) {
  auto [client, server] = ConnectPair();
  server.should_close_on_data = true;
  client.connection->SendBytes(std::string(64 * kMiB, 'x'));
  ASSERT_TRUE(RunUntil([&] { return client.close_cause.has_value(); }));
  EXPECT_LT(server.received.size(), kMiB);
}

}  // namespace
}  // namespace waybill
