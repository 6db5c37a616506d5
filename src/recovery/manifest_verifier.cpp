#include "recovery/manifest_verifier.h"

#include <algorithm>
#include <set>
#include <vector>

#include "manifest/retention.h"
#include "recovery/retry.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

std::vector<proto::Process> ListRunningReplicas(const proto::ClusterStatusResponse& status,
                                                const Topology& topology,
                                                const proto::Shard& shard) {
  std::vector<proto::Process> nodes;
  for (const proto::NodeStatus& node : status.nodes()) {
    if (node.is_up() && FindAssignment(shard, node.node_id()) != nullptr) {
      nodes.push_back(*topology.FindProcess(node.node_id()));
    }
  }
  return nodes;
}

class ManifestVerifier {
 public:
  ManifestVerifier(Clock& clock, CoordinatorClient& coordinators, ReplicaSurvey& survey,
                   EntriesByShard unrecorded_parts, Duration timeout)
      : clock_(clock),
        coordinators_(coordinators),
        survey_(survey),
        unrecorded_parts_(std::move(unrecorded_parts)),
        timeout_(timeout) {}

  Task<Status> VerifyShards() {
    CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status, co_await FetchStatus());
    const Topology topology(status.topology());
    TaskGroup verifications;
    for (const proto::Shard& shard : status.topology().shards()) {
      std::vector<proto::Process> nodes = ListRunningReplicas(status, topology, shard);
      if (nodes.empty()) {
        co_return MakeError(StatusCode::kUnavailable, "no replica of shard {} runs", shard.id());
      }
      CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts, co_await FetchOldParts(shard.id()));
      // Each replica reads its share first.
      std::vector<std::vector<PartInfo>> shares(nodes.size());
      for (size_t index = 0; index < parts.size(); ++index) {
        shares[index % shares.size()].push_back(parts[index]);
      }
      for (std::vector<PartInfo>& share : shares) {
        verifications.Spawn(VerifyParts(nodes, std::move(share)));
        std::ranges::rotate(nodes, nodes.begin() + 1);
      }
    }
    co_await verifications.WaitForAll();
    if (!missing_ids_.empty()) CO_RETURN_IF_ERROR(co_await CheckPartsAreRetired());
    co_return error_;
  }

 private:
  Task<StatusOr<proto::ClusterStatusResponse>> FetchStatus() {
    const auto call = [this] { return coordinators_.Call(kClusterStatusMethod, {}); };
    co_return co_await RetryCall(clock_, timeout_, call);
  }

  Task<StatusOr<std::vector<PartInfo>>> FetchOldParts(ShardId shard_id) {
    const auto call = [this, shard_id] { return TryFetchOldParts(shard_id); };
    co_return co_await RetryCall(clock_, timeout_, call);
  }

  Task<StatusOr<std::vector<PartInfo>>> TryFetchOldParts(ShardId shard_id) {
    proto::SyncRequest request;
    request.set_mode(proto::SYNC_MODE_IMMEDIATE);
    request.add_cursors()->set_shard_id(shard_id);
    CO_ASSIGN_OR_RETURN(const proto::SyncResponse response,
                        co_await coordinators_.Call(kSyncMethod, std::move(request)));
    if (response.updates().empty() || !response.updates(0).has_snapshot()) {
      co_return MakeError(StatusCode::kUnavailable, "the coordinator sent no manifest of shard {}",
                          shard_id);
    }
    const proto::ManifestSnapshot& snapshot = response.updates(0).snapshot();
    std::vector<PartInfo> parts;
    for (const ManifestEntry& entry : unrecorded_parts_[shard_id]) {
      if (!entry.part.IsExpired(ReadCutoff(snapshot))) parts.push_back(entry.part);
    }
    for (const proto::ManifestEntry& entry : snapshot.pending_parts()) {
      parts.push_back(FromProto(entry).part);
    }
    for (const proto::ManifestEntry& entry : snapshot.entries()) {
      const PartInfo part = FromProto(entry).part;
      if (GetEpoch(part.id.incarnation) < GetEpoch(snapshot.version())) parts.push_back(part);
    }
    co_return parts;
  }

  Task<> VerifyParts(std::vector<proto::Process> nodes, std::vector<PartInfo> parts) {
    const auto damaged_parts =
        co_await survey_.FindDamagedParts(std::move(nodes), std::move(parts));
    error_.Update(damaged_parts.status());
    if (!damaged_parts.ok()) co_return;
    for (const PartInfo& part : *damaged_parts) missing_ids_.insert(part.id);
  }

  // A merge, an expiry or a reinsertion may have removed the parts meanwhile.
  Task<Status> CheckPartsAreRetired() {
    CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status, co_await FetchStatus());
    std::vector<std::string> losses;
    for (const proto::Shard& shard : status.topology().shards()) {
      CO_ASSIGN_OR_RETURN(std::vector<PartInfo> parts, co_await FetchOldParts(shard.id()));
      std::erase_if(parts,
                    [this](const PartInfo& part) { return !missing_ids_.contains(part.id); });
      if (parts.empty()) continue;
      losses.push_back(fmt::format("{} parts of shard {}, such as {}", parts.size(), shard.id(),
                                   parts.front().id));
    }
    if (losses.empty()) co_return OkStatus();
    co_return MakeError(StatusCode::kDataLoss,
                        "no running replica has an intact copy of {}; start the absent replicas, "
                        "or run `waybill verify` and then copy the parts from a backup or run "
                        "`waybill accept-loss`; `waybill recover --force --allow-data-loss` "
                        "goes on without their damaged events",
                        fmt::join(losses, ", and of "));
  }

  Clock& clock_;
  CoordinatorClient& coordinators_;
  ReplicaSurvey& survey_;
  EntriesByShard unrecorded_parts_;
  const Duration timeout_;
  std::set<PartId> missing_ids_;
  Status error_;
};

}  // namespace

Task<Status> VerifyRecoveredParts(Clock& clock, CoordinatorClient& coordinators,
                                  ReplicaSurvey& survey, EntriesByShard unrecorded_parts,
                                  Duration timeout) {
  ManifestVerifier verifier(clock, coordinators, survey, std::move(unrecorded_parts), timeout);
  co_return co_await verifier.VerifyShards();
}

}  // namespace waybill
