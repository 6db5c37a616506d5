// The erasure of shipments, and the removal of erased bytes.
#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>
#include <set>

#include "common/log.h"
#include "event/erasure.h"
#include "event/event_limits.h"
#include "event/event_renderer.h"
#include "event/timestamp.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/read_request.h"
#include "query/timeline_position.h"
#include "router/erasure_methods.h"
#include "router/response_rows.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

// A retry may reach a node whose estimate of the cluster's time is slightly lower.
constexpr std::chrono::microseconds kClockTolerance = 1s;
constexpr uint32_t kTimelinePageSize = 10'000;
// Both calls of a purge request stay below the default attempt timeout of the command line.
constexpr Duration kPurgeCallTimeout = 4s;
// A purge fails once every unfinished node has waited this long without progress. An absent
// node or a reported failure, such as a full disk, is the likely cause, and shortens that time.
constexpr Duration kStallTimeout = 5min;
constexpr Duration kStallTimeoutAfterFailure = 20s;
constexpr LogMessage kErasureMessage("erasing a shipment", /*is_audit=*/true);

// Reads "from" and "to". The default of "to" is the cluster's time.
Task<StatusOr<TimeRange>> ReadTimeRange(EndpointCall& call) {
  const Parameters& parameters = call.parameters;
  CO_ASSIGN_OR_RETURN(const auto time_zone, parameters.GetTimeZone());
  CO_ASSIGN_OR_RETURN(const auto from_us, parameters.GetTime("from", time_zone));
  CO_ASSIGN_OR_RETURN(const auto stated_to_us, parameters.GetTime("to", time_zone));
  // Gateway checks this only after the request has had its effect.
  if (!parameters.GetLocalTimes().IsEmpty()) {
    CO_RETURN_IF_ERROR(co_await call.router.GetZoneVerifier().CheckLocalTimes(
        time_zone.value_or(absl::TimeZone()), parameters.GetLocalTimes()));
  }
  const StatusOr<int64_t> now_us = co_await call.router.GetClusterClock().WaitForTimeUs(
      stated_to_us ? ClockEvidence::kUndisputed : ClockEvidence::kMajority);
  if (!now_us.ok()) co_return AddContext(now_us.status(), R"(cannot check or choose "to")");
  const int64_t to_us = stated_to_us.value_or(*now_us);
  if (to_us > *now_us + kClockTolerance.count()) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        R"("to" ({}) is after the cluster's time ({}); omit it to erase the )"
                        "stored events with later times too",
                        FormatTimestamp(to_us), FormatTimestamp(*now_us));
  }
  if (from_us && *from_us > to_us) {
    co_return MakeError(StatusCode::kInvalidArgument, R"("from" ({}) is after "to" ({}))",
                        FormatTimestamp(*from_us), FormatTimestamp(to_us));
  }
  co_return TimeRange{from_us.value_or(TimeRange().first), to_us - 1};
}

// The stored events that an erasure's time range does not cover.
struct LaterRows {
  std::string bytes;
  Reservation memory;
};

Task<Status> AppendTimeline(Router& router, proto::TimelineRequest request, LaterRows& rows) {
  request.set_limit(kTimelinePageSize);
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::TimelineResponse page, co_await router.ReadTimeline(request));
    CO_ASSIGN_OR_RETURN(const std::vector<RowView> views, ParseResponseRows(page.rows()));
    const size_t byte_count = rows.bytes.size() + page.rows().size();
    if (byte_count > kMaxBatchSize) {
      co_return MakeError(StatusCode::kOutOfRange,
                          "the events that are dated in the future exceed {} bytes; erase fewer "
                          "shipments at once, or retract those events",
                          kMaxBatchSize);
    }
    CO_RETURN_IF_ERROR(router.ReserveRowBytes(byte_count, rows.memory));
    rows.bytes += page.rows();
    if (!page.has_more() || views.empty()) co_return OkStatus();
    ToProto(TimelinePosition::FromRow(views.back(), page.last_order_version()),
            request.mutable_after());
  }
}

// Returns the concatenated stored rows of the shipments from first_time_us on.
Task<StatusOr<LaterRows>> ReadLaterRows(Router& router, const std::set<std::string>& shipment_ids,
                                        int64_t first_time_us) {
  proto::LatestRequest latest_request;
  latest_request.mutable_shipment_ids()->Add(shipment_ids.begin(), shipment_ids.end());
  proto::ReadOptions& options = *latest_request.mutable_options();
  options.set_consistency(proto::CONSISTENCY_STRONG);
  ToProto(TimeRange{.first = first_time_us}, options.mutable_time_range());
  CO_ASSIGN_OR_RETURN(const std::string last_rows, co_await router.ReadLatestRows(latest_request));
  CO_ASSIGN_OR_RETURN(const std::vector<RowView> views, ParseResponseRows(last_rows));
  LaterRows rows;
  // Each of last_rows is read again, so this reserves no more than the result needs.
  CO_RETURN_IF_ERROR(router.ReserveRowBytes(last_rows.size(), rows.memory));
  for (const RowView last_row : views) {
    proto::TimelineRequest request;
    request.mutable_shipment_id()->assign(last_row.GetShipmentId());
    *request.mutable_options() = options;
    CO_RETURN_IF_ERROR(co_await AppendTimeline(router, std::move(request), rows));
  }
  co_return rows;
}

ServerResponse MakeDryRunResponse(std::string_view to_text, std::string_view later_rows) {
  std::string body = fmt::format(R"({{"to":"{}","later_events":[)", to_text);
  for (const RowView row : SplitRows(later_rows)) {
    if (body.back() != '[') body += ',';
    AppendEventJson(row, body);
  }
  body += "]}\n";
  return {.body = std::move(body)};
}

using PurgeReply = std::pair<const proto::Process&, StatusOr<proto::PurgeErasedRowsResponse>>;

Task<> PollPurgeJob(Router& router, const proto::PurgeErasedRowsRequest& request,
                    PurgeReply& reply) {
  reply.second =
      co_await router.CallNode(kPurgeErasedRowsMethod, reply.first, request, kPurgeCallTimeout);
}

// Returns the members of the response of PurgeErasedEvents, apart from "job". A stalled job is
// finished, and among the failures.
Task<Json> PollPurgeJobs(EndpointCall& call, const proto::PurgeErasedRowsRequest& request) {
  const SharedTopology topology = call.router.GetTopology();
  std::list<PurgeReply> replies;
  TaskGroup tasks;
  for (const proto::Process& node : topology->GetMessage().processes()) {
    // A node that has missed a recovery has no incarnation, but keeps its address and its data.
    if (node.role() != proto::ROLE_NODE || node.rpc_address().empty()) continue;
    tasks.Spawn(PollPurgeJob(call.router, request,
                             replies.emplace_back(node, proto::PurgeErasedRowsResponse())));
  }
  co_await tasks.WaitForAll();
  Json report = {
      {"pending", Json::array()}, {"failures", Json::array()}, {"absent_nodes", Json::array()}};
  uint64_t stall_duration_ms = UINT64_MAX;
  for (const auto& [node, response] : replies) {
    const auto add_item = [&](const char* list, std::string_view detail) {
      report[list].push_back({{"node", node.name()}, {"detail", detail}});
    };
    if (!response.ok()) {
      add_item("absent_nodes", GetMessage(response.status()));
      continue;
    }
    if (!response->activity().empty()) {
      add_item("pending", response->activity());
      stall_duration_ms = std::min(stall_duration_ms, response->stall_duration_ms());
    }
    for (const std::string& failure : response->failures()) add_item("failures", failure);
  }
  const Duration timeout = report["absent_nodes"].empty() && report["failures"].empty()
                               ? kStallTimeout
                               : kStallTimeoutAfterFailure;
  if (stall_duration_ms >= uint64_t(timeout / 1ms)) {
    for (Json& item : std::exchange(report["pending"], Json::array())) {
      item["detail"] = fmt::format("no progress for {} s: {}", stall_duration_ms / 1000,
                                   item["detail"].get<std::string>());
      report["failures"].push_back(std::move(item));
    }
  }
  report["finished"] = report["pending"].empty();
  co_return report;
}

}  // namespace

EndpointResult EraseShipments(EndpointCall& call) {
  std::set<std::string> shipment_ids;
  CO_RETURN_IF_ERROR(
      ReadShipmentIds(call, [&](std::string_view id) { shipment_ids.emplace(id); }, "dry_run"));
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kErasureFeature));
  CO_ASSIGN_OR_RETURN(const bool is_dry_run,
                      call.parameters.GetChoice("dry_run", {"false", "true"}));
  CO_ASSIGN_OR_RETURN(const TimeRange time_range, co_await ReadTimeRange(call));
  // A job may outlive a cancelled request.
  const auto later_rows = std::make_shared<LaterRows>();
  if (call.parameters.FindValue("to") == nullptr) {
    CO_ASSIGN_OR_RETURN(*later_rows,
                        co_await ReadLaterRows(call.router, shipment_ids, time_range.last + 1));
  }
  const std::string to_text = FormatTimestamp(time_range.last + 1);
  if (is_dry_run) {
    co_return co_await RunOnWorker(call.runtime.workers, Lane::kCompute, [to_text, later_rows] {
      return MakeDryRunResponse(to_text, later_rows->bytes);
    });
  }

  const bool has_from = time_range.first != TimeRange().first;
  std::string rows;
  if (!later_rows->bytes.empty()) {
    rows = co_await RunOnWorker(call.runtime.workers, Lane::kCompute,
                                [later_rows] { return MakeRetractionRows(later_rows->bytes); });
  }
  for (const std::string& shipment_id : shipment_ids) {
    if (time_range.IsEmpty()) break;
    LogInfo(kErasureMessage, {{"shipment_id", shipment_id},
                              {"from", has_from ? FormatTimestamp(time_range.first) : ""},
                              {"to", to_text}});
    AppendErasureRow({.shipment_id = shipment_id, .time_range = time_range}, rows);
  }
  WriteResult result;
  if (!rows.empty()) result = co_await call.router.WriteRows(std::move(rows));
  if (!result.error.ok()) {
    co_return MakeErrorResponse(IsRetryable(result.error) ? 503 : 500,
                                fmt::format("{} erasures were not confirmed: {}",
                                            result.unsaved_indexes.size(), result.error));
  }
  co_return MakeJsonResponse(
      {{"to", to_text},
       {"retracted", SplitRows(later_rows->bytes).size()},
       {"token", FormatToken(call.cluster_id, result.token_index, result.token_history_id)}});
}

// A node can fetch a part from one that has yet to rewrite it, so the copies are removed last.
EndpointResult PurgeErasedEvents(EndpointCall& call) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {}));
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kErasureFeature));
  CO_ASSIGN_OR_RETURN(const uint64_t job_id, GetJobId(call));
  proto::PurgeErasedRowsRequest request;
  request.set_job_id(job_id);
  Json report = co_await PollPurgeJobs(call, request);
  if (report["finished"] && report["failures"].empty()) {
    const Json absent_nodes = report["absent_nodes"];
    request.set_should_remove_copies(true);
    report = co_await PollPurgeJobs(call, request);
    if (!absent_nodes.empty()) report["absent_nodes"] = absent_nodes;
  }
  report["job"] = fmt::format("{:016x}", job_id);
  co_return MakeJsonResponse(report);
}

}  // namespace waybill
