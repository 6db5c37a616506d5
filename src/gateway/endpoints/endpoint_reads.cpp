// Timelines and latest events.
#include <map>

#include "common/large_buffer.h"
#include "event/event_parser.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/read_request.h"
#include "part/row_order.h"
#include "router/read_continuation.h"
#include "router/response_rows.h"

namespace waybill {
namespace {

constexpr uint32_t kDefaultTimelineLimit = 1'000;
constexpr uint32_t kMaxTimelineLimit = 10'000;

Status LoadTimelineRequest(const EndpointCall& call, proto::TimelineRequest& request) {
  ASSIGN_OR_RETURN(*request.mutable_shipment_id(),
                   DecodePercentEscapes(call.path_argument, PlusSign::kLiteral));
  RETURN_IF_ERROR(ValidateShipmentId(request.shipment_id()));
  RETURN_IF_ERROR(LoadReadOptions(call, *request.mutable_options()));
  ASSIGN_OR_RETURN(const bool is_descending, call.parameters.GetChoice("order", {"asc", "desc"}));
  request.set_is_descending(is_descending);
  *request.mutable_visible_fields() = call.scope.GetVisibleFields();
  ASSIGN_OR_RETURN(const auto limit, call.parameters.GetInteger("limit", 1, kMaxTimelineLimit));
  request.set_limit(limit.value_or(kDefaultTimelineLimit));
  if (const std::string* const cursor = call.parameters.FindValue("cursor")) {
    std::string_view position = *cursor;
    ASSIGN_OR_RETURN(const LogIndex version,
                     ConsumeCursorSuffix(call, position, *request.mutable_options()));
    ConsumeCursorTies(position, *request.mutable_returned_ties());
    ASSIGN_OR_RETURN(*request.mutable_after(),
                     ParseTimelineCursor(position, request.shipment_id(), is_descending));
    RequirePreviousVersion(version, *request.mutable_options());
  }
  return OkStatus();
}

// For the next page's cursor. rows are those of page, which answers request, and are not empty.
CursorTies SummarizeLastTies(const proto::TimelineRequest& request,
                             const proto::TimelineResponse& page, std::span<const RowView> rows) {
  const int64_t time_us = rows.back().GetTime();
  CursorTies ties;
  if (request.has_after() && request.after().time_us() == time_us) {
    ties = FromProto(request.returned_ties());
    if (ties.count == 0) return {};
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].GetTime() != time_us) continue;
    ties.AddTie(GetTieBreaker(page.tie_breakers(), rows, index), page.max_tie_order_version());
  }
  return ties;
}

StatusOr<ServerResponse> RenderTimeline(const EndpointCall& call,
                                        const proto::TimelineRequest& request,
                                        const proto::TimelineResponse& page) {
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseResponseRows(page.rows()));
  if (page.has_more() && rows.empty()) {
    return MakeError(StatusCode::kInternal, "a replica returned has_more without any row");
  }
  std::string body = MakeJsonBuffer(page.rows(), rows.size());
  body += R"({"events":[)";
  for (const RowView row : rows) {
    if (body.back() != '[') body += ',';
    call.scope.AppendEvent(row, body);
  }
  body += ']';
  if (page.has_more()) {
    const bool should_count_ties = call.router.GetTopology()->HasFeature(kOrderStampFeature);
    const proto::LogPosition read_position = GetReadPosition(page);
    std::string cursor = fmt::format(
        "{}{}{}",
        FormatTimelineCursor(rows.back(), page.last_order_version(), request.is_descending(),
                             GetTieBreaker(page.tie_breakers(), rows, rows.size() - 1)),
        should_count_ties ? FormatCursorTies(SummarizeLastTies(request, page, rows)) : "",
        MakeCursorSuffix(call, read_position.index()));
    EmbedHistoryId(read_position.history_id(), cursor);
    body += fmt::format(R"(,"next_cursor":"{}")",
                        call.scope.SealCursor(std::move(cursor), GetCursorContext(call)));
  }
  body += "}\n";
  return ServerResponse{.body = std::move(body)};
}

// The requested shipments, each with its last event once that is known.
using LatestRows = std::map<std::string, std::optional<RowView>, std::less<>>;

StatusOr<ServerResponse> RenderLatest(const KeyScope& scope, LatestRows shipments,
                                      std::string_view row_bytes) {
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseResponseRows(row_bytes));
  for (const RowView row : rows) {
    if (const auto entry = shipments.find(row.GetShipmentId()); entry != shipments.end()) {
      entry->second = row;
    }
  }
  std::string body = MakeJsonBuffer(row_bytes, shipments.size());
  body += R"({"latest":{)";
  for (const auto& [shipment_id, row] : shipments) {
    if (body.back() != '{') body += ',';
    AppendJsonString(shipment_id, body);
    body += row ? ":" : ":null";
    if (row) scope.AppendEvent(*row, body);
  }
  body += "}}\n";
  return ServerResponse{.body = std::move(body)};
}

}  // namespace

EndpointResult ReadShipmentEvents(EndpointCall& call) {
  proto::TimelineRequest request;
  CO_RETURN_IF_ERROR(call.scope.OpenCursor(GetCursorContext(call), call.parameters));
  CO_RETURN_IF_ERROR(LoadTimelineRequest(call, request));
  const auto page = co_await call.router.ReadTimeline(request);
  if (!page.ok()) co_return page.status();
  co_return RenderTimeline(call, request, *page);
}

EndpointResult ReadLatestEvents(EndpointCall& call) {
  LatestRows shipments;
  CO_RETURN_IF_ERROR(
      ReadShipmentIds(call, [&](std::string_view id) { shipments.emplace(id, std::nullopt); }));
  proto::LatestRequest request;
  CO_RETURN_IF_ERROR(LoadReadOptions(call, *request.mutable_options()));
  *request.mutable_visible_fields() = call.scope.GetVisibleFields();
  if (!request.options().has_time_range()) {
    CO_RETURN_IF_ERROR(co_await call.router.SetDefaultLatestRange(request));
  }
  for (const auto& [shipment_id, row] : shipments) request.add_shipment_ids(shipment_id);
  CO_ASSIGN_OR_RETURN(std::string rows, co_await call.router.ReadLatestRows(std::move(request)));
  StatusOr<ServerResponse> response = RenderLatest(call.scope, std::move(shipments), rows);
  FreeBuffer(rows);
  co_return response;
}

}  // namespace waybill
