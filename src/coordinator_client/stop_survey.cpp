#include "coordinator_client/stop_survey.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator_client/reconnecting_call.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 2s;
// Outlasts the node's own calls.
constexpr Duration kCheckNodeTimeout = 4s;
constexpr Duration kCheckEtcdTimeout = 9s;

// Release 3 lacks kCheckNodeMethod and kCheckEtcdMembersMethod.
constexpr ClusterVersion kFirstCheckingVersion = 4;

// Replaces the entries of a status with the present answers of the processes.
class StatusUpdater {
 public:
  StatusUpdater(Clock& clock, RpcClient& rpc, proto::ClusterStatusResponse& status)
      : clock_(clock), rpc_(rpc), status_(status) {}

  Task<> UpdateProcesses(std::vector<const proto::Process*> processes) {
    TaskGroup calls;
    for (const proto::Process* process : processes) {
      calls.Spawn(process->role() == proto::ROLE_NODE ? UpdateNode(*process)
                                                      : UpdateCoordinator(*process));
    }
    co_await calls.WaitForAll();
    // etcd has just confirmed the status, so a coordinator that reaches no member is at fault.
    if (up_etcd_endpoints_.empty()) co_return;
    for (proto::EtcdMemberStatus& member : *status_.mutable_etcd_members()) {
      if (up_etcd_endpoints_.contains(member.endpoint())) continue;
      member.set_is_up(false);
      member.set_is_unknown(false);
    }
  }

  // The periodic checks take up to 8 s to report a link or a disk that has failed.
  Task<> RepeatChecks(const std::vector<const proto::Process*>& processes,
                      const std::vector<std::string>& etcd_endpoints) {
    proto::CheckNodeRequest request;
    const proto::Process* coordinator = nullptr;
    for (const proto::Process* process : processes) {
      if (process->role() == proto::ROLE_NODE) {
        request.add_node_ids(process->id());
      } else if (process->max_cluster_version() >= kFirstCheckingVersion &&
                 std::ranges::count(status_.down_coordinator_ids(), process->id()) == 0) {
        coordinator = process;
      }
    }
    TaskGroup calls;
    for (const proto::Process* process : processes) {
      if (process->role() == proto::ROLE_NODE &&
          process->max_cluster_version() >= kFirstCheckingVersion) {
        calls.Spawn(CheckNode(*process, request));
      }
    }
    if (coordinator != nullptr && !etcd_endpoints.empty()) {
      calls.Spawn(CheckEtcdMembers(*coordinator, etcd_endpoints));
    }
    co_await calls.WaitForAll();
  }

 private:
  proto::NodeStatus& GetNodeStatus(const proto::Process& process) {
    return *std::ranges::find(*status_.mutable_nodes(), process.id(), &proto::NodeStatus::node_id);
  }

  // Fails unless the run that the status describes answers, and is not stopping.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallProcess(Method<Request, Response> method,
                                       const proto::Process& process) {
    CO_ASSIGN_OR_RETURN(const auto identity,
                        co_await CallWithReconnect(clock_, rpc_, kIdentifyProcessMethod, process,
                                                   {}, kCallTimeout));
    if (identity.is_stopping() || identity.registration_nonce() != process.registration_nonce()) {
      co_return absl::UnavailableError("the registered run is stopping or has ended");
    }
    co_return co_await CallWithReconnect(clock_, rpc_, method, process, Request(), kCallTimeout);
  }

  Task<> UpdateNode(const proto::Process& process) {
    proto::NodeStatus& node = GetNodeStatus(process);
    const auto response = co_await CallProcess(kNodeStatusMethod, process);
    if (response.ok()) {
      *node.mutable_reports() = response->reports();
      *node.mutable_disk() = response->disk();
    } else {
      node.set_is_up(false);
    }
  }

  Task<> CheckNode(const proto::Process& process, const proto::CheckNodeRequest& request) {
    proto::NodeStatus& node = GetNodeStatus(process);
    const auto response = co_await CallWithReconnect(clock_, rpc_, kCheckNodeMethod, process,
                                                     request, kCheckNodeTimeout);
    if (!response.ok()) {
      node.set_is_up(false);
      co_return;
    }
    if (!response->disk_error().empty()) {
      node.mutable_health()->set_is_disk_unreliable(true);
      node.mutable_health()->set_unreliable_disk_cause(response->disk_error());
    }
    for (const proto::LinkReport& failed_link : response->failed_links()) {
      for (proto::LinkReport& link : *node.mutable_health()->mutable_links()) {
        if (link.process_id() == failed_link.process_id()) link = failed_link;
      }
    }
  }

  Task<> CheckEtcdMembers(const proto::Process& coordinator,
                          const std::vector<std::string>& endpoints) {
    proto::CheckEtcdMembersRequest request;
    request.mutable_endpoints()->Add(endpoints.begin(), endpoints.end());
    const auto response = co_await CallWithReconnect(clock_, rpc_, kCheckEtcdMembersMethod,
                                                     coordinator, request, kCheckEtcdTimeout);
    for (proto::EtcdMemberStatus& member : *status_.mutable_etcd_members()) {
      if (std::ranges::count(endpoints, member.endpoint()) == 0) continue;
      member.set_is_unknown(true);
      if (!response.ok()) continue;
      for (const proto::EtcdMemberStatus& checked_member : response->members()) {
        if (checked_member.endpoint() == member.endpoint()) member = checked_member;
      }
    }
  }

  Task<> UpdateCoordinator(const proto::Process& process) {
    const auto metrics = co_await CallProcess(kMetricsMethod, process);
    if (!metrics.ok()) {
      status_.add_down_coordinator_ids(process.id());
      co_return;
    }
    // The last entry of a coordinator counts.
    proto::CoordinatorStatus& coordinator = *status_.add_coordinators();
    coordinator.set_coordinator_id(process.id());
    for (const proto::MetricFamily& family : metrics->families()) {
      if (family.name() != kEtcdMemberUpMetricName) continue;
      for (const proto::MetricSeries& series : family.series()) {
        const std::string& endpoint = series.labels(0).value();
        if (series.value() > 0) {
          up_etcd_endpoints_.insert(endpoint);
        } else {
          coordinator.add_down_etcd_endpoints(endpoint);
        }
      }
    }
  }

  Clock& clock_;
  RpcClient& rpc_;
  proto::ClusterStatusResponse& status_;
  std::set<std::string> up_etcd_endpoints_;  // Those that have answered any coordinator.
};

}  // namespace

Task<StatusOr<std::vector<std::string>>> CheckStop(Clock& clock, RpcClient& rpc,
                                                   proto::ClusterStatusResponse status,
                                                   StopRequest request) {
  CO_RETURN_IF_ERROR(CheckStopRequest(status, request));
  std::vector<const proto::Process*> processes;
  std::vector<std::string> cached_obstacles;
  std::vector<std::pair<std::string, std::string>> corrections;
  {
    const ClusterHealth health(status);
    cached_obstacles = ListStopObstacles(health, request);
    if (!health.CanAppend()) co_return cached_obstacles;
    processes = ListRequiredProcesses(health, request);
    // The cut link may be this caller's, so a failed call would misreport the node as down.
    const auto has_cut_link = [&](const proto::Process* process) {
      return process->role() == proto::ROLE_NODE &&
             std::ranges::any_of(status.nodes(), [&](const proto::NodeStatus& node) {
               return health.GetLinks().GetState(node.node_id(), *process) == LinkState::kDown;
             });
    };
    if (!cached_obstacles.empty()) std::erase_if(processes, has_cut_link);
    for (const proto::Process* process : processes) {
      if (process->role() != proto::ROLE_NODE) continue;
      const std::string_view text =
          has_cut_link(process)
              ? "sends heartbeats, but did not answer this check, and a link to it is down"
              : "is down or stopping, or cannot be reached from here";
      corrections.emplace_back(fmt::format("; {} is down", process->name()),
                               fmt::format("; {} {}", process->name(), text));
    }
  }
  StatusUpdater updater(clock, rpc, status);
  co_await updater.UpdateProcesses(processes);
  if (cached_obstacles.empty() && ListStopObstacles(ClusterHealth(status), request).empty()) {
    std::vector<std::string> etcd_endpoints;
    if (!request.is_single_machine) etcd_endpoints = ListRequiredEtcdEndpoints(status, request);
    co_await updater.RepeatChecks(processes, etcd_endpoints);
  }
  // The answers give the present reasons, but never lift a refusal.
  std::vector<std::string> obstacles = ListStopObstacles(ClusterHealth(status), request);
  for (std::string& obstacle : obstacles) absl::StrReplaceAll(corrections, &obstacle);
  co_return obstacles.empty() ? cached_obstacles : obstacles;
}

}  // namespace waybill
