// TLS over real sockets. It is in this layer because it needs the certificate issuer.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <deque>
#include <functional>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/event_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/tls_runtime.h"
#include "runtime/tls_session.h"
#include "support/recorded_connection.h"
#include "support/reserved_port.h"
#include "tls_test_data.h"

namespace waybill {
namespace {

using testing::HasSubstr;

// The parameter is the number of network threads.
class TlsNetworkTest : public testing::TestWithParam<size_t> {
 protected:
  RecordedConnection& Connect(std::shared_ptr<TlsContext> tls) {
    TlsRuntime runtime(loop_.GetRuntime(), std::move(tls));
    return clients_.emplace_back(runtime.GetRuntime().network.Connect(port_.GetAddress()),
                                 changed_);
  }
  std::pair<RecordedConnection&, RecordedConnection&> ConnectPair() {
    RecordedConnection& client = Connect(tls_);
    client.connection->SendBytes("x");
    const size_t index = servers_.size();
    WAYBILL_CHECK(
        RunUntil([&] { return servers_.size() > index && servers_[index].received == "x"; }));
    servers_[index].received.clear();
    return {client, servers_[index]};
  }
  // Returns why a new client was closed, and checks that no server received its data.
  std::string GetRefusal(TlsCredentials credentials) {
    RecordedConnection& client = Connect(TlsContext::Create(std::move(credentials)).value());
    client.connection->SendBytes("secret");
    WAYBILL_CHECK(RunUntil([&] { return client.close_cause.has_value(); }));
    EXPECT_EQ(client.close_cause->code(), StatusCode::kFailedPrecondition);
    for (const RecordedConnection& server : servers_) EXPECT_EQ(server.received, "");
    return std::string(GetMessage(*client.close_cause));
  }
  bool RunUntil(std::function<bool()> predicate, Duration timeout = 60s) {
    Clock& clock = loop_.GetRuntime().clock;
    return loop_.RunTask(
        changed_.WaitUntil(clock, clock.GetTime() + timeout, std::move(predicate)));
  }

  const Identity authority_ = CreateAuthority();
  const std::shared_ptr<TlsContext> tls_ = TlsContext::Create(IssueCredentials(authority_)).value();
  ReservedPort port_;
  EventLoop loop_{GetParam()};
  TlsRuntime runtime_{loop_.GetRuntime(), tls_};
  Signal changed_;
  std::deque<RecordedConnection> clients_;
  std::deque<RecordedConnection> servers_;
  std::unique_ptr<Listener> listener_ =
      runtime_.GetRuntime()
          .network
          .Listen(port_.GetAddress(),
                  [this](std::unique_ptr<Connection> connection) {
                    servers_.emplace_back(std::move(connection), changed_);
                    changed_.NotifyAll();
                  })
          .value();
};

INSTANTIATE_TEST_SUITE_P(ThreadCounts, TlsNetworkTest, testing::Values(0, 2));

TEST_P(TlsNetworkTest, KeepsWritesOfEverySizeInOrder) {
  RecordedConnection& client = Connect(tls_);
  std::string expected = MakePattern(kMiB);
  client.connection->SendBytes(expected);
  EXPECT_EQ(client.connection->GetQueuedByteCount(), kMiB);
  ASSERT_TRUE(RunUntil([&] { return !servers_.empty() && servers_[0].received == expected; }));

  constexpr size_t kRecordSize = internal::TlsSession::kMaxRecordSize;
  constexpr std::array<size_t, 6> kSizes = {
      0, 1, kRecordSize - 1, kRecordSize, kRecordSize + 1, 100'000};
  expected.clear();
  for (const size_t first_size : kSizes) {
    for (const size_t second_size : kSizes) {
      for (const size_t size : {first_size, second_size}) {
        servers_[0].connection->SendBytes(MakePattern(size));
        expected += MakePattern(size);
      }
      ASSERT_TRUE(RunUntil([&] { return client.received.size() >= expected.size(); }));
    }
  }
  EXPECT_TRUE(client.received == expected);
}

TEST_P(TlsNetworkTest, SkipsTheKeyExchangeOfAClientThatHasClosed) {
  std::string hello;
  std::string_view input;
  internal::TlsSession session(*tls_, "127.0.0.1");
  ASSERT_TRUE(session.AdvanceHandshake(input, [&](auto bytes) { hello += bytes; }).ok());
  const std::string address = port_.GetAddress();
  const sockaddr_in server_address{
      .sin_family = AF_INET,
      .sin_port = htons(uint16_t(std::stoi(address.substr(address.rfind(':') + 1)))),
      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(client.Get(), reinterpret_cast<const sockaddr*>(&server_address),
                    sizeof server_address),
            0);
  // The bytes leave in one segment with the FIN.
  ASSERT_EQ(send(client.Get(), hello.data(), hello.size(), MSG_MORE), std::ssize(hello));
  ASSERT_EQ(shutdown(client.Get(), SHUT_WR), 0);
  ASSERT_TRUE(RunUntil([&] { return !servers_.empty() && servers_[0].close_cause.has_value(); }));
  char byte = 0;
  EXPECT_LE(recv(client.Get(), &byte, 1, MSG_DONTWAIT), 0);
}

TEST_P(TlsNetworkTest, AppliesBackpressureAndReportsTheDrain) {
  auto [client, server] = ConnectPair();
  client.connection->SetReadingEnabled(false);
  const std::string bytes = MakePattern(64 * kMiB);
  server.connection->SendBytes(bytes);
  EXPECT_FALSE(RunUntil([&] { return !client.received.empty() || server.drain_count > 0; }, 100ms));
  client.connection->SetReadingEnabled(true);
  ASSERT_TRUE(
      RunUntil([&] { return client.received.size() == bytes.size() && server.drain_count > 0; }));
  EXPECT_TRUE(client.received == bytes);
  EXPECT_EQ(server.connection->GetQueuedByteCount(), 0U);
}

TEST_P(TlsNetworkTest, DeliversTheLastWriteAndTheCloseOnlyWhileReading) {
  auto [client, server] = ConnectPair();
  client.connection->SetReadingEnabled(false);
  server.connection->SendBytes("last");
  server.connection.reset();
  EXPECT_FALSE(RunUntil([&] { return !client.received.empty() || client.close_cause; }, 100ms));
  client.connection->SetReadingEnabled(true);
  ASSERT_TRUE(RunUntil([&] { return client.close_cause.has_value(); }));
  EXPECT_EQ(client.received, "last");
  EXPECT_EQ(client.close_cause->code(), StatusCode::kUnavailable);
}

TEST_P(TlsNetworkTest, ConnectionMayBeDestroyedAtAnyPoint) {
  for (int delay_us = 0; delay_us < 5000; delay_us += 100) {
    RecordedConnection& client = Connect(tls_);
    RunUntil([] { return false; }, delay_us * 1us);
    client.connection.reset();
  }
  ASSERT_TRUE(RunUntil([&] {
    return std::ranges::all_of(servers_,
                               [](const auto& server) { return server.close_cause.has_value(); });
  }));
  listener_.reset();
  EXPECT_EQ(tls_->GetHandshakeFailureCount(), 0U);
}

TEST_P(TlsNetworkTest, HandlerMayDestroyItsConnection) {
  auto [client, server] = ConnectPair();
  client.should_close_on_data = true;
  server.connection->SendBytes(MakePattern(kMiB));
  EXPECT_TRUE(RunUntil([&] { return server.close_cause.has_value(); }));
}

TEST_P(TlsNetworkTest, EachSideVerifiesTheOther) {
  const Identity foreign_authority = CreateAuthority();
  TlsCredentials foreign = IssueCredentials(foreign_authority);
  EXPECT_THAT(GetRefusal(foreign), HasSubstr("not trusted"));
  foreign.ca_pem += authority_.EncodeCertificate();
  EXPECT_THAT(GetRefusal(foreign), HasSubstr("unknown ca"));
  EXPECT_THAT(GetRefusal({authority_.EncodeCertificate()}), HasSubstr("certificate required"));

  const auto other_host = IssueCredentials(authority_, CertificateRole::kNode, "other.example");
  ASSERT_TRUE(tls_->ReplaceCredentials(other_host).ok());
  EXPECT_THAT(GetRefusal(other_host), HasSubstr("IP address mismatch"));
}

TEST_P(TlsNetworkTest, NewCredentialsEndOnlyTheConnectionsOfARemovedCa) {
  auto [client, server] = ConnectPair();
  const TlsCredentials previous = tls_->GetSnapshot()->credentials;
  TlsCredentials next = IssueCredentials(CreateAuthority());
  EXPECT_FALSE(
      tls_->ReplaceCredentials({previous.ca_pem, next.certificate_pem, next.key_pem}).ok());
  EXPECT_TRUE(tls_->GetSnapshot()->credentials == previous);
  ASSERT_TRUE(
      tls_->ReplaceCredentials({next.ca_pem + previous.ca_pem, next.certificate_pem, next.key_pem})
          .ok());
  client.connection->SendBytes("y");
  EXPECT_TRUE(RunUntil([&] { return server.received == "y"; }));
  server.received.clear();
  ASSERT_TRUE(tls_->ReplaceCredentials(next).ok());
  ConnectPair();
  EXPECT_THAT(GetRefusal(previous), HasSubstr("not trusted"));
  EXPECT_TRUE(RunUntil([&] { return client.close_cause && server.close_cause; }));
}

TEST_P(TlsNetworkTest, ClosesASilentOrStalledClient) {
  RecordedConnection& silent = Connect(nullptr);
  RecordedConnection& stalled = Connect(nullptr);
  stalled.connection->SendBytes("\x16\x03\x01");
  ASSERT_TRUE(RunUntil(
      [&] { return servers_.size() == 2 && servers_[0].close_cause && servers_[1].close_cause; }));
  EXPECT_THAT(std::string(GetMessage(*servers_[0].close_cause)), HasSubstr("timed out"));
  EXPECT_EQ(silent.received + stalled.received, "");
}

Task<StatusOr<proto::InitResponse>> AnswerInit(proto::InitRequest /*request*/) {
  co_return proto::InitResponse();
}

TEST_P(TlsNetworkTest, AdministrativeMethodRefusesANode) {
  listener_.reset();
  RpcServer server(runtime_.GetRuntime());
  server.AddMethod(kInitMethod, AnswerInit);
  ASSERT_TRUE(server.Listen(port_.GetAddress()).ok());
  const auto call_as = [&](CertificateRole role) {
    TlsRuntime runtime(loop_.GetRuntime(),
                       TlsContext::Create(IssueCredentials(authority_, role)).value());
    RpcClient client(runtime.GetRuntime(), {.probe_timeout = 60s});
    return loop_.RunTask(client.Call(kInitMethod, {port_.GetAddress()}, {}, 60s)).status().code();
  };
  EXPECT_EQ(call_as(CertificateRole::kNode), StatusCode::kPermissionDenied);
  EXPECT_EQ(call_as(CertificateRole::kAdmin), StatusCode::kOk);
  EXPECT_EQ(call_as(CertificateRole::kCoordinator), StatusCode::kOk);
}

TEST_P(TlsNetworkTest, ProbesDetectAPeerThatIsSilentInTheHandshake) {
  listener_.reset();
  listener_ = loop_.GetRuntime()
                  .network
                  .Listen(port_.GetAddress(),
                          [this](auto connection) {
                            servers_.emplace_back(std::move(connection), changed_);
                          })
                  .value();
  RpcClient client(runtime_.GetRuntime());
  const auto response = loop_.RunTask(client.Call(kInitMethod, {port_.GetAddress()}, {}, 60s));
  EXPECT_THAT(std::string(GetMessage(response.status())), HasSubstr("no reply to a probe"));
}

}  // namespace
}  // namespace waybill
