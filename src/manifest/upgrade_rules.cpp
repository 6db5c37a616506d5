#include "manifest/upgrade_rules.h"

#include <string_view>
#include <vector>

#include "manifest/record_builder.h"

namespace waybill {

Status CheckIsServed(const proto::Topology& topology) {
  if (IsServed(topology)) return OkStatus();
  return MakeError(StatusCode::kUnavailable,
                   "the cluster has version {0}, but this binary serves only versions {1} to {2}; "
                   "upgrade to release {1} and run its `waybill upgrade finalize`, or stop every "
                   "process, start this binary and run `waybill upgrade finalize --offline`",
                   topology.cluster_version(), kMinServedClusterVersion, kMaxClusterVersion);
}

bool IsOutdated(const proto::Process& process, ClusterVersion version) {
  return process.max_cluster_version() != 0 && process.max_cluster_version() < version;
}

Status CheckFinalize(const proto::Topology& topology, ClusterVersion version) {
  std::vector<std::string_view> names;
  for (const proto::Process& process : topology.processes()) {
    if (IsOutdated(process, version)) names.push_back(process.name());
  }
  if (!names.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cannot finalize cluster version {}; first upgrade or remove the processes "
                     "that last registered with an older binary: {}",
                     version, fmt::join(names, ", "));
  }
  if (version <= kMaxClusterVersion) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "cannot finalize cluster version {}: this binary supports versions up to {}",
                   version, kMaxClusterVersion);
}

bool RecordBuilder::AddOfflineFinalizeStep() {
  const proto::Topology& topology = state_.GetTopology()->GetMessage();
  if (IsServed(topology)) return true;
  if (record_->ByteSizeLong() > 0) return false;
  // This binary cannot tell what an older release has left out of the steps that it has run.
  for (const auto& [id, operation] : state_.GetOperations()) {
    if (operation.state() != proto::OPERATION_STATE_RUNNING) continue;
    proto::TopologyCommand command;
    *command.mutable_operation() = operation;
    command.mutable_operation()->set_state(proto::OPERATION_STATE_CANCELLING);
    WAYBILL_CHECK(AddTopologyCommand(command).value().ok());
    return true;
  }
  // A paused or partitioned process does not answer a probe. It exits once it is superseded.
  for (proto::Process process : topology.processes()) {
    if (process.registration_nonce() == 0) continue;
    process.set_incarnation(index_);
    process.clear_registration_nonce();
    if (!ReserveBytes(process.ByteSizeLong() + sizeof(uint32_t))) break;
    *record_->add_processes() = std::move(process);
  }
  if (record_->processes().empty()) {
    record_->mutable_topology()->set_cluster_version(kMinServedClusterVersion);
  }
  return true;
}

}  // namespace waybill
