#include "gateway/removal_check.h"

#include <algorithm>
#include <vector>

#include "event/json_text.h"
#include "manifest/manifest.h"

namespace waybill {
namespace {

// Below the default attempt timeout of the command line.
constexpr Duration kCallTimeout = 8s;

const proto::NodeStatus& FindNodeStatus(const proto::ClusterStatusResponse& status, NodeId id) {
  const auto node = std::ranges::find(status.nodes(), id, &proto::NodeStatus::node_id);
  return node == status.nodes().end() ? proto::NodeStatus::default_instance() : *node;
}

bool HasBeenRecovered(const proto::ClusterStatusResponse& status) {
  return GetEpoch(status.log_index()) > 1;
}

bool IsCompleteReplica(const proto::NodeStatus& node, ShardId shard_id) {
  return node.is_up() && std::ranges::any_of(node.reports(), [&](const auto& report) {
           return report.shard_id() == shard_id && report.is_caught_up() &&
                  report.missing_part_count() == 0;
         });
}

// Succeeds if a running replica holds every acknowledged event of the shard.
Task<Status> CheckShardIsComplete(Router& router, const Topology& topology,
                                  const proto::ClusterStatusResponse& status,
                                  const proto::Shard& shard) {
  proto::DescribeLossesRequest request;
  request.set_shard_id(shard.id());
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    if (!shard.restoring_replica_ids().empty() ||
        !IsCompleteReplica(FindNodeStatus(status, replica.node_id()), shard.id())) {
      continue;
    }
    const auto response = co_await router.CallNode(
        kDescribeLossesMethod, *topology.FindProcess(replica.node_id()), request, kCallTimeout);
    if (!response.ok()) continue;
    if (std::ranges::all_of(response->losses(), [&](const proto::ManifestEntry& loss) {
          return FromProto(loss).part.IsExpired(topology.GetCutoff());
        })) {
      co_return OkStatus();
    }
    co_return MakeError(StatusCode::kInvalidArgument, "shard {} has an accepted loss", shard.id());
  }
  co_return MakeError(StatusCode::kUnavailable,
                      "no replica of shard {} confirms that it holds every event", shard.id());
}

}  // namespace

Task<Status> CheckClusterIsComplete(Router& router, const Topology& topology,
                                    const proto::ClusterStatusResponse& status) {
  // Nothing records whether a node has finished inserting the events of earlier epochs.
  if (HasBeenRecovered(status)) {
    co_return absl::InvalidArgumentError("`waybill recover` may have left events on it");
  }
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    CO_RETURN_IF_ERROR(co_await CheckShardIsComplete(router, topology, status, shard));
  }
  co_return OkStatus();
}

Task<Status> PrepareNodeRemoval(Router& router, std::string node_name, bool allows_data_loss) {
  CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status,
                      co_await router.CallCoordinator(kClusterStatusMethod, {}));
  if (!status.freeze_reason().empty() || !status.coordinator_error().empty()) {
    co_return absl::UnavailableError(status.freeze_reason() + status.coordinator_error());
  }
  const Topology topology(status.topology());
  const proto::Process* const node = topology.FindProcessByName(node_name);
  if (node == nullptr || node->role() != proto::ROLE_NODE) co_return OkStatus();
  // It has never run, unless a recovery has cleared its incarnation.
  if (node->incarnation() == 0 && !HasBeenRecovered(status)) co_return OkStatus();
  // The coordinator would accept the request if the replica were released in the meantime.
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (FindAssignment(shard, node->id()) == nullptr) continue;
    co_return MakeError(StatusCode::kInvalidArgument,
                        "node {:?} has a replica of shard {}; drain or replace it first", node_name,
                        shard.id());
  }
  const proto::NodeStatus& node_status = FindNodeStatus(status, node->id());
  if (node_status.is_up() && node_status.health().disk_error().empty()) {
    proto::PrepareRemovalRequest request;
    request.set_topology_version(topology.GetVersion());
    const Status reply =
        (co_await router.CallNode(kPrepareRemovalMethod, *node, request, kCallTimeout)).status();
    if (reply.ok() || allows_data_loss) co_return OkStatus();
    if (absl::IsFailedPrecondition(reply)) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "node {}: {}; run `waybill quarantine restore --node {}` first, or "
                          "abandon them with --allow-data-loss",
                          QuoteText(node_name), reply, node_name);
    }
    if (IsRetryable(reply)) {
      co_return MakeError(StatusCode::kUnavailable,
                          "node {} is not ready to be removed ({}); repeat the command",
                          QuoteText(node_name), reply);
    }
  }
  if (allows_data_loss) co_return OkStatus();
  const Status error = co_await CheckClusterIsComplete(router, topology, status);
  if (error.ok()) co_return OkStatus();
  co_return MakeError(error.code(),
                      "node {} cannot check its disk, and may hold the only copies of events: {}; "
                      "start it with this release, or abandon its disk with --allow-data-loss",
                      QuoteText(node_name), error);
}

}  // namespace waybill
