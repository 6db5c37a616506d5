// POST /v1/query: filtered scans and aggregates.
#include <nlohmann/json.hpp>
#include "common/integer_text.h"

#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/query_body.h"
#include "gateway/query_field_check.h"
#include "gateway/read_request.h"
#include "part/row_order.h"
#include "query/query_job.h"
#include "query/query_scheduler.h"
#include "router/read_continuation.h"

namespace waybill {
namespace {

template <typename Request>
Request MakeRequest(const QueryBody& body) {
  Request request;
  *request.mutable_options() = body.options;
  *request.mutable_filter() = body.filter;
  return request;
}

// The cursor of a scan over latest events starts with this letter and the default "to" of the first
// page, in kHorizonSize hexadecimal digits.
constexpr char kLatestCursorLetter = 'l';
constexpr size_t kHorizonSize = 16;

Status MakeCursorError(std::string_view cursor) {
  return MakeError(
      StatusCode::kInvalidArgument,
      "cursor {} is not a next_cursor of a query with this source; start again without a cursor",
      QuoteText(cursor));
}

// Returns the "to" that a query over latest events has besides its parameter.
Task<StatusOr<int64_t>> ChooseHorizonUs(EndpointCall& call) {
  if (const std::string* const cursor = call.parameters.FindValue("cursor")) {
    const auto horizon_us =
        cursor->starts_with(kLatestCursorLetter)
            ? ParseInteger<uint64_t>(std::string_view(*cursor).substr(1, kHorizonSize), 16)
            : std::nullopt;
    if (!horizon_us || int64_t(*horizon_us) <= 0) co_return MakeCursorError(*cursor);
    co_return int64_t(*horizon_us);
  }
  if (call.parameters.FindValue("to") != nullptr) co_return INT64_MAX;
  co_return co_await call.router.FetchLatestHorizonUs();
}

StatusOr<proto::ScanRequest> MakeScanRequest(const EndpointCall& call, const QueryBody& body,
                                             std::string_view prefix) {
  const Parameters& parameters = call.parameters;
  if (body.filter.has_latest() && parameters.FindValue("order") != nullptr) {
    return absl::InvalidArgumentError(
        R"(parameter "order" does not apply to "source": "latest", which is ordered by the )"
        "hash of shipment_id");
  }
  auto request = MakeRequest<proto::ScanRequest>(body);
  ASSIGN_OR_RETURN(const bool is_descending, parameters.GetChoice("order", {"asc", "desc"}));
  request.set_is_descending(is_descending);
  ASSIGN_OR_RETURN(const auto limit, parameters.GetInteger("limit", 1, kMaxPageRowCount));
  request.set_max_row_count(limit.value_or(kDefaultPageRowCount));
  request.set_max_byte_count(kMaxPageBytes);
  *request.mutable_visible_fields() = call.scope.GetVisibleFields();
  if (const std::string* const cursor = parameters.FindValue("cursor")) {
    std::string_view position = *cursor;
    ASSIGN_OR_RETURN(const LogIndex version,
                     ConsumeCursorSuffix(call, position, *request.mutable_options()));
    ConsumeCursorTies(position, *request.mutable_returned_ties());
    if (!position.starts_with(prefix)) return MakeCursorError(*cursor);
    position.remove_prefix(prefix.size());
    ASSIGN_OR_RETURN(const ScanKey after, ParseScanCursor(position, is_descending));
    ToProto(after, request.mutable_after());
    RequireNewestVersion(version, *request.mutable_options());
  }
  return request;
}

StatusOr<proto::AggregateRequest> MakeAggregateRequest(const Parameters& parameters,
                                                       const QueryBody& body) {
  for (const std::string_view name : {"limit", "cursor", "order"}) {
    if (parameters.FindValue(name) == nullptr) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     R"(parameter "{}" applies only to a query without "group_by" and )"
                     R"("aggregates"; an aggregate query returns all of its groups)",
                     name);
  }
  auto request = MakeRequest<proto::AggregateRequest>(body);
  *request.mutable_grouping() = *body.grouping;
  return request;
}

StatusOr<std::string> RenderPage(const RowPage& page, std::string_view cursor_prefix,
                                 std::string_view cursor_suffix, const KeyScope& scope,
                                 std::string_view cursor_context) {
  std::string json = R"({"events":[)";
  for (const auto& [key, row] : page.GetRows()) {
    if (json.back() != '[') json += ',';
    scope.AppendEvent(RowView(row.data()), json);
  }
  json += ']';
  if (page.IsTruncated()) {
    const ScanKey& last_key = page.GetRows().rbegin()->first;
    std::string cursor =
        fmt::format("{}{}{}", cursor_prefix,
                    FormatScanCursor(last_key, page.GetOrder().is_descending), cursor_suffix);
    EmbedHistoryId(page.GetReadPosition().history_id(), cursor);
    json +=
        fmt::format(R"(,"next_cursor":"{}")", scope.SealCursor(std::move(cursor), cursor_context));
  }
  json += "}\n";
  return json;
}

FieldEvidence CollectFieldEvidence(const RowPage& page) {
  if (page.GetRows().empty()) return {};
  TimeRange times = TimeRange::MakeEmpty();
  times.Include(RowView(page.GetRows().begin()->second.data()).GetTime());
  times.Include(RowView(page.GetRows().rbegin()->second.data()).GetTime());
  return {.has_values = true, .sample_times = times};
}

EndpointResult AnswerQuery(EndpointCall& call, QueryBody body, Duration timeout) {
  QueryRouter& queries = call.router.GetQueryRouter();
  const bool is_latest = body.filter.has_latest();
  std::string cursor_prefix(GetCursorPrefix(body.filter.matching()));
  if (is_latest) {
    CO_ASSIGN_OR_RETURN(const int64_t horizon_us, co_await ChooseHorizonUs(call));
    IntersectTimeRange({.last = horizon_us - 1}, body.options);
    cursor_prefix = fmt::format("{}{:0{}x}", kLatestCursorLetter, horizon_us, kHorizonSize);
  }
  ServerResponse response;
  std::vector<std::string> warnings;
  if (body.grouping) {
    CO_ASSIGN_OR_RETURN(auto request, MakeAggregateRequest(call.parameters, body));
    CO_ASSIGN_OR_RETURN(const auto time_zone, call.parameters.GetTimeZone());
    if (time_zone) {
      *request.mutable_grouping()->mutable_cluster_offsets() =
          co_await call.router.GetZoneVerifier().FetchClusterOffsets(*time_zone);
    }
    CO_ASSIGN_OR_RETURN(response.body,
                        co_await queries.ComputeAggregates(std::move(request), timeout));
    const bool has_values = !MayLackValues(response.body);
    if (!has_values || HasUnprovenNames(body, {has_values})) {
      CO_ASSIGN_OR_RETURN(const Reservation memory, queries.ReserveMemory(response.body.size()));
      CO_RETURN_IF_ERROR(co_await CheckFieldNames(call.router, body, {has_values}, timeout));
      if (!has_values)
        warnings = co_await ListFieldWarnings(call.router, body, call.scope, timeout);
    }
  } else {
    CO_ASSIGN_OR_RETURN(auto request, MakeScanRequest(call, body, cursor_prefix));
    const auto read_page = is_latest ? &QueryRouter::ReadLatestPage : &QueryRouter::ReadPage;
    CO_ASSIGN_OR_RETURN(const auto page, co_await (queries.*read_page)(request, timeout));
    if (call.parameters.FindValue("cursor") == nullptr) {
      const FieldEvidence evidence = CollectFieldEvidence(*page);
      CO_RETURN_IF_ERROR(co_await CheckFieldNames(call.router, body, evidence, timeout));
      if (!evidence.has_values)
        warnings = co_await ListFieldWarnings(call.router, body, call.scope, timeout);
    }
    const bool should_count_ties = page->IsTruncated() && !is_latest &&
                                   call.router.GetTopology()->HasFeature(kOrderStampFeature);
    auto render_page = [page, scope = call.scope, context = GetCursorContext(call),
                        prefix = std::move(cursor_prefix),
                        suffix =
                            (should_count_ties ? FormatCursorTies(page->SummarizeLastTies()) : "") +
                            MakeCursorSuffix(call, page->GetReadPosition().index())] {
      return RenderPage(*page, prefix, suffix, scope, context);
    };
    CO_ASSIGN_OR_RETURN(response.body, co_await RunQueryJob(call.runtime.workers, Lane::kCompute,
                                                            std::move(render_page)));
  }
  if (!warnings.empty()) {
    response.body.insert(response.body.rfind('}'),
                         R"(,"warnings":)" + nlohmann::json(warnings).dump());
  }
  co_return response;
}

// The same query would take as long again.
ServerResponse MakeTimeoutResponse(Duration timeout) {
  ServerResponse response =
      MakeJsonResponse({{"error",
                         {{"code", "unavailable"},
                          {"message", GetMessage(MakeQueryTimeoutError(timeout))},
                          {"retryable", false}}}});
  response.status_code = 503;
  return response;
}

Task<> StoreResponse(EndpointResult task, Future<StatusOr<ServerResponse>> response) {
  response.SetValue(co_await task);
}

}  // namespace

EndpointResult QueryEvents(EndpointCall& call) {
  StatusOr<QueryBody> body = ReadQueryBody(call);
  if (absl::IsPermissionDenied(body.status()))
    co_return MakeErrorResponse(403, GetMessage(body.status()));
  CO_RETURN_IF_ERROR(body.status());
  CO_ASSIGN_OR_RETURN(const auto timeout_ms,
                      call.parameters.GetInteger("timeout_ms", 1, kMaxQueryTimeout.count()));
  const std::chrono::milliseconds timeout(timeout_ms.value_or(kDefaultQueryTimeout.count()));
  // One deadline covers every step. Leaving the scope cancels the current one.
  Clock& clock = call.runtime.clock;
  const TimePoint deadline = clock.GetTime() + timeout;
  const Future<StatusOr<ServerResponse>> response;
  TaskScope scope;
  scope.Spawn(StoreResponse(AnswerQuery(call, *std::move(body), timeout), response));
  if (!co_await response.WaitUntil(clock, deadline)) co_return MakeTimeoutResponse(timeout);
  co_return co_await response.TakeValue();
}

}  // namespace waybill
