// POST /v1/query: filtered scans and aggregates.
#include "event/event_renderer.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/query_body.h"

namespace waybill {
namespace {

template <typename Request>
Request MakeRequest(QueryBody& body) {
  Request request;
  *request.mutable_options() = std::move(body.options);
  *request.mutable_filter() = std::move(body.filter);
  return request;
}

StatusOr<proto::ScanRequest> MakeScanRequest(const Parameters& parameters, QueryBody& body) {
  auto request = MakeRequest<proto::ScanRequest>(body);
  ASSIGN_OR_RETURN(const bool is_descending, parameters.GetChoice("order", {"asc", "desc"}));
  request.set_is_descending(is_descending);
  ASSIGN_OR_RETURN(const auto limit, parameters.GetInteger("limit", 1, kMaxPageRowCount));
  request.set_max_row_count(limit.value_or(kDefaultPageRowCount));
  request.set_max_byte_count(kMaxPageBytes);
  if (const std::string* const cursor = parameters.FindValue("cursor")) {
    ASSIGN_OR_RETURN(const ScanKey after, ParseScanCursor(*cursor, is_descending));
    ToProto(after, request.mutable_after());
  }
  return request;
}

StatusOr<proto::AggregateRequest> MakeAggregateRequest(const Parameters& parameters,
                                                       QueryBody& body) {
  for (const std::string_view name : {"limit", "cursor", "order"}) {
    if (parameters.FindValue(name) == nullptr) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     R"(parameter "{}" applies only to a query without "group_by" and )"
                     R"("aggregates"; an aggregate query returns all of its groups)",
                     name);
  }
  auto request = MakeRequest<proto::AggregateRequest>(body);
  *request.mutable_grouping() = std::move(*body.grouping);
  return request;
}

std::string RenderPage(const RowPage& page) {
  std::string json = R"({"events":[)";
  for (const auto& [key, row] : page.GetRows()) {
    if (json.back() != '[') json += ',';
    AppendEventJson(RowView(row.data()), json);
  }
  json += ']';
  if (page.IsTruncated()) {
    const ScanKey& last_key = page.GetRows().rbegin()->first;
    json += fmt::format(R"(,"next_cursor":"{}")",
                        FormatScanCursor(last_key, page.GetOrder().is_descending));
  }
  json += "}\n";
  return json;
}

}  // namespace

EndpointResult QueryEvents(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(QueryBody body, ReadQueryBody(call));
  CO_ASSIGN_OR_RETURN(const auto timeout_ms,
                      call.parameters.GetInteger("timeout_ms", 1, kMaxQueryTimeout.count()));
  const std::chrono::milliseconds timeout(timeout_ms.value_or(kDefaultQueryTimeout.count()));
  QueryRouter& queries = call.router.GetQueryRouter();
  ServerResponse response;
  if (body.grouping) {
    CO_ASSIGN_OR_RETURN(auto request, MakeAggregateRequest(call.parameters, body));
    CO_ASSIGN_OR_RETURN(response.body,
                        co_await queries.ComputeAggregates(std::move(request), timeout));
  } else {
    CO_ASSIGN_OR_RETURN(auto request, MakeScanRequest(call.parameters, body));
    CO_ASSIGN_OR_RETURN(const auto page, co_await queries.ReadPage(std::move(request), timeout));
    response.body = co_await RunOnWorker(call.runtime.workers, Lane::kQuery,
                                         [page] { return RenderPage(*page); });
  }
  co_return response;
}

}  // namespace waybill
