// What the later steps of a read require of a replica, and the bounds on all steps together.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "gateway/cursor.h"
#include "unit/gateway/gateway_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class ReadContinuationTest : public GatewayTest {
 protected:
  void SetClusterVersion(ClusterVersion version) {
    proto::Topology message = topology_->GetMessage();
    message.set_cluster_version(version);
    topology_ = std::make_shared<Topology>(message);
  }

  std::string ReadFirstCursor() {
    ParseBody(IngestLines(MakeLines(6, 1)));
    return ParseBody(SendGet("/v1/shipments/S0/events")).at("next_cursor");
  }

  void ExpectNewestVersionRequired() {
    EXPECT_EQ(store_.last_options.consistency(), proto::CONSISTENCY_STRONG);
    EXPECT_EQ(store_.last_options.strong_fallback(), proto::STRONG_FALLBACK_AGREEMENT);
  }
};

TEST_F(ReadContinuationTest, CursorActsAsATokenOfItsCluster) {
  store_.manifest_version = 42;
  const std::string cursor = ReadFirstCursor();
  ParseBody(SendGet("/v1/shipments/S0/events?consistency=stale&cursor=" + cursor));
  EXPECT_EQ(store_.last_options.consistency(), proto::CONSISTENCY_STALE);
  EXPECT_EQ(store_.last_options.token_index(), 42);

  const std::string position = cursor.substr(0, cursor.find('-'));
  const std::string foreign_token = FormatCursorToken(kClusterId + 1, 42);
  EXPECT_THAT(
      GetErrorMessage(SendGet("/v1/shipments/S0/events?cursor=" + position + foreign_token), 400),
      HasSubstr("belongs to cluster"));
  const Json query = {{"cursor", FormatScanCursor({}, false) + foreign_token}};
  EXPECT_THAT(GetErrorMessage(SendPost("/v1/query", query.dump()), 400),
              HasSubstr("belongs to cluster"));
  GetErrorMessage(SendGet("/v1/shipments/S0/events?cursor=" + cursor + "0"), 400);
}

TEST_F(ReadContinuationTest, CursorWithoutATokenIsRefused) {
  const std::string cursor = ReadFirstCursor();
  const std::string position = cursor.substr(0, cursor.find('-'));
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/shipments/S0/events?cursor=" + position), 400),
              HasSubstr("start again without a cursor"));
  for (const std::string prefix : {"", "f"}) {
    const Json query = {{"cursor", prefix + FormatScanCursor({}, false)}};
    EXPECT_THAT(GetErrorMessage(SendPost("/v1/query", query.dump()), 400),
                HasSubstr("start again without a cursor"));
  }
}

TEST_F(ReadContinuationTest, ExportPagesOfAShardNeverGoBack) {
  std::string shipment_id = "S";
  while (!kShardRanges.back().Contains(HashShipmentId(shipment_id))) shipment_id += 'S';
  std::string lines;
  for (int index = 0; index < 6; ++index) lines += MakeLine(shipment_id, index);
  ParseBody(IngestLines(lines));
  EXPECT_EQ(SendGet("/v1/export").result_int(), 200);
  ExpectNewestVersionRequired();

  store_.manifest_version = 42;
  EXPECT_EQ(SendGet("/v1/export").result_int(), 200);
  EXPECT_EQ(store_.last_options.consistency(), proto::CONSISTENCY_BOUNDED);
  EXPECT_EQ(store_.last_options.token_index(), 42);

  const std::string cursor = ComputeExportCursor(MakeLine(shipment_id, 5)).value();
  EXPECT_EQ(SendGet("/v1/export?cursor=" + cursor).result_int(), 200);
  ExpectNewestVersionRequired();
}

TEST_F(ReadContinuationTest, LaggingReplicaCausesNoRefusalOfAFieldName) {
  SetClusterVersion(kMaxClusterVersion);
  const std::string query = R"({"where":{"second":1},"aggregates":["count"]})";
  EXPECT_THAT(GetErrorMessage(SendPost("/v1/query", query), 400), HasSubstr("time buckets"));
  ParseBody(IngestLines(MakeLines(6, 1)));  // store_ counts every row as having every field.
  store_.is_lagging = true;
  EXPECT_EQ(SendPost("/v1/query", query).result_int(), 200);
}

TEST_F(ReadContinuationTest, TimeoutCoversTheCheckOfFieldNames) {
  store_.delay = 400ms;
  const std::string query = R"({"where":{"day":1},"aggregates":["count"],"timeout_ms":700})";
  const Json error = ParseBody(SendPost("/v1/query", query), 503).at("error");
  EXPECT_THAT(error.at("message"), HasSubstr("700 ms"));
  EXPECT_EQ(error.at("retryable"), false);
}

TEST_F(ReadContinuationTest, UnfinishedLatestRequestsShareABudget) {
  Json query;
  for (int index = 0; index < 40; ++index) {
    const std::string shipment_id = std::to_string(index);
    query["shipment_ids"].push_back(shipment_id);
    ParseBody(IngestLines(MakeLine(shipment_id, 0, std::string(500 * kKiB, 'x'))));
  }
  store_.max_latest_count = 2;
  store_.delay = 100ms;
  std::deque<RawHttpClient> clients;
  for (int count = 0; count < 5; ++count) {
    clients.emplace_back(world_, client_process_, "gateway:80")
        .SendBytes(FormatPostRequest("/v1/shipments/latest", query.dump(), kJsonHeader));
  }
  std::string errors;
  for (RawHttpClient& client : clients) {
    const ParsedResponse response = client.ReadResponse().value();
    if (response.result_int() != 200) errors += GetErrorMessage(response, 429);
  }
  EXPECT_THAT(errors, HasSubstr("running latest requests"));
  EXPECT_EQ(SendPost("/v1/shipments/latest", query.dump()).result_int(), 200);
}

TEST_F(ReadContinuationTest, FutureEventsOfErasuresShareThatBudget) {
  proto::Topology message = topology_->GetMessage();
  message.set_cluster_version(kMaxClusterVersion);
  topology_ = std::make_shared<Topology>(message);
  for (int index = 0; index < 40; ++index) {
    ParseBody(IngestLines(MakeLine("A", 24h / 1ms + index, std::string(500 * kKiB, 'x'))));
  }
  const std::string body = Json{{"shipment_ids", {"A"}}, {"dry_run", true}}.dump();
  store_.delay = 100ms;
  std::deque<RawHttpClient> clients;
  for (int count = 0; count < 5; ++count) {
    clients.emplace_back(world_, client_process_, "gateway:80")
        .SendBytes(FormatPostRequest("/v1/shipments/erase", body, kJsonHeader));
  }
  std::string errors;
  for (RawHttpClient& client : clients) {
    const ParsedResponse response = client.ReadResponse().value();
    if (response.result_int() != 200) errors += GetErrorMessage(response, 429);
  }
  EXPECT_THAT(errors, HasSubstr("and erasures would exceed"));
  EXPECT_EQ(ParseBody(SendPost("/v1/shipments/erase", body)).at("later_events").size(), 40);
}

}  // namespace
}  // namespace waybill
