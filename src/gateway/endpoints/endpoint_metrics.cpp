#include <nlohmann/json.hpp>

#include "gateway/cluster_metrics.h"
#include "gateway/endpoints.h"
#include "metrics/prometheus_text.h"

namespace waybill {
namespace {

// Longer than a coordinator waits for etcd's members.
constexpr Duration kCoordinatorTimeout = 2s;

// complete_metrics adds to metrics on the worker that formats them.
template <typename Completion>
EndpointResult FormatResponse(const ScrapeJobs& jobs, MetricSet metrics,
                              Completion complete_metrics) {
  auto format = [metrics = std::move(metrics), complete = std::move(complete_metrics)]() mutable {
    complete(metrics);
    return FormatPrometheusText(metrics.GetMessage());
  };
  CO_ASSIGN_OR_RETURN(std::string body, co_await jobs.RunJob(std::move(format)));
  co_return ServerResponse{.content_type = kPrometheusMediaType, .body = std::move(body)};
}

}  // namespace

EndpointResult ReadNodeMetrics(EndpointCall& call) {
  MetricSet metrics;
  for (const MetricSource& add_metrics : call.metric_sources) co_await add_metrics(metrics);
  co_return co_await FormatResponse(call.scrape_jobs, std::move(metrics), [](MetricSet&) {});
}

EndpointResult ReadClusterMetrics(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(auto status, co_await call.router.GetClusterStatus());
  std::vector<std::pair<std::string, Task<StatusOr<proto::Metrics>>>> calls;
  for (const proto::Process& process : status.topology().processes()) {
    if (process.role() != proto::ROLE_COORDINATOR) continue;
    calls.emplace_back(process.name(), call.router.CallOneCoordinator(kMetricsMethod, process, {},
                                                                      kCoordinatorTimeout));
  }
  MetricSet metrics;
  for (auto& [name, pending_response] : calls) {
    const StatusOr<proto::Metrics> response = co_await pending_response;
    const MetricLabels labels = {{"coordinator", name}};
    metrics.AddGauge("waybill_coordinator_up", "1 if the coordinator answered this scrape.",
                     response.ok(), labels);
    if (response.ok()) metrics.AddMetrics(*response, labels);
  }
  co_return co_await FormatResponse(call.scrape_jobs, std::move(metrics),
                                    std::bind_front(AddClusterMetrics, std::move(status)));
}

EndpointResult ListScrapeTargets(EndpointCall& call) {
  co_return MakeJsonResponse(RenderScrapeTargets(call.router.GetTopology()->GetMessage()));
}

}  // namespace waybill
