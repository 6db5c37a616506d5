#include "gateway/gateway.h"

#include <algorithm>
#include <array>
#include <boost/beast/core/string.hpp>

#include "event/json_text.h"
#include "gateway/endpoints.h"
#include "gateway/settings_json.h"

namespace waybill {
namespace {

using boost::beast::iequals;
using NameList = std::span<const std::string_view>;

constexpr std::string_view kIngestParameters[] = {"timezone", "on_invalid"};
constexpr std::string_view kTimelineParameters[] = {"limit", "token", "consistency", "from",
                                                    "to",    "order", "cursor",      "timezone"};
constexpr std::string_view kLatestParameters[] = {"token", "consistency", "to", "timezone"};
constexpr std::string_view kQueryParameters[] = {"token", "consistency", "from", "to", "timezone"};
constexpr std::string_view kExportParameters[] = {"token", "consistency", "from",
                                                  "to",    "cursor",      "timezone"};
constexpr std::string_view kPartsParameters[] = {"shard", "node"};
constexpr std::string_view kVerifyParameters[] = {"shard", "job"};
constexpr std::string_view kQuarantineParameters[] = {"node"};
constexpr std::string_view kInspectParameters[] = {"node", "id", "job"};
constexpr std::string_view kRestoreParameters[] = {"node", "id", "job", "allow_foreign"};
constexpr std::string_view kPurgeParameters[] = {"node", "id", "all"};
constexpr std::string_view kOperationParameters[] = {"kind",        "shards",  "node",
                                                     "target_node", "dry_run", "request_id"};

constexpr std::string_view kBatchMediaTypes[] = {kNdjsonMediaType, kJsonMediaType};
constexpr std::string_view kJsonMediaTypes[] = {kJsonMediaType};

struct Route {
  std::string_view method;
  std::string_view path;
  // If path ends with a slash, an argument lies between it and path_suffix.
  std::string_view path_suffix;
  EndpointResult (*handler)(EndpointCall&);  // Null for a probe, which needs no topology.
  NameList parameter_names;
  NameList media_types;  // Of the request body.

  bool HasArgument() const { return path.ends_with('/'); }
  bool AcceptsMethod(std::string_view name) const {
    return name == method || (method == "GET" && name == "HEAD");
  }
};

// The routes of one path are adjacent. The first path that matches is used.
constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/shipments/", "/events", ReadShipmentEvents, kTimelineParameters, {}},
    {"POST", "/v1/events", "", IngestEvents, kIngestParameters, kBatchMediaTypes},
    {"POST", "/v1/shipments/latest", "", ReadLatestEvents, kLatestParameters, kJsonMediaTypes},
    {"POST", "/v1/query", "", QueryEvents, kQueryParameters, kJsonMediaTypes},
    {"GET", "/v1/export", "", ExportEvents, kExportParameters, {}},
    {"GET", "/v1/cluster", "", DescribeCluster, {}, {}},
    {"GET", "/v1/parts", "", DescribeParts, kPartsParameters, {}},
    {"POST", "/v1/verify", "", VerifyReplicas, kVerifyParameters, kJsonMediaTypes},
    {"GET", "/v1/quarantine", "", ListQuarantine, kQuarantineParameters, {}},
    {"POST", "/v1/quarantine/inspect", "", InspectQuarantineEntry, kInspectParameters,
     kJsonMediaTypes},
    {"POST", "/v1/quarantine/restore", "", RestoreQuarantinedRows, kRestoreParameters,
     kJsonMediaTypes},
    {"POST", "/v1/quarantine/purge", "", PurgeQuarantine, kPurgeParameters, kJsonMediaTypes},
    {"GET", "/v1/operations", "", ListOperations, {}, {}},
    {"POST", "/v1/operations", "", SubmitOperation, kOperationParameters, kJsonMediaTypes},
    {"POST", "/v1/operations/", "/cancel", CancelOperation, {}, {}},
    {"GET", "/v1/operations/", "", DescribeOperation, {}, {}},
    {"GET", "/v1/settings", "", DescribeSettings, {}, {}},
    {"POST", "/v1/settings", "", UpdateSettings, kSettingNames, kJsonMediaTypes},
    {"GET", "/v1/nodes/", "/safe-to-stop", CheckSafeToStop, {}, {}},
    {"GET", "/healthz", "", nullptr, {}, {}},
    {"GET", "/readyz", "", nullptr, {}, {}},
});

// Returns a route for each method of path.
std::span<const Route> FindRoutes(std::string_view path, std::string_view& argument) {
  for (const Route& route : kRoutes) {
    if (!path.starts_with(route.path)) continue;
    argument = path.substr(route.path.size());
    if (route.HasArgument() ? argument.ends_with(route.path_suffix) : argument.empty()) {
      argument.remove_suffix(route.path_suffix.size());
      return {&route, std::find_if(&route, kRoutes.end(), [&](const Route& other) {
                return other.path != route.path || other.path_suffix != route.path_suffix;
              })};
    }
  }
  return {};
}

ServerResponse MakeNotFoundResponse(std::string_view path) {
  std::string message = fmt::format("unknown path {}; the endpoints are", QuoteText(path));
  for (const Route& route : kRoutes) {
    message += fmt::format("{} {} {}{}{}", &route == kRoutes.data() ? "" : ",", route.method,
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
  response.extra_headers = fmt::format("Allow: {}\r\n", fmt::join(methods, ", "));
  return response;
}

// Sets media_type to the element of route.media_types that describes the request body.
std::optional<ServerResponse> CheckBodyFormat(const Route& route, const ServerRequest& request,
                                              std::string_view& media_type) {
  if (route.media_types.empty()) return std::nullopt;
  const std::string_view content_type = request.content_type;
  const std::string_view name =
      TrimTrailingWhitespace(content_type.substr(0, content_type.find(';')));
  const auto match = std::ranges::find_if(
      route.media_types, [name](std::string_view accepted) { return iequals(name, accepted); });
  if (match == route.media_types.end()) {
    return MakeErrorResponse(
        415, fmt::format("Content-Type {}; accepted: {} (with curl, add -H 'Content-Type: {}')",
                         name.empty() ? "is missing" : QuoteText(name) + " is not supported",
                         fmt::join(route.media_types, ", "), route.media_types.front()));
  }
  if (!request.content_encoding.empty() && !iequals(request.content_encoding, "identity")) {
    return MakeErrorResponse(
        415, fmt::format("Content-Encoding {} is not supported; send the body uncompressed",
                         QuoteText(request.content_encoding)));
  }
  media_type = *match;
  return std::nullopt;
}

}  // namespace

Gateway::Gateway(Runtime& runtime, Router& router, const SharedTopology& topology,
                 std::function<bool()> is_ready, const HttpServerOptions& options)
    : runtime_(runtime),
      router_(router),
      topology_(topology),
      is_ready_(std::move(is_ready)),
      export_budget_(kMaxExportCount),
      parse_budget_(kMaxParseCount),
      server_(
          runtime, [this](ServerRequest& request) { return HandleRequest(request); }, options) {}

Gateway::~Gateway() = default;

Status Gateway::Listen(const std::string& address) { return server_.Listen(address); }

Task<ServerResponse> Gateway::HandleRequest(ServerRequest& request) {
  const std::string_view target = request.target;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(std::min(path.size() + 1, target.size()));
  std::string_view path_argument;
  const std::span<const Route> routes = FindRoutes(path, path_argument);
  if (routes.empty()) co_return MakeNotFoundResponse(path);
  const auto route = std::ranges::find_if(
      routes, [&](const Route& candidate) { return candidate.AcceptsMethod(request.method); });
  if (route == routes.end()) co_return MakeMethodRefusal(routes, request.method);

  EndpointCall call{.runtime = runtime_,
                    .router = router_,
                    .export_budget = export_budget_,
                    .parse_budget = parse_budget_,
                    .request = request,
                    .path_argument = path_argument,
                    .parameters = Parameters(route->parameter_names)};
  if (auto refusal = CheckBodyFormat(*route, request, call.media_type)) {
    co_return std::move(*refusal);
  }
  if (const Status status = call.parameters.AddQueryString(query); !status.ok()) {
    co_return MakeErrorResponse(status);
  }
  if (route->handler == nullptr) co_return AnswerProbe(path);
  // The cluster status explains why a node cannot register, so it must not need a registration.
  if (route->handler != DescribeCluster) {
    if (const Status status = CheckTopology(topology_); !status.ok()) {
      co_return MakeErrorResponse(status);
    }
    call.cluster_id = topology_->GetClusterId();
  }
  StatusOr<ServerResponse> response = co_await route->handler(call);
  co_return response.ok() ? *std::move(response) : MakeErrorResponse(response.status());
}

ServerResponse Gateway::AnswerProbe(std::string_view path) const {
  if (path == "/readyz" && server_.IsDraining()) {
    return MakeErrorResponse(503, "this node is stopping");
  }
  if (path == "/readyz" && !(topology_ && is_ready_())) {
    return MakeErrorResponse(503, "this node has not registered, or its replicas are catching up");
  }
  return {.body = "{\"status\":\"ok\"}\n"};
}

}  // namespace waybill
