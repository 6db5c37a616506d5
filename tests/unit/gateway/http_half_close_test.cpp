// The simulated network cannot close one direction, so these tests use real sockets.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "http/http_server.h"
#include "runtime/event_loop.h"
#include "support/reserved_port.h"

namespace waybill {
namespace {

class HttpHalfCloseTest : public testing::Test {
 protected:
  // Returns once the handler runs.
  HttpHalfCloseTest() {
    WAYBILL_CHECK(server_.Listen(port_.GetAddress()).ok());
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(port_.GetNumber()),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    WAYBILL_CHECK(connect(client_, reinterpret_cast<const sockaddr*>(&address), sizeof address) ==
                  0);
    constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
    WAYBILL_CHECK(write(client_, kRequest.data(), kRequest.size()) == ssize_t(kRequest.size()));
    WAYBILL_CHECK(WaitUntil([this] { return is_handler_running_; }));
  }
  ~HttpHalfCloseTest() override { close(client_); }

  Task<ServerResponse> HandleRequest(ServerRequest& /*request*/) {
    is_handler_running_ = true;
    const absl::Cleanup cleanup = [this] { is_handler_running_ = false; };
    co_return ServerResponse{.body = co_await response_body_.TakeValue()};
  }

  Task<bool> PollUntil(std::function<bool()> predicate) {
    Clock& clock = loop_.GetRuntime().clock;
    for (const TimePoint deadline = clock.GetTime() + 60s; !predicate();) {
      if (clock.GetTime() > deadline) co_return false;
      co_await SleepFor(clock, 1ms);
    }
    co_return true;
  }
  bool WaitUntil(std::function<bool()> predicate) {
    return loop_.RunTask(PollUntil(std::move(predicate)));
  }

  // Returns whether the server has closed the connection.
  bool ReceiveBytes() {
    std::array<char, kKiB> buffer{};
    const ssize_t size = recv(client_, buffer.data(), buffer.size(), MSG_DONTWAIT);
    received_.append(buffer.data(), std::max<ssize_t>(size, 0));
    return size == 0;
  }

  ReservedPort port_;
  EventLoop loop_;
  Future<std::string> response_body_;
  bool is_handler_running_ = false;
  HttpServer server_{loop_.GetRuntime(), std::bind_front(&HttpHalfCloseTest::HandleRequest, this)};
  int client_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  std::string received_;
};

TEST_F(HttpHalfCloseTest, ClientThatStillReadsGetsItsResponse) {
  ASSERT_EQ(shutdown(client_, SHUT_WR), 0);
  ASSERT_TRUE(WaitUntil([this] { return ReceiveBytes() || !received_.empty(); }));
  EXPECT_TRUE(is_handler_running_);
  response_body_.SetValue("body");
  ASSERT_TRUE(WaitUntil([this] { return ReceiveBytes(); }));
  EXPECT_THAT(received_, testing::MatchesRegex("HTTP/1.1 200 OK\r\n.*\r\n\r\nbody"));
}

TEST_F(HttpHalfCloseTest, ClosingBothDirectionsCancelsTheRequest) {
  ASSERT_EQ(close(std::exchange(client_, -1)), 0);
  EXPECT_TRUE(WaitUntil([this] { return !is_handler_running_; }));
}

}  // namespace
}  // namespace waybill
