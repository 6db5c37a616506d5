// The timeline, latest, query and export endpoints.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "event/timestamp.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "unit/gateway/gateway_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

TEST_F(GatewayTest, PagesThroughATimelineInBothOrders) {
  ParseBody(IngestLines(MakeLines(11, 1)));
  Json ascending = ReadTimeline("/v1/shipments/S0/events?order=asc");
  ASSERT_EQ(ascending.size(), 11);
  EXPECT_EQ(ReadTimeline("/v1/shipments/S0/events?limit=1"), ascending);
  std::reverse(ascending.begin(), ascending.end());
  EXPECT_EQ(ReadTimeline("/v1/shipments/S0/events?order=desc&limit=3"), ascending);
  EXPECT_EQ(ReadTimeline(fmt::format("/v1/shipments/S0/events?to={}", kStartTimeMs + 1)).size(), 6);
  EXPECT_EQ(ReadTimeline(fmt::format("/v1/shipments/S0/events?from={}", kStartTimeMs + 1)).size(),
            5);
}

TEST_F(GatewayTest, DecodesTheShipmentId) {
  ParseBody(IngestLines(MakeLine("a/b c+%?é", 0) + MakeLine("latest", 0)));
  EXPECT_EQ(ReadTimeline("/v1/shipments/a%2fb%20c+%25%3F%C3%A9/events").size(), 1);
  EXPECT_EQ(ReadTimeline("/v1/shipments/latest/events").size(), 1);
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/shipments/a%2/events"), 400), HasSubstr("%25"));
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/shipments//events"), 400), HasSubstr("1 to 256"));
}

TEST_F(GatewayTest, RefusesBadParameters) {
  for (const auto& [query, expected] : std::vector<std::pair<std::string, std::string>>{
           {"limt=5", R"(unknown parameter "limt"; accepted: limit)"},
           {"%ff=1", "unknown parameter"},
           {"limit=1&limit=1", "repeated"},
           {"limit=0", "from 1 to 10000"},
           {"limit=10001", "from 1 to 10000"},
           {"limit=5x", "from 1 to 10000"},
           {"order=up", "asc, desc"},
           {"consistency=", "bounded, strong, stale"},
           {"from=yesterday", "RFC 3339"},
           {"from=1772716680001&to=1772716680000", "is after"},
           {"timezone=Nowhere", "unknown timezone"},
           {"cursor=1", "next_cursor"},
           {"token=" + FormatToken(kClusterId + 1, 1), "belongs to cluster"}}) {
    EXPECT_THAT(GetErrorMessage(SendGet("/v1/shipments/a/events?" + query), 400),
                HasSubstr(expected));
  }
}

TEST_F(GatewayTest, ForwardsTheConsistencyAndTheGreaterTokenOfEveryRead) {
  const std::string query = "?consistency=strong&token=" + FormatToken(kClusterId, 5);
  const std::string headers =
      fmt::format("{}Waybill-Token: {}\r\n", kJsonHeader, FormatToken(kClusterId, 6));
  for (const std::string& request :
       {FormatGetRequest("/v1/shipments/a/events" + query, headers),
        FormatGetRequest("/v1/export" + query, headers),
        FormatPostRequest("/v1/shipments/latest" + query, R"({"shipment_ids":["a"]})", headers),
        FormatPostRequest("/v1/query" + query, R"({"aggregates":["count"]})", headers)}) {
    store_.last_options.Clear();
    EXPECT_EQ(client_->SendRequest(request).result_int(), 200);
    EXPECT_EQ(store_.last_options.consistency(), proto::CONSISTENCY_STRONG);
    EXPECT_EQ(store_.last_options.token_index(), 6);
  }
}

TEST_F(GatewayTest, HidesFutureEventsFromLatestByDefault) {
  ParseBody(IngestLines(MakeLine("7", 0, "old") + MakeLine("7", 240'000, "current") +
                        MakeLine("7", 360'000, "planned")));
  const Json latest =
      ParseBody(SendPost("/v1/shipments/latest", R"({"shipment_ids":[7,"7","\"{"]})")).at("latest");
  EXPECT_EQ(latest.size(), 2);
  EXPECT_EQ(latest.at("7").at("event_id"), "current");
  EXPECT_EQ(latest.at("\"{"), nullptr);
  const std::string body = R"({"shipment_ids":["7"],"to":"2100-01-01T00:00:00Z"})";
  EXPECT_EQ(ParseBody(SendPost("/v1/shipments/latest", body))["latest"]["7"]["event_id"],
            "planned");
}

TEST_F(GatewayTest, RefusesBadLatestRequests) {
  for (const char* body : {"", "[]", "{}", R"({"shipment_ids":"a"})", R"({"shipment_ids":[null]})",
                           R"({"shipment_ids":[],"ids":[]})", R"({"shipment_ids":[],"to":[]})",
                           R"({"shipment_ids":[],"shipment_ids":[]})", R"({"shipment_ids":[]}x)"}) {
    GetErrorMessage(SendPost("/v1/shipments/latest", body), 400);
  }
  Json request = {{"shipment_ids", std::vector<std::string>(1000, "a")}};
  ParseBody(SendPost("/v1/shipments/latest", request.dump()));
  request["shipment_ids"].push_back("b");
  EXPECT_THAT(GetErrorMessage(SendPost("/v1/shipments/latest", request.dump()), 413),
              HasSubstr("1000"));
}

TEST_F(GatewayTest, CountsEvents) {
  ParseBody(IngestLines(MakeLines(21, 7)));
  const Json query = {{"from", kStartTimeMs},
                      {"to", FormatTimestamp(kSimulatedEpochUs + 1)},
                      {"where", Json::object()},
                      {"aggregates", {"count"}}};
  EXPECT_EQ(SendPost("/v1/query", query.dump()).body(), "{\"rows\":[{\"count\":11}]}\n");
}

TEST_F(GatewayTest, NamesTheCauseOfAnInvalidQuery) {
  for (const auto& [body, expected] : std::vector<std::pair<std::string, std::string>>{
           {R"({"aggregates":["median:weight_kg"]})", "unknown aggregate"},
           {R"({"aggregates":["sum:"]})", "unknown aggregate"},
           {R"({"aggregates":["sum:status"]})", "status is not a number field"},
           {R"({"aggregates":"count"})", "an array"},
           {R"({"group_by":["count"]})", "occurs twice"},
           {R"({"group_by":[""]})", "a field name has 1 to 256 bytes"},
           {R"({"group_by":["day"],"timezone":"Mars"})", "unknown timezone"},
           {R"({"group_by":["day"],"limit":5})", "all of its groups"},
           {R"({"where":[]})", "an object"},
           {R"({"where":{"status":1}})", R"(field "status": expected a string)"},
           {R"({"where":{"weight_kg":"1"}})", "expected a number"},
           {R"({"where":{"x":1,"x":2}})", "duplicate key"},
           {R"({"where":{"x":{"eq":1}}})", "unknown operator"},
           {R"({"where":{"x":{}}})", "at least one of"},
           {R"({"where":{"x":{"gt":1,"gte":1}}})", "second lower bound"},
           {R"({"where":{"x":{"gt":1,"lt":"2"}}})", "both numbers or both strings"},
           {R"({"where":{"x":{"gt":true}}})", "a number or a string"},
           {R"({"where":{"event_time":{"gt":"2026-03-05 10:00:00"}}})", "timezone"},
           {R"({"limit":10001})", "1 to 10000"},
           {R"({"timeout_ms":300001})", "1 to 300000"},
           {R"({"cursor":"x"})", "not a next_cursor"},
           {Json{{"cursor", "f" + FormatScanCursor({}, true) + FormatCursorToken(kClusterId, 1)}}
                .dump(),
            "order=asc"}}) {
    EXPECT_THAT(GetErrorMessage(SendPost("/v1/query", body), 400), HasSubstr(expected)) << body;
  }
}

TEST_F(GatewayTest, RefusesAQueryPastALimit) {
  const auto make_names = [](std::string_view prefix, size_t count) {
    Json names = Json::array();
    while (names.size() < count) names.push_back(fmt::format("{}{}", prefix, names.size()));
    return names;
  };
  Json many_conditions;
  for (const std::string name : make_names("x", 33)) many_conditions[name] = 1;
  for (const auto& [body, expected] : std::vector<std::pair<Json, std::string>>{
           {{{"group_by", make_names("x", 9)}}, "the limit is 8"},
           {{{"aggregates", make_names("sum:x", 17)}}, "the limit is 16"},
           {{{"where", many_conditions}}, "the limit is 32"},
           {{{"where", {{"x", make_names("", 1001)}}}}, "the limit is 1000"},
           {{{"where", {{"x", make_names("", 100'000)}}}}, "at most 1000 values"},
           {{{"where", {{"x", std::string(kMaxFilterBytes, 'x')}}}}, "the limit is 524288"}}) {
    EXPECT_THAT(GetErrorMessage(SendPost("/v1/query", body.dump()), 413), HasSubstr(expected));
  }
}

TEST_F(GatewayTest, ResumesAnExportAfterAnyLine) {
  ParseBody(IngestLines(MakeLines(70, 7)));
  const std::string lines = SendGet("/v1/export").body();
  ASSERT_EQ(std::ranges::count(lines, '\n'), 70);
  for (std::string_view remaining = lines; !remaining.empty();) {
    const std::string_view line = remaining.substr(0, remaining.find('\n'));
    remaining.remove_prefix(line.size() + 1);
    ASSERT_EQ(SendGet("/v1/export?cursor=" + ComputeExportCursor(line).value()).body(), remaining);
  }
}

TEST_F(GatewayTest, NeverEndsAFailedExportNormally) {
  ParseBody(IngestLines(MakeLines(70, 7)));
  store_.unavailable_range = kShardRanges[0];
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/export"), 503), HasSubstr("no quorum"));
  store_.unavailable_range = kShardRanges[1];
  client_->SendBytes(FormatGetRequest("/v1/export"));
  EXPECT_FALSE(client_->ReadResponse().has_value());
  // A proxy may hide the missing chunk, so the last line must show the failure too.
  const std::string body = client_->GetPartialBody();
  EXPECT_THAT(body.substr(body.rfind('\n') + 1),
              testing::AllOf(testing::StartsWith("{"), testing::Not(testing::EndsWith("}"))));
}

TEST_F(GatewayTest, ExportThatFailsBeforeItsFirstLineIsAnErrorResponse) {
  store_.unavailable_range = kShardRanges[1];
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/export"), 503), HasSubstr("no quorum"));
  store_.unavailable_range.reset();
  EXPECT_EQ(SendGet("/v1/export").body(), "");
  EXPECT_EQ(SendGet("/v1/export", "Waybill-Progress: 1\r\n").body(), "\t\r");
}

TEST_F(GatewayTest, ExportSendsProgressBytesDuringASlowPage) {
  ParseBody(IngestLines(MakeLines(2, 2)));
  const std::string lines = SendGet("/v1/export").body();
  store_.delay = 12s;
  std::string body = SendGet("/v1/export", "Waybill-Progress: 1\r\n").body();
  const size_t progress_count = std::erase(body, '\t');
  EXPECT_GE(progress_count, 2 * kShardRanges.size());
  EXPECT_EQ(body, lines + '\r');
}

TEST_F(GatewayTest, LimitsConcurrentExports) {
  ParseBody(IngestLines(MakeLine("a", 0, std::string(900 * kKiB, 'x'))));
  std::deque<RawHttpClient> stalled_clients;
  for (size_t count = 0; count < kMaxExportCount; ++count) {
    RawHttpClient& client = stalled_clients.emplace_back(world_, client_process_, "gateway:80");
    client.SetReadingEnabled(false);
    client.SendBytes(FormatGetRequest("/v1/export"));
  }
  world_.RunFor(1s);
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/export"), 429), HasSubstr("exports"));
  stalled_clients.clear();
  world_.RunFor(1s);
  EXPECT_EQ(SendGet("/v1/export").result_int(), 200);
}

}  // namespace
}  // namespace waybill
