#include "recovery/replica_survey.h"

#include <algorithm>
#include <set>

#include "part/erasure_set.h"
#include "recovery/copy_scanner.h"
#include "recovery/entry_selector.h"
#include "recovery/retry.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 30s;

std::vector<proto::Process> ListRestoringNodes(const Topology& topology,
                                               const proto::Shard& shard) {
  std::vector<proto::Process> nodes;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    if (!IsRestoringReplica(shard, replica.replica_id())) continue;
    nodes.push_back(*topology.FindProcess(replica.node_id()));
  }
  return nodes;
}

void EraseIntactParts(const proto::VerifyCopiesResponse& copies, std::vector<PartInfo>& parts) {
  std::set<PartId> intact_ids;
  for (const proto::PartId& id : copies.file_ids()) intact_ids.insert(FromProto(id));
  for (const proto::PartId& id : copies.other_ids()) intact_ids.insert(FromProto(id));
  std::erase_if(parts, [&](const PartInfo& part) { return intact_ids.contains(part.id); });
}

// The parts that a coordinator has seen commit, and that are later than every journal of census.
std::vector<PartInfo> ListUnjournaledInserts(const Topology& topology, const proto::Shard& shard,
                                             const PartCensus& census,
                                             std::span<const proto::InspectLogResponse> logs) {
  std::vector<PartInfo> parts;
  for (const proto::InspectLogResponse& log : logs) {
    for (const proto::ManifestEntry& message : log.last_inserts()) {
      const ManifestEntry entry = FromProto(message);
      if (entry.visible_range.Overlaps(FromProto(shard.hash_range())) &&
          !entry.part.IsExpired(topology.GetCutoff()) &&
          entry.insert_versions.last > census.FindHighestVersion(entry.visible_range)) {
        parts.push_back(entry.part);
      }
    }
  }
  return parts;
}

Task<> StoreCensus(Task<StatusOr<PartCensus>> census, Future<StatusOr<PartCensus>> result) {
  result.SetValue(co_await std::move(census));
}

void DescribeLosses(const Topology& topology, const proto::Shard& shard, const PartCensus& census,
                    const PartAccount& account, std::vector<std::string>& losses) {
  const std::vector<proto::Process> nodes = ListRestoringNodes(topology, shard);
  std::string other_replicas;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    if (IsRestoringReplica(shard, replica.replica_id())) continue;
    other_replicas += fmt::format(", and {} did not answer or was emptied",
                                  topology.FindProcess(replica.node_id())->name());
  }
  const auto add_loss = [&](size_t index, const std::string& cause) {
    losses.push_back(fmt::format("shard {}: {} is not intact ({}){}", shard.id(),
                                 nodes[index].name(), cause, other_replicas));
  };
  uint64_t row_count = 0;
  for (const auto& [id, part] : account.lost_parts) row_count += part.row_count;
  for (const size_t index : account.incomplete_replica_indexes) {
    add_loss(index,
             fmt::format("{} events in {} parts of its journal, such as {}, have no intact copy",
                         row_count, account.lost_parts.size(), account.lost_parts.begin()->first));
  }
  if (!account.damaged_unlisted_parts.empty()) {
    const auto& [id, index] = *account.damaged_unlisted_parts.begin();
    add_loss(index, fmt::format("{} parts that no journal lists, such as {}, have no intact copy; "
                                "they are torn writes, or damaged writes that were acknowledged",
                                account.damaged_unlisted_parts.size(), id));
  }
  const auto& replicas = census.GetReplicas();
  const size_t whole_count =
      std::ranges::count(replicas, false, &proto::SurveyReplicaResponse::has_lost_segments);
  if (whole_count + 1 >= size_t(shard.replicas_size())) return;
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index].has_lost_segments()) add_loss(index, "its segment files are missing");
  }
}

// Only release 4.1 and later ones answer with a pending_part_list, even if it is empty.
bool HasUncheckedErasures(const proto::SurveyReplicaResponse& replica, const PartCensus& census) {
  return !replica.has_pending_part_list() &&
         std::ranges::any_of(replica.unlisted_parts(), [&](const proto::ManifestEntry& entry) {
           const PartInfo part = FromProto(entry).part;
           return HasErasureRows(part) && part.id.GetOrigin() == PartOrigin::kInsert &&
                  !census.IsJournaled(part.id);
         });
}

}  // namespace

template <typename Request, typename Response>
Task<StatusOr<Response>> ReplicaSurvey::CallNode(Method<Request, Response> method,
                                                 const proto::Process& node, Request request) {
  auto response = co_await RetryCall(clock_, timeout_, [&] {
    return rpc_.Call(method, {node.rpc_address(), node.id()}, request, kCallTimeout);
  });
  CO_RETURN_IF_ERROR(AddContext(response.status(), "cannot survey node " + node.name()));
  co_return response;
}

Task<StatusOr<ManifestPlan>> ReplicaSurvey::PlanManifests(
    const Topology& topology, std::span<const proto::InspectLogResponse> logs,
    std::set<std::string> node_names, bool are_coordinators_current) {
  const auto is_selected = [&](const proto::Process& node) {
    return node_names.empty() || node_names.contains(node.name());
  };
  // Concurrently, because a census may read all parts of a shard while every node is fenced.
  std::map<ShardId, Future<StatusOr<PartCensus>>> futures;
  TaskScope tasks;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (!std::ranges::all_of(ListRestoringNodes(topology, shard), is_selected)) continue;
    tasks.Spawn(StoreCensus(TakeCensus(topology, shard, logs), futures[shard.id()]));
  }
  std::map<ShardId, PartCensus> censuses;
  for (const auto& [shard_id, future] : futures) {
    CO_ASSIGN_OR_RETURN(PartCensus census, co_await future.TakeValue());
    if (are_coordinators_current) census.ApplyCoordinatorStates(logs);
    censuses.emplace(shard_id, std::move(census));
  }
  // A part without a description may belong to any shard of its node.
  const auto is_explained = [&censuses](const auto& part) {
    return std::ranges::any_of(
        censuses, [&](const auto& census) { return census.second.ExplainsPart(part.first); });
  };
  ManifestPlan plan;
  EntrySelector selector;
  std::map<ShardId, std::map<PartId, PartInfo>> needed_parts;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (!censuses.contains(shard.id())) continue;
    const PartCensus& census = censuses.at(shard.id());
    PartAccount account = census.AccountForParts();
    std::erase_if(account.damaged_unlisted_parts, is_explained);
    DescribeLosses(topology, shard, census, account, plan.losses);
    const std::vector<proto::Process> nodes = ListRestoringNodes(topology, shard);
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (HasUncheckedErasures(census.GetReplicas()[index], census)) {
        plan.unchecked_node_names.insert(nodes[index].name());
      }
    }
    selector.AddShard(FromProto(shard.hash_range()), census.ListIntactFiles(account.needed_parts));
    plan.accepted_losses[shard.id()] = census.ListAcceptedLosses();
    needed_parts[shard.id()] = std::move(account.needed_parts);
    // The events of pending parts are inserted before any erasure.
    needed_parts[shard.id()].merge(census.ListInsertsBesideErasures());
    // ClusterSurvey::CheckAbsentReplicas has decided on a shard with an absent or emptied replica.
    if (shard.restoring_replica_ids_size() < shard.replicas_size()) continue;
    // A power loss can erase the journal entry of an insert, but not its holders' copies.
    CO_ASSIGN_OR_RETURN(
        const std::vector<PartInfo> missing_parts,
        co_await FindDamagedParts(nodes, ListUnjournaledInserts(topology, shard, census, logs)));
    if (missing_parts.empty()) continue;
    plan.losses.push_back(fmt::format(
        "shard {}: a coordinator has seen the commit of part {}, but no replica has a journal "
        "entry or an intact copy of it, so the data directories of its holders may be old copies",
        shard.id(), missing_parts.front().id));
  }
  plan.manifests = selector.MakeManifests(topology);
  for (auto& [shard_id, parts] : needed_parts) {
    for (const ManifestEntry& entry : plan.manifests[shard_id]) parts.erase(entry.part.id);
    const HashRange range = FromProto(topology.FindShard(shard_id)->hash_range());
    for (const auto& [id, part] : parts) {
      plan.pending_parts[shard_id].push_back({part, part.hash_range.Intersect(range)});
    }
  }
  co_return plan;
}

Task<Status> ReplicaSurvey::StorePendingParts(const Topology& topology,
                                              const EntriesByShard& pending_parts) {
  // An empty list replaces that of an interrupted run, which may have chosen the same epoch.
  std::map<NodeId, proto::PendingPartList> lists;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    const std::vector<proto::Process> nodes = ListRestoringNodes(topology, shard);
    proto::PendingPartList::Shard listed;
    listed.set_shard_id(shard.id());
    for (const proto::Process& node : nodes) listed.add_node_ids(node.id());
    if (const auto found = pending_parts.find(shard.id()); found != pending_parts.end()) {
      for (const ManifestEntry& entry : found->second) ToProto(entry, listed.add_parts());
    }
    for (const proto::Process& node : nodes) {
      proto::PendingPartList& list = lists[node.id()];
      if (!listed.parts().empty()) *list.add_shards() = listed;
    }
  }
  Status error;
  TaskGroup calls;
  for (auto& [node_id, list] : lists) {
    list.set_cluster_id(topology.GetClusterId());
    list.set_epoch(GetEpoch(topology.GetVersion()));
    calls.Spawn(StoreList(*topology.FindProcess(node_id), std::move(list), error));
  }
  co_await calls.WaitForAll();
  co_return error;
}

Task<> ReplicaSurvey::StoreList(proto::Process node, proto::PendingPartList list, Status& error) {
  const auto response = co_await CallNode(kStorePendingPartsMethod, node, std::move(list));
  if (!absl::IsUnimplemented(response.status())) error.Update(response.status());
}

Task<StatusOr<PartCensus>> ReplicaSurvey::TakeCensus(
    const Topology& topology, const proto::Shard& shard,
    std::span<const proto::InspectLogResponse> logs) {
  const std::vector<proto::Process> nodes = ListRestoringNodes(topology, shard);
  proto::SurveyReplicaRequest request;
  *request.mutable_hash_range() = shard.hash_range();
  std::vector<proto::SurveyReplicaResponse> replicas;
  for (const proto::Process& node : nodes) {
    CO_ASSIGN_OR_RETURN(replicas.emplace_back(),
                        co_await CallNode(kSurveyReplicaMethod, node, request));
  }
  PartCensus census(FromProto(shard.hash_range()), topology.GetCutoff(), std::move(replicas),
                    shard.replicas_size() - nodes.size());
  for (const proto::InspectLogResponse& log : logs) census.AddPendingParts(log);
  census.DistrustFiles(damaged_ids_);
  for (const proto::Process& node : nodes) {
    CO_ASSIGN_OR_RETURN(const auto copies,
                        co_await VerifyCopies(node, census.ListUnverifiedParts()));
    census.AddVerifiedCopies(copies);
  }
  co_return census;
}

Task<StatusOr<proto::VerifyCopiesResponse>> ReplicaSurvey::VerifyCopies(
    const proto::Process& node, std::vector<PartInfo> parts) {
  proto::VerifyCopiesResponse copies;
  for (std::span<const PartInfo> remaining_parts = parts; !remaining_parts.empty();) {
    proto::VerifyCopiesRequest request;
    for (const PartInfo& part : TakeScanBatch(remaining_parts)) {
      ToProto(MakeEntry(part), request.add_parts());
    }
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await CallNode(kVerifyCopiesMethod, node, std::move(request)));
    copies.MergeFrom(response);
  }
  co_return copies;
}

Task<StatusOr<std::vector<PartInfo>>> ReplicaSurvey::FindDamagedParts(
    std::vector<proto::Process> nodes, std::vector<PartInfo> parts) {
  Status error;
  for (const proto::Process& node : nodes) {
    const auto copies = co_await VerifyCopies(node, parts);
    error.Update(copies.status());
    if (copies.ok()) EraseIntactParts(*copies, parts);
  }
  if (!parts.empty()) CO_RETURN_IF_ERROR(error);
  for (const PartInfo& part : parts) damaged_ids_.insert(part.id);
  co_return parts;
}

}  // namespace waybill
