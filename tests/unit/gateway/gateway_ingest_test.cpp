// POST /v1/events.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include "gateway/cursor.h"

#include "manifest/used_offsets.h"
#include "unit/gateway/gateway_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

TEST_F(GatewayTest, FirstBytesOfABatchShowTheAgeOfItsNewestEvent) {
  const auto estimate_age_hours = [this](std::string type, std::string_view body_prefix,
                                         std::string encoding = "") {
    ServerRequest request{.method = "POST",
                          .target = "/v1/events",
                          .content_type = std::move(type),
                          .content_encoding = std::move(encoding)};
    return std::chrono::round<std::chrono::hours>(
               gateway_.GetAdmission().EstimateAge(request, body_prefix))
        .count();
  };
  const auto make_line = [](int64_t age_hours) { return MakeLine("a", -age_hours * 3'600'000); };
  const std::string lines = make_line(9) + make_line(3) + make_line(5);
  EXPECT_EQ(estimate_age_hours("application/x-ndjson", lines + R"({"shipment_id":"a","ev)"), 3);
  EXPECT_EQ(estimate_age_hours("application/x-ndjson", make_line(9) + make_line(-2)), 0);
  EXPECT_EQ(estimate_age_hours("application/json", fmt::format("[{0},{0},{0},{0},{{", make_line(2))),
            2);
  EXPECT_EQ(estimate_age_hours("text/csv", "shipment_id,event_time\na,0001-01-01T00:00:00Z\nb,20"),
            24);
  // An unknown age delays nothing, and the handler reports the error.
  EXPECT_EQ(estimate_age_hours("application/x-ndjson", ""), 0);
  EXPECT_EQ(estimate_age_hours("application/x-ndjson", lines, "gzip"), 0);
  EXPECT_EQ(estimate_age_hours("text/html", lines), 0);
}

TEST_F(GatewayTest, CountsInsertedAndDuplicateEvents) {
  EXPECT_EQ(ParseBody(IngestLines(MakeLines(5, 5))).at("inserted"), 5);
  // This body is large enough for a worker thread.
  const Json expected = {{"inserted", 9995},
                         {"duplicates", 5},
                         {"token", FormatToken(kClusterId, MemoryStore::kWriteVersion)}};
  EXPECT_EQ(ParseBody(IngestLines(MakeLines(10'000, 10'000))), expected);
  EXPECT_EQ(ParseBody(SendPost("/v1/events", "[" + MakeLine("new", 0) + "]",
                               "Content-Type: Application/JSON ; charset=utf-8\r\n"))
                .at("inserted"),
            1);
}

TEST_F(GatewayTest, GivesAnEmptyBatchAValidToken) {
  const std::string token = ParseBody(IngestLines("")).at("token");
  EXPECT_EQ(ParseBody(SendGet("/v1/shipments/a/events?token=" + token)).at("events"),
            Json::array());
}

TEST_F(GatewayTest, SavesNothingFromAnInvalidBatch) {
  EXPECT_THAT(GetErrorMessage(IngestLines(MakeLines(2, 2) + "{\"city\":true}"), 400),
              HasSubstr(R"(line 3: field "city")"));
  EXPECT_THAT(GetErrorMessage(IngestLines(MakeLines(2, 2) + "{\"\xff\":1}"), 400),
              HasSubstr("UTF-8"));
  EXPECT_THAT(GetErrorMessage(IngestLines(MakeLine("a", 0, std::string(kMiB, 'x'))), 413),
              HasSubstr("line 1"));
  EXPECT_THAT(store_.rows, testing::IsEmpty());
}

TEST_F(GatewayTest, ListsUnsavedEventsByTheirIndexInTheBatch) {
  store_.unavailable_range = kShardRanges[1];
  std::string lines;
  Json expected_unsaved;
  for (int index = 0; index < 30; ++index) {
    const std::string id = std::to_string(index);
    lines += index % 3 == 0 ? "{}\n\n" : MakeLine(id, 0);
    if (index % 3 != 0 && kShardRanges[1].Contains(HashShipmentId(id))) {
      expected_unsaved.push_back(index);
    }
  }
  const ParsedResponse response = IngestLines(lines, "?on_invalid=report");
  EXPECT_THAT(GetErrorMessage(response, 503), HasSubstr("no quorum"));
  const Json body = ParseBody(response, 503);
  EXPECT_EQ(body.at("unsaved"), expected_unsaved);
  EXPECT_EQ(body.at("token"), FormatToken(kClusterId, MemoryStore::kWriteVersion));
  ASSERT_EQ(body.at("rejected").size(), 10);
  EXPECT_EQ(body.at("rejected")[1].at("index"), 3);
  EXPECT_EQ(body.at("rejected")[1].at("line"), 5);
  EXPECT_EQ(body.at("rejected")[1].at("field"), "shipment_id");
}

TEST_F(GatewayTest, AppliesTheTimeZone) {
  // The fixture has no coordinator that could record the offsets.
  absl::TimeZone time_zone;
  ASSERT_TRUE(absl::LoadTimeZone("Etc/GMT+5", &time_zone));
  proto::Topology message = topology_->GetMessage();
  AppendUsedOffsets(time_zone.name(), ListZoneOffsets(time_zone), {0, 2 * kSimulatedEpochUs},
                    *message.mutable_used_offsets());
  message.mutable_used_offsets()->set_version(1);
  topology_ = std::make_shared<Topology>(message);
  const std::string line = R"({"shipment_id":"a","event_time":"2026-03-05 08:00:00"})";
  EXPECT_THAT(GetErrorMessage(IngestLines(line), 400), HasSubstr("timezone"));
  ParseBody(IngestLines(line, "?timezone=Etc/GMT+5"));
  const Json events = ReadTimeline(
      "/v1/shipments/a/events?from=2026-03-05+14:00:00+01:00&"
      "to=2026-03-05T22:00:01&timezone=Asia%2FTokyo");
  EXPECT_EQ(events.at(0).at("event_time"), "2026-03-05T13:00:00.000000Z");
}

TEST_F(GatewayTest, NamesTheAcceptedBodyFormats) {
  for (const char* header :
       {"", "Content-Type: application/x-www-form-urlencoded\r\n", "Content-Type: text/xml\r\n"}) {
    EXPECT_THAT(GetErrorMessage(SendPost("/v1/events", "{}", header), 415),
                HasSubstr("application/x-ndjson, application/json, text/csv"));
  }
  const std::string headers = std::string(kJsonHeader) + "Content-Encoding: ";
  EXPECT_THAT(GetErrorMessage(SendPost("/v1/events", "{}", headers + "br\r\n"), 415),
              HasSubstr("gzip or zstd"));
  EXPECT_THAT(GetErrorMessage(SendPost("/v1/shipments/latest", "{}", headers + "gzip\r\n"), 415),
              HasSubstr("uncompressed"));
  EXPECT_THAT(GetErrorMessage(SendPost("/v1/events", "", headers + "gzip\r\n"), 400),
              HasSubstr("truncated"));
}

TEST_F(GatewayTest, AnswersASavedBatchWhileTheResponseBudgetIsFull) {
  ParseBody(IngestLines(MakeLine("a", 0, std::string(900 * kKiB, 'x'))));
  std::deque<RawHttpClient> stalled_clients;
  for (int index = 0; index < 40; ++index) {
    RawHttpClient& client = stalled_clients.emplace_back(world_, client_process_, "gateway:80");
    client.SetReadingEnabled(false);
    client.SendBytes(FormatGetRequest("/v1/shipments/a/events?limit=1"));
  }
  world_.RunFor(1s);
  ASSERT_EQ(SendGet("/v1/shipments/a/events?limit=1").result_int(), 429);
  std::string lines = MakeLine("b", 0);
  for (int index = 0; index < 9000; ++index) lines += "{}\n";
  const Json result = ParseBody(IngestLines(lines, "?on_invalid=report"));
  EXPECT_EQ(result.at("inserted"), 1);
  EXPECT_EQ(result.at("rejected").size(), 9000);
}

}  // namespace
}  // namespace waybill
