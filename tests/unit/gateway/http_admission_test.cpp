#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "http/http_server.h"
#include "unit/gateway/raw_http_client.h"

namespace waybill {
namespace {

// A server whose write limit is in use until the test releases its batches.
class HttpAdmissionTest : public testing::Test {
 protected:
  HttpAdmissionTest() {
    WAYBILL_CHECK(server_.Listen("server:80").ok());
    // The first round shows how long a batch takes.
    FillLimit();
    world_.RunFor(90ms);
    ReleaseBatches();
    world_.RunFor(1ms);
    is_released_ = false;
    FillLimit();
  }

  void FillLimit() {
    const AdmissionQueue& queue = server_.GetContext().admission.writes;
    while (queue.GetUsedCapacity() < queue.GetCapacity()) {
      Connect().SendBytes(FormatPostRequest("/v1/events", std::string(900 * kKiB, 'x')));
      WAYBILL_CHECK(world_.RunUntil([this] { return !bodies_.empty(); }));
      bodies_.clear();
    }
  }

  RawHttpClient& Connect() { return clients_.emplace_back(world_, client_process_, "server:80"); }

  Task<ServerResponse> HandleRequest(ServerRequest& request) {
    if (request.method == "POST") bodies_.push_back(request.body);
    while (request.method == "POST" && !is_released_) co_await released_.Wait();
    co_return ServerResponse{.body = request.target};
  }

  void ReleaseBatches() {
    is_released_ = true;
    released_.NotifyAll();
  }

  // Makes the next batch of about body_.size() bytes exceed the expected wait.
  void FillQueue() {
    const AdmissionQueue& queue = server_.GetContext().admission.writes;
    while (queue.GetOverloadCount() == 0) {
      Connect().SendBytes(FormatPostHeader("/v1/events", body_.size()));
      world_.RunFor(1ms);
    }
  }

  World world_;
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  const std::string body_ = std::string(900 * kKiB, 'y');
  std::vector<std::string> bodies_;
  bool is_released_ = false;
  Signal released_;
  HttpServer server_{world_.AddProcess("server").GetRuntime(),
                     std::bind_front(&HttpAdmissionTest::HandleRequest, this)};
  std::deque<RawHttpClient> clients_;
};

TEST_F(HttpAdmissionTest, WaitingBatchHoldsNoMemoryAndArrivesIntact) {
  const size_t reserved_size = server_.GetContext().request_budget.GetReservedAmount();
  RawHttpClient& client = Connect();
  client.SendBytes(FormatPostRequest("/v1/events", body_) + FormatGetRequest("/next"));
  EXPECT_EQ(Connect().SendRequest(FormatGetRequest("/v1/shipments/a/events")).result_int(), 200);
  world_.RunFor(50ms);
  EXPECT_THAT(bodies_, testing::IsEmpty());
  EXPECT_EQ(server_.GetContext().request_budget.GetReservedAmount(), reserved_size);
  ReleaseBatches();
  EXPECT_EQ(client.ReadResponse().value().result_int(), 200);
  EXPECT_EQ(client.ReadResponse().value().body(), "/next");
  EXPECT_TRUE(bodies_ == std::vector{body_});
}

TEST_F(HttpAdmissionTest, RefusedBatchIsSkippedAndKeepsItsConnection) {
  FillQueue();
  RawHttpClient& client = Connect();
  client.SendBytes(FormatPostRequest("/v1/events", body_) + FormatGetRequest("/next"));
  const ParsedResponse refusal = client.ReadResponse().value();
  EXPECT_EQ(refusal.result_int(), 429);
  EXPECT_THAT(refusal.body(), testing::HasSubstr("wait for the cluster's writers"));
  EXPECT_EQ(client.ReadResponse().value().body(), "/next");
}

TEST_F(HttpAdmissionTest, ManyRefusalsAdviseALongerDelay) {
  FillQueue();
  const std::string header =
      FormatPostHeader("/v1/events", body_.size(), "Expect: 100-continue\r\n");
  for (int count = 0; count < 700; ++count) Connect().SendBytes(header);
  world_.RunFor(20ms);
  const ParsedResponse refusal = Connect().SendRequest(header);
  const int delay_ms = nlohmann::json::parse(refusal.body())["error"]["retry_after_ms"];
  EXPECT_GT(delay_ms, 1000);
  EXPECT_EQ(refusal["Retry-After"], std::to_string((delay_ms + 999) / 1000));
}

TEST_F(HttpAdmissionTest, RefusedBatchIsNeverInvited) {
  FillQueue();
  const std::string header =
      FormatPostHeader("/v1/events", body_.size(), "Expect: 100-continue\r\n");
  EXPECT_EQ(Connect().SendRequest(header).result_int(), 429);
}

TEST_F(HttpAdmissionTest, AnotherProducerPassesTheQueue) {
  FillQueue();
  Connect().SendBytes(FormatPostRequest("/v1/events", body_ + "z", "User-Agent: other\r\n"));
  world_.RunFor(50ms);
  EXPECT_TRUE(bodies_ == std::vector{body_ + "z"});
}

TEST_F(HttpAdmissionTest, StalledUploadsStopCounting) {
  ReleaseBatches();
  for (int count = 0; count < 8; ++count) Connect().SendBytes(FormatPostHeader("/v1/events", kMiB));
  world_.RunFor(1s);
  EXPECT_EQ(Connect().SendRequest(FormatPostRequest("/v1/events", body_)).result_int(), 200);
}

}  // namespace
}  // namespace waybill
