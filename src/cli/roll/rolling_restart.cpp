#include "cli/roll/rolling_restart.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <thread>
#include <tuple>
#include <vector>

#include "cli/roll/roll_permit.h"
#include "coordinator/failover/handover.h"
#include "coordinator_client/reconnecting_call.h"
#include "coordinator_client/stop_survey.h"
#include "manifest/topology.h"
#include "manifest/upgrade_rules.h"
#include "process/output.h"
#include "process/run_task.h"
#include "process/tls_files.h"

namespace waybill {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kIdentifyTimeout = 5s;
constexpr size_t kDefaultBatchCount = 16;

std::vector<std::string> ListNames(const FleetBatch& processes) {
  std::vector<std::string> names(processes.size());
  std::ranges::transform(processes, names.begin(), &FleetProcess::name);
  return names;
}

bool HasCommonShard(const Topology& topology, const FleetProcess& left, const FleetProcess& right) {
  return std::ranges::any_of(topology.GetMessage().shards(), [&](const proto::Shard& shard) {
    return std::ranges::count_if(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
             const std::string& name = topology.FindProcess(replica.node_id())->name();
             return name == left.name || name == right.name;
           }) > 1;
  });
}

// That with which a node or a coordinator has last registered.
std::string FindBinaryVersion(const proto::ClusterStatusResponse& status,
                              const FleetProcess& process) {
  for (const proto::Process& logged : status.topology().processes()) {
    if (logged.rpc_address() == process.rpc_address && logged.name() == process.name &&
        logged.role() != proto::ROLE_REMOVED) {
      return logged.binary_version();
    }
  }
  return "";
}

Task<StatusOr<std::vector<std::string>>> FetchStopObstacles(Runtime& runtime,
                                                            proto::ClusterStatusResponse status,
                                                            StopRequest request) {
  RpcClient rpc(runtime);
  co_return co_await CheckStop(runtime.clock, rpc, std::move(status), std::move(request));
}

Task<StatusOr<proto::IdentifyProcessResponse>> FetchIdentity(Runtime& runtime,
                                                             std::string rpc_address) {
  RpcClient rpc(runtime);
  proto::Process process;
  process.set_rpc_address(std::move(rpc_address));
  proto::IdentifyProcessRequest request;
  request.set_needs_build_id(true);
  co_return co_await CallWithReconnect(runtime.clock, rpc, kIdentifyProcessMethod, process, request,
                                       kIdentifyTimeout);
}

class RollingRestart {
 public:
  RollingRestart(Fleet& fleet, const RollingRestartOptions& options)
      : fleet_(fleet), options_(options), readiness_{options.timeout, OkStatus} {}

  StatusOr<proto::Topology> RestartAll() {
    for (auto deadline = Clock::now() + options_.timeout;;) {
      const StatusOr<bool> is_finished = RunStep();
      if (is_finished.ok() && *is_finished) break;
      if (is_finished.ok()) {
        deadline = Clock::now() + options_.timeout;
      } else if (!is_step_repeatable_) {
        return is_finished.status();
      } else if (Clock::now() < deadline) {
        std::this_thread::sleep_for(kRetryDelay);
      } else {
        return MakeError(StatusCode::kDeadlineExceeded, "halted: after {} s {}",
                         options_.timeout / 1.0s, is_finished.status());
      }
    }
    RETURN_IF_ERROR(WaitForShards(coordinators_, readiness_));
    return status_.topology();
  }

 private:
  using Clock = std::chrono::steady_clock;

  // Restarts one batch, or returns true if none is left.
  StatusOr<bool> RunStep() {
    is_step_repeatable_ = false;
    const absl::Cleanup end_step = [this] { fleet_.EndStep(); };
    ASSIGN_OR_RETURN(const FleetAccess access, fleet_.BeginStep());
    coordinators_ = access.coordinator_addresses;
    ASSIGN_OR_RETURN(readiness_.tls, LoadAdminTls(access.tls_directory));
    RETURN_IF_ERROR(FetchStatus());
    ASSIGN_OR_RETURN(const FleetBatch processes, fleet_.ListProcesses(status_));
    FleetBatch batch = SelectBatch(processes);
    // etcd may need that process for its quorum.
    if (batch.empty() || !batch.front().is_known_stopped) {
      if (!permit_.IsHeld()) {
        RETURN_IF_ERROR(MarkRepeatable(AcquirePermit()));
        // The previous holder may have changed the processes since they were listed.
        return false;
      }
      if (batch.empty()) {
        RETURN_IF_ERROR(MarkRepeatable(permit_.StoreProgress({})));
        return true;
      }
      RETURN_IF_ERROR(MarkRepeatable(RequestPermission(batch)));
    }
    RETURN_IF_ERROR(RestartBatch(batch));
    return false;
  }

  Status MarkRepeatable(Status status) {
    is_step_repeatable_ = IsRetryable(status);
    return status;
  }

  Status FetchStatus() {
    ASSIGN_OR_RETURN(status_, WaitForStatus(coordinators_, readiness_));
    std::vector<std::string> endpoints;
    for (const auto& member : status_.etcd_members()) endpoints.push_back(member.endpoint());
    permit_.SetEtcd(std::move(endpoints), readiness_.tls);
    return CheckIsServed(status_.topology());
  }

  Status AcquirePermit() {
    StatusOr<RollProgress> progress = permit_.TryAcquire();
    if (!progress.ok()) {
      if (!std::exchange(has_reported_wait_, true)) {
        PrintDiagnostic(EscapeText(fmt::format("Waiting for the permit: {}", progress.status())));
      }
      return AddContext(progress.status(), "this run has no permit");
    }
    progress_ = *std::move(progress);
    if (std::exchange(progress_.target, fleet_.DescribeTarget()) != fleet_.DescribeTarget()) {
      progress_.done.clear();
    }
    if (progress_.done.empty()) return OkStatus();
    PrintDiagnostic(
        fmt::format("Continuing a run that has restarted {} processes", progress_.done.size()));
    return OkStatus();
  }

  bool IsPending(const FleetProcess& process) const {
    const std::string key = process.GetKey();
    if (restarted_keys_.contains(key)) return false;
    return !process.is_current.value_or(
        progress_.done.contains(key) &&
        (process.role == ProcessRole::kEtcd ||
         FindBinaryVersion(status_, process) == progress_.binary_version));
  }

  // Processes that may serve nothing come first, since the others may depend on them. The appender
  // is the last coordinator, so that its role moves only once. The first node restarts alone, so
  // that a defective binary costs one process.
  FleetBatch SelectBatch(FleetBatch processes) const {
    const Topology topology(status_.topology());
    const size_t node_count =
        std::ranges::count(processes, ProcessRole::kNode, &FleetProcess::role);
    const size_t max_size = options_.batch_size.value_or(node_count / kDefaultBatchCount);
    const auto is_interrupted = [this](const FleetProcess& process) {
      return progress_.batch.contains(process.GetKey());
    };
    std::erase_if(processes, [this](const FleetProcess& process) { return !IsPending(process); });
    std::ranges::stable_sort(processes, {}, [&](const FleetProcess& process) {
      return std::tuple(!process.is_known_stopped, !is_interrupted(process),
                        process.role == ProcessRole::kNode, process.role,
                        process.rpc_address == status_.header().rpc_address(), process.rack);
    });
    FleetBatch batch;
    for (const FleetProcess& process : processes) {
      if (!batch.empty() && is_interrupted(batch.front())) {
        if (is_interrupted(process)) batch.push_back(process);
        continue;
      }
      if (std::ranges::any_of(batch, [&](const FleetProcess& other) {
            return other.rack != process.rack || HasCommonShard(topology, process, other);
          })) {
        continue;
      }
      batch.push_back(process);
      if (process.is_known_stopped) break;
      if (is_interrupted(process)) continue;
      if (process.role != ProcessRole::kNode || !has_restarted_node_ || batch.size() >= max_size)
        break;
    }
    return batch;
  }

  Status RequestPermission(const FleetBatch& batch) {
    const std::vector<std::string> names = ListNames(batch);
    auto obstacles =
        RunTaskWithTls(readiness_.tls, FetchStopObstacles, status_,
                       StopRequest{.names = names, .is_single_machine = fleet_.IsSingleMachine()});
    // The status lacks a process that is still joining.
    if (absl::IsNotFound(obstacles.status())) {
      obstacles = std::vector{std::string(GetMessage(obstacles.status()))};
    }
    RETURN_IF_ERROR(obstacles.status());
    if (!obstacles->empty()) {
      return MakeError(StatusCode::kUnavailable, "it is still not safe to stop {}: {}",
                       fmt::join(names, ", "), fmt::join(*obstacles, "; "));
    }
    progress_.batch.clear();
    for (const FleetProcess& process : batch) progress_.batch.insert(process.GetKey());
    return AddContext(permit_.StoreProgress(progress_), "etcd has not stored the next batch");
  }

  Status RestartBatch(const FleetBatch& batch) {
    PrintDiagnostic(EscapeText(fmt::format("Restarting {}", fmt::join(ListNames(batch), ", "))));
    if (const Status status = fleet_.RestartBatch(batch, status_.topology().version(),
                                                  permit_.GetExpiryTime(), readiness_);
        !status.ok()) {
      PrintDiagnostic("The rolling restart has halted. The same command continues it.");
      return status;
    }
    const proto::ClusterStatusResponse old_status = status_;
    RETURN_IF_ERROR(FetchStatus());
    for (const FleetProcess& process : batch) RecordRestart(process, old_status);
    if (batch.front().role == ProcessRole::kNode) {
      has_restarted_node_ = true;
    } else {
      // Outlasts the backoff of the coordinators' connections to an etcd member.
      std::this_thread::sleep_for(kTakeoverReadinessDelay);
    }
    return OkStatus();
  }

  // One command may start another binary than in an earlier run, as for a rollback. So a later run
  // skips a process only if its release and its build show which binary it has got.
  void RecordRestart(const FleetProcess& process, const proto::ClusterStatusResponse& old_status) {
    restarted_keys_.insert(process.GetKey());
    // An etcd member registers no release, and counts as the coordinators before it do.
    bool is_done = !progress_.done.empty();
    if (process.role != ProcessRole::kEtcd) {
      const std::string version = FindBinaryVersion(status_, process);
      if (std::exchange(progress_.binary_version, version) != version) progress_.done.clear();
      const auto identity = RunTaskWithTls(readiness_.tls, FetchIdentity, process.rpc_address);
      const uint64_t build_id = identity.ok() ? identity->build_id() : 0;
      if (std::exchange(progress_.build_id, build_id) != build_id) progress_.done.clear();
      is_done = version != FindBinaryVersion(old_status, process);
    }
    if (is_done) progress_.done.insert(process.GetKey());
  }

  Fleet& fleet_;
  const RollingRestartOptions& options_;
  ReadinessOptions readiness_;
  CoordinatorAddresses coordinators_;
  proto::ClusterStatusResponse status_;
  RollPermit permit_;
  RollProgress progress_;
  std::set<std::string> restarted_keys_;  // By this run.
  bool is_step_repeatable_ = false;       // Of the last step that failed.
  bool has_restarted_node_ = false;
  bool has_reported_wait_ = false;
};

}  // namespace

StatusOr<proto::Topology> RunRollingRestart(Fleet& fleet, const RollingRestartOptions& options) {
  return RollingRestart(fleet, options).RestartAll();
}

}  // namespace waybill
