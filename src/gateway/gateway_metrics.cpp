#include "gateway/gateway_metrics.h"

namespace waybill {
namespace {

constexpr std::array<std::string_view, kEndpointCount> kEndpointNames = {
    "ingest", "timeline", "latest", "query", "export", "other"};
// These exist from the start, because rate() misses the first sample of a series.
constexpr std::array kAlertedStatusCodes = {429, 500, 503};

void AddEndpointMetrics(std::string_view name, const EndpointMetrics& endpoint,
                        MetricSet& metrics) {
  auto counts = endpoint.other_counts;
  counts[200] = endpoint.latencies.GetCount();
  for (const int status_code : kAlertedStatusCodes) counts.emplace(status_code, 0);
  for (const auto& [status_code, count] : counts) {
    metrics.AddCounter("waybill_http_requests_total",
                       "HTTP responses, by endpoint and status code.", count,
                       {{"endpoint", name}, {"code", fmt::to_string(status_code)}});
  }
  metrics.AddHistogram("waybill_http_request_duration_seconds",
                       "Time from a request's last byte to the start of a response with code 200.",
                       endpoint.latencies, {{"endpoint", name}});
}

}  // namespace

void AddHttpMetrics(const HttpServer& server, MetricSet& metrics) {
  const HttpServerContext& context = server.GetContext();
  const RequestMetrics& requests = context.metrics;
  for (size_t index = 0; index < kEndpointCount; ++index) {
    AddEndpointMetrics(kEndpointNames[index], requests.endpoints[index], metrics);
  }
  for (const auto& [outcome, count] : {std::pair{"inserted", requests.inserted_event_count},
                                       {"duplicate", requests.duplicate_event_count},
                                       {"rejected", requests.rejected_event_count},
                                       {"unsaved", requests.unsaved_event_count}}) {
    metrics.AddCounter("waybill_events_total", "Events that clients sent to this node, by outcome.",
                       count, {{"outcome", outcome}});
  }
  const WriteLimit& write_limit = context.admission.write_limit;
  metrics.AddGauge("waybill_write_limit_bytes",
                   "How many bytes of batches the node has in flight before others wait.",
                   write_limit.GetByteCount());
  metrics.AddGauge("waybill_write_target_latency_seconds",
                   "The latency above which that limit falls.",
                   write_limit.GetTargetLatency() / 1.0s);
  for (const auto& [resource, budget] : {std::pair{"connections", &server.GetConnectionBudget()},
                                         {"request_bytes", &context.request_budget},
                                         {"pipelined_bytes", &context.input_budget},
                                         {"response_bytes", &context.response_budget}}) {
    metrics.AddGauge("waybill_http_resource_usage", "The HTTP server's use of a bounded resource.",
                     budget->GetReservedAmount(), {{"resource", resource}});
    metrics.AddGauge("waybill_http_resource_limit", "The use above which requests are refused.",
                     budget->GetLimit(), {{"resource", resource}});
  }
}

}  // namespace waybill
