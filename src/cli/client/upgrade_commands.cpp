#include "cli/client/upgrade_commands.h"

#include <chrono>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "gateway/upgrade_json.h"
#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

constexpr Duration kRegistrationPollInterval = 100ms;

// A node of release 1 has no upgrade routes, and one of release 2 may not know this binary's
// version. The cluster status of both has the binary versions.
StatusOr<proto::Topology> FetchVersionsFromStatus(const ConnectionOptions& connection) {
  ASSIGN_OR_RETURN(const Json status, FetchJsonObject(connection, {.target = "/v1/cluster"}));
  proto::Topology topology;
  topology.set_cluster_version(GetCount(status, "cluster_version"));
  for (const auto& [key, role] :
       {std::pair("nodes", proto::ROLE_NODE), {"coordinators", proto::ROLE_COORDINATOR}}) {
    for (const Json& entry : GetArray(status, key)) {
      proto::Process& process = *topology.add_processes();
      process.set_name(FormatCell(entry, "name"));
      process.set_role(role);
      process.set_rack(FormatCell(entry, "rack"));
      process.set_binary_version(FormatCell(entry, "binary_version"));
      process.set_max_cluster_version(ParseMaxClusterVersion(process.binary_version()).value_or(0));
    }
  }
  return topology;
}

bool IsFromOlderBinary(const StatusOr<Json>& status) {
  return status.ok() ? GetCount(*status, "target_version") < kMaxClusterVersion
                     : absl::IsNotFound(status.status());
}

// Fails with kNotFound if an older binary answers. Sets endpoint_address to the last that answered.
StatusOr<Json> RequestFinalize(const ConnectionOptions& connection, std::string& endpoint_address) {
  const auto send_request = [&](HttpRequest request) {
    request.on_attempt = [&](const StatusOr<HttpResponse>& response) {
      if (response.ok()) endpoint_address = response->endpoint_address;
    };
    return FetchJsonObject(connection, request);
  };
  const StatusOr<Json> status = send_request({.target = "/v1/upgrade"});
  if (IsFromOlderBinary(status)) return absl::NotFoundError("the endpoint runs an older binary");
  RETURN_IF_ERROR(status.status());
  // This request may reach another endpoint.
  return send_request(MakeJsonRequest("/v1/upgrade/finalize", Json::object()));
}

// A node answers before it registers. So after the answer of an older binary, the outcome is open
// until the cluster status has either that registration or the new cluster version.
StatusOr<Json> FinalizeClusterVersion(const ConnectionOptions& connection) {
  std::string endpoint_address;
  StatusOr<Json> result = RequestFinalize(connection, endpoint_address);
  const auto deadline = std::chrono::steady_clock::now() + connection.total_timeout;
  while (absl::IsNotFound(result.status())) {
    ASSIGN_OR_RETURN(const proto::Topology topology, FetchVersionsFromStatus(connection));
    const ClusterVersion target_version = GetTargetVersion(topology);
    RETURN_IF_ERROR(CheckFinalize(topology, target_version));
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "cannot finalize: the node at {} runs an older binary, with which it has "
                       "not registered; upgrade or stop it. The cluster version is {}",
                       endpoint_address, topology.cluster_version());
    }
    std::this_thread::sleep_for(kRegistrationPollInterval);
    // Only a committed finalize is repeated, because a new one could overtake the rollback.
    if (topology.cluster_version() >= target_version) {
      result = RequestFinalize(connection, endpoint_address);
    }
  }
  return result;
}

std::string FormatClusterVersion(const Json& status) {
  return fmt::format("The cluster version is {}.\n", GetCount(status, "cluster_version"));
}

std::string FormatUpgradeStatus(const Json& status) {
  std::vector<TableRow> rows = {{"PROCESS", "ROLE", "RACK", "BINARY", "SUPPORTS UP TO"}};
  for (const Json& process : GetArray(status, "processes")) {
    TableRow& row = rows.emplace_back();
    for (const char* key : {"name", "role", "rack", "binary_version", "max_cluster_version"}) {
      row.push_back(FormatCell(process, key));
    }
  }
  return FormatTable(rows) + '\n' + FormatClusterVersion(status) + FormatUpgradeProgress(status);
}

std::string FormatFinalizeResult(const Json& result) {
  const size_t unconfirmed_count = GetArray(result, "unconfirmed_nodes").size();
  if (unconfirmed_count == 0) return FormatClusterVersion(result);
  return fmt::format("{}{} will adopt it on the next contact with a coordinator.\n",
                     FormatClusterVersion(result), FormatCount(unconfirmed_count, "node"));
}

}  // namespace

std::string FormatUpgradeProgress(const Json& summary) {
  const uint64_t target_version = GetCount(summary, "target_version");
  if (IsTrue(summary, "can_finalize")) {
    return fmt::format(
        "Every process supports cluster version {}. A rollback is possible until `waybill upgrade "
        "finalize`.\n",
        target_version);
  }
  const size_t outdated_count = GetArray(summary, "outdated_processes").size();
  if (outdated_count == 0) return "";
  return fmt::format("Cluster version {} needs a newer binary for {} of the processes.\n",
                     target_version, outdated_count);
}

Status RunUpgradeStatus(const UpgradeOptions& options, OutputFormat format) {
  StatusOr<Json> status = FetchJsonObject(options.connection, {.target = "/v1/upgrade"});
  if (IsFromOlderBinary(status)) {
    ASSIGN_OR_RETURN(const proto::Topology topology, FetchVersionsFromStatus(options.connection));
    status = RenderUpgradeStatus(topology);
  }
  RETURN_IF_ERROR(status.status());
  format == OutputFormat::kJson ? PrintJson(*status) : PrintText(FormatUpgradeStatus(*status));
  return OkStatus();
}

Status RunUpgradeFinalize(const UpgradeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json result, FinalizeClusterVersion(options.connection));
  format == OutputFormat::kJson ? PrintJson(result) : PrintText(FormatFinalizeResult(result));
  return OkStatus();
}

}  // namespace waybill
