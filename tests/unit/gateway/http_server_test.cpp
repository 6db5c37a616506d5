#include "http/http_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <rapidcheck.h>
#include <nlohmann/json.hpp>

#include <deque>

#include "http/http_request_parser.h"
#include "unit/gateway/raw_http_client.h"

namespace waybill {
namespace {

using testing::HasSubstr;

constexpr const char* kAddress = "server:80";
constexpr size_t kChunkSize = 100 * kKiB;
constexpr size_t kChunkCount = 50;
constexpr size_t kLargeBodySize = 2 * kMiB;
constexpr HttpServerOptions kOptions{.max_connection_count = 3,
                                     .max_body_size = 1 * kMiB,
                                     .request_budget_bytes = 1 * kMiB,
                                     .small_request_allowance_bytes = 4 * kKiB,
                                     .small_request_size = 1 * kKiB,
                                     .input_budget_bytes = 64 * kKiB,
                                     .response_budget_bytes = 3 * kMiB};

struct StreamState {
  size_t produced_count = 0;
  std::optional<size_t> failing_index;
  bool is_destroyed = false;
  Clock* clock = nullptr;  // If set, every chunk after the first is slow and empty.
};

class CountingStream final : public BodyStream {
 public:
  explicit CountingStream(StreamState& state) : state_(state) {}
  ~CountingStream() override { state_.is_destroyed = true; }

  // Every other chunk is empty.
  Task<StatusOr<std::optional<std::string>>> ReadChunk() override {
    if (state_.produced_count == state_.failing_index) co_return absl::UnavailableError("failed");
    if (state_.produced_count == kChunkCount) co_return std::nullopt;
    if (state_.clock != nullptr && state_.produced_count > 0) {
      co_await SleepFor(*state_.clock, 10ms);
      co_return std::string();
    }
    is_next_empty_ = !is_next_empty_;
    if (is_next_empty_) co_return std::string();
    ++state_.produced_count;
    co_return std::string(kChunkSize, 'x');
  }

 private:
  StreamState& state_;
  bool is_next_empty_ = false;
};

class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() { WAYBILL_CHECK(server_->Listen(kAddress).ok()); }

  RawHttpClient& Connect() { return clients_.emplace_back(world_, client_process_, kAddress); }

  // Echoes the target and the body, except for two special targets.
  Task<ServerResponse> HandleRequest(ServerRequest& request) {
    if (request.target == "/stream") {
      co_return ServerResponse{.stream = std::make_unique<CountingStream>(stream_)};
    }
    if (request.target == "/large")
      co_return ServerResponse{.body = std::string(kLargeBodySize, 'x')};
    if (request.target == "/slow") co_await SleepFor(process_.GetRuntime().clock, 3min);
    ++answered_count_;
    co_return ServerResponse{.body = request.target + request.token + request.body};
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("server");
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  StreamState stream_;
  size_t answered_count_ = 0;
  std::optional<HttpServer> server_{std::in_place, process_.GetRuntime(),
                                    std::bind_front(&HttpServerTest::HandleRequest, this),
                                    kOptions};
  std::deque<RawHttpClient> clients_;
};

TEST_F(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  RawHttpClient& client = Connect();
  const std::string body(1000, 'b');
  client.SendBytes(FormatGetRequest("/slow"));
  for (int index = 0; index < 1000; ++index) {
    client.SendBytes(FormatPostRequest(fmt::format("/{}", index), body));
  }
  EXPECT_EQ(client.ReadResponse()->body(), "/slow");
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(client.ReadResponse().value().body(), fmt::format("/{}{}", index, body));
  }
}

TEST_F(HttpServerTest, KeepsNoHeaderFromThePreviousRequest) {
  RawHttpClient& client = Connect();
  EXPECT_EQ(client.SendRequest(FormatGetRequest("/a", "waybill-token: t\r\n")).body(), "/at");
  EXPECT_EQ(client.SendRequest("\r\n" + FormatGetRequest("/b")).body(), "/b");
}

TEST_F(HttpServerTest, ClosesAfterTheWholeResponseWhenAsked) {
  for (const char* request :
       {"GET /large HTTP/1.1\r\nConnection: close\r\n\r\n", "GET /large HTTP/1.0\r\n\r\n"}) {
    RawHttpClient& client = Connect();
    const ParsedResponse response = client.SendRequest(request);
    EXPECT_EQ(response.body().size(), kLargeBodySize);
    EXPECT_FALSE(response.keep_alive());
    EXPECT_TRUE(client.WaitForClose(1s));
  }
}

TEST_F(HttpServerTest, DrainAnswersEveryRequestThatWasSent) {
  RawHttpClient& pipelining = Connect();
  RawHttpClient& uploading = Connect();
  RawHttpClient& idle = Connect();
  pipelining.SendBytes(FormatGetRequest("/slow") + FormatGetRequest("/a"));
  world_.RunFor(100s);
  uploading.SendBytes(FormatPostHeader("/b", 1));
  idle.SendBytes(FormatGetRequest("/c"));  // It is still on its way when the drain starts.
  TaskScope drain;
  drain.Spawn(server_->Drain());

  const auto expect_last_response = [](RawHttpClient& client, std::string_view body) {
    const ParsedResponse response = client.ReadResponse().value();
    EXPECT_EQ(response.body(), body);
    EXPECT_FALSE(response.keep_alive());
    EXPECT_TRUE(client.WaitForClose(1s));
  };
  expect_last_response(idle, "/c");
  world_.RunFor(10s);
  uploading.SendBytes("x");
  expect_last_response(uploading, "/bx");
  EXPECT_FALSE(drain.IsEmpty());
  EXPECT_EQ(pipelining.ReadResponse()->body(), "/slow");
  expect_last_response(pipelining, "/a");
  EXPECT_TRUE(drain.IsEmpty());
}

TEST_F(HttpServerTest, DrainClosesIdleConnectionsAndTheListenerAfterTheGracePeriod) {
  RawHttpClient& idle = Connect();
  RawHttpClient& streaming = Connect();
  streaming.SetReadingEnabled(false);
  streaming.SendBytes(FormatGetRequest("/stream"));
  world_.RunFor(1s);
  TaskScope drain;
  drain.Spawn(server_->Drain());
  EXPECT_EQ(Connect().SendRequest(FormatGetRequest("/new")).body(), "/new");
  EXPECT_FALSE(idle.IsClosed());
  EXPECT_TRUE(idle.WaitForClose(kOptions.drain_grace_period));

  RawHttpClient& late = Connect();
  late.SendBytes(FormatGetRequest("/late"));
  EXPECT_FALSE(late.ReadResponse());
  streaming.SetReadingEnabled(true);
  EXPECT_EQ(streaming.ReadResponse()->body().size(), kChunkCount * kChunkSize);
  EXPECT_TRUE(streaming.WaitForClose(2 * kOptions.drain_grace_period));
  EXPECT_TRUE(drain.IsEmpty());
}

TEST_F(HttpServerTest, OmitsTheBodyForHead) {
  RawHttpClient& client = Connect();
  client.SendBytes("HEAD /abc HTTP/1.1\r\n\r\nHEAD /stream HTTP/1.1\r\n\r\n");
  EXPECT_EQ(client.ReadResponse(true).value()["Content-Length"], "4");
  EXPECT_TRUE(client.ReadResponse(true)->chunked());
  EXPECT_EQ(client.SendRequest(FormatGetRequest("/next")).body(), "/next");
}

TEST_F(HttpServerTest, SendsContinueOnlyForAnAcceptableBody) {
  RawHttpClient& client = Connect();
  constexpr std::string_view kExpect = "Expect: 100-continue\r\n";
  EXPECT_EQ(client.SendRequest(FormatPostHeader("/", 2, kExpect)).result_int(), 100);
  EXPECT_EQ(client.SendRequest("ab").body(), "/ab");
  EXPECT_EQ(client.SendRequest(FormatPostHeader("/", kMiB + 1, kExpect)).result_int(), 413);
}

TEST_F(HttpServerTest, DeliversARefusalToAClientThatSendsTheWholeBodyFirst) {
  RawHttpClient& client = Connect();
  client.SetReadingEnabled(false);
  client.SendBytes(FormatPostRequest("/", std::string(8 * kMiB, 'x')));
  world_.RunFor(1s);
  client.SetReadingEnabled(true);
  EXPECT_EQ(client.ReadResponse().value().result_int(), 413);
  EXPECT_TRUE(client.WaitForClose(5s));
  EXPECT_EQ(answered_count_, 0);
}

TEST_F(HttpServerTest, RefusesMalformedAndOversizedRequests) {
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  std::string many_headers;
  while (many_headers.size() < 17 * kKiB) many_headers += "Name: value\r\n";
  for (const auto& [request, expected_code] : std::vector<std::pair<std::string, int>>{
           {"GET /a b HTTP/1.1\r\n\r\n", 400},
           {FormatPostRequest("/", "a", "Content-Length: 2\r\n"), 400},
           {FormatPostRequest("/", "a", "Transfer-Encoding: chunked\r\n"), 400},
           {chunked + "zz\r\n", 400},
           {chunked + "1\r\na\r\nffffffffffffffff\r\n", 413},
           {chunked + "1;" + std::string(17 * kKiB, 'e'), 431},
           {FormatGetRequest("/" + std::string(17 * kKiB, 'a')), 431},
           {FormatGetRequest("/", many_headers), 431},
           {FormatGetRequest("/", "Transfer-Encoding: gzip\r\n"), 501}}) {
    RawHttpClient& client = Connect();
    const ParsedResponse response = client.SendRequest(request);
    EXPECT_EQ(response.result_int(), expected_code) << request.substr(0, 80);
    EXPECT_THAT(response.body(), HasSubstr(R"("retryable":false)"));
    EXPECT_TRUE(client.WaitForClose(5s));
  }
  EXPECT_EQ(answered_count_, 0);
}

TEST_F(HttpServerTest, ClosesAnIdleConnection) {
  RawHttpClient& client = Connect();
  client.SendRequest(FormatGetRequest("/"));
  EXPECT_FALSE(client.WaitForClose(kOptions.idle_timeout - 1s));
  EXPECT_TRUE(client.WaitForClose(2s));
}

TEST_F(HttpServerTest, TimesOutAStalledOrTricklingUpload) {
  RawHttpClient& stalled = Connect();
  RawHttpClient& trickling = Connect();
  RawHttpClient& steady = Connect();
  stalled.SendBytes("GET / HT");
  trickling.SendBytes(FormatPostHeader("/", 100));
  steady.SendBytes(FormatPostHeader("/", 900 * kKiB));
  for (int count = 0; count < 9; ++count) {
    world_.RunFor(8s);
    trickling.SendBytes("x");
    steady.SendBytes(std::string(100 * kKiB, 'x'));
    if (count != 3) continue;
    EXPECT_EQ(stalled.ReadResponse().value().result_int(), 408);
    EXPECT_EQ(trickling.ReadResponse().value().result_int(), 408);
  }
  EXPECT_EQ(steady.ReadResponse().value().result_int(), 200);
}

TEST_F(HttpServerTest, AcceptsAnUploadOverASlowLink) {
  RawHttpClient& client = Connect();
  client.SendBytes(FormatPostHeader("/", 200 * kKiB));
  for (int count = 0; count < 200; ++count) {
    world_.RunFor(1s);
    client.SendBytes(std::string(kKiB, 'x'));
  }
  EXPECT_EQ(client.ReadResponse().value().result_int(), 200);
}

TEST_F(HttpServerTest, FastStartDoesNotExcuseALaterTrickle) {
  RawHttpClient& client = Connect();
  client.SendBytes(FormatPostHeader("/", kMiB) + std::string(kMiB - 4, 'x'));
  for (int count = 0; count < 4; ++count) {
    world_.RunFor(9s);
    client.SendBytes("x");
  }
  EXPECT_EQ(client.ReadResponse().value().result_int(), 408);
}

TEST_F(HttpServerTest, StalledUploadYieldsItsMemoryToARefusedRequest) {
  RawHttpClient& stalled = Connect();
  stalled.SendBytes(FormatPostHeader("/", kMiB));
  world_.RunFor(kOptions.overload_stall_timeout + 1s);
  RawHttpClient& client = Connect();
  EXPECT_EQ(client.SendRequest(FormatPostRequest("/", "small")).result_int(), 200);
  const std::string request = FormatPostRequest("/", std::string(2 * kKiB, 'x'));
  EXPECT_EQ(client.SendRequest(request).result_int(), 429);
  EXPECT_EQ(Connect().SendRequest(request).result_int(), 200);
  const ParsedResponse refusal = stalled.ReadResponse().value();
  EXPECT_EQ(refusal.result_int(), 429);
  EXPECT_THAT(refusal.body(), HasSubstr("stalled"));
}

TEST_F(HttpServerTest, SteadyUploadKeepsItsMemory) {
  RawHttpClient& steady = Connect();
  steady.SendBytes(FormatPostHeader("/", kMiB));
  for (int count = 0; count < 16; ++count) {
    world_.RunFor(1s);
    RawHttpClient& client = Connect();
    EXPECT_EQ(client.SendRequest(FormatPostHeader("/", 2 * kKiB)).result_int(), 429);
    client.Close();
    steady.SendBytes(std::string(64 * kKiB, 'x'));
  }
  EXPECT_EQ(steady.ReadResponse().value().result_int(), 200);
}

TEST_F(HttpServerTest, BoundsRequestBytesUntilTheClientDisconnects) {
  const std::string body(600 * kKiB, 'x');
  RawHttpClient& holder = Connect();
  holder.SendBytes(FormatPostRequest("/slow", body));
  world_.RunFor(1s);
  RawHttpClient& client = Connect();
  EXPECT_EQ(client.SendRequest(FormatPostRequest("/", "small")).result_int(), 200);
  const ParsedResponse refusal = client.SendRequest(FormatPostHeader("/", body.size()));
  EXPECT_EQ(refusal.result_int(), 429);
  EXPECT_EQ(refusal["Retry-After"], "1");
  holder.Close();
  world_.RunFor(1s);
  RawHttpClient& next_client = Connect();
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(next_client.SendRequest(FormatPostRequest("/", body)).result_int(), 200);
  }
  world_.RunFor(5min);
  EXPECT_EQ(answered_count_, 4);  // The holder's handler was cancelled.
}

TEST_F(HttpServerTest, BoundsUnreadResponses) {
  RawHttpClient& holder = Connect();
  holder.SetReadingEnabled(false);
  holder.SendBytes(FormatGetRequest("/large"));
  world_.RunFor(1s);
  RawHttpClient& client = Connect();
  EXPECT_EQ(client.SendRequest(FormatGetRequest("/large")).result_int(), 429);
  world_.RunFor(kOptions.stall_timeout);
  EXPECT_EQ(client.SendRequest(FormatGetRequest("/large")).result_int(), 200);
}

TEST_F(HttpServerTest, CountsTheSmallResponsesOfAClientThatNeverReads) {
  const Budget& budget = server_->GetContext().response_budget;
  RawHttpClient& client = Connect();
  client.SetReadingEnabled(false);
  constexpr size_t kBodySize = 16 * kKiB;
  for (int count = 0; count < 200; ++count) {
    client.SendBytes(FormatPostRequest("/", std::string(kBodySize, 'x')));
  }
  world_.RunFor(10s);
  EXPECT_EQ(budget.GetReservedAmount(), kBodySize + 1);
  world_.RunFor(kOptions.stall_timeout);
  EXPECT_EQ(budget.GetReservedAmount(), 0);
}

TEST_F(HttpServerTest, BoundsThePipelinedInputOfAllConnections) {
  const std::string body(40 * kKiB, 'x');
  const std::string requests = FormatGetRequest("/slow") + FormatPostRequest("/", body);
  RawHttpClient& holder = Connect();
  holder.SendBytes(requests);
  world_.RunFor(1s);
  RawHttpClient& refused = Connect();
  refused.SendBytes(requests);
  world_.RunFor(1s);
  EXPECT_EQ(Connect().SendRequest(FormatPostRequest("/", body)).result_int(), 200);

  EXPECT_EQ(holder.ReadResponse().value().body(), "/slow");
  EXPECT_EQ(holder.ReadResponse().value().body(), "/" + body);
  EXPECT_EQ(refused.ReadResponse().value().body(), "/slow");
  const ParsedResponse refusal = refused.ReadResponse().value();
  EXPECT_EQ(refusal.result_int(), 429);
  EXPECT_THAT(refusal.body(), HasSubstr("pipelined"));
  EXPECT_FALSE(refusal.keep_alive());
  EXPECT_EQ(answered_count_, 4);
  EXPECT_EQ(server_->GetContext().input_budget.GetReservedAmount(), 0);
}

TEST_F(HttpServerTest, LimitsConnections) {
  for (int count = 0; count < 3; ++count) Connect().SendRequest(FormatGetRequest("/"));
  EXPECT_EQ(Connect().SendRequest(FormatGetRequest("/")).result_int(), 503);
  clients_.front().Close();
  world_.RunFor(1s);
  EXPECT_EQ(Connect().SendRequest(FormatGetRequest("/")).result_int(), 200);
}

TEST_F(HttpServerTest, StreamsAsFastAsTheClientReads) {
  RawHttpClient& client = Connect();
  client.SetReadingEnabled(false);
  client.SendBytes(FormatGetRequest("/stream"));
  world_.RunFor(10s);
  EXPECT_THAT(stream_.produced_count, testing::AllOf(testing::Gt(0), testing::Le(5)));
  client.SetReadingEnabled(true);
  EXPECT_EQ(client.ReadResponse().value().body().size(), kChunkSize * kChunkCount);
  EXPECT_EQ(client.SendRequest(FormatGetRequest("/next")).body(), "/next");
}

TEST_F(HttpServerTest, StopsAStreamWhenTheClientDisconnects) {
  RawHttpClient& client = Connect();
  client.SendBytes(FormatGetRequest("/stream"));
  ASSERT_TRUE(world_.RunUntil([&] { return stream_.produced_count == 5; }));
  client.Close();
  EXPECT_TRUE(world_.RunUntil([&] { return stream_.is_destroyed; }, 1s));
  EXPECT_LT(stream_.produced_count, kChunkCount);
}

TEST_F(HttpServerTest, StopsAStreamWithoutOutputWhenTheClientDisconnects) {
  stream_.clock = &process_.GetRuntime().clock;
  RawHttpClient& client = Connect();
  client.SendBytes(FormatGetRequest("/stream"));
  world_.RunFor(1s);
  client.Close();
  EXPECT_TRUE(world_.RunUntil([&] { return stream_.is_destroyed; }, 1s));
}

TEST_F(HttpServerTest, AbortsAStreamThatFails) {
  stream_.failing_index = 7;
  RawHttpClient& client = Connect();
  client.SendBytes(FormatGetRequest("/stream"));
  EXPECT_FALSE(client.ReadResponse().has_value());
  EXPECT_EQ(client.GetPartialBody().size(), 7 * kChunkSize - 3);
}

TEST_F(HttpServerTest, CancelsRequestsOnDestruction) {
  RawHttpClient& client = Connect();
  client.SendBytes(FormatPostRequest("/slow", "body"));
  world_.RunFor(1s);
  server_.reset();
  EXPECT_FALSE(client.ReadResponse().has_value());
  world_.RunFor(5min);
  EXPECT_EQ(answered_count_, 0);
}

TEST(HttpRequestParserTest, KeepsNoIdempotencyKeyOfThePreviousRequest) {
  const Budget budget(kMiB);
  ServerRequest request;
  const auto parse_key = [&](std::string_view header_lines) {
    HttpRequestParser parser(kOptions, budget, request);
    parser.ParseBytes(fmt::format("GET /a HTTP/1.1\r\n{}\r\n", header_lines));
    return request.idempotency_key;
  };
  EXPECT_EQ(parse_key("Idempotency-Key: a\r\n"), "a");
  EXPECT_EQ(parse_key("Idempotency-Key: b\r\n"), "b");
  EXPECT_EQ(parse_key(""), "");
}

TEST(HttpRequestParserTest, GivesTheSameRequestForAnyFragmentation) {
  EXPECT_TRUE(rc::check([](const std::vector<std::string>& chunks, bool has_trailer) {
    std::string bytes =
        "POST /a HTTP/1.1\r\nWaybill-Token: t\r\nTransfer-Encoding: chunked\r\n\r\n";
    std::string expected_body;
    for (const std::string& chunk : chunks) {
      if (!chunk.empty()) bytes += fmt::format("{:x};name=1\r\n{}\r\n", chunk.size(), chunk);
      expected_body += chunk;
    }
    bytes += has_trailer ? "0\r\nWaybill-Token: ignored\r\n\r\n" : "0\r\n\r\n";

    const Budget budget(kMiB);
    ServerRequest request;
    HttpRequestParser parser(kOptions, budget, request);
    std::string input;
    for (size_t offset = 0; offset < bytes.size();) {
      RC_ASSERT(!parser.IsFinished());
      const size_t size = *rc::gen::inRange<size_t>(1, 12);
      input += bytes.substr(offset, size);
      offset += size;
      input.erase(0, parser.ParseBytes(input));
    }
    RC_ASSERT(parser.IsFinished() && !parser.GetRefusal() && input.empty());
    RC_ASSERT(request.target + request.token == "/at");
    RC_ASSERT(request.body == expected_body);
  }));
}

}  // namespace
}  // namespace waybill
