#pragma once

#include <functional>
#include <string>

#include "gateway/access_policy.h"
#include "gateway/http_server.h"
#include "gateway/router.h"
#include "metrics/metric_set.h"
#include "metrics/scrape_jobs.h"

namespace waybill {

struct EndpointCall;
struct RouteMatch;

// The public HTTP API of one node.
class Gateway {
 public:
  // is_ready answers /readyz. topology is the node's current pointer, and must outlive the gateway.
  Gateway(Runtime& runtime, Router& router, const SharedTopology& topology,
          std::function<bool()> is_ready, AccessPolicy access = {},
          const HttpServerOptions& options = {});
  ~Gateway();

  Status Listen(const std::string& address);
  // Makes /readyz fail, and returns once every request has been answered. See HttpServer::Drain.
  Task<> Drain() { return server_.Drain(); }

  const RequestMetrics& GetRequestMetrics() { return server_.GetMetrics(); }
  // Extends /metrics. Call it before Listen.
  void AddMetricSource(MetricSource source) { metric_sources_.push_back(std::move(source)); }

 private:
  std::optional<ServerResponse> CheckHeader(ServerRequest& request, bool has_body);
  std::optional<ServerResponse> CheckKey(const ServerRequest& request,
                                         proto::KeyRole required_role) const;
  // Makes the checks that need no body. Returns a response, or sets call for the route's handler.
  std::optional<ServerResponse> PrepareCall(const RouteMatch& match, ServerRequest& request,
                                            std::optional<EndpointCall>& call);
  Task<ServerResponse> HandleRequest(ServerRequest& request);
  ServerResponse AnswerProbe(std::string_view path) const;
  Task<> AddMetrics(MetricSet& metrics) const;

  Runtime& runtime_;
  Router& router_;
  const SharedTopology& topology_;
  std::function<bool()> is_ready_;
  const AccessPolicy access_;
  Budget export_budget_;
  Budget parse_budget_;
  std::vector<MetricSource> metric_sources_ = {std::bind_front(&Gateway::AddMetrics, this)};
  ScrapeJobs scrape_jobs_{runtime_.workers};
  HttpServer server_;
};

}  // namespace waybill
