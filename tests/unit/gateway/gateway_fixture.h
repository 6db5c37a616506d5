// The HTTP API, with the real router and two in-memory shards.
#pragma once

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "gateway/gateway.h"
#include "unit/gateway/memory_store.h"
#include "unit/gateway/raw_http_client.h"

namespace waybill {

class GatewayTest : public testing::Test {
 protected:
  using Json = nlohmann::json;

  static constexpr ClusterId kClusterId = 0xabc;
  static constexpr int64_t kStartTimeMs = kSimulatedEpochUs / 1000;
  static constexpr std::array kShardRanges = {HashRange{.last = INT64_MAX},
                                              HashRange{.first = uint64_t{INT64_MAX} + 1}};
  static constexpr std::string_view kJsonHeader = "Content-Type: application/json\r\n";
  static constexpr std::string_view kNdjsonHeader = "Content-Type: application/x-ndjson\r\n";

  GatewayTest() {
    proto::Topology message;
    message.set_cluster_id(kClusterId);
    message.set_cluster_version(kMinServedClusterVersion);
    proto::Process& process = *message.add_processes();
    process.set_id(1);
    process.set_role(proto::ROLE_NODE);
    process.set_rpc_address("store:1");
    proto::Process& coordinator = *message.add_processes();
    coordinator.set_id(2);
    coordinator.set_role(proto::ROLE_COORDINATOR);
    coordinator.set_rpc_address("store:1");
    for (const HashRange range : kShardRanges) {
      proto::Shard& shard = *message.add_shards();
      shard.set_id(message.shards_size());
      ToProto(range, shard.mutable_hash_range());
      shard.add_replicas()->set_node_id(1);
    }
    topology_ = std::make_shared<Topology>(message);
    rpc_.SetCluster(kClusterId, kMinServedClusterVersion);
    proto::RegisterResponse registration;
    registration.set_median_wall_time_us(runtime_.clock.GetWallTimeUs());
    coordinators_.GetClusterClock().ApplyResponse(registration, runtime_.clock.GetTime());
    WAYBILL_CHECK(gateway_.Listen("gateway:80").ok());
    client_.emplace(world_, client_process_, "gateway:80");
  }

  static std::string MakeLine(std::string_view id, int64_t offset_ms,
                              std::string_view event_id = "") {
    const Json event = {
        {"shipment_id", id}, {"event_time", kStartTimeMs + offset_ms}, {"event_id", event_id}};
    return event.dump() + '\n';
  }

  // Several events share each shipment and time.
  static std::string MakeLines(int count, int shipment_count) {
    std::string lines;
    for (int index = 0; index < count; ++index) {
      lines +=
          MakeLine(fmt::format("S{}", index % shipment_count), index % 2, std::to_string(index));
    }
    return lines;
  }

  static Json ParseBody(const ParsedResponse& response, int expected_code = 200) {
    EXPECT_EQ(response.result_int(), expected_code) << response.body();
    return Json::parse(response.body());
  }

  // Checks the shape that every error has, and returns its message.
  static std::string GetErrorMessage(const ParsedResponse& response, int expected_code) {
    const Json error = ParseBody(response, expected_code).at("error");
    const bool is_retryable = expected_code == 429 || expected_code == 503;
    EXPECT_TRUE(error.at("code").is_string());
    EXPECT_EQ(error.at("retryable"), is_retryable);
    EXPECT_EQ(error.contains("retry_after_ms"), is_retryable);
    EXPECT_EQ(response.count("Retry-After"), is_retryable ? 1 : 0);
    return error.at("message");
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

}  // namespace waybill
