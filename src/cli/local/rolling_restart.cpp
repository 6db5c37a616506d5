#include "cli/local/rolling_restart.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <thread>
#include <tuple>
#include <vector>

#include "cli/local/local_cluster.h"
#include "cli/local/readiness.h"
#include "coordinator/failover/handover.h"
#include "coordinator_client/stop_survey.h"
#include "manifest/topology.h"
#include "manifest/upgrade_rules.h"
#include "process/output.h"
#include "process/run_task.h"
#include "process/tls_files.h"

namespace waybill {
namespace {

using Access = LocalCluster::Access;
using ProcessList = LocalCluster::ProcessList;

constexpr Duration kRetryDelay = 100ms;
constexpr size_t kDefaultBatchCount = 16;

StatusOr<ClusterVersion> ReadMaxClusterVersion(const std::string& binary_path) {
  constexpr std::string_view kPrefix = "waybill ";
  ASSIGN_OR_RETURN(const std::string output, ReadProgramOutput(binary_path, {"--version"}));
  if (output.starts_with(kPrefix)) {
    if (const auto version = ParseMaxClusterVersion(output.substr(kPrefix.size()))) return *version;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is not a working waybill binary: --version printed {:?}", binary_path,
                   output);
}

std::vector<std::string> ListNames(const ProcessList& processes) {
  std::vector<std::string> names(processes.size());
  std::ranges::transform(processes, names.begin(), &LocalProcess::name);
  return names;
}

bool IsRemoved(const Topology& topology, const LocalProcess& process) {
  const proto::Process* const logged = topology.FindProcessByName(process.name);
  return logged != nullptr && logged->role() == proto::ROLE_REMOVED;
}

bool HasCommonShard(const Topology& topology, const LocalProcess& left, const LocalProcess& right) {
  return std::ranges::any_of(topology.GetMessage().shards(), [&](const proto::Shard& shard) {
    return std::ranges::count_if(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
             const std::string& name = topology.FindProcess(replica.node_id())->name();
             return name == left.name || name == right.name;
           }) > 1;
  });
}

Task<StatusOr<std::vector<std::string>>> FetchStopObstacles(Runtime& runtime,
                                                            proto::ClusterStatusResponse status,
                                                            std::vector<std::string> names) {
  RpcClient rpc(runtime);
  co_return co_await CheckStop(runtime.clock, rpc, std::move(status),
                               {.names = std::move(names), .is_single_machine = true});
}

class RollingRestart {
 public:
  explicit RollingRestart(const RollingRestartOptions& options)
      : options_(options), readiness_{options.timeout, OkStatus} {}

  StatusOr<proto::Topology> RestartAll() {
    ASSIGN_OR_RETURN(binary_path_, FindWaybill(options_.binary_path));
    ASSIGN_OR_RETURN(max_cluster_version_, ReadMaxClusterVersion(binary_path_));
    for (auto deadline = Clock::now() + options_.timeout;;) {
      // The lock keeps other commands from stopping a process between the check and the restart.
      ASSIGN_OR_RETURN(auto cluster, LocalCluster::Open(options_.directory, Access::kExclusive));
      ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status, FetchStatus(cluster));
      RETURN_IF_ERROR(CheckRestartedProcesses(cluster, Topology(status.topology())));
      const ProcessList batch = SelectBatch(cluster, status);
      if (batch.empty()) {
        cluster.ReleaseLock();
        RETURN_IF_ERROR(WaitForShards(cluster.GetLayout(), readiness_));
        return status.topology();
      }
      ASSIGN_OR_RETURN(const auto obstacles, ListObstacles(cluster, status, batch));
      if (obstacles.empty()) {
        RETURN_IF_ERROR(RestartBatch(cluster, batch, status.topology().version()));
        deadline = Clock::now() + options_.timeout;
      } else if (Clock::now() < deadline) {
        cluster.ReleaseLock();
        std::this_thread::sleep_for(kRetryDelay);
      } else {
        return MakeError(
            StatusCode::kDeadlineExceeded, "halted: after {} s it is still not safe to stop {}: {}",
            options_.timeout / 1.0s, fmt::join(ListNames(batch), ", "), fmt::join(obstacles, "; "));
      }
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  // Checks the version each time, because a finalize may overtake a rollback.
  StatusOr<proto::ClusterStatusResponse> FetchStatus(const LocalCluster& cluster) {
    if (restarted_names_.empty()) RETURN_IF_ERROR(cluster.ListEndpoints().status());
    ASSIGN_OR_RETURN(readiness_.tls, LoadAdminTls(cluster.GetAdminTlsDirectory()));
    ASSIGN_OR_RETURN(auto status, WaitForStatus(cluster.GetLayout(), readiness_));
    RETURN_IF_ERROR(CheckIsServed(status.topology()));
    if (status.topology().cluster_version() <= max_cluster_version_) return status;
    return MakeError(StatusCode::kFailedPrecondition,
                     "cannot roll back: cluster version {} has been finalized, but {} supports "
                     "versions up to {}",
                     status.topology().cluster_version(), binary_path_, max_cluster_version_);
  }

  // A defective binary may fail only after it has become ready.
  Status CheckRestartedProcesses(const LocalCluster& cluster, const Topology& topology) const {
    ProcessList restarted = cluster.GetLayout().processes;
    std::erase_if(restarted, [&](const LocalProcess& process) {
      return !restarted_names_.contains(process.name) || IsRemoved(topology, process);
    });
    return cluster.MakeProgressCheck(restarted, nullptr)();
  }

  // Processes that serve nothing come first, since the others may depend on them. The appender is
  // the last coordinator, so that its role moves only once.
  ProcessList ListPendingProcesses(const LocalCluster& cluster, const Topology& topology,
                                   const std::string& appender_address) const {
    ProcessList pending = cluster.GetLayout().processes;
    std::erase_if(pending, [&](const LocalProcess& process) {
      return IsRemoved(topology, process) || restarted_names_.contains(process.name) ||
             cluster.IsRunningBinary(process, binary_path_);
    });
    std::ranges::stable_sort(pending, {}, [&](const LocalProcess& process) {
      return std::tuple(process.role == ProcessRole::kNode, process.role,
                        process.GetRpcAddress() == appender_address, process.rack);
    });
    std::ranges::stable_partition(
        pending, [&](const LocalProcess& process) { return !cluster.IsRunning(process); });
    return pending;
  }

  // The first node restarts alone, so that a defective binary costs one process.
  ProcessList SelectBatch(const LocalCluster& cluster,
                          const proto::ClusterStatusResponse& status) const {
    const Topology topology(status.topology());
    const size_t node_count = cluster.SelectByRole(ProcessRole::kNode).size();
    const size_t max_size = options_.batch_size.value_or(node_count / kDefaultBatchCount);
    ProcessList batch;
    for (const LocalProcess& process :
         ListPendingProcesses(cluster, topology, status.header().rpc_address())) {
      if (std::ranges::any_of(batch, [&](const LocalProcess& other) {
            return other.rack != process.rack || HasCommonShard(topology, process, other);
          })) {
        continue;
      }
      batch.push_back(process);
      if (process.role != ProcessRole::kNode || !cluster.IsRunning(process) ||
          !has_restarted_node_ || batch.size() >= max_size) {
        break;
      }
    }
    return batch;
  }

  StatusOr<std::vector<std::string>> ListObstacles(const LocalCluster& cluster,
                                                   const proto::ClusterStatusResponse& status,
                                                   const ProcessList& batch) const {
    if (!cluster.IsRunning(batch.front())) return std::vector<std::string>();
    auto obstacles = RunTaskWithTls(readiness_.tls, FetchStopObstacles, status, ListNames(batch));
    // The status lacks a process that is still joining.
    if (absl::IsNotFound(obstacles.status()))
      return std::vector{std::string(GetMessage(obstacles.status()))};
    return obstacles;
  }

  Status RestartBatch(LocalCluster& cluster, ProcessList batch, LogIndex topology_version) {
    for (const LocalProcess& process : batch) {
      RETURN_IF_ERROR(cluster.CheckStartPrerequisites(process, binary_path_));
    }
    const std::vector<std::string> names = ListNames(batch);
    PrintDiagnostic(EscapeText(fmt::format("Restarting {}", fmt::join(names, ", "))));
    for (LocalProcess& process : batch) process.binary_path = cluster.FindCurrentBinary(process);
    RETURN_IF_ERROR(cluster.StopProcesses(batch));
    Status status = cluster.StartProcesses(batch, {binary_path_});
    ReadinessOptions readiness = readiness_;
    readiness.check_progress = cluster.MakeProgressCheck(batch, nullptr);
    cluster.ReleaseLock();
    if (status.ok())
      status = WaitForRestart(cluster.GetLayout(), batch, topology_version, readiness);
    if (!status.ok()) {
      PrintDiagnostic("The rolling restart has halted. The same command continues it.");
      if (const Status revert = RevertExitedProcesses(batch); !revert.ok()) PrintError(revert);
      return status;
    }
    restarted_names_.insert(names.begin(), names.end());
    if (batch.front().role == ProcessRole::kNode) {
      has_restarted_node_ = true;
    } else {
      // Outlasts the backoff of the coordinators' connections to an etcd member.
      std::this_thread::sleep_for(kTakeoverReadinessDelay);
    }
    return OkStatus();
  }

  // The entries of batch have the previous binaries.
  Status RevertExitedProcesses(const ProcessList& batch) const {
    ASSIGN_OR_RETURN(auto cluster, LocalCluster::Open(options_.directory, Access::kExclusive));
    RETURN_IF_ERROR(cluster.SelectByName(ListNames(batch)).status());
    for (const LocalProcess& process : batch) {
      if (cluster.IsRunning(process)) continue;
      RETURN_IF_ERROR(cluster.StartProcesses({process}, {process.binary_path}));
      PrintDiagnostic(EscapeText(fmt::format("Started {} with its previous binary", process.name)));
    }
    return OkStatus();
  }

  const RollingRestartOptions& options_;
  ReadinessOptions readiness_;
  std::string binary_path_;  // Absolute.
  ClusterVersion max_cluster_version_ = 0;
  std::set<std::string> restarted_names_;
  bool has_restarted_node_ = false;
};

}  // namespace

StatusOr<proto::Topology> RunRollingRestart(const RollingRestartOptions& options) {
  return RollingRestart(options).RestartAll();
}

}  // namespace waybill
