// An HTTP server whose event loop lags while clients abandon their requests.
#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "gateway/http_server.h"
#include "unit/gateway/raw_http_client.h"

namespace waybill {
namespace {

constexpr const char* kAddress = "server:80";
constexpr size_t kClientCount = 30;

class ConnectionThrottleTest : public testing::Test {
 protected:
  ConnectionThrottleTest() { WAYBILL_CHECK(server_.Listen(kAddress).ok()); }

  Task<ServerResponse> HandleRequest(ServerRequest& request) {
    if (request.target == "/slow") co_await SleepFor(process_.GetRuntime().clock, 1h);
    targets_.push_back(request.target);
    co_return ServerResponse{};
  }

  RawHttpClient& StartRequest(std::string_view target) {
    RawHttpClient& client = clients_.emplace_back(world_, client_process_, kAddress);
    client.SendBytes(FormatGetRequest(target));
    return client;
  }

  void AbandonRequests() {
    for (size_t count = 0; count < kClientCount; ++count) StartRequest("/slow");
    world_.RunFor(100ms);
    for (size_t count = 0; count < kClientCount; ++count) clients_.pop_back();
    world_.RunFor(10ms);
  }

  void RunWithLag(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      process_.Pause();
      world_.RunFor(200ms);
      process_.Resume();
      world_.RunFor(20ms);
    }
  }

  void StartNewRequests() {
    for (size_t count = 0; count < kClientCount; ++count) StartRequest("/new");
    world_.RunFor(20ms);
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("server");
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  std::vector<std::string> targets_;  // Of the answered requests.
  HttpServer server_{process_.GetRuntime(),
                     std::bind_front(&ConnectionThrottleTest::HandleRequest, this)};
  std::deque<RawHttpClient> clients_;
};

TEST_F(ConnectionThrottleTest, ServesEstablishedAndNewestConnectionsAndThenRecovers) {
  RawHttpClient& established = StartRequest("/first");
  ASSERT_TRUE(established.ReadResponse());
  AbandonRequests();
  RunWithLag(1);
  StartNewRequests();
  established.SendBytes(FormatGetRequest("/second"));
  StartRequest("/newest");
  RunWithLag(6);
  EXPECT_EQ(targets_, (std::vector<std::string>{"/first", "/second", "/newest"}));

  world_.RunFor(3s);
  EXPECT_EQ(targets_.size(), 3 + kClientCount);
  StartNewRequests();
  EXPECT_EQ(targets_.size(), 3 + 2 * kClientCount);
}

TEST_F(ConnectionThrottleTest, ClosesAConnectionThatHasWaitedTooLong) {
  AbandonRequests();
  RunWithLag(1);
  RawHttpClient& oldest = StartRequest("/oldest");
  RunWithLag(1);
  StartNewRequests();
  RunWithLag(25);
  EXPECT_TRUE(oldest.IsClosed());
  EXPECT_FALSE(targets_.empty());
}

TEST_F(ConnectionThrottleTest, NeedsBothAbandonedRequestsAndLag) {
  RunWithLag(3);
  StartNewRequests();
  EXPECT_EQ(targets_.size(), kClientCount);
  AbandonRequests();
  world_.RunFor(200ms);
  StartNewRequests();
  EXPECT_EQ(targets_.size(), 2 * kClientCount);
}

}  // namespace
}  // namespace waybill
