#include "repair/purge_guard.h"

#include <algorithm>
#include <set>

#include "storage/quarantine_contents.h"

namespace waybill {
namespace {

Status CheckNoRecovery(const ReplicaSet& replicas, const proto::ClusterStatusResponse& status) {
  if (status.freeze_reason().empty() &&
      std::ranges::none_of(replicas.ListStates(), &ShardState::IsRestoring)) {
    return OkStatus();
  }
  return absl::FailedPreconditionError(
      "a recovery may need acknowledged events from this quarantine; purge it after "
      "`waybill recover` has finished");
}

// The shards of which no replica reports that it holds every live part, and has no pending one.
std::set<ShardId> ListIncompleteShards(const proto::ClusterStatusResponse& status) {
  std::set<ShardId> ids;
  for (const proto::Shard& shard : status.topology().shards()) ids.insert(shard.id());
  for (const proto::NodeStatus& node : status.nodes()) {
    for (const proto::ReplicaReport& report : node.reports()) {
      if (node.is_up() && report.is_caught_up() && report.missing_part_count() == 0 &&
          report.unavailable_parts().empty()) {
        ids.erase(report.shard_id());
      }
    }
  }
  return ids;
}

}  // namespace

Task<StatusOr<std::map<std::string, PartId>>> FindNeededParts(
    Runtime& runtime, const ReplicaSet& replicas, Router& router,
    const std::vector<QuarantineEntry>& entries) {
  CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status,
                      co_await router.GetClusterStatus());
  CO_RETURN_IF_ERROR(CheckNoRecovery(replicas, status));
  std::set<ShardId> remote_shard_ids = ListIncompleteShards(status);
  // The other replicas' reports can predate damage to their copies, so they excuse no local gap.
  std::set<PartId> missing_parts;
  std::set<ShardId> local_shard_ids;
  for (const ShardState* shard : replicas.ListStates()) {
    if (shard->GetVersion() == 0) continue;
    local_shard_ids.insert(shard->GetShardId());
    remote_shard_ids.erase(shard->GetShardId());
    missing_parts.insert(shard->GetIncompleteParts().begin(), shard->GetIncompleteParts().end());
    for (const auto& [id, entry] : shard->GetManifest().GetPendingParts()) missing_parts.insert(id);
  }
  bool has_unknown_manifest = false;
  for (const ShardId shard_id : remote_shard_ids) {
    const StatusOr<proto::ListPartsResponse> list = co_await router.ListParts(shard_id, "");
    has_unknown_manifest = !list.ok();
    if (has_unknown_manifest) break;
    for (const proto::ListedPart& part : list->parts()) {
      if (part.is_missing()) missing_parts.insert(FromProto(part.entry().id()));
    }
    for (const proto::ManifestEntry& entry : list->pending_parts()) {
      missing_parts.insert(FromProto(entry.id()));
    }
  }
  std::map<std::string, PartId> needed_parts;
  if (missing_parts.empty() && !has_unknown_manifest) co_return needed_parts;
  for (const QuarantineEntry& entry : entries) {
    std::set<PartId> ids = {entry.record.part_id};
    if (entry.record.part_id == PartId{}) {
      // An entry that cannot be read may contain any of the missing parts.
      ids = co_await RunOnWorker(runtime.workers, Lane::kBackground,
                                 [&file_system = runtime.file_system, entry, missing_parts] {
                                   Status read_error;
                                   auto found = ListContainedParts(file_system, entry, read_error);
                                   return found.ok() && read_error.ok() ? *found : missing_parts;
                                 });
    }
    for (const PartId id : ids) {
      if (missing_parts.contains(id) ||
          (has_unknown_manifest && !local_shard_ids.contains(entry.record.cause.shard_id))) {
        needed_parts.emplace(entry.id, id);
      }
    }
  }
  co_return needed_parts;
}

}  // namespace waybill
