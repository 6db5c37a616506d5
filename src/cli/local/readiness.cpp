#include "cli/local/readiness.h"

#include <nlohmann/json.hpp>

#include "cli/etcd/etcd_command.h"
#include "cli/etcd/member_directory.h"
#include "cli/http_client.h"
#include "cli/run_task.h"
#include "coordinator/etcd_log.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kAttemptTimeout = 2s;
constexpr std::string_view kClusterTarget = "/v1/cluster";
constexpr std::string_view kMembersTarget = "/members";  // At an etcd member's peer URL.

struct Probe {
  const LocalProcess* process;
  std::string_view target;
};

std::vector<Probe> ListProbes(const ClusterLayout& layout) {
  std::vector<Probe> probes;
  for (const LocalProcess& process : layout.processes) {
    if (process.role != ProcessRole::kEtcd) continue;
    probes.push_back({&process, kMembersTarget});
    probes.push_back({&process, "/health"});
  }
  const LocalProcess* node = nullptr;
  for (const LocalProcess& process : layout.processes) {
    if (process.role != ProcessRole::kNode) continue;
    probes.push_back({&process, "/readyz"});
    node = &process;
  }
  if (node != nullptr) probes.push_back({node, kClusterTarget});
  return probes;
}

Status CheckVoterCount(std::string_view member_list) {
  ASSIGN_OR_RETURN(const EtcdMembers members, ParseMemberList(member_list));
  if (CountVoters(members) >= kEtcdVoterCount) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "etcd has {} voters", CountVoters(members));
}

// The cluster was initialized, so an empty log means that every etcd member has lost its data.
Task<Status> CheckLogExists(Runtime& runtime, const ClusterLayout& layout) {
  std::vector<std::string> endpoints;
  for (const LocalProcess& process : layout.processes) {
    if (process.role == ProcessRole::kEtcd) endpoints.push_back(process.GetHttpUrl());
  }
  EtcdLog log(runtime, endpoints);
  const StatusOr<std::vector<StoredRecord>> records = co_await log.ReadRecords(0);
  if (!records.ok() || !records->empty()) co_return OkStatus();
  co_return absl::DataLossError(
      "every etcd member has lost its data. The processes are running, and the nodes have deleted "
      "nothing; rebuild the manifests with `waybill recover`");
}

Task<Status> SendProbe(Runtime& runtime, Probe probe) {
  const std::string url = probe.target == kMembersTarget
                              ? MakeEtcdUrl(probe.process->GetRpcAddress())
                              : probe.process->GetHttpUrl();
  CO_ASSIGN_OR_RETURN(
      const auto client,
      HttpClient::Create(
          runtime, {.endpoints = {url}, .attempt_timeout = kAttemptTimeout, .total_timeout = 0s}));
  CO_ASSIGN_OR_RETURN(const std::string body,
                      co_await client->FetchBody({.target = std::string(probe.target)}));
  if (probe.target == kMembersTarget) co_return CheckVoterCount(body);
  if (probe.target != kClusterTarget) co_return OkStatus();
  auto status = nlohmann::json::parse(body, nullptr, false);
  if (status.is_object() && status["healthy"] == true) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "the cluster is not healthy; see `waybill status`");
}

Task<Status> PollUntilReady(Runtime& runtime, const ClusterLayout& layout, Duration timeout,
                            const std::function<Status()>& check_progress) {
  const TimePoint deadline = runtime.clock.GetTime() + timeout;
  bool has_checked_log = false;
  for (const Probe& probe : ListProbes(layout)) {
    if (probe.process->role == ProcessRole::kNode && !std::exchange(has_checked_log, true)) {
      CO_RETURN_IF_ERROR(co_await CheckLogExists(runtime, layout));
    }
    while (true) {
      const Status status = co_await SendProbe(runtime, probe);
      if (status.ok()) break;
      CO_RETURN_IF_ERROR(check_progress());
      if (runtime.clock.GetTime() >= deadline) {
        co_return MakeError(StatusCode::kDeadlineExceeded,
                            "the cluster is not ready after {} s: GET {} on {}: {}", timeout / 1.0s,
                            probe.target, probe.process->name, status);
      }
      co_await SleepFor(runtime.clock, kPollInterval);
    }
  }
  co_return check_progress();
}

}  // namespace

Status WaitUntilReady(const ClusterLayout& layout, Duration timeout,
                      const std::function<Status()>& check_progress) {
  return RunTask(PollUntilReady, layout, timeout, check_progress);
}

}  // namespace waybill
