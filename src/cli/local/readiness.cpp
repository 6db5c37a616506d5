#include "cli/local/readiness.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/json_members.h"
#include "cli/roll/fleet.h"
#include "common/url.h"
#include "coordinator/log/etcd_log.h"
#include "coordinator_client/coordinator_client.h"
#include "gateway/json/cluster_json.h"
#include "http/http_client.h"
#include "manifest/topology.h"
#include "manifest/upgrade_rules.h"
#include "process/output.h"
#include "process/run_task.h"
#include "server/etcd_launcher/member_directory.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kAttemptTimeout = 2s;

Status CheckVoterCount(const std::string& member_list) {
  ASSIGN_OR_RETURN(const EtcdMembers members, ParseMemberList(member_list));
  if (CountVoters(members) >= kEtcdVoterCount) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "etcd has {} voters", CountVoters(members));
}

Status CheckNodesAreUp(std::span<const LocalProcess> nodes,
                       const proto::ClusterStatusResponse& response) {
  const Json status = RenderClusterStatus(response);
  const Json& entries = GetArray(status, "nodes");
  for (const LocalProcess& node : nodes) {
    if (std::none_of(entries.begin(), entries.end(), [&](const Json& entry) {
          return FormatCell(entry, "name") == node.name && FormatCell(entry, "state") == "up";
        })) {
      return MakeError(StatusCode::kUnavailable, "{} has sent no heartbeat", node.name);
    }
  }
  return OkStatus();
}

Status CheckRegistration(const FleetProcess& restarted, LogIndex topology_version,
                         const proto::ClusterStatusResponse& status) {
  for (const proto::Process& process : status.topology().processes()) {
    if (process.name() == restarted.name &&
        (process.role() == proto::ROLE_NODE) == (restarted.role == ProcessRole::kNode) &&
        process.incarnation() > topology_version)
      return OkStatus();
  }
  return MakeError(StatusCode::kUnavailable, "{} has not registered", restarted.name);
}

// An operation may take hours, and a full disk needs an operator, so neither is awaited.
Status CheckShardsAreReady(const CoordinatorAddresses& coordinators,
                           const proto::ClusterStatusResponse& response) {
  const Json status = RenderClusterStatus(response);
  for (const Json& problem : GetArray(status, "problems")) {
    const std::string severity = FormatCell(problem, "severity");
    if (severity == "changing" || severity == "notice" || problem.at("kind") == "disk_full")
      continue;
    return MakeError(StatusCode::kUnavailable,
                     "the cluster is not healthy: {}; see `waybill status`",
                     FormatCell(problem, "summary"));
  }
  if (GetArray(status, "coordinators").size() >= coordinators.size()) {
    return OkStatus();
  }
  return absl::UnavailableError("a coordinator has not registered");
}

// The cluster was initialized, so an empty log means that every etcd member has lost its data.
Task<Status> CheckLogExists(Runtime& runtime, std::vector<std::string> endpoints,
                            std::shared_ptr<TlsContext> tls) {
  EtcdLog log(runtime, endpoints, {.tls = std::move(tls)});
  const StatusOr<std::vector<StoredRecord>> records = co_await log.ReadRecords(0);
  if (!records.ok() || !records->empty()) co_return OkStatus();
  co_return absl::DataLossError(
      "every etcd member has lost its data. The processes are running, and the nodes have deleted "
      "nothing; rebuild the manifests with `waybill recover`");
}

// Repeats requests until they succeed, under one deadline.
class Poller {
 public:
  using BodyCheck = std::function<Status(const std::string&)>;
  using StatusCheck = std::function<Status(const proto::ClusterStatusResponse&)>;

  Poller(Runtime& runtime, const ReadinessOptions& options)
      : runtime_(runtime),
        options_(options),
        deadline_(runtime.clock.GetTime() + options.timeout) {}

  // Prints once why it still waits, which may be a wrong flag.
  void ReportCauseAfter(Duration delay) { report_time_ = runtime_.clock.GetTime() + delay; }

  Task<Status> PollUrl(std::string process_name, std::string url, std::string target,
                       BodyCheck check_body = nullptr) {
    CO_ASSIGN_OR_RETURN(const auto client,
                        HttpClient::Create(runtime_, {.endpoints = {url},
                                                      .tls = options_.tls,
                                                      .attempt_timeout = kAttemptTimeout,
                                                      .total_timeout = 0s}));
    while (true) {
      const StatusOr<std::string> body = co_await client->FetchBody({.target = target});
      const Status status = body.ok() && check_body ? check_body(*body) : body.status();
      if (status.ok()) co_return OkStatus();
      CO_RETURN_IF_ERROR(co_await WaitBeforeRetry(
          AddContext(status, fmt::format("GET {} on {}", target, process_name))));
    }
  }

  Task<StatusOr<proto::ClusterStatusResponse>> PollStatus(CoordinatorAddresses addresses,
                                                          StatusCheck check_status = nullptr) {
    RpcClient rpc(runtime_);
    CoordinatorClient coordinators(runtime_, rpc, addresses);
    while (true) {
      const auto reply = co_await coordinators.Call(kClusterStatusMethod, {});
      const Status status = reply.ok() && check_status ? check_status(*reply) : reply.status();
      if (status.ok()) co_return reply;
      CO_RETURN_IF_ERROR(co_await WaitBeforeRetry(status));
    }
  }

 private:
  Task<Status> WaitBeforeRetry(Status cause) {
    CO_RETURN_IF_ERROR(options_.check_progress());
    if (runtime_.clock.GetTime() >= deadline_) {
      co_return MakeError(StatusCode::kDeadlineExceeded, "the cluster is not ready after {} s: {}",
                          options_.timeout / 1.0s, cause);
    }
    if (runtime_.clock.GetTime() >= report_time_) {
      report_time_ = TimePoint::max();
      PrintDiagnostic(EscapeText(fmt::format("Waiting for the cluster: {}", cause)));
    }
    co_await SleepFor(runtime_.clock, kPollInterval);
    co_return OkStatus();
  }

  Runtime& runtime_;
  const ReadinessOptions& options_;
  TimePoint deadline_;
  TimePoint report_time_ = TimePoint::max();
};

Task<StatusOr<proto::ClusterStatusResponse>> PollCoordinators(Runtime& runtime,
                                                              const ClusterLayout& layout,
                                                              const ReadinessOptions& options) {
  Poller poller(runtime, options);
  std::vector<std::string> etcd_urls;
  for (const LocalProcess& process : layout.processes) {
    if (process.role == ProcessRole::kEtcd) {
      etcd_urls.push_back(process.GetHttpUrl());
      CO_RETURN_IF_ERROR(co_await poller.PollUrl(process.name,
                                                 MakeUrl(process.GetRpcAddress(), process.uses_tls),
                                                 "/members", CheckVoterCount));
      CO_RETURN_IF_ERROR(co_await poller.PollUrl(process.name, process.GetHttpUrl(), "/health"));
    }
  }
  CO_RETURN_IF_ERROR(co_await CheckLogExists(runtime, etcd_urls, options.tls));
  CO_ASSIGN_OR_RETURN(auto status, co_await poller.PollStatus(layout.ListCoordinatorAddresses()));
  // The coordinators of an older binary serve such a cluster.
  if (IsServed(status.topology()) || status.coordinator_error().empty()) co_return status;
  co_return MakeError(StatusCode::kFailedPrecondition, "the processes are running, but {}",
                      status.coordinator_error());
}

Task<Status> PollNodes(Runtime& runtime, const ClusterLayout& layout,
                       std::span<const LocalProcess> nodes, const ReadinessOptions& options) {
  Poller poller(runtime, options);
  for (const LocalProcess& node : nodes) {
    CO_RETURN_IF_ERROR(co_await poller.PollUrl(node.name, node.GetHttpUrl(), "/readyz"));
  }
  co_return (co_await poller.PollStatus(layout.ListCoordinatorAddresses(),
                                        std::bind_front(CheckNodesAreUp, nodes)))
      .status();
}

Task<StatusOr<proto::ClusterStatusResponse>> PollAnyStatus(Runtime& runtime,
                                                           const CoordinatorAddresses& coordinators,
                                                           const ReadinessOptions& options) {
  Poller poller(runtime, options);
  poller.ReportCauseAfter(kAttemptTimeout);
  co_return co_await poller.PollStatus(coordinators);
}

Task<Status> PollRestart(Runtime& runtime, const CoordinatorAddresses& coordinators,
                         std::span<const FleetProcess> processes, LogIndex topology_version,
                         const ReadinessOptions& options) {
  Poller poller(runtime, options);
  for (const FleetProcess& process : processes) {
    const bool is_etcd = process.role == ProcessRole::kEtcd;
    if (!is_etcd) {
      const auto check_status = std::bind_front(CheckRegistration, process, topology_version);
      CO_RETURN_IF_ERROR((co_await poller.PollStatus(coordinators, check_status)).status());
    }
    if (process.role == ProcessRole::kCoordinator) continue;
    CO_RETURN_IF_ERROR(
        co_await poller.PollUrl(process.name, process.http_url, is_etcd ? "/health" : "/readyz"));
  }
  co_return options.check_progress();
}

Task<Status> PollShards(Runtime& runtime, const CoordinatorAddresses& coordinators,
                        const ReadinessOptions& options) {
  Poller poller(runtime, options);
  CO_RETURN_IF_ERROR(
      (co_await poller.PollStatus(coordinators, std::bind_front(CheckShardsAreReady, coordinators)))
          .status());
  co_return options.check_progress();
}

}  // namespace

StatusOr<std::vector<LocalProcess>> WaitForCoordinators(const ClusterLayout& layout,
                                                        const ReadinessOptions& options) {
  ASSIGN_OR_RETURN(const auto status,
                   RunTaskWithTls(options.tls, PollCoordinators, layout, options));
  const Topology topology(status.topology());
  std::vector<LocalProcess> forgotten_nodes;
  for (const LocalProcess& process : layout.processes) {
    const proto::Process* const logged = topology.FindProcessByName(process.name);
    if (process.role == ProcessRole::kNode && logged != nullptr &&
        logged->role() == proto::ROLE_REMOVED) {
      forgotten_nodes.push_back(process);
    }
  }
  return forgotten_nodes;
}

StatusOr<proto::ClusterStatusResponse> WaitForStatus(const CoordinatorAddresses& coordinators,
                                                     const ReadinessOptions& options) {
  return RunTaskWithTls(options.tls, PollAnyStatus, coordinators, options);
}

Status WaitForRestart(const CoordinatorAddresses& coordinators,
                      std::span<const FleetProcess> processes, LogIndex topology_version,
                      const ReadinessOptions& options) {
  return RunTaskWithTls(options.tls, PollRestart, coordinators, processes, topology_version,
                        options);
}

Status WaitForNodes(const ClusterLayout& layout, std::span<const LocalProcess> nodes,
                    const ReadinessOptions& options) {
  if (nodes.empty()) return absl::NotFoundError("the directory has no node of the cluster");
  return RunTaskWithTls(options.tls, PollNodes, layout, nodes, options);
}

Status WaitForShards(const CoordinatorAddresses& coordinators, const ReadinessOptions& options) {
  return RunTaskWithTls(options.tls, PollShards, coordinators, options);
}

}  // namespace waybill
