#include "cli/local/local_commands.h"

#include <algorithm>
#include <chrono>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client/upgrade_commands.h"
#include "cli/local/readiness.h"
#include "etcd/etcd_admin.h"
#include "gateway/json/upgrade_json.h"
#include "process/session.h"
#include "process/system.h"
#include "process/tls_files.h"

namespace waybill {
namespace {

using Access = LocalCluster::Access;

constexpr Duration kEtcdLaunchTimeout = 3s;
constexpr Duration kPollInterval = 5ms;

Json DescribeProcess(const LocalCluster& cluster, const LocalProcess& process) {
  const ProcessHandle handle = cluster.GetHandle(process);
  const ProcessState state = handle.GetState();
  constexpr std::array kStateNames = {"running", "paused", "exiting", "stopped"};
  const bool has_http = process.role != ProcessRole::kCoordinator;
  return {{"name", process.name},
          {"role", GetRoleName(process.role)},
          {"pid", state == ProcessState::kStopped ? Json() : Json(handle.pid)},
          {"state", kStateNames.at(size_t(state))},
          {"rack", process.rack},
          {"data_dir", cluster.GetDataDirectory(process)},
          {"log_file", cluster.GetLogPath(process)},
          {"http_url", has_http ? Json(process.GetHttpUrl()) : Json()},
          {"rpc_address", process.GetRpcAddress()}};
}

std::string FormatProcessTable(const LocalCluster& cluster,
                               const LocalCluster::ProcessList& processes) {
  std::vector<TableRow> rows = {{"NAME", "STATE", "PID", "RACK", "URL", "LOG"}};
  for (const LocalProcess& process : processes) {
    const Json description = DescribeProcess(cluster, process);
    TableRow& row = rows.emplace_back();
    for (const char* key : {"name", "state", "pid", "rack", "http_url", "log_file"}) {
      row.push_back(FormatCell(description, key));
    }
  }
  return FormatTable(rows);
}

Status PrintResult(const LocalCluster& cluster, OutputFormat format, std::string_view text) {
  if (format == OutputFormat::kText) {
    PrintText(text);
    return OkStatus();
  }
  Json processes = Json::array();
  for (const LocalProcess& process : cluster.GetLayout().processes) {
    processes.push_back(DescribeProcess(cluster, process));
  }
  PrintJson({{"processes", processes}});
  return OkStatus();
}

// A member's pid changes when its launcher starts etcd, and pausing the launcher does not pause
// etcd. While a member is absent, the launchers may wait indefinitely, so this does not.
void WaitForEtcdPids(const LocalCluster& cluster) {
  const auto is_launcher = [&](const LocalProcess& member) {
    const std::string path = fmt::format("/proc/{}/cmdline", cluster.GetHandle(member).pid);
    return ReadWholeFile(path).value_or("").find("--listen-peer-urls=") == std::string::npos;
  };
  const auto deadline = std::chrono::steady_clock::now() + kEtcdLaunchTimeout;
  LocalCluster::ProcessList members = cluster.SelectByRole(ProcessRole::kEtcd);
  while (std::chrono::steady_clock::now() < deadline) {
    std::erase_if(members, [&](const LocalProcess& member) { return !cluster.IsRunning(member); });
    if (members.size() < kEtcdVoterCount || std::ranges::none_of(members, is_launcher)) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

Status RunLocalAddNode(const AddNodeOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(ContinueInNewSession());
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::Open(options.directory, Access::kExclusive));
  RETURN_IF_ERROR(cluster.ListEndpoints().status());  // A node cannot join a stopped cluster.
  const std::string rack =
      options.rack.empty() ? SelectEmptiestRack(cluster.GetLayout(), cluster.SelectRunningNodes())
                           : options.rack;
  ASSIGN_OR_RETURN(const LocalProcess node, PlanNode(cluster.GetLayout(), rack));
  RETURN_IF_ERROR(cluster.AddProcesses({node}));
  if (Status status = cluster.StartProcesses({node}, {options.binary_path}); !status.ok()) {
    status.Update(cluster.RemoveProcesses({node.name}));
    return status;
  }
  ReadinessOptions readiness{options.timeout, cluster.MakeProgressCheck({node}, nullptr)};
  ASSIGN_OR_RETURN(readiness.tls, LoadAdminTls(cluster.GetAdminTlsDirectory()));
  cluster.ReleaseLock();
  RETURN_IF_ERROR(WaitForNodes(cluster.GetLayout(), {&node, 1}, readiness));
  format == OutputFormat::kJson ? PrintJson(DescribeProcess(cluster, node))
                                : PrintText(FormatProcessTable(cluster, {node}));
  return OkStatus();
}

Status RunLocalUp(const UpOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(ContinueInNewSession());
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::BringUp(options));
  ASSIGN_OR_RETURN(const std::vector<std::string> endpoints, cluster.ListEndpoints());
  const std::string security_lines =
      cluster.GetLayout().is_secure
          ? fmt::format("CA file: {}\nAdmin key file: {}\n", EscapeText(cluster.GetCaPath()),
                        EscapeText(LocalCluster::GetAdminKeyPath(cluster.GetDirectory())))
          : "";
  return PrintResult(cluster, format,
                     fmt::format("The cluster in {} is ready, with {} nodes.\n"
                                 "Endpoint: {}\nOperator page: {}/ui\n{}",
                                 EscapeText(cluster.GetDirectory()), endpoints.size(),
                                 endpoints.front(), endpoints.front(), security_lines));
}

Status RunLocalDown(const std::string& directory, OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(directory, Access::kExclusive));
  RETURN_IF_ERROR(cluster.StopProcesses(cluster.GetLayout().processes));
  return PrintResult(cluster, format,
                     fmt::format("The cluster is stopped. Its data remains in {}.\n",
                                 EscapeText(cluster.GetDirectory())));
}

Status RunLocalStart(const std::string& directory, const std::vector<std::string>& names,
                     const StartOptions& options, bool should_wait, OutputFormat format) {
  RETURN_IF_ERROR(ContinueInNewSession());
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::Open(directory, Access::kExclusive));
  ASSIGN_OR_RETURN(const auto processes, cluster.SelectByName(names));
  RETURN_IF_ERROR(cluster.StartProcesses(processes, options));
  cluster.ReleaseLock();
  if (should_wait && std::ranges::count(processes, ProcessRole::kEtcd, &LocalProcess::role) > 0) {
    WaitForEtcdPids(cluster);
  }
  return PrintResult(cluster, format, FormatProcessTable(cluster, processes));
}

Status RunLocalStop(const std::string& directory, const std::vector<std::string>& names,
                    OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(directory, Access::kExclusive));
  ASSIGN_OR_RETURN(const auto processes, cluster.SelectByName(names));
  RETURN_IF_ERROR(cluster.StopProcesses(processes));
  return PrintResult(cluster, format, FormatProcessTable(cluster, processes));
}

Status RunLocalUpgrade(const LocalUpgradeOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(ContinueInNewSession());
  ASSIGN_OR_RETURN(const auto fleet, CreateLocalFleet(options));
  ASSIGN_OR_RETURN(const proto::Topology topology, RunRollingRestart(*fleet, options.restart));
  ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(options.directory, Access::kRead));
  return PrintResult(cluster, format,
                     fmt::format("Every process runs {}. The cluster version is {}.\n{}",
                                 EscapeText(options.binary_path), topology.cluster_version(),
                                 FormatUpgradeProgress(RenderUpgradeSummary(topology))));
}

Status RunLocalList(const std::string& directory, OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(directory, Access::kRead));
  return PrintResult(cluster, format, FormatProcessTable(cluster, cluster.GetLayout().processes));
}

}  // namespace waybill
