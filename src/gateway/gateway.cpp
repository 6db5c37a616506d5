#include "gateway/gateway.h"

#include <algorithm>
#include <boost/beast/core/string.hpp>

#include "common/integer_text.h"
#include "event/json_text.h"
#include "gateway/gateway_metrics.h"
#include "gateway/media_types.h"
#include "gateway/routes.h"

namespace waybill {
namespace {

using boost::beast::iequals;

ServerResponse MakeNotFoundResponse(std::string_view path) {
  std::string message = fmt::format("unknown path {}; the endpoints are", QuoteText(path));
  for (const Route& route : GetRoutes()) {
    message += fmt::format("{} {} {}{}{}", &route == GetRoutes().data() ? "" : ",", route.method,
                           route.path, route.HasArgument() ? "{id}" : "", route.path_suffix);
  }
  return MakeErrorResponse(404, message);
}

ServerResponse MakeMethodRefusal(std::span<const Route> routes, std::string_view method) {
  std::vector<std::string_view> methods;
  for (const Route& route : routes) methods.push_back(route.method);
  ServerResponse response =
      MakeErrorResponse(405, fmt::format("method {} is not allowed here; use {}", QuoteText(method),
                                         fmt::join(methods, " or ")));
  if (std::ranges::count(methods, "GET") > 0) methods.emplace_back("HEAD");
  if (routes.front().AcceptsMethod("OPTIONS")) methods.emplace_back("OPTIONS");
  response.extra_headers = fmt::format("Allow: {}\r\n", fmt::join(methods, ", "));
  return response;
}

std::optional<ContentEncoding> ParseContentEncoding(std::string_view name) {
  if (name.empty() || iequals(name, "identity")) return ContentEncoding::kIdentity;
  if (iequals(name, "gzip") || iequals(name, "x-gzip")) return ContentEncoding::kGzip;
  if (iequals(name, "zstd")) return ContentEncoding::kZstd;
  return std::nullopt;
}

// Sets call.content_encoding, and call.media_type to an element of route.media_types.
std::optional<ServerResponse> CheckBodyFormat(const Route& route, EndpointCall& call) {
  const ServerRequest& request = call.request;
  if (route.media_types.empty()) return std::nullopt;
  const std::string_view content_type = request.content_type;
  const std::string_view name =
      TrimTrailingWhitespace(content_type.substr(0, content_type.find(';')));
  const auto match = std::ranges::find_if(
      route.media_types, [type = ResolveMediaType(name)](std::string_view accepted) {
        return iequals(type, accepted);
      });
  if (match == route.media_types.end()) {
    return MakeErrorResponse(
        415, fmt::format("Content-Type {}; accepted: {} (with curl, add -H 'Content-Type: {}')",
                         name.empty() ? "is missing" : QuoteText(name) + " is not supported",
                         fmt::join(route.media_types, ", "), route.media_types.front()));
  }
  const auto encoding = ParseContentEncoding(request.content_encoding);
  const bool accepts_compression = route.handler == IngestEvents;
  if (!encoding || (encoding != ContentEncoding::kIdentity && !accepts_compression)) {
    return MakeErrorResponse(
        415, fmt::format("Content-Encoding {} is not supported; send the body uncompressed{}",
                         QuoteText(request.content_encoding),
                         accepts_compression ? ", or in gzip or zstd" : ""));
  }
  call.content_encoding = *encoding;
  call.media_type = *match;
  return std::nullopt;
}

// Ends a response body once the request's key is revoked.
class AuthorizedStream final : public BodyStream {
 public:
  AuthorizedStream(std::unique_ptr<BodyStream> stream, std::function<bool()> is_authorized)
      : stream_(std::move(stream)), is_authorized_(std::move(is_authorized)) {}

  Task<StatusOr<std::optional<std::string>>> ReadChunk() override {
    StatusOr<std::optional<std::string>> chunk = co_await stream_->ReadChunk();
    if (!is_authorized_()) co_return absl::UnauthenticatedError("the API key is no longer valid");
    co_return chunk;
  }
  Task<std::string> EncodeBytes(std::string bytes, bool is_last) override {
    return stream_->EncodeBytes(std::move(bytes), is_last);
  }

 private:
  std::unique_ptr<BodyStream> stream_;
  std::function<bool()> is_authorized_;
};

}  // namespace

Gateway::Gateway(Runtime& runtime, Router& router, const SharedTopology& topology,
                 std::function<bool()> is_ready, AccessPolicy access,
                 const HttpServerOptions& options)
    : runtime_(runtime),
      router_(router),
      topology_(topology),
      is_ready_(std::move(is_ready)),
      access_(std::move(access)),
      export_budget_(kMaxExportCount),
      server_(
          runtime, [this](ServerRequest& request) { return HandleRequest(request); }, options,
          std::bind_front(&Gateway::CheckHeader, this)) {
  server_.SetAvoidanceCheck([this] { return !router_.CheckRouting().ok(); });
  server_.SetBatchAgeEstimator(std::bind_front(&Gateway::EstimateBatchAge, this));
}

Gateway::~Gateway() = default;

Status Gateway::Listen(const std::string& address) { return server_.Listen(address); }

std::optional<ServerResponse> Gateway::CheckHeader(ServerRequest& request, bool has_body) {
  const RouteMatch match = MatchRoute(request);
  const Route* const route = match.route;
  if (auto refusal = CheckAccess(request, route, has_body)) return refusal;
  // Another client is already sending its body, and keeps its connection if the refusal waits.
  if (!has_body || !request.expects_continue) return std::nullopt;
  std::optional<EndpointCall> call;
  if (auto refusal = PrepareCall(match, request, call)) return refusal;
  const Status status = route->handler == IngestEvents ? CheckIngestParameters(*call) : OkStatus();
  return status.ok() ? std::nullopt : std::optional(MakeErrorResponse(status));
}

std::optional<ServerResponse> Gateway::CheckAccess(const ServerRequest& request, const Route* route,
                                                   bool has_body) {
  proto::KeyRole role = route != nullptr ? route->required_role : proto::KEY_ROLE_NONE;
  if (auto refusal = access_.CheckOrigin(request, role)) return refusal;
  const auto find_key = [&] { return FindRequestKey(request, router_.GetLastKnownTopology()); };
  // A client without a key must not occupy the budget for request bodies.
  if (has_body && role == proto::KEY_ROLE_NONE) {
    const auto key = find_key();
    role = key != nullptr ? key->role() : proto::KEY_ROLE_READ;
  }
  std::optional<ServerResponse> refusal = CheckKey(request, role);
  if (route != nullptr && IsAudited(*route) && (!refusal || refusal->status_code == 403)) {
    audit_log_.LogRequest(request, *route, find_key().get(), /*is_allowed=*/!refusal);
  }
  return refusal;
}

std::optional<ServerResponse> Gateway::CheckKey(const ServerRequest& request,
                                                proto::KeyRole required_role) const {
  const Topology* const topology = router_.GetLastKnownTopology();
  // Another cluster's 401 would be final for the client.
  if (topology != nullptr && !request.cluster_id.empty() &&
      ParseInteger<ClusterId>(request.cluster_id, 16) != topology->GetClusterId()) {
    return MakeErrorResponse(421, fmt::format("this node is not of the cluster {}, which {} names",
                                              QuoteText(request.cluster_id), kClusterHeaderName));
  }
  return access_.CheckKey(request, required_role, topology);
}

std::optional<ServerResponse> Gateway::PrepareCall(const RouteMatch& match, ServerRequest& request,
                                                   std::optional<EndpointCall>& call) {
  const auto [path, query, path_argument, path_routes, route] = match;
  if (path_routes.empty()) return MakeNotFoundResponse(path);
  if (route == nullptr) return MakeMethodRefusal(path_routes, request.method);
  // The end of the request may arrive long after its header, and after a revocation.
  if (auto refusal = CheckKey(request, route->required_role)) return refusal;

  call.emplace(EndpointCall{.runtime = runtime_,
                            .router = router_,
                            .metrics = server_.GetMetrics(),
                            .metric_sources = metric_sources_,
                            .scrape_jobs = scrape_jobs_,
                            .export_budget = export_budget_,
                            .request = request,
                            .path_argument = path_argument,
                            .parameters = Parameters(route->parameter_names)});
  if (const Topology* const topology = router_.GetLastKnownTopology();
      topology != nullptr && !topology->GetMessage().api_keys().buckets().empty()) {
    call->scope = KeyScope(FindRequestKey(request, topology));
  }
  if (auto refusal = CheckBodyFormat(*route, *call)) return refusal;
  if (const Status status = call->parameters.AddQueryString(query); !status.ok()) {
    return MakeErrorResponse(status);
  }
  // A command only waits for the node to start, and so must not delay its stop.
  if (path == "/readyz" && !request.is_from_command) load_balancer_drain_.RecordCheck();
  if (route->handler == nullptr) return AnswerProbe(path);
  // The status, metrics and page explain why a node cannot register, so they need no registration.
  if (route->handler != DescribeCluster && route->handler != ReadNodeMetrics &&
      route->handler != ReadClusterMetrics && route->handler != ServeOperatorPage) {
    if (const Status status = CheckTopology(topology_); !status.ok()) {
      return MakeErrorResponse(status);
    }
    call->cluster_id = topology_->GetClusterId();
  }
  return std::nullopt;
}

Duration Gateway::EstimateBatchAge(ServerRequest& request, std::string_view body_prefix) {
  std::optional<EndpointCall> call;
  if (PrepareCall(MatchRoute(request), request, call)) return {};
  const std::optional<int64_t> time_us = FindNewestSampleTime(*call, body_prefix);
  if (!time_us) return {};
  // A Duration cannot hold the whole range of event times.
  const std::chrono::microseconds age(router_.GetClusterClock().GetWallTimeUs() - *time_us);
  return std::clamp<std::chrono::microseconds>(age, 0s, 24h);
}

Task<ServerResponse> Gateway::HandleRequest(ServerRequest& request) {
  const RouteMatch match = MatchRoute(request);
  const Route* const route = match.route;
  std::optional<EndpointCall> call;
  if (auto response = PrepareCall(match, request, call)) co_return std::move(*response);
  StatusOr<ServerResponse> response = co_await route->handler(*call);
  if (const TimeCover& times = call->parameters.GetLocalTimes();
      response.ok() && !times.IsEmpty()) {
    const absl::TimeZone time_zone = call->parameters.GetTimeZone()->value_or(absl::TimeZone());
    const Status status = co_await router_.GetZoneVerifier().CheckLocalTimes(time_zone, times);
    if (!status.ok()) response = status;
  }
  // A read may have outlasted its key. A change has had its effect, which its response must report.
  if (route->IsRead()) {
    if (auto refusal = CheckKey(request, route->required_role)) co_return std::move(*refusal);
  }
  if (!response.ok()) response = MakeErrorResponse(call->scope.RedactError(response.status()));
  if (call->cluster_id != 0) {
    fmt::format_to(std::back_inserter(response->extra_headers), "{}: {:016x}\r\n",
                   kClusterHeaderName, call->cluster_id);
  }
  if (response->stream) {
    response->stream = std::make_unique<AuthorizedStream>(
        std::move(response->stream),
        [this, &request, role = route->required_role] { return !CheckKey(request, role); });
  }
  co_return *std::move(response);
}

ServerResponse Gateway::AnswerProbe(std::string_view path) const {
  if (path == "/readyz" && (load_balancer_drain_.HasStarted() || server_.IsDraining())) {
    return MakeErrorResponse(503, "this node is stopping");
  }
  if (path == "/readyz" && !(topology_ && is_ready_())) {
    return MakeErrorResponse(503, "this node has not registered, or its replicas are catching up");
  }
  if (const Status status = router_.CheckRouting(); path == "/readyz" && !status.ok()) {
    return MakeErrorResponse(status);
  }
  return {.body = "{\"status\":\"ok\"}\n"};
}

Task<> Gateway::AddMetrics(MetricSet& metrics) const {
  metrics.AddGauge("waybill_node_ready", "1 if /readyz succeeds.",
                   AnswerProbe("/readyz").status_code == 200);
  AddHttpMetrics(server_, metrics);
  co_return;
}

}  // namespace waybill
