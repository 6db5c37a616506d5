#include "manifest/pending_parts.h"

#include <algorithm>
#include <set>

#include "manifest/accepted_loss.h"
#include "manifest/record_builder.h"

namespace waybill {

Status CheckNoPendingPart(const Manifest& manifest, HashRange hash_range, TimeRange time_range) {
  for (const auto& [id, entry] : manifest.GetPendingParts()) {
    if (entry.visible_range.Overlaps(hash_range) && entry.part.time_range.Overlaps(time_range)) {
      return MakeError(StatusCode::kUnavailable,
                       "the events of part {} have yet to be inserted again; see `waybill status`",
                       id);
    }
  }
  return OkStatus();
}

bool ResetsFeedAtResolution(const Topology& topology) {
  return std::ranges::none_of(topology.GetMessage().processes(), [](const proto::Process& process) {
    return process.role() == proto::ROLE_COORDINATOR &&
           process.binary_version().starts_with("4.0.");
  });
}

Decision<size_t> RecordBuilder::AddResolvedParts(const proto::ResolvePartsRequest& request) {
  const Topology& topology = *state_.GetTopology();
  RETURN_IF_ERROR(topology.CheckFeature(kPendingPartsFeature));
  if (size_t(request.parts_size()) > kMaxResolvedPartCount) {
    return MakeError(StatusCode::kInvalidArgument, "the request has {} parts, expected at most {}",
                     request.parts_size(), kMaxResolvedPartCount);
  }
  const ShardId shard_id = request.shard_id();
  if (edits_.contains(shard_id) || std::ranges::count(changed_shard_ids_, shard_id) > 0) {
    return std::nullopt;
  }
  if (topology.FindShard(shard_id) == nullptr || request.epoch() != GetEpoch(index_)) {
    return MakeError(StatusCode::kUnavailable, "shard {} of epoch {} has been replaced", shard_id,
                     request.epoch());
  }
  const Manifest& manifest = state_.FindShard(shard_id)->GetManifest();
  std::set<PartId> ids;
  for (const proto::PartId& id : request.parts()) {
    if (manifest.GetPendingParts().contains(FromProto(id))) ids.insert(FromProto(id));
  }
  if (ids.empty()) return 0;
  // Exceeds the encoded size of the ids and the losses.
  if (!ReserveBytes(kMaxEffectsSize / 4)) return std::nullopt;

  proto::ShardEdit& edit = GetEdit(shard_id, manifest.GetVersion());
  std::vector<ManifestEntry> losses = manifest.GetLosses();
  for (const PartId id : ids) {
    ToProto(id, edit.add_resolved_parts());
    const ManifestEntry& entry = manifest.GetPendingParts().at(id);
    if (request.is_loss() && !MayHoldLostRows(manifest.GetLosses(), entry)) {
      AddLoss(MakeLoss(manifest, entry), losses);
    }
  }
  if (losses != manifest.GetLosses()) {
    for (const ManifestEntry& loss : losses) ToProto(loss, edit.add_losses());
  }
  // Rows have been inserted with their old commit versions, below the open feed windows. The new
  // head makes the inserts of further ones lose. A restoring shard has no window.
  if (topology.FindShard(shard_id)->restoring_replica_ids().empty()) {
    edit.set_resets_feed(true);
    ToProto(MakeInitialHead(index_, shard_id), edit.mutable_head());
    edit.set_head_commit_version(manifest.GetHeadCommitVersion());
    edit.set_head_order_version(manifest.GetHeadOrderVersion());
  } else if (!losses.empty()) {
    edit.set_resets_feed(true);  // For the writer's CheckNoLossSince.
  }
  return ids.size();
}

}  // namespace waybill
