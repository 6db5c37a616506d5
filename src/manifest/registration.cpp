#include "manifest/registration.h"

#include <algorithm>

namespace waybill {
namespace {

std::string_view GetRoleName(proto::Role role) {
  return role == proto::ROLE_COORDINATOR ? "coordinator" : "node";
}

Status MakeProcessIdError(const Topology& topology, const proto::Process& process) {
  const proto::Process* named = topology.FindProcessByName(process.name());
  const proto::Process* owner = topology.FindProcess(process.id());
  return MakeError(
      StatusCode::kFailedPrecondition,
      "the data directory belongs to process id {} ({}), but the name {:?} {}; start the process "
      "with its own data directory or an empty one, or correct its name",
      process.id(), owner ? fmt::format("{:?}", owner->name()) : "not in this cluster",
      process.name(), named ? fmt::format("has id {}", named->id()) : "is not in this cluster");
}

Status MakeJournalError(const Topology& topology, const proto::Process& process,
                        const proto::ReplicaIdentity& replica) {
  return MakeError(
      StatusCode::kFailedPrecondition,
      "the data directory holds the journal of replica {} of shard {} of cluster {:016x}, which "
      "cluster {:016x} does not assign to {:?}; move that journal away, or start the process with "
      "its own data directory or an empty one",
      replica.replica_id(), replica.shard_id(), replica.cluster_id(), topology.GetClusterId(),
      process.name());
}

// Replicas are placed by rack, so another rack could put two of one shard in a failure domain.
Status CheckRack(const Topology& topology, const proto::Process& logged, const std::string& rack) {
  const auto has_replica = [&](const proto::Shard& shard) {
    return FindAssignment(shard, logged.id()) != nullptr;
  };
  if (rack.empty() || rack == logged.rack() ||
      std::ranges::none_of(topology.GetMessage().shards(), has_replica)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kFailedPrecondition,
                   "{0:?} was started with rack {1:?}, but its replicas were placed for rack "
                   "{2:?}; start it with rack {2:?}",
                   logged.name(), rack, logged.rack());
}

}  // namespace

Status CheckProcessText(const proto::Process& process) {
  if (process.name().empty()) return absl::InvalidArgumentError("a process name must not be empty");
  for (const auto& [field, size] : {std::pair("name", process.name().size()),
                                    {"rack", process.rack().size()},
                                    {"rpc_address", process.rpc_address().size()},
                                    {"http_url", process.http_url().size()},
                                    {"binary_version", process.binary_version().size()}}) {
    if (size > kMaxProcessTextSize) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the {} of a process has {} bytes, above the limit of {}", field, size,
                       kMaxProcessTextSize);
    }
  }
  return OkStatus();
}

Status CheckRegisterRequest(const Topology& topology, const proto::RegisterRequest& request) {
  const proto::Process& process = request.process();
  RETURN_IF_ERROR(CheckProcessText(process));
  if ((process.role() != proto::ROLE_NODE && process.role() != proto::ROLE_COORDINATOR) ||
      process.rpc_address().empty() || process.registration_nonce() == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the registration of {:?} needs a role, an rpc_address and a "
                     "registration_nonce",
                     process.name());
  }
  if (request.cluster_id() != 0 && request.cluster_id() != topology.GetClusterId()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "the data directory of {:?} belongs to cluster {:016x}, but the coordinators "
                     "serve cluster {:016x}; correct the coordinator addresses, or start the "
                     "process with its own data directory or an empty one; if `waybill init` was "
                     "run after etcd lost its data, erase etcd again, restart the coordinators "
                     "and run `waybill recover`",
                     process.name(), request.cluster_id(), topology.GetClusterId());
  }
  for (const proto::ReplicaIdentity& replica : request.replicas()) {
    // The node may have received a new id since. It discards such a journal.
    const bool is_from_earlier_epoch =
        replica.replica_id() >> kReplicaIdEpochShift < GetEpoch(topology.GetVersion()) - 1;
    if (replica.cluster_id() != topology.GetClusterId() ||
        (replica.node_id() != process.id() && !is_from_earlier_epoch)) {
      return MakeJournalError(topology, process, replica);
    }
  }
  return OkStatus();
}

Status CheckReplicaAssignments(const Topology& topology, const proto::RegisterRequest& request) {
  absl::flat_hash_map<ReplicaId, std::pair<ShardId, NodeId>> owners;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      owners[replica.replica_id()] = {shard.id(), replica.node_id()};
    }
  }
  for (const proto::ReplicaIdentity& replica : request.replicas()) {
    const auto owner = owners.find(replica.replica_id());
    const bool has_other_owner =
        owner != owners.end() && owner->second != std::pair(replica.shard_id(), replica.node_id());
    // The ids of an epoch are above those of all earlier epochs.
    if (has_other_owner || replica.replica_id() > topology.GetMessage().last_replica_id()) {
      return MakeJournalError(topology, request.process(), replica);
    }
  }
  return OkStatus();
}

Status CheckProcessIdentity(const Topology& topology, const proto::RegisterRequest& request) {
  const proto::Process& process = request.process();
  const proto::Process* logged = topology.FindProcessByName(process.name());
  // A recovery keeps only the ids that the surveyed nodes knew, and this one may hold only copies.
  const bool is_from_earlier_epoch =
      request.directory_index() != 0 &&
      GetEpoch(request.directory_index()) < GetEpoch(topology.GetVersion());
  if (process.id() != 0 && !is_from_earlier_epoch &&
      (logged == nullptr || logged->id() != process.id())) {
    return MakeProcessIdError(topology, process);
  }
  if (logged != nullptr && logged->role() == proto::ROLE_REMOVED) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "{:?} was removed from the cluster, and its name cannot be used again",
                     process.name());
  }
  if (logged != nullptr && logged->role() != process.role()) {
    return MakeError(
        StatusCode::kFailedPrecondition,
        "the name {:?} belongs to a {}, but this process is a {}; give it another name",
        process.name(), GetRoleName(logged->role()), GetRoleName(process.role()));
  }
  if (logged != nullptr) RETURN_IF_ERROR(CheckRack(topology, *logged, process.rack()));
  const ClusterVersion version = topology.GetMessage().cluster_version();
  if (version < process.min_cluster_version() || version > process.max_cluster_version()) {
    return MakeError(
        StatusCode::kFailedPrecondition,
        "the binary of {0:?} supports cluster versions {1} to {2}, but the cluster has "
        "version {3}; start a binary that supports version {3}",
        process.name(), process.min_cluster_version(), process.max_cluster_version(), version);
  }
  return OkStatus();
}

Status CheckCoordinatorRemoval(const Topology& topology,
                               const proto::RemoveCoordinatorRequest& request) {
  const proto::Process* process = topology.FindProcessByName(request.name());
  const proto::Process* replacement = topology.FindProcessByName(request.replacement_name());
  if (process != nullptr && process->role() == proto::ROLE_REMOVED) return OkStatus();
  if (process == nullptr || replacement == nullptr) {
    return MakeError(StatusCode::kNotFound, "the cluster has no coordinator named {:?}",
                     process == nullptr ? request.name() : request.replacement_name());
  }
  if (process == replacement || process->role() != proto::ROLE_COORDINATOR ||
      replacement->role() != proto::ROLE_COORDINATOR) {
    return MakeError(StatusCode::kInvalidArgument, "{:?} and {:?} are not two current coordinators",
                     request.name(), request.replacement_name());
  }
  return OkStatus();
}

}  // namespace waybill
