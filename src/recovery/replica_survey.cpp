#include "recovery/replica_survey.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>

#include "common/bytes.h"
#include "recovery/entry_selector.h"
#include "recovery/retry.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 30s;
// One request reads about this much at most.
constexpr uint64_t kVerificationBytes = 64 * kMiB;
constexpr int kVerificationPartCount = 512;

// Release 1 verifies nothing, so its files are trusted.
proto::VerifyCopiesResponse PresumeFiles(const proto::SurveyReplicaResponse& replica,
                                         const std::vector<PartInfo>& parts) {
  std::map<PartId, uint64_t> file_sizes;
  for (const auto& file : replica.files()) file_sizes[FromProto(file.id())] = file.byte_count();
  proto::VerifyCopiesResponse copies;
  for (const PartInfo& part : parts) {
    if (file_sizes[part.id] == part.byte_count) ToProto(part.id, copies.add_file_ids());
  }
  return copies;
}

void EraseIntactParts(const proto::VerifyCopiesResponse& copies, std::vector<PartInfo>& parts) {
  std::set<PartId> intact_ids;
  for (const proto::PartId& id : copies.file_ids()) intact_ids.insert(FromProto(id));
  for (const proto::PartId& id : copies.other_ids()) intact_ids.insert(FromProto(id));
  std::erase_if(parts, [&](const PartInfo& part) { return intact_ids.contains(part.id); });
}

LogIndex FindHighestJournalVersion(const PartCensus& census, HashRange range) {
  LogIndex version = 0;
  for (const proto::SurveyReplicaResponse& replica : census.GetReplicas()) {
    for (const proto::SurveyedJournal& journal : replica.journals()) {
      if (!FromProto(journal.hash_range()).Overlaps(range)) continue;
      version = std::max(version, journal.manifest().version());
    }
  }
  return version;
}

bool ContainsEveryReplica(const std::vector<proto::Process>& nodes, const proto::Shard& shard) {
  return std::ranges::all_of(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
    return std::ranges::count(nodes, replica.node_id(), &proto::Process::id) > 0;
  });
}

Task<> StoreCensus(Task<StatusOr<PartCensus>> census, Future<StatusOr<PartCensus>> result) {
  result.SetValue(co_await std::move(census));
}

void DescribeLosses(const Topology& topology, const proto::Shard& shard,
                    const std::vector<proto::Process>& nodes, const PartCensus& census,
                    const PartAccount& account, std::vector<std::string>& losses) {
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
  const auto& replicas = census.GetReplicas();
  const size_t whole_count =
      std::ranges::count(replicas, false, &proto::SurveyReplicaResponse::has_lost_segments);
  if (whole_count + 1 >= size_t(shard.replicas_size())) return;
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index].has_lost_segments()) add_loss(index, "its segment files are missing");
  }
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
    const Topology& topology, const ClusterSurvey& survey,
    const std::vector<ManifestEntry>& last_inserts) {
  ManifestPlan plan;
  // Concurrently, because a census may read all parts of a shard while every node is fenced.
  std::map<ShardId, Future<StatusOr<PartCensus>>> censuses;
  TaskScope tasks;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    std::vector<proto::Process>& nodes = plan.reinserted_parts[shard.id()].nodes;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (!IsRestoringReplica(shard, replica.replica_id())) continue;
      nodes.push_back(*topology.FindProcess(replica.node_id()));
    }
    const HashRange range = FromProto(shard.hash_range());
    tasks.Spawn(
        StoreCensus(TakeCensus(range, topology.GetCutoff(), nodes, survey.ListWitnesses(range)),
                    censuses[shard.id()]));
  }
  EntrySelector selector;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    auto& [nodes, parts] = plan.reinserted_parts.at(shard.id());
    const HashRange range = FromProto(shard.hash_range());
    CO_ASSIGN_OR_RETURN(const PartCensus census, co_await censuses.at(shard.id()).TakeValue());
    PartAccount account = census.AccountForParts();
    // The replicas report a part of the manifest that has no copy, even if this run is interrupted.
    selector.AddShard(range,
                      census.ListIntactFiles(account.needed_parts,
                                             /*includes_presumed_parts=*/!allows_data_loss_));
    std::vector<proto::Process> census_nodes = nodes;
    std::ranges::copy(survey.ListWitnesses(range), std::back_inserter(census_nodes));
    DescribeLosses(topology, shard, census_nodes, census, account, plan.losses);
    parts = std::move(account.needed_parts);
    // ClusterSurvey::CheckAbsentReplicas has decided on a shard with an absent or emptied replica.
    if (!ContainsEveryReplica(census_nodes, shard)) continue;
    CO_ASSIGN_OR_RETURN(
        const std::vector<PartInfo> missing_parts,
        co_await FindMissingInserts(range, topology.GetCutoff(), nodes, census, last_inserts));
    if (missing_parts.empty()) continue;
    plan.losses.push_back(fmt::format(
        "shard {}: a coordinator has seen the commit of part {}, but no replica has a journal "
        "entry or an intact copy of it, so the data directories of its holders may be old copies",
        shard.id(), missing_parts.front().id));
  }
  plan.manifests = selector.MakeManifests(topology);
  for (const auto& [shard_id, entries] : plan.manifests) {
    auto& parts = plan.reinserted_parts.at(shard_id).parts;
    for (const ManifestEntry& entry : entries) parts.erase(entry.part.id);
  }
  co_return plan;
}

Task<StatusOr<PartCensus>> ReplicaSurvey::TakeCensus(HashRange range, int64_t cutoff_us,
                                                     std::vector<proto::Process> nodes,
                                                     std::vector<proto::Process> witnesses) {
  const size_t restoring_count = nodes.size();
  nodes.insert(nodes.end(), witnesses.begin(), witnesses.end());
  proto::SurveyReplicaRequest request;
  ToProto(range, request.mutable_hash_range());
  std::vector<proto::SurveyReplicaResponse> replicas;
  for (const proto::Process& node : nodes) {
    CO_ASSIGN_OR_RETURN(replicas.emplace_back(),
                        co_await CallNode(kSurveyReplicaMethod, node, request));
  }
  PartCensus census(range, cutoff_us, std::move(replicas));
  census.DistrustFiles(damaged_ids_);
  std::vector<size_t> release_1_indexes;
  for (size_t index = 0; index < restoring_count; ++index) {
    const std::vector<PartInfo> parts = census.ListUnverifiedParts();
    auto copies = co_await VerifyCopies(nodes[index], parts);
    if (absl::IsUnimplemented(copies.status())) {
      copies = PresumeFiles(census.GetReplicas()[index], parts);
      release_1_indexes.push_back(index);
    }
    CO_RETURN_IF_ERROR(copies.status());
    census.AddVerifiedCopies(*copies);
  }
  // Release 1 lists no segment record. This comes last, so that a verified copy takes precedence.
  for (const size_t index : release_1_indexes) census.PresumeInserts(index);
  co_return census;
}

Task<StatusOr<std::vector<PartInfo>>> ReplicaSurvey::FindMissingInserts(
    HashRange range, int64_t cutoff_us, const std::vector<proto::Process>& nodes,
    const PartCensus& census, const std::vector<ManifestEntry>& last_inserts) {
  std::vector<PartInfo> parts;
  for (const ManifestEntry& entry : last_inserts) {
    if (entry.visible_range.Overlaps(range) && !entry.part.IsExpired(cutoff_us) &&
        entry.insert_versions.last > FindHighestJournalVersion(census, entry.visible_range)) {
      parts.push_back(entry.part);
    }
  }
  // A power loss can erase the journal entry of an insert, but not its holders' copies.
  for (const proto::Process& node : nodes) {
    const auto copies = co_await VerifyCopies(node, parts);
    if (absl::IsUnimplemented(copies.status())) co_return std::vector<PartInfo>();
    CO_RETURN_IF_ERROR(copies.status());
    EraseIntactParts(*copies, parts);
  }
  co_return parts;
}

Task<StatusOr<proto::VerifyCopiesResponse>> ReplicaSurvey::VerifyCopies(
    const proto::Process& node, std::vector<PartInfo> parts) {
  proto::VerifyCopiesResponse copies;
  for (auto part = parts.begin(); part != parts.end();) {
    proto::VerifyCopiesRequest request;
    for (uint64_t byte_count = 0; part != parts.end() && byte_count < kVerificationBytes &&
                                  request.parts_size() < kVerificationPartCount;
         ++part) {
      ToProto(MakeEntry(*part), request.add_parts());
      byte_count += part->byte_count;
    }
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await CallNode(kVerifyCopiesMethod, node, std::move(request)));
    copies.MergeFrom(response);
  }
  co_return copies;
}

Task<StatusOr<std::vector<PartInfo>>> ReplicaSurvey::VerifyReplica(ShardId shard_id,
                                                                   const proto::Process& node,
                                                                   std::vector<PartInfo> parts) {
  proto::VerifyRequest request;
  request.set_shard_id(shard_id);
  request.set_job_id(verification_job_id_);
  proto::VerifyResponse progress;
  while (!progress.is_finished()) {
    CO_ASSIGN_OR_RETURN(progress, co_await CallNode(kVerifyMethod, node, request));
  }
  // missing_parts is only a sample, and the other errors leave parts unread.
  if (!progress.error().empty() &&
      (progress.missing_parts().empty() ||
       progress.missing_part_count() > uint64_t(progress.missing_parts_size()))) {
    co_return MakeError(StatusCode::kUnavailable,
                        "node {} cannot verify shard {}: {}; run `waybill verify`", node.name(),
                        shard_id, progress.error());
  }
  std::set<PartId> missing_ids;
  for (const proto::PartId& id : progress.missing_parts()) missing_ids.insert(FromProto(id));
  std::erase_if(parts, [&](const PartInfo& part) { return !missing_ids.contains(part.id); });
  co_return parts;
}

Task<StatusOr<std::vector<PartInfo>>> ReplicaSurvey::FindDamagedParts(
    ShardId shard_id, std::vector<proto::Process> nodes, std::vector<PartInfo> parts) {
  Status error;
  const proto::Process* release_1_node = nullptr;
  for (const proto::Process& node : nodes) {
    const auto copies = co_await VerifyCopies(node, parts);
    if (absl::IsUnimplemented(copies.status())) {
      if (release_1_node == nullptr || node.id() < release_1_node->id()) release_1_node = &node;
      continue;
    }
    error.Update(copies.status());
    if (copies.ok()) EraseIntactParts(*copies, parts);
  }
  // One is enough, because it heals from the others.
  if (release_1_node != nullptr && !parts.empty()) {
    CO_ASSIGN_OR_RETURN(parts, co_await VerifyReplica(shard_id, *release_1_node, parts));
  }
  if (!parts.empty()) CO_RETURN_IF_ERROR(error);
  for (const PartInfo& part : parts) damaged_ids_.insert(part.id);
  co_return parts;
}

Task<Status> ReplicaSurvey::InspectQuarantine(const proto::Process& node,
                                              std::map<PartId, PartInfo>& parts) {
  CO_ASSIGN_OR_RETURN(const auto list, co_await CallNode(kListQuarantineMethod, node,
                                                         proto::ListQuarantineRequest()));
  for (const proto::ListedQuarantineEntry& entry : list.entries()) {
    const auto part = parts.find(FromProto(entry.record().part_id()));
    if (part == parts.end()) continue;
    proto::SalvageRequest request;
    request.set_job_id(verification_job_id_);
    request.set_entry_id(entry.id());
    proto::SalvageResponse progress;
    while (!progress.is_finished()) {
      CO_ASSIGN_OR_RETURN(progress, co_await CallNode(kSalvageMethod, node, request));
    }
    if (progress.inserted_count() == part->second.row_count) parts.erase(part);
  }
  co_return OkStatus();
}

Task<Status> ReplicaSurvey::CheckReinsertedParts(ManifestPlan plan, int64_t cutoff_us) {
  for (auto& [shard_id, reinserted] : plan.reinserted_parts) {
    std::map<PartId, PartInfo>& parts = reinserted.parts;
    std::erase_if(parts, [&](const auto& part) { return part.second.IsExpired(cutoff_us); });
    std::vector<proto::Process> release_1_nodes;
    for (const proto::Process& node : reinserted.nodes) {
      const auto infos = std::views::values(parts);
      const auto copies = co_await VerifyCopies(node, {infos.begin(), infos.end()});
      if (absl::IsUnimplemented(copies.status())) {
        release_1_nodes.push_back(node);
        continue;
      }
      CO_RETURN_IF_ERROR(copies.status());
      for (const proto::PartId& id : copies->file_ids()) parts.erase(FromProto(id));
      for (const proto::PartId& id : copies->other_ids()) parts.erase(FromProto(id));
    }
    // The census has not read the copies of release 1, so it could not accept their loss.
    if (allows_data_loss_ && !release_1_nodes.empty()) continue;
    for (const proto::Process& node : release_1_nodes) {
      if (parts.empty()) break;
      CO_RETURN_IF_ERROR(co_await InspectQuarantine(node, parts));
    }
    if (parts.empty()) continue;
    co_return MakeError(StatusCode::kDataLoss,
                        "shard {} serves again but may lack events, because the only copies of {} "
                        "parts, such as {}, were damaged or became unreadable during the recovery; "
                        "start its absent replicas, which insert the events that they have",
                        shard_id, parts.size(), parts.begin()->first);
  }
  co_return OkStatus();
}

}  // namespace waybill
