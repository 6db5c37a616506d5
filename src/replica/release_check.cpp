#include "replica/release_check.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/log.h"
#include "manifest/accepted_loss.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

constexpr Duration kListTimeout = 5s;

bool MayShareRows(const ManifestEntry& local, const ManifestEntry& live) {
  return local.insert_versions.Overlaps(live.insert_versions) &&
         local.part.hash_range.Overlaps(live.visible_range) &&
         local.part.time_range.Overlaps(live.part.time_range);
}

bool OverlapsShard(const ManifestEntry& entry, const proto::Shard& shard) {
  return entry.part.hash_range.Overlaps(FromProto(shard.hash_range()));
}

}  // namespace

std::vector<const proto::Shard*> ReleaseCheck::ListRemoteShards(const Topology& topology) const {
  std::vector<const proto::Shard*> shards;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (FindAssignment(shard, context_.node_id) == nullptr) shards.push_back(&shard);
  }
  return shards;
}

std::vector<ManifestEntry> ReleaseCheck::ListUncheckedParts() const {
  const std::vector<const proto::Shard*> shards = ListRemoteShards(*context_.topology);
  std::vector<ManifestEntry> parts;
  const auto add_part = [&](const ManifestEntry& entry) {
    const PartId id = entry.part.id;
    if (!checked_parts_.contains(id) &&
        (context_.store.HasPart(id) || context_.transfers->GetPartialFiles().contains(id)) &&
        std::ranges::any_of(shards, [&](auto* shard) { return OverlapsShard(entry, *shard); })) {
      parts.push_back(entry);
    }
  };
  for (const auto& [id, part] : retired_.GetIndex().GetParts()) add_part(part.entry);
  for (const auto& [id, part] : retired_.GetUnlistedParts()) add_part(part.entry);
  return parts;
}

Task<> ReleaseCheck::CheckParts() {
  const SharedTopology topology = context_.topology;
  const std::vector<ManifestEntry> parts = ListUncheckedParts();
  std::set<PartId> unproven_ids;
  for (const proto::Shard* shard : ListRemoteShards(*topology)) {
    std::vector<ManifestEntry> shard_parts = parts;
    std::erase_if(shard_parts, [&](const auto& entry) { return !OverlapsShard(entry, *shard); });
    if (shard_parts.empty()) continue;
    const auto verdicts = co_await JudgeParts(*topology, *shard, shard_parts);
    for (size_t index = 0; index < shard_parts.size(); ++index) {
      const PartId id = shard_parts[index].part.id;
      const Verdict verdict = verdicts.ok() ? (*verdicts)[index] : Verdict::kUnproven;
      if (verdict == Verdict::kUnproven) {
        unproven_ids.insert(id);
      } else if (verdict != Verdict::kRedundant) {
        const auto detail = verdict == Verdict::kLost ? kLostRowsDetail : kMissingRowsDetail;
        QuarantinePart(id, {shard->id(), QuarantineReason::kUnknown, std::string(detail)});
      }
    }
  }
  for (const ManifestEntry& entry : parts) {
    if (!unproven_ids.contains(entry.part.id)) checked_parts_.insert(entry.part.id);
  }
  if (unproven_ids.empty()) co_return;
  LogInfo("keeping released parts until two current replicas confirm their rows",
          {{"shard", retired_.GetShardId()}, {"parts", unproven_ids.size()}});
}

Task<StatusOr<std::vector<ReleaseCheck::Verdict>>> ReleaseCheck::JudgeParts(
    const Topology& topology, const proto::Shard& shard, std::vector<ManifestEntry> parts) {
  CO_ASSIGN_OR_RETURN(proto::SyncResponse response, co_await session_.RequestSnapshot(shard.id()));
  // In a later topology the shard may have been replaced, or have other replicas.
  if (!response.is_current() || response.header().topology_version() > topology.GetVersion() ||
      response.updates_size() != 1 || response.updates(0).snapshot().version() == 0) {
    co_return MakeError(StatusCode::kUnavailable, "the reply lacks the manifest of shard {}",
                        shard.id());
  }
  proto::ManifestSnapshot snapshot = std::move(*response.mutable_updates(0)->mutable_snapshot());
  proto::ListPartsRequest request;
  request.set_shard_id(shard.id());
  std::vector<Task<StatusOr<proto::ListPartsResponse>>> replies;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::Process& node = *topology.FindProcess(replica.node_id());
    if (node.rpc_address().empty()) continue;
    replies.push_back(context_.rpc.Call(kListPartsMethod, {node.rpc_address(), node.id()}, request,
                                        kListTimeout));
  }
  // A replica that does not answer has an empty list, so it neither holds nor lacks any part.
  std::vector<proto::ListPartsResponse> lists;
  lists.reserve(shard.replicas_size());
  for (auto& reply : replies)
    lists.push_back((co_await reply).value_or(proto::ListPartsResponse()));
  lists.resize(shard.replicas_size());
  co_return co_await RunOnWorker(
      context_.runtime.workers, Lane::kBackground,
      [parts = std::move(parts), snapshot = std::move(snapshot), lists = std::move(lists)] {
        return CompareParts(parts, Manifest(snapshot), lists);
      });
}

std::vector<ReleaseCheck::Verdict> ReleaseCheck::CompareParts(
    const std::vector<ManifestEntry>& parts, const Manifest& manifest,
    const std::vector<proto::ListPartsResponse>& lists) {
  std::map<PartId, size_t> holder_counts;
  std::map<PartId, size_t> missing_counts;
  for (const proto::ListPartsResponse& list : lists) {
    for (const proto::ListedPart& part : list.parts()) {
      ++(part.is_missing() ? missing_counts : holder_counts)[FromProto(part.entry().id())];
    }
  }
  const auto judge_live_part = [&](PartId id) {
    if (HasWriteQuorum(holder_counts[id])) return Verdict::kRedundant;
    return missing_counts[id] == lists.size() ? Verdict::kMissing : Verdict::kUnproven;
  };
  std::vector<std::pair<const ManifestEntry*, Verdict>> unheld_parts;
  for (const auto& [id, entry] : manifest.GetEntries()) {
    const Verdict verdict = judge_live_part(id);
    if (verdict != Verdict::kRedundant) unheld_parts.emplace_back(&entry, verdict);
  }
  const auto judge_part = [&](const ManifestEntry& entry) {
    if (entry.part.IsExpired(manifest.GetCutoff())) return Verdict::kRedundant;
    // After a split and a shard merge, other parts have some of the rows of a live part.
    const ManifestEntry* const live = manifest.FindEntry(entry.part.id);
    if (live != nullptr && live->IsWhollyVisible()) return judge_live_part(entry.part.id);
    if (MayHoldLostRows(manifest, entry)) return Verdict::kLost;
    Verdict worst_verdict = Verdict::kRedundant;
    for (const auto& [unheld, verdict] : unheld_parts) {
      if (unheld == live || MayShareRows(entry, *unheld)) {
        worst_verdict = std::max(worst_verdict, verdict);
      }
    }
    return worst_verdict;
  };
  std::vector<Verdict> verdicts;
  verdicts.reserve(parts.size());
  for (const ManifestEntry& entry : parts) verdicts.push_back(judge_part(entry));
  return verdicts;
}

void ReleaseCheck::QuarantinePart(PartId id, const QuarantineCause& cause) {
  LogWarning("quarantining a part",
             {{"shard", cause.shard_id}, {"part", id}, {"detail", cause.detail}});
  context_.transfers->PreservePartialFile(id, cause);
  context_.store.QuarantinePart(id, cause);
  for (ShardState* state : context_.shard_states) state->DetachPart(id);
}

}  // namespace waybill
