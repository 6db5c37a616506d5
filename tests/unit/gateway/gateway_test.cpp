// The HTTP API, with the real router and two in-memory shards.
#include "gateway/gateway.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "event/timestamp.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "rpc/rpc_server.h"
#include "support/event_count.h"
#include "unit/gateway/raw_http_client.h"

namespace waybill {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

constexpr ClusterId kClusterId = 0xabc;
constexpr LogIndex kWriteVersion = 77;
constexpr int64_t kStartTimeMs = kSimulatedEpochUs / 1000;
constexpr std::array kShardRanges = {HashRange{.last = INT64_MAX},
                                     HashRange{.first = uint64_t{INT64_MAX} + 1}};
constexpr std::string_view kJsonHeader = "Content-Type: application/json\r\n";
constexpr std::string_view kNdjsonHeader = "Content-Type: application/x-ndjson\r\n";

// Serves both shards from memory, a few rows at a time.
class MemoryStore {
 public:
  static constexpr size_t kPageRowCount = 4;

  explicit MemoryStore(Runtime& runtime) : clock_(runtime.clock), server_(runtime) {
    AddMethod(kWriteMethod);
    AddMethod(kTimelineMethod);
    AddMethod(kLatestMethod);
    AddMethod(kAggregateMethod);
    AddMethod(kExportMethod);
    WAYBILL_CHECK(server_.Listen("store:1").ok());
  }

  std::vector<std::string> rows;  // In row order.
  std::optional<HashRange> unavailable_range;
  Duration delay{};
  proto::ReadOptions last_options;

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method) {
    server_.AddMethod(method, std::bind_front(&MemoryStore::HandleCall<Request, Response>, this));
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleCall(Request request) {
    if constexpr (requires { request.hash_range(); }) {
      if (unavailable_range && unavailable_range->Overlaps(FromProto(request.hash_range()))) {
        co_return absl::UnavailableError("no quorum");
      }
    }
    if (delay > 0s) co_await SleepFor(clock_, delay);
    Response response;
    FillResponse(request, response);
    co_return response;
  }

  std::vector<RowView> SelectRows(const proto::ReadOptions& options, HashRange hashes) {
    last_options = options;
    const TimeRange times =
        options.has_time_range() ? FromProto(options.time_range()) : TimeRange{};
    std::vector<RowView> selected;
    for (const std::string& bytes : rows) {
      const RowView row(bytes.data());
      if (hashes.Contains(row.GetHash()) && times.Contains(row.GetTime())) selected.push_back(row);
    }
    return selected;
  }

  std::vector<RowView> SelectShipment(const proto::ReadOptions& options, std::string_view id) {
    return SelectRows(options, {HashShipmentId(id), HashShipmentId(id)});
  }

  void FillResponse(const proto::WriteRequest& request, proto::WriteResponse& response) {
    for (const RowView row : SplitRows(request.rows())) {
      const auto position = std::ranges::partition_point(
          rows, [row](const std::string& bytes) { return RowView(bytes.data()) < row; });
      const bool is_duplicate = position != rows.end() && *position == row.GetBytes();
      if (!is_duplicate) rows.emplace(position, row.GetBytes());
      response.set_inserted_count(response.inserted_count() + !is_duplicate);
      response.set_duplicate_count(response.duplicate_count() + is_duplicate);
    }
    response.set_version(kWriteVersion);
    response.set_writer_node_id(1);
  }

  void FillResponse(const proto::TimelineRequest& request, proto::TimelineResponse& response) {
    std::vector<RowView> selected = SelectShipment(request.options(), request.shipment_id());
    if (request.is_descending()) std::ranges::reverse(selected);
    const proto::TimelineKey& after = request.after();
    const std::pair after_key(after.time_us(),
                              Fingerprint{after.tie_breaker_high(), after.tie_breaker_low()});
    std::erase_if(selected, [&](RowView row) {
      const std::pair key(row.GetTime(), row.ComputeTieBreaker());
      return request.has_after() && (request.is_descending() ? key >= after_key : key <= after_key);
    });
    const size_t count = std::min({selected.size(), size_t{request.limit()}, kPageRowCount});
    for (size_t index = 0; index < count; ++index) {
      *response.mutable_rows() += selected[index].GetBytes();
    }
    response.set_has_more(count < selected.size());
  }

  void FillResponse(const proto::LatestRequest& request, proto::LatestResponse& response) {
    for (const std::string& id : request.shipment_ids()) {
      const std::vector<RowView> selected = SelectShipment(request.options(), id);
      if (!selected.empty()) *response.mutable_rows() += selected.back().GetBytes();
    }
    response.set_answered_count(request.shipment_ids_size());
  }

  void FillResponse(const proto::AggregateRequest& request, proto::AggregateResponse& response) {
    response =
        MakeCountResponse(SelectRows(request.options(), FromProto(request.hash_range())).size());
  }

  void FillResponse(const proto::ExportRequest& request, proto::ExportResponse& response) {
    size_t count = 0;
    for (const RowView row : SelectRows(request.options(), FromProto(request.hash_range()))) {
      if (!request.after_row().empty() && row <= RowView(request.after_row().data())) continue;
      *response.mutable_rows() += row.GetBytes();
      if (++count < kPageRowCount) continue;
      *response.mutable_next() = request;
      response.mutable_next()->set_after_row(std::string(row.GetBytes()));
      return;
    }
  }

  Clock& clock_;
  RpcServer server_;
};

std::string MakeLine(std::string_view id, int64_t offset_ms, std::string_view event_id = "") {
  const Json event = {
      {"shipment_id", id}, {"event_time", kStartTimeMs + offset_ms}, {"event_id", event_id}};
  return event.dump() + '\n';
}

// Several events share each shipment and time.
std::string MakeLines(int count, int shipment_count) {
  std::string lines;
  for (int index = 0; index < count; ++index) {
    lines += MakeLine(fmt::format("S{}", index % shipment_count), index % 2, std::to_string(index));
  }
  return lines;
}

Json ParseBody(const ParsedResponse& response, int expected_code = 200) {
  EXPECT_EQ(response.result_int(), expected_code) << response.body();
  return Json::parse(response.body());
}

// Checks the shape that every error has, and returns its message.
std::string GetErrorMessage(const ParsedResponse& response, int expected_code) {
  const Json error = ParseBody(response, expected_code).at("error");
  const bool is_retryable = expected_code == 429 || expected_code == 503;
  EXPECT_TRUE(error.at("code").is_string());
  EXPECT_EQ(error.at("retryable"), is_retryable);
  EXPECT_EQ(error.contains("retry_after_ms"), is_retryable);
  EXPECT_EQ(response.count("Retry-After"), is_retryable ? 1 : 0);
  return error.at("message");
}

class GatewayTest : public testing::Test {
 protected:
  GatewayTest() {
    proto::Topology message;
    message.set_cluster_id(kClusterId);
    message.set_cluster_version(kMinClusterVersion);
    proto::Process& process = *message.add_processes();
    process.set_id(1);
    process.set_rpc_address("store:1");
    for (const HashRange range : kShardRanges) {
      proto::Shard& shard = *message.add_shards();
      shard.set_id(message.shards_size());
      ToProto(range, shard.mutable_hash_range());
      shard.add_replicas()->set_node_id(1);
    }
    topology_ = std::make_shared<Topology>(message);
    rpc_.SetCluster(kClusterId, kMinClusterVersion);
    WAYBILL_CHECK(gateway_.Listen("gateway:80").ok());
    client_.emplace(world_, client_process_, "gateway:80");
  }

  ParsedResponse SendGet(std::string_view target, std::string_view headers = "") {
    return client_->SendRequest(FormatGetRequest(target, headers));
  }
  ParsedResponse SendPost(std::string_view target, std::string_view body,
                          std::string_view headers = kJsonHeader) {
    return client_->SendRequest(FormatPostRequest(target, body, headers));
  }
  ParsedResponse IngestLines(std::string_view lines, const std::string& query = "") {
    return SendPost("/v1/events" + query, lines, kNdjsonHeader);
  }

  // Follows the cursors.
  Json ReadTimeline(const std::string& target) {
    Json events = Json::array();
    for (std::string cursor;;) {
      const Json page = ParseBody(SendGet(target + cursor));
      events.insert(events.end(), page.at("events").begin(), page.at("events").end());
      if (!page.contains("next_cursor")) return events;
      cursor = "&cursor=" + page.at("next_cursor").get<std::string>();
    }
  }

  World world_;
  Runtime& runtime_ = world_.AddProcess("gateway").GetRuntime();
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  MemoryStore store_{world_.AddProcess("store").GetRuntime()};
  SharedTopology topology_;
  bool is_ready_ = true;
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_, [] {}};
  Router router_{runtime_, rpc_, coordinators_, watcher_};
  Gateway gateway_{runtime_, router_, topology_, [this] { return is_ready_; }};
  std::optional<RawHttpClient> client_;
};

TEST_F(GatewayTest, CountsInsertedAndDuplicateEvents) {
  EXPECT_EQ(ParseBody(IngestLines(MakeLines(5, 5))).at("inserted"), 5);
  // This body is large enough for a worker thread.
  const Json expected = {
      {"inserted", 9995}, {"duplicates", 5}, {"token", FormatToken(kClusterId, kWriteVersion)}};
  EXPECT_EQ(ParseBody(IngestLines(MakeLines(10'000, 10'000))), expected);
  EXPECT_EQ(ParseBody(SendPost("/v1/events", "[" + MakeLine("new", 0) + "]",
                               "Content-Type: Application/JSON ; charset=utf-8\r\n"))
                .at("inserted"),
            1);
}

TEST_F(GatewayTest, CountsRequestsByEndpointAlsoIfTheirHeaderIsRefused) {
  ParseBody(IngestLines(MakeLines(5, 5)));
  ParseBody(SendGet("/v1/shipments/latest/events?limit=1"));
  ParseBody(SendPost("/v1/shipments/latest", R"({"shipment_ids": ["a"]})"));
  SendGet("/v1/events/of/a/user's/text");
  client_->SendRequest("POST /v1/events HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n");
  client_.emplace(world_, client_process_, "gateway:80");
  const std::string text = SendGet("/metrics").body();
  for (const char* const labels :
       {R"("ingest",code="200")", R"("timeline",code="200")", R"("latest",code="200")",
        R"("other",code="404")", R"("ingest",code="413")"}) {
    EXPECT_THAT(text,
                HasSubstr(fmt::format("waybill_http_requests_total{{endpoint={}}} 1\n", labels)));
  }
  EXPECT_THAT(text, HasSubstr("waybill_events_total{outcome=\"inserted\"} 5\n"));
}

TEST_F(GatewayTest, RefusesAWholeBatchWhileAShardIsCongested) {
  store_.delay = 500ms;
  ParseBody(IngestLines(MakeLines(10, 10)));
  RawHttpClient holder(world_, client_process_, "gateway:80");
  holder.SendBytes(FormatPostRequest(
      "/v1/events", MakeLine("large", 0, std::string(700 * kKiB, 'x')), kNdjsonHeader));
  world_.RunFor(100ms);
  const std::string refused_line = MakeLine("large", 1, std::string(600 * kKiB, 'x'));
  EXPECT_THAT(GetErrorMessage(IngestLines(MakeLines(20, 20) + refused_line), 429),
              HasSubstr("is overloaded"));
  // Only a refusal by the first events does not notice the invalid line.
  EXPECT_THAT(
      GetErrorMessage(IngestLines(MakeLines(20, 20) + refused_line + refused_line + "{"), 429),
      HasSubstr("is overloaded"));
  EXPECT_EQ(ParseBody(holder.ReadResponse().value()).at("inserted"), 1);
  EXPECT_EQ(store_.rows.size(), 11);
  EXPECT_EQ(ParseBody(IngestLines(refused_line)).at("inserted"), 1);
}

TEST_F(GatewayTest, GivesAnEmptyBatchAValidToken) {
  const std::string token = ParseBody(IngestLines("")).at("token");
  EXPECT_EQ(ParseBody(SendGet("/v1/shipments/a/events?token=" + token)).at("events"),
            Json::array());
}

TEST_F(GatewayTest, SavesNothingFromAnInvalidBatch) {
  EXPECT_THAT(GetErrorMessage(IngestLines(MakeLines(2, 2) + "{\"city\":1}"), 400),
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
  EXPECT_EQ(body.at("token"), FormatToken(kClusterId, kWriteVersion));
  ASSERT_EQ(body.at("rejected").size(), 10);
  EXPECT_EQ(body.at("rejected")[1].at("index"), 3);
  EXPECT_EQ(body.at("rejected")[1].at("line"), 5);
  EXPECT_EQ(body.at("rejected")[1].at("field"), "shipment_id");
}

TEST_F(GatewayTest, AppliesTheTimeZone) {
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
                      {"where", nullptr},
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
           {Json{{"cursor", FormatScanCursor({}, true)}}.dump(), "order=asc"}}) {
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
  EXPECT_THAT(client_->GetPartialBody(), testing::EndsWith("}\n"));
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

TEST_F(GatewayTest, AnswersProbesWithoutATopology) {
  ParseBody(SendGet("/readyz"));
  is_ready_ = false;
  GetErrorMessage(SendGet("/readyz"), 503);
  topology_.reset();
  ParseBody(SendGet("/healthz"));
  GetErrorMessage(IngestLines(MakeLine("a", 0)), 503);
  // Without the cluster's keys, the node refuses the header and ends the connection.
  client_.emplace(world_, client_process_, "gateway:80");
  GetErrorMessage(SendGet("/v1/shipments/a/events"), 503);
}

TEST_F(GatewayTest, ExplainsWrongPathsAndMethods) {
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/event"), 404), HasSubstr("POST /v1/events"));
  const ParsedResponse response = SendGet("/v1/events");
  EXPECT_THAT(GetErrorMessage(response, 405), HasSubstr("use POST"));
  EXPECT_EQ(response["Allow"], "POST");
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/parts"), 400), HasSubstr("shard"));
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/parts?shard=9"), 404), HasSubstr("shard 9"));
  EXPECT_THAT(SendGet("/v1/cluster").body(), testing::HasSubstr(R"("coordinator_error":"coord)"));
}

TEST(ErrorResponseTest, ReportsCorruptionAndIoErrorsAsInternal) {
  EXPECT_EQ(MakeErrorResponse(absl::DataLossError("checksum")).status_code, 500);
  EXPECT_EQ(MakeErrorResponse(absl::InternalError("read")).status_code, 500);
  EXPECT_EQ(MakeErrorResponse(absl::DeadlineExceededError("timeout")).status_code, 503);
}

}  // namespace
}  // namespace waybill
