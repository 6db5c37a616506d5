#include "cli/client/upgrade_commands.h"

#include <nlohmann/json.hpp>
#include <vector>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "cli/coordinator_call.h"
#include "cli/local/local_cluster.h"
#include "cli/roll/command_fleet.h"
#include "coordinator/offline_finalize.h"
#include "gateway/json/upgrade_json.h"
#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

// The cluster status of every release has the binary versions.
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
      process.set_rpc_address(FormatCell(entry, "rpc_address"));
      process.set_binary_version(FormatCell(entry, "binary_version"));
      process.set_max_cluster_version(ParseMaxClusterVersion(process.binary_version()).value_or(0));
    }
  }
  return topology;
}

// A node of the previous release would choose its own version as the target. A node answers only
// once it has registered, so a rolled-back one names itself in its refusal.
StatusOr<Json> FinalizeOnline(const ConnectionOptions& connection) {
  ASSIGN_OR_RETURN(const proto::Topology topology, FetchVersionsFromStatus(connection));
  RETURN_IF_ERROR(CheckIsServed(topology));
  const Json body = {{"cluster_version", GetTargetVersion(topology)}};
  return FetchJsonObject(connection, MakeJsonRequest("/v1/upgrade/finalize", body));
}

StatusOr<CoordinatorCallOptions> FindCoordinators(const UpgradeOptions& options) {
  const ConnectionOptions& connection = options.connection;
  CoordinatorCallOptions call{options.coordinator_addresses, options.tls_directory,
                              connection.total_timeout};
  if (!connection.directory.empty()) {
    ASSIGN_OR_RETURN(const auto cluster,
                     LocalCluster::Open(connection.directory, LocalCluster::Access::kRead));
    RETURN_IF_ERROR(cluster.ListEndpoints().status());
    call.addresses = cluster.GetLayout().ListCoordinatorAddresses();
    call.tls_directory = cluster.GetAdminTlsDirectory();
  } else if (call.addresses.empty()) {
    ASSIGN_OR_RETURN(const proto::Topology topology, FetchVersionsFromStatus(connection));
    for (const proto::Process& process : topology.processes()) {
      if (process.role() == proto::ROLE_COORDINATOR)
        call.addresses.push_back(process.rpc_address());
    }
  }
  if (!call.addresses.empty()) return call;
  return absl::InvalidArgumentError("the endpoint knows no coordinator; pass --coordinators");
}

// No node has registered, so the request goes to the coordinators.
StatusOr<Json> RequestOfflineFinalize(const UpgradeOptions& options) {
  ASSIGN_OR_RETURN(const CoordinatorCallOptions call, FindCoordinators(options));
  const auto response =
      CallCoordinators(call, kFinalizeOfflineMethod, proto::FinalizeUpgradeRequest());
  if (absl::IsUnimplemented(response.status())) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "cannot finalize offline: one of the coordinators {} runs an older binary; "
                     "stop every process, and start this binary",
                     fmt::join(call.addresses, ", "));
  }
  RETURN_IF_ERROR(response.status());
  return RenderUpgradeStatus(response->topology());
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

// A machine that lacks the package restarts with its previous binary.
Status CheckSingleRelease(const proto::Topology& topology) {
  const proto::Process* first = nullptr;
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_REMOVED) continue;
    if (first == nullptr) first = &process;
    if (process.binary_version() == first->binary_version()) continue;
    return MakeError(StatusCode::kFailedPrecondition,
                     "every process has restarted, but {} runs {} and {} runs {}; install one "
                     "package on every machine, and run the command again",
                     first->name(), first->binary_version(), process.name(),
                     process.binary_version());
  }
  return OkStatus();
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
  ASSIGN_OR_RETURN(const proto::Topology topology, FetchVersionsFromStatus(options.connection));
  Json status = RenderUpgradeStatus(topology);
  if (const Status served = CheckIsServed(topology); !served.ok()) {
    PrintDiagnostic(GetMessage(served));
  } else {
    // Unlike the cluster status, it is current or fails. An older node may not know the target.
    ASSIGN_OR_RETURN(Json current, FetchJsonObject(options.connection, {.target = "/v1/upgrade"}));
    if (GetCount(current, "target_version") >= kMaxClusterVersion) status = std::move(current);
  }
  format == OutputFormat::kJson ? PrintJson(status) : PrintText(FormatUpgradeStatus(status));
  return OkStatus();
}

Status RunUpgradeRoll(const UpgradeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const CoordinatorCallOptions call, FindCoordinators(options));
  ASSIGN_OR_RETURN(const auto fleet, CreateCommandFleet(options.restart_command,
                                                        {call.addresses, call.tls_directory}));
  ASSIGN_OR_RETURN(const proto::Topology topology, RunRollingRestart(*fleet, options.restart));
  const Json status = RenderUpgradeStatus(topology);
  format == OutputFormat::kJson ? PrintJson(status) : PrintText(FormatUpgradeStatus(status));
  return CheckSingleRelease(topology);
}

Status RunUpgradeFinalize(const UpgradeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json result, options.is_offline ? RequestOfflineFinalize(options)
                                                         : FinalizeOnline(options.connection));
  format == OutputFormat::kJson ? PrintJson(result) : PrintText(FormatFinalizeResult(result));
  return OkStatus();
}

}  // namespace waybill
