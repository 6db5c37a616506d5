#include "cli/local/local_fleet.h"

#include <set>
#include <vector>

#include "cli/local/local_cluster.h"
#include "manifest/topology.h"
#include "manifest/upgrade_rules.h"
#include "process/output.h"

namespace waybill {
namespace {

using Access = LocalCluster::Access;
using ProcessList = LocalCluster::ProcessList;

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

bool IsRemoved(const Topology& topology, const LocalProcess& process) {
  const proto::Process* const logged = topology.FindProcessByName(process.name);
  return logged != nullptr && logged->role() == proto::ROLE_REMOVED;
}

class LocalFleet final : public Fleet {
 public:
  LocalFleet(std::string directory, std::string binary_path, ClusterVersion max_cluster_version)
      : directory_(std::move(directory)),
        binary_path_(std::move(binary_path)),
        max_cluster_version_(max_cluster_version) {}

  std::string DescribeTarget() const override { return binary_path_; }
  bool IsSingleMachine() const override { return true; }

  // The lock keeps other commands from stopping a process between the check and the restart.
  StatusOr<FleetAccess> BeginStep() override {
    ASSIGN_OR_RETURN(cluster_, LocalCluster::Open(directory_, Access::kExclusive));
    if (restarted_names_.empty()) RETURN_IF_ERROR(cluster_->ListEndpoints().status());
    return FleetAccess{cluster_->GetLayout().ListCoordinatorAddresses(),
                       cluster_->GetAdminTlsDirectory()};
  }

  void EndStep() override {
    if (cluster_) cluster_->ReleaseLock();
  }

  StatusOr<FleetBatch> ListProcesses(const proto::ClusterStatusResponse& status) override {
    // Each time, because a finalize may overtake a rollback.
    if (status.topology().cluster_version() > max_cluster_version_) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "cannot roll back: cluster version {} has been finalized, but {} supports "
                       "versions up to {}",
                       status.topology().cluster_version(), binary_path_, max_cluster_version_);
    }
    const Topology topology(status.topology());
    FleetBatch processes;
    ProcessList restarted;
    for (const LocalProcess& process : cluster_->GetLayout().processes) {
      if (IsRemoved(topology, process)) continue;
      if (restarted_names_.contains(process.name)) restarted.push_back(process);
      processes.push_back({process.name, process.role, process.rack, process.GetRpcAddress(),
                           process.GetHttpUrl(), !cluster_->IsRunning(process),
                           cluster_->IsRunningBinary(process, binary_path_)});
    }
    // A defective binary may fail only after it has become ready.
    RETURN_IF_ERROR(cluster_->MakeProgressCheck(restarted, nullptr)());
    return processes;
  }

  // The directory's lock excludes every other run, however long this one pauses.
  Status RestartBatch(const FleetBatch& batch, LogIndex topology_version,
                      absl::Time /*start_deadline*/, ReadinessOptions readiness) override {
    std::vector<std::string> names;
    for (const FleetProcess& process : batch) names.push_back(process.name);
    ASSIGN_OR_RETURN(ProcessList processes, cluster_->SelectByName(names));
    for (LocalProcess& process : processes) {
      RETURN_IF_ERROR(cluster_->CheckStartPrerequisites(process, binary_path_));
      process.binary_path = cluster_->FindCurrentBinary(process);
    }
    RETURN_IF_ERROR(cluster_->StopProcesses(processes));
    Status status = cluster_->StartProcesses(processes, {binary_path_});
    readiness.check_progress = cluster_->MakeProgressCheck(processes, nullptr);
    EndStep();
    if (status.ok()) {
      status = WaitForRestart(cluster_->GetLayout().ListCoordinatorAddresses(), batch,
                              topology_version, readiness);
    }
    if (status.ok()) {
      restarted_names_.insert(names.begin(), names.end());
    } else if (const Status revert = RevertExitedProcesses(names, processes); !revert.ok()) {
      PrintError(revert);
    }
    return status;
  }

 private:
  // The entries of batch have the previous binaries.
  Status RevertExitedProcesses(const std::vector<std::string>& names,
                               const ProcessList& batch) const {
    ASSIGN_OR_RETURN(auto cluster, LocalCluster::Open(directory_, Access::kExclusive));
    RETURN_IF_ERROR(cluster.SelectByName(names).status());
    for (const LocalProcess& process : batch) {
      if (cluster.IsRunning(process)) continue;
      RETURN_IF_ERROR(cluster.StartProcesses({process}, {process.binary_path}));
      PrintDiagnostic(EscapeText(fmt::format("Started {} with its previous binary", process.name)));
    }
    return OkStatus();
  }

  const std::string directory_;
  const std::string binary_path_;  // Absolute.
  const ClusterVersion max_cluster_version_;
  std::optional<LocalCluster> cluster_;
  std::set<std::string> restarted_names_;
};

}  // namespace

StatusOr<std::unique_ptr<Fleet>> CreateLocalFleet(const LocalUpgradeOptions& options) {
  ASSIGN_OR_RETURN(std::string binary_path, FindWaybill(options.binary_path));
  ASSIGN_OR_RETURN(const ClusterVersion max_cluster_version, ReadMaxClusterVersion(binary_path));
  return std::make_unique<LocalFleet>(options.directory, std::move(binary_path),
                                      max_cluster_version);
}

}  // namespace waybill
