#include "http/http_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "simulation/world/world.h"

namespace waybill {
namespace {

using testing::HasSubstr;

std::string FormatResponse(int status_code, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\nContent-Length: {}\r\n\r\n{}", status_code, body.size(),
                     body);
}

// Sends response whenever the received bytes end with the end of a header or with "END".
class ScriptedServer {
 public:
  ScriptedServer(World& world, const std::string& name) : process(world.AddProcess(name)) {
    const auto accept = [this](std::unique_ptr<Connection> connection) {
      sessions.emplace_back(*this, std::move(connection));
    };
    listener = process.GetRuntime().network.Listen(name + ":80", accept).value();
  }

  struct Session : ConnectionHandler {
    Session(ScriptedServer& owner, std::unique_ptr<Connection> accepted)
        : server(owner), connection(std::move(accepted)) {
      connection->SetHandler(this);
    }
    void HandleData(std::string_view bytes) override {
      if (is_dropped) return;
      input += bytes;
      if (!input.ends_with(input.starts_with("GET") ? "\r\n\r\n" : "END")) return;
      server.requests.push_back(std::exchange(input, {}));
      connection->SendBytes(server.response);
      if (server.should_close) connection.reset();
    }
    void HandleClose(const Status&) override { connection.reset(); }

    ScriptedServer& server;
    std::unique_ptr<Connection> connection;
    std::string input;
    bool is_dropped = false;  // As by a firewall, which tells neither end.
  };

  SimulatedProcess& process;
  std::string response = FormatResponse(200, "ok");
  bool should_close = false;
  std::vector<std::string> requests;
  std::list<Session> sessions;
  std::unique_ptr<Listener> listener;
};

class HttpClientTest : public testing::Test {
 protected:
  HttpClientTest() { world_.GetNetworkOptions().fragmentation_probability = 0.8; }

  void CreateClient(std::vector<std::string> endpoints,
                    EndpointSelection selection = EndpointSelection::kRoundRobin) {
    client_ = HttpClient::Create(runtime_, {.endpoints = std::move(endpoints),
                                            .selection = selection,
                                            .attempt_timeout = 200ms,
                                            .total_timeout = 2s,
                                            .on_retry = [this](const Status&) { ++retry_count_; }})
                  .value();
  }
  StatusOr<std::string> FetchBody(HttpRequest request = {.target = "/"}) {
    return world_.RunTask(client_->FetchBody(std::move(request)));
  }
  StatusOr<std::string> StreamBody(const Status& callback_status = OkStatus()) {
    return FetchBody({.target = "/", .on_body = [this, callback_status](std::string_view bytes) {
                        streamed_ += bytes;
                        return callback_status;
                      }});
  }

  World world_;
  ScriptedServer first_{world_, "first"};
  ScriptedServer second_{world_, "second"};
  SimulatedProcess& process_ = world_.AddProcess("client");
  Runtime& runtime_ = process_.GetRuntime();
  std::unique_ptr<HttpClient> client_;
  int retry_count_ = 0;
  std::string streamed_;
};

TEST_F(HttpClientTest, KeepsAnEndpointUntilItFails) {
  CreateClient({"first:80"}, EndpointSelection::kUntilFailure);
  ASSERT_TRUE(client_->AddEndpoint("http://second:80").ok());
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(FetchBody().ok());
  EXPECT_EQ(second_.requests.size(), 0);
  first_.response = FormatResponse(503, "");
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(FetchBody().ok());
  EXPECT_EQ(first_.requests.size(), 4);
  EXPECT_EQ(second_.requests.size(), 3);
}

constexpr std::string_view kChunkedPrefix =
    "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n6\r\n world\r\n";

TEST_F(HttpClientTest, SendsTheHeadersAndTheBody) {
  CreateClient({"http://first:80/"});
  EXPECT_EQ(FetchBody({.method = "POST",
                       .target = "/v1/events",
                       .content_type = "text/csv",
                       .content_encoding = "gzip",
                       .body = "rowsEND"})
                .value(),
            "ok");
  EXPECT_EQ(first_.requests.at(0),
            "POST /v1/events HTTP/1.1\r\nHost: first:80\r\nUser-Agent: waybill\r\n"
            "Content-Type: text/csv\r\n"
            "Content-Encoding: gzip\r\nContent-Length: 7\r\n\r\nrowsEND");
}

TEST_F(HttpClientTest, RotatesOverKeptAliveConnections) {
  CreateClient({"first:80", "second:80"});
  for (int count = 0; count < 100; ++count) ASSERT_EQ(FetchBody().value(), "ok");
  EXPECT_EQ(first_.requests.size(), 50);
  EXPECT_EQ(first_.sessions.size(), 1);
  EXPECT_EQ(second_.sessions.size(), 1);
}

TEST_F(HttpClientTest, ReplacesConnectionsThatTheServerCloses) {
  CreateClient({"first:80"});
  first_.should_close = true;
  EXPECT_EQ(FetchBody().value(), "ok");
  world_.RunFor(1s);
  first_.response = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
  EXPECT_EQ(FetchBody().value(), "");
  EXPECT_EQ(FetchBody().value(), "");
  EXPECT_EQ(retry_count_, 0);
}

TEST_F(HttpClientTest, RetriesOnANewConnectionAfterATimeout) {
  CreateClient({"first:80", "second:80"});
  TaskScope requests;
  std::vector<std::optional<StatusOr<std::string>>> bodies(40);
  for (auto& body : bodies) {
    requests.Spawn(World::StoreResult(client_->FetchBody({.target = "/"}), body));
  }
  world_.RunFor(100ms);
  for (ScriptedServer* const server : {&first_, &second_}) {
    ASSERT_EQ(server->sessions.size(), 20);
    for (ScriptedServer::Session& session : server->sessions) session.is_dropped = true;
  }
  EXPECT_EQ(FetchBody().status(), OkStatus());
  EXPECT_EQ(retry_count_, 1);
}

TEST_F(HttpClientTest, FailsOverAndSkipsEndpointsThatJustFailed) {
  CreateClient({"first:80", "second:80", "absent:80"});
  first_.process.Pause();
  for (int count = 0; count < 20; ++count) ASSERT_EQ(FetchBody().value(), "ok");
  EXPECT_EQ(retry_count_, 2);

  first_.process.Resume();
  world_.RunFor(2s);
  first_.requests.clear();
  for (int count = 0; count < 20; ++count) ASSERT_EQ(FetchBody().value(), "ok");
  EXPECT_GE(first_.requests.size(), 9);
}

TEST_F(HttpClientTest, NewRequestsAvoidAHungEndpointForSeveralTimeouts) {
  client_ = HttpClient::Create(runtime_, {.endpoints = {"first:80", "second:80"},
                                          .on_retry = [this](const Status&) { ++retry_count_; }})
                .value();
  first_.process.Pause();
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(FetchBody().value(), "ok");
    world_.RunFor(1s);
  }
  EXPECT_EQ(retry_count_, 1);
}

TEST_F(HttpClientTest, NewRequestsAvoidAnEndpointWhoseConnectionFailedSlowly) {
  client_ = HttpClient::Create(runtime_, {.endpoints = {"first:80", "second:80"},
                                          .on_retry = [this](const Status&) { ++retry_count_; }})
                .value();
  // As a handshake that times out, each connection ends before the attempt's own timeout.
  first_.listener.reset();
  Runtime& server_runtime = first_.process.GetRuntime();
  const auto close_later = [&](std::unique_ptr<Connection> connection) {
    server_runtime.clock.StartTimer(server_runtime.clock.GetTime() + 5s,
                                    [connection = std::move(connection)] {});
  };
  first_.listener = server_runtime.network.Listen("first:80", close_later).value();
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(FetchBody().value(), "ok");
    world_.RunFor(1s);
  }
  EXPECT_EQ(retry_count_, 1);
}

TEST_F(HttpClientTest, ReloadsTheCaFileWhileRequestsSucceed) {
  int reload_count = 0;
  client_ = HttpClient::Create(runtime_,
                               {.endpoints = {"first:80"}, .reload_tls = [&] { ++reload_count; }})
                .value();
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(FetchBody().value(), "ok");
    world_.RunFor(1s);
  }
  EXPECT_EQ(reload_count, 5);
}

TEST_F(HttpClientTest, FailsOverPastAdjacentHungEndpoints) {
  std::vector<std::string> endpoints(9, "second:80");
  std::fill_n(endpoints.begin(), 3, "first:80");
  client_ = HttpClient::Create(
                runtime_, {.endpoints = endpoints, .selection = EndpointSelection::kUntilFailure})
                .value();
  first_.process.Pause();
  EXPECT_EQ(FetchBody().value(), "ok");
}

TEST_F(HttpClientTest, LeavesAHungRackWithinThreeAttempts) {
  first_.process.Pause();
  for (size_t count = 3; count <= 48; ++count) {
    for (const bool is_interleaved : {false, true}) {
      std::vector<std::string> endpoints(count, "second:80");
      for (size_t index = 0; index < count; ++index) {
        if ((is_interleaved ? index % 3 : index * 3 / count) == 0) endpoints[index] = "first:80";
      }
      CreateClient(endpoints, EndpointSelection::kUntilFailure);
      retry_count_ = 0;
      EXPECT_EQ(FetchBody().status(), OkStatus()) << count;
      EXPECT_LE(retry_count_, 2) << count;
    }
  }
}

TEST_F(HttpClientTest, WaitsForTheDelayThatTheServerNames) {
  CreateClient({"first:80"});
  for (const int status_code : {429, 503}) {
    first_.requests.clear();
    first_.response =
        FormatResponse(status_code, R"({"error": {"message": "busy", "retry_after_ms": 600}})");
    const Status status = FetchBody().status();
    EXPECT_TRUE(IsRetryable(status));
    EXPECT_EQ(status.message(), "busy");
    EXPECT_EQ(first_.requests.size(), 4);  // At 0, 0.6, 1.2 and 1.8 of the 2 seconds.
  }
}

TEST_F(HttpClientTest, UsesTheDefaultPortOfTheScheme) {
  for (const char* url : {"http://first", "http://first/"}) {
    CreateClient({url});
    EXPECT_EQ(FetchBody().value(), "ok");
  }
  EXPECT_EQ(HttpClient::Create(runtime_, {{"http://[::1]"}}).status(), OkStatus());
}

TEST_F(HttpClientTest, DoesNotRetryOtherErrors) {
  CreateClient({"first:80"});
  first_.response = FormatResponse(400, R"({"error": {"message": "line 3"}})");
  EXPECT_EQ(StreamBody().status(), absl::InvalidArgumentError("line 3"));
  first_.response = FormatResponse(500, "<html>");
  EXPECT_THAT(FetchBody().status().ToString(), HasSubstr("HTTP status 500"));
  EXPECT_EQ(retry_count_, 0);
  EXPECT_EQ(streamed_, "");
}

TEST_F(HttpClientTest, GivesUpAtTheDeadlineAndNamesTheEndpoint) {
  first_.response = "not HTTP\r\n\r\n";
  for (const char* endpoint : {"absent:80", "first:80"}) {
    CreateClient({endpoint});
    retry_count_ = 0;
    const Status status = FetchBody().status();
    EXPECT_EQ(status.code(), StatusCode::kUnavailable);
    EXPECT_THAT(status.ToString(), HasSubstr(endpoint));
    EXPECT_EQ(retry_count_, 19);
  }
}

TEST_F(HttpClientTest, LongAttemptsLeaveTimeForAThird) {
  client_ =
      HttpClient::Create(
          runtime_, {.endpoints = {"first:80"}, .attempt_timeout = 320s, .total_timeout = 650s})
          .value();
  first_.response = "";
  TaskScope request;
  std::optional<StatusOr<std::string>> body;
  request.Spawn(World::StoreResult(client_->FetchBody({.target = "/"}), body));
  world_.RunFor(660s);
  EXPECT_EQ(first_.requests.size(), 3);
}

TEST_F(HttpClientTest, StreamsAChunkedBody) {
  CreateClient({"first:80"});
  first_.response = fmt::format("{}0\r\n\r\n", kChunkedPrefix);
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(StreamBody().value(), "");
    ASSERT_EQ(std::exchange(streamed_, {}), "hello world");
  }
  EXPECT_EQ(first_.sessions.size(), 1);
  EXPECT_EQ(StreamBody(absl::InternalError("disk full")).status(),
            absl::InternalError("disk full"));
}

TEST_F(HttpClientTest, BrokenStreamIsAnErrorAndIsNotRepeated) {
  CreateClient({"first:80"});
  first_.response = kChunkedPrefix;
  EXPECT_EQ(StreamBody().status().code(), StatusCode::kDeadlineExceeded);
  first_.should_close = true;
  EXPECT_EQ(StreamBody().status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(streamed_, "hello worldhello world");
}

TEST_F(HttpClientTest, SendsAKeyInPlaintextOnlyToLoopback) {
  const auto create_client = [this](const char* url, const char* api_key = "secret") {
    return HttpClient::Create(runtime_, {.endpoints = {url}, .api_key = api_key});
  };
  for (const char* url :
       {"http://127.0.0.1:80", "127.9.9.9:80", "http://[::1]:80", "localhost:80"}) {
    EXPECT_EQ(create_client(url).value()->CheckKeyTransport(), OkStatus()) << url;
  }
  for (const char* url : {"http://first:80", "first:80", "192.0.2.1:80", "[2001:db8::1]:80",
                          "localhost.first:80", "127.0.0.1.first:80"}) {
    EXPECT_THAT(GetMessage(create_client(url).status()), HasSubstr("https")) << url;
    EXPECT_FALSE(create_client("localhost:80").value()->AddEndpoint(url).ok()) << url;
    EXPECT_FALSE(create_client(url, "").value()->CheckKeyTransport().ok()) << url;
  }
}

TEST_F(HttpClientTest, RejectsMalformedEndpoints) {
  EXPECT_FALSE(HttpClient::Create(runtime_, {}).ok());
  for (const char* url :
       {"", "80", "first", ":80", "first:", "first:0", "first:65536", "ftp://first:80", "https://",
        "https://http://first:80", "first:80/path", "a b:80"}) {
    EXPECT_EQ(HttpClient::Create(runtime_, {{url}}).status().code(), StatusCode::kInvalidArgument)
        << url;
  }
}

TEST(EncodeUrlComponentTest, EscapesEverythingButUnreservedCharacters) {
  EXPECT_EQ(EncodeUrlComponent("aZ9-_~ /?%+\r\nö.."), "aZ9-_~%20%2F%3F%25%2B%0D%0A%C3%B6%2E%2E");
}

}  // namespace
}  // namespace waybill
