#pragma once

#include <functional>
#include <string>

#include "gateway/auth/access_policy.h"
#include "gateway/auth/audit_log.h"
#include "gateway/load_balancer_drain.h"
#include "http/http_server.h"
#include "metrics/metric_set.h"
#include "metrics/scrape_jobs.h"
#include "router/router.h"

namespace waybill {

// The public HTTP API of one node.
class Gateway {
 public:
  // is_ready answers /readyz. topology is the node's current pointer, and must outlive the gateway.
  Gateway(Runtime& runtime, Router& router, const SharedTopology& topology,
          std::function<bool()> is_ready, AccessPolicy access = {},
          const HttpServerOptions& options = {});
  ~Gateway();

  Status Listen(const std::string& address);
  // Makes /readyz fail, and keeps serving. See LoadBalancerDrain.
  Task<> LeaveLoadBalancers(Duration max_delay) {
    return load_balancer_drain_.WaitForRemoval(max_delay);
  }
  // Makes /readyz fail, and returns once every request has been answered. See HttpServer::Drain.
  Task<> Drain() { return server_.Drain(); }
  // When an upload or an export last advanced.
  TimePoint GetTransferTime() const { return server_.GetContext().transfer_time; }

  const RequestMetrics& GetRequestMetrics() { return server_.GetMetrics(); }
  const RequestAdmission& GetAdmission() const { return server_.GetContext().admission; }
  // Extends /metrics. Call it before Listen.
  void AddMetricSource(MetricSource source) { metric_sources_.push_back(std::move(source)); }

 private:
  std::optional<ServerResponse> CheckHeader(ServerRequest& request, bool has_body);
  // Also refuses a request that names another cluster.
  std::optional<ServerResponse> CheckKey(const ServerRequest& request,
                                         proto::KeyRole required_role) const;
  // Checks the origin and the key, and logs an audited request. route may be null.
  std::optional<ServerResponse> CheckAccess(const ServerRequest& request, const Route* route,
                                            bool has_body);
  // Makes the checks that need no body. Returns a response, or sets call for the route's handler.
  std::optional<ServerResponse> PrepareCall(const RouteMatch& match, ServerRequest& request,
                                            std::optional<EndpointCall>& call);
  Duration EstimateBatchAge(ServerRequest& request, std::string_view body_prefix);
  Task<ServerResponse> HandleRequest(ServerRequest& request);
  ServerResponse AnswerProbe(std::string_view path) const;
  Task<> AddMetrics(MetricSet& metrics) const;

  Runtime& runtime_;
  Router& router_;
  const SharedTopology& topology_;
  std::function<bool()> is_ready_;
  const AccessPolicy access_;
  AuditLog audit_log_{runtime_.clock};
  Budget export_budget_;
  std::vector<MetricSource> metric_sources_ = {std::bind_front(&Gateway::AddMetrics, this)};
  ScrapeJobs scrape_jobs_{runtime_.workers};
  LoadBalancerDrain load_balancer_drain_{runtime_.clock};
  HttpServer server_;
};

}  // namespace waybill
