#include "gateway/routes.h"

#include <algorithm>
#include <array>

#include "gateway/json/settings_json.h"

namespace waybill {
namespace {

constexpr proto::KeyRole kNoKey = proto::KEY_ROLE_NONE;
constexpr proto::KeyRole kRead = proto::KEY_ROLE_READ;
// Only for a handler that applies EndpointCall::scope. A limited key has no other role.
constexpr proto::KeyRole kLimitedRead = proto::KEY_ROLE_LIMITED_READ;
constexpr proto::KeyRole kMetrics = proto::KEY_ROLE_METRICS;
constexpr proto::KeyRole kIngest = proto::KEY_ROLE_INGEST;
constexpr proto::KeyRole kAdmin = proto::KEY_ROLE_ADMIN;

constexpr std::string_view kIngestParameters[] = {"timezone", "on_invalid", "decimal_comma",
                                                  "check_ids", "backslash_escapes"};
constexpr std::string_view kTimelineParameters[] = {"limit", "token", "consistency", "from",
                                                    "to",    "order", "cursor",      "timezone"};
constexpr std::string_view kLatestParameters[] = {"token", "consistency", "to", "timezone"};
constexpr std::string_view kQueryParameters[] = {"token",      "consistency", "from",   "to",
                                                 "timezone",   "limit",       "cursor", "order",
                                                 "timeout_ms", "source"};
constexpr std::string_view kExportParameters[] = {"token",  "consistency", "from",     "to",
                                                  "cursor", "timezone",    "partition"};
constexpr std::string_view kChangesParameters[] = {"cursor", "start", "limit", "wait_ms",
                                                   "partition"};
constexpr std::string_view kPageParameters[] = {"next_cursor", "has_more"};  // Both are ignored.
constexpr std::string_view kEraseParameters[] = {"from", "to", "timezone", "dry_run"};
constexpr std::string_view kJobParameters[] = {"job"};
constexpr std::string_view kClusterParameters[] = {"history"};
constexpr std::string_view kStopParameters[] = {"names", "racks"};
constexpr std::string_view kPartsParameters[] = {"shard", "node"};
constexpr std::string_view kLossParameters[] = {"shard", "parts", "confirm", "dry_run", "job"};
constexpr std::string_view kVerifyParameters[] = {"shard", "job"};
constexpr std::string_view kQuarantineParameters[] = {"node"};
constexpr std::string_view kInspectParameters[] = {"node", "id", "job"};
constexpr std::string_view kRestoreParameters[] = {"node", "id", "job", "allow_foreign",
                                                   "tie_order"};
constexpr std::string_view kPurgeParameters[] = {"node", "id", "all", "allow_data_loss"};
constexpr std::string_view kOperationParameters[] = {"kind",
                                                     "shards",
                                                     "node",
                                                     "target_node",
                                                     "directory",
                                                     "backup",
                                                     "dry_run",
                                                     "request_id",
                                                     "allow_data_loss",
                                                     "allow_other_tzdata",
                                                     "verify_all",
                                                     "tie_order",
                                                     "from",
                                                     "to",
                                                     "timezone",
                                                     "shipment_id"};
constexpr std::string_view kCreateKeyParameters[] = {"role", "name", "sha256"};
constexpr std::string_view kReadSettingsParameters[] = {"with_revision"};
constexpr auto kSettingsParameters = [] {
  std::array<std::string_view, std::size(kSettingNames) + 1> names;
  *std::ranges::copy(kSettingNames, names.begin()).out = "revision";
  return names;
}();
constexpr std::string_view kIndexParameters[] = {"field"};
constexpr std::string_view kFinalizeParameters[] = {"cluster_version"};
constexpr std::string_view kRevokeKeyParameters[] = {"force"};
constexpr std::string_view kRetentionParameters[] = {"duration", "confirm", "dry_run", "revision"};

constexpr std::string_view kJsonMediaTypes[] = {kJsonMediaType};

// The routes of one path are adjacent. The first path that matches is used.
constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/shipments/", "/events", kLimitedRead, ReadShipmentEvents, kTimelineParameters, {}},
    {"POST", "/v1/events", "", kIngest, IngestEvents, kIngestParameters, kBatchMediaTypes},
    {"POST", "/v1/shipments/latest", "", kLimitedRead, ReadLatestEvents, kLatestParameters,
     kJsonMediaTypes},
    {"POST", "/v1/query", "", kLimitedRead, QueryEvents, kQueryParameters, kJsonMediaTypes},
    {"GET", "/v1/export", "", kLimitedRead, ExportEvents, kExportParameters, {}},
    {"GET", "/v1/routing", "", kRead, DescribeRouting, {}, {}},
    {"GET", "/v1/changes", "", kRead, ReadChanges, kChangesParameters, {}},
    {"POST", "/v1/changes", "", kAdmin, ApplyChanges, kPageParameters, kJsonMediaTypes},
    {"GET", "/v1/changes/offsets", "", kRead, DescribeUsedOffsets, {}, {}},
    {"POST", "/v1/changes/offsets", "", kAdmin, AddUsedOffsets, {}, kJsonMediaTypes},
    {"POST", "/v1/shipments/erase", "", kAdmin, EraseShipments, kEraseParameters, kJsonMediaTypes},
    {"POST", kRetractPath, "", kAdmin, IngestEvents, kIngestParameters, kBatchMediaTypes},
    {"POST", "/v1/erasures/purge", "", kAdmin, PurgeErasedEvents, kJobParameters, kJsonMediaTypes},
    {"GET", "/v1/cluster", "", kMetrics, DescribeCluster, kClusterParameters, {}},
    {"GET", "/v1/parts", "", kAdmin, DescribeParts, kPartsParameters, {}},
    {"POST", "/v1/parts/accept-loss", "", kAdmin, AcceptLoss, kLossParameters, kJsonMediaTypes},
    {"POST", "/v1/verify", "", kAdmin, VerifyReplicas, kVerifyParameters, kJsonMediaTypes},
    {"GET", "/v1/quarantine", "", kAdmin, ListQuarantine, kQuarantineParameters, {}},
    {"POST", "/v1/quarantine/inspect", "", kAdmin, InspectQuarantineEntry, kInspectParameters,
     kJsonMediaTypes},
    {"POST", "/v1/quarantine/restore", "", kAdmin, RestoreQuarantinedRows, kRestoreParameters,
     kJsonMediaTypes},
    {"POST", "/v1/quarantine/purge", "", kAdmin, PurgeQuarantine, kPurgeParameters,
     kJsonMediaTypes},
    {"GET", "/v1/operations", "", kAdmin, ListOperations, {}, {}},
    {"POST", "/v1/operations", "", kAdmin, SubmitOperation, kOperationParameters, kJsonMediaTypes},
    {"POST", "/v1/operations/", "/cancel", kAdmin, CancelOperation, {}, {}},
    {"GET", "/v1/operations/", "", kAdmin, DescribeOperation, {}, {}},
    {"GET", "/v1/upgrade", "", kMetrics, DescribeUpgrade, {}, {}},
    {"POST", "/v1/upgrade/finalize", "", kAdmin, FinalizeUpgrade, kFinalizeParameters,
     kJsonMediaTypes},
    {"GET", "/v1/settings", "", kAdmin, DescribeSettings, kReadSettingsParameters, {}},
    {"POST", "/v1/settings", "", kAdmin, UpdateSettings, kSettingsParameters, kJsonMediaTypes},
    {"GET", "/v1/indexes", "", kAdmin, ListIndexes, {}, {}},
    {"POST", "/v1/indexes", "", kAdmin, AddIndex, kIndexParameters, kJsonMediaTypes},
    {"POST", "/v1/indexes/drop", "", kAdmin, DropIndex, kIndexParameters, kJsonMediaTypes},
    {"GET", "/v1/retention", "", kMetrics, DescribeRetention, {}, {}},
    {"POST", "/v1/retention", "", kAdmin, UpdateRetention, kRetentionParameters, kJsonMediaTypes},
    {"GET", "/v1/nodes/", "/safe-to-stop", kAdmin, CheckNodeSafeToStop, {}, {}},
    {"GET", "/v1/safe-to-stop", "", kAdmin, CheckSafeToStop, kStopParameters, {}},
    {"GET", "/v1/keys", "", kAdmin, ListKeys, {}, {}},
    {"POST", "/v1/keys", "", kAdmin, CreateKey, kCreateKeyParameters, kJsonMediaTypes},
    {"POST", "/v1/keys/", "/revoke", kAdmin, RevokeKey, kRevokeKeyParameters, {}},
    {"GET", "/metrics", "", kMetrics, ReadNodeMetrics, {}, {}},
    {"GET", "/metrics/cluster", "", kMetrics, ReadClusterMetrics, {}, {}},
    {"GET", "/metrics/targets", "", kMetrics, ListScrapeTargets, {}, {}},
    {"GET", "/ui", "", kNoKey, ServeOperatorPage, {}, {}},
    {"GET", "/ui/", "", kNoKey, ServeOperatorPage, {}, {}},
    {"GET", "/healthz", "", kNoKey, nullptr, {}, {}},
    {"GET", "/readyz", "", kNoKey, nullptr, {}, {}},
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

}  // namespace

std::span<const Route> GetRoutes() { return kRoutes; }

RouteMatch MatchRoute(const ServerRequest& request) {
  const std::string_view target = request.target;
  RouteMatch match{.path = target.substr(0, target.find('?'))};
  match.query = target.substr(std::min(match.path.size() + 1, target.size()));
  // The health check that HAProxy sends unless it is given a path.
  if (match.path == "/" && request.method == "OPTIONS") match.path = "/readyz";
  match.path_routes = FindRoutes(match.path, match.path_argument);
  for (const Route& route : match.path_routes) {
    if (route.AcceptsMethod(request.method)) match.route = &route;
  }
  return match;
}

}  // namespace waybill
