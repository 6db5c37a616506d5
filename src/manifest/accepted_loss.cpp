#include "manifest/accepted_loss.h"

#include <algorithm>

#include "event/erasure.h"
#include "manifest/record_builder.h"

namespace waybill {

void AddLoss(const ManifestEntry& entry, std::vector<ManifestEntry>& losses) {
  if (losses.size() < kMaxLossCount) {
    losses.push_back(entry);
    return;
  }
  ManifestEntry& last = losses.back();
  last.part.hash_range.Include(entry.part.hash_range);
  last.part.time_range.Include(entry.part.time_range);
  last.visible_range.Include(entry.visible_range);
  last.insert_versions.Include(entry.insert_versions);
  last.level = std::max(last.level, entry.level);
}

ManifestEntry MakeLoss(const Manifest& manifest, ManifestEntry entry) {
  if (entry.erasure_version == 0 && entry.part.time_range.Contains(kErasureTime)) {
    entry.erasure_version = std::max(manifest.GetHeadCommitVersion(), manifest.GetVersion());
  }
  return entry;
}

// Commit versions can exceed the log index, so insert_versions alone is no bound. A merge has
// applied the erasures of its own inputs. Release 4.0 sets no bound for an insert part, and AddLoss
// raises none.
uint64_t GetMaxLostErasureVersion(std::span<const ManifestEntry> losses,
                                  const ManifestEntry& loss) {
  const bool may_be_widened = losses.size() == kMaxLossCount && &loss == &losses.back();
  if (loss.erasure_version == 0 || may_be_widened) return UINT64_MAX;
  return std::max(loss.erasure_version, loss.insert_versions.last);
}

bool MayHoldLostRows(const Manifest& manifest, const ManifestEntry& entry) {
  return !entry.part.IsExpired(manifest.GetCutoff()) &&
         (manifest.GetPendingParts().contains(entry.part.id) ||
          MayHoldLostRows(manifest.GetLosses(), entry));
}

bool MayHoldLostRows(std::span<const ManifestEntry> losses, const ManifestEntry& entry) {
  return std::ranges::any_of(losses, [&](const ManifestEntry& loss) {
    // A part that a recovery has made pending has no insert_versions, and was merged into no loss.
    return entry.part.id == loss.part.id ||
           (entry.insert_versions.last != 0 && entry.level <= loss.level &&
            entry.insert_versions.Overlaps(loss.insert_versions) &&
            entry.part.hash_range.Overlaps(loss.visible_range) &&
            entry.part.time_range.Overlaps(loss.part.time_range));
  });
}

Decision<std::vector<PartId>> RecordBuilder::AddAcceptedLoss(
    const proto::AcceptLossRequest& request) {
  const Topology& topology = *state_.GetTopology();
  RETURN_IF_ERROR(topology.CheckFeature(kAcceptLossFeature));
  if (size_t(request.parts_size()) > kMaxAcceptedPartCount) {
    return MakeError(StatusCode::kInvalidArgument, "the request has {} parts, expected at most {}",
                     request.parts_size(), kMaxAcceptedPartCount);
  }
  const ShardId shard_id = request.shard_id();
  if (edits_.contains(shard_id) || std::ranges::count(changed_shard_ids_, shard_id) > 0) {
    return std::nullopt;
  }
  const proto::Shard* const shard = topology.FindShard(shard_id);
  if (shard == nullptr || shard->membership_version() != request.membership_version()) {
    return MakeError(StatusCode::kUnavailable, "the replicas of shard {} have changed", shard_id);
  }
  // Exceeds the encoded size of the ids, the pending parts and the losses.
  if (!ReserveBytes(kMaxEffectsSize * 2 / 3)) return std::nullopt;

  const Manifest& manifest = state_.FindShard(shard_id)->GetManifest();
  std::vector<ManifestEntry> losses = manifest.GetLosses();
  std::vector<PartId> removed_ids;
  Commit removal;
  for (const proto::PartId& id : request.parts()) {
    const ManifestEntry* const entry = manifest.FindEntry(FromProto(id));
    if (entry == nullptr || std::ranges::count(removed_ids, entry->part.id) > 0) continue;
    removed_ids.push_back(entry->part.id);
    removal.inputs.push_back(*entry);
    AddLoss(MakeLoss(manifest, *entry), losses);
  }
  if (removed_ids.empty()) return removed_ids;
  AddEffects(shard_id, manifest, removal);
  proto::ShardEdit& edit = *edits_.at(shard_id);
  for (const ManifestEntry& loss : losses) ToProto(loss, edit.add_losses());
  for (const ManifestEntry& entry : removal.inputs) ToProto(entry, edit.add_pending_parts());
  edit.set_resets_feed(true);
  return removed_ids;
}

}  // namespace waybill
