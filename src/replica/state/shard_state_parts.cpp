// The members of ShardState that track the local copies of listed and unlisted parts.
#include <algorithm>
#include <cmath>

#include "common/log.h"
#include "manifest/accepted_loss.h"
#include "manifest/log_record.h"
#include "replica/state/shard_state.h"
#include "storage/decided_entries.h"

namespace waybill {

void ShardState::ListPart(const ManifestEntry& entry) {
  entry_digest_ += HashPartId(entry.part.id);
  unlisted_parts_.erase(entry.part.id);
  LivePart& part = index_.InsertPart(entry, context_.GetTime());
  part.min_commit_time = GetFreshTime();
  erasure_index_.AddPart(part);
  AttachStoredPart(part);
}

void ShardState::RetirePart(PartId id) {
  entry_digest_ -= HashPartId(id);
  if (context_.store.HasPart(id)) {
    unlisted_parts_[id] = {.entry = index_.FindPart(id)->entry, .was_listed = true};
  }
  SetIncomplete(*index_.FindPart(id), false);
  erasure_index_.RemovePart(id);
  index_.ErasePart(id);
}

void ShardState::SetIncomplete(const LivePart& part, bool is_incomplete) {
  const PartId id = part.entry.part.id;
  const std::pair key(part.entry.insert_versions.last, id);
  if (is_incomplete) {
    incomplete_parts_.insert(id);
    incomplete_parts_by_version_.emplace(key, &part);
  } else if (incomplete_parts_.erase(id) > 0) {
    incomplete_parts_by_version_.erase(key);
  }
}

void ShardState::AttachStoredPart(LivePart& part) {
  const PartId id = part.entry.part.id;
  auto stored = context_.store.FindPart(part.entry.part);
  if (stored.ok()) {
    index_.AttachStoredPart(part, *std::move(stored));
    erasure_index_.AttachPart(part);
    part.attach_time = context_.GetTime();
    part.is_unavailable = false;
    part.merge_inputs = std::vector<LivePart>();
  } else if (stored.status().code() == StatusCode::kDataLoss) {
    QuarantinePart(id, QuarantineReason::kCorrupt, std::string(GetMessage(stored.status())));
  }
  SetIncomplete(part, !part.stored || !part.stored->is_durable);
  if (part.stored && !part.stored->is_durable) tasks_.Spawn(WaitForSync(id, part.stored));
}

Task<> ShardState::WaitForSync(PartId id, std::shared_ptr<const StoredPart> stored) {
  const Status status = co_await context_.store.WaitUntilDurable(stored);
  LivePart* part = index_.FindPart(id);
  if (part == nullptr || part->stored != stored) co_return;
  if (status.ok()) {
    SetIncomplete(*part, false);
  } else {
    part->stored = nullptr;
  }
  changed_.NotifyAll();
}

StatusOr<std::shared_ptr<const ErasureSet>> ShardState::GetErasures(HashRange hash_range) const {
  const LivePart* const part = erasure_index_.FindMissingPart(hash_range);
  if (part == nullptr) return erasure_index_.GetSet();
  return MakeError(StatusCode::kUnavailable, "part {} of shard {}, which has erasures, is {}",
                   part->entry.part.id, shard_id_, part->stored ? "being loaded" : "missing");
}

bool ShardState::IsKnownPart(PartId id) const {
  return index_.FindPart(id) != nullptr || unlisted_parts_.contains(id);
}

bool IsKnownPart(const NodeContext& context, PartId id) {
  return std::ranges::any_of(context.shard_states,
                             [&](const ShardState* state) { return state->IsKnownPart(id); });
}

std::shared_ptr<const StoredPart> ShardState::FindStoredPart(PartId id) const {
  if (const LivePart* part = index_.FindPart(id)) return part->stored;
  const auto unlisted = unlisted_parts_.find(id);
  if (unlisted == unlisted_parts_.end()) return nullptr;
  return context_.store.FindPart(unlisted->second.entry.part).value_or(nullptr);
}

bool ShardState::HoldsRows(VersionRange insert_versions, HashRange hash_range, TimeRange time_range,
                           const std::set<PartId>& excluded_parts) const {
  // This skips the whole backlog of a seeding replica for each new part that it retires.
  const auto first = incomplete_parts_by_version_.lower_bound({insert_versions.first, PartId()});
  return std::none_of(first, incomplete_parts_by_version_.end(), [&](const auto& element) {
    const ManifestEntry& entry = element.second->entry;
    return entry.insert_versions.Overlaps(insert_versions) &&
           entry.visible_range.Overlaps(hash_range) && entry.part.time_range.Overlaps(time_range) &&
           !excluded_parts.contains(entry.part.id);
  });
}

bool ShardState::CanDeletePart(const ManifestEntry& entry, HashRange hash_range) const {
  return entry.part.IsExpired(GetCutoff()) ||
         HoldsRows(entry.insert_versions, hash_range, entry.part.time_range);
}

ManifestEntry ShardState::MakeUnlistedEntry(const PartInfo& info) const {
  ManifestEntry entry = MakeEntry(info);
  // A new replica may get a recovered part before its first manifest.
  entry.insert_versions = {0, std::max(GetVersion(), context_.incarnation)};
  return entry;
}

bool ShardState::CanCommitInsert(PartId id, LogIndex expected_head_version) const {
  const PartId head = manifest_.GetHead();
  return manifest_.GetHeadVersion() <= expected_head_version ||
         (head.GetCreator() == id.GetCreator() && head.incarnation == id.incarnation && head < id);
}

StatusOr<std::shared_ptr<const StoredPart>> ShardState::AddInsertPart(
    std::shared_ptr<const Part> part, LogIndex expected_head_version) {
  const PartInfo info = part->GetInfo();
  LivePart* live = index_.FindPart(info.id);
  if (live == nullptr && !CanCommitInsert(info.id, expected_head_version)) {
    return MakeError(StatusCode::kUnavailable, "part {} expects head version {}, but it is {}",
                     info.id, expected_head_version, manifest_.GetHeadVersion());
  }
  if (!context_.store.HasPart(info.id))
    RETURN_IF_ERROR(context_.store.GetDiskSpace().CheckNotFull());
  ASSIGN_OR_RETURN(auto stored, context_.store.AddPart(std::move(part)));
  const double hash_share = std::ldexp(double(GetHashRange().last - GetHashRange().first) + 1, -64);
  context_.counters.estimated_inserted_row_count +=
      double(info.row_count) / (hash_share * double(context_.shard_states.size()));
  if (live == nullptr) {
    unlisted_parts_[info.id] = {.state = UnlistedPart::State::kPendingInsert,
                                .entry = MakeUnlistedEntry(info),
                                .expected_head_version = expected_head_version};
  } else if (!live->stored) {
    AttachStoredPart(*live);
    changed_.NotifyAll();
  }
  return stored;
}

void ShardState::AddPendingMerge(std::span<const ManifestEntry> inputs,
                                 std::span<const PartInfo> outputs) {
  if (outputs.empty()) return;
  std::vector<PartId> input_ids;
  for (const ManifestEntry& input : inputs) input_ids.push_back(input.part.id);
  std::ranges::sort(input_ids);
  const auto is_input = [&](PartId id) { return std::ranges::binary_search(input_ids, id); };
  // A process merges an input again only after it has abandoned its earlier merge of that input.
  const PartId first_id = std::ranges::min(outputs, {}, &PartInfo::id).id;
  for (auto& [id, part] : unlisted_parts_) {
    if (part.state == UnlistedPart::State::kPendingMerge && id < first_id &&
        id.GetCreator() == first_id.GetCreator() && id.incarnation == first_id.incarnation &&
        std::ranges::any_of(part.inputs, is_input)) {
      part.state = UnlistedPart::State::kRetired;
    }
  }
  for (const PartInfo& output : outputs) {
    if (index_.FindPart(output.id) != nullptr) continue;
    unlisted_parts_[output.id] = {.state = UnlistedPart::State::kPendingMerge,
                                  .entry = MakeUnlistedEntry(output),
                                  .inputs = input_ids};
  }
  changed_.NotifyAll();
}

void ShardState::AddPendingAttach(std::span<const PartInfo> parts, LogIndex max_version) {
  for (const PartInfo& info : parts) {
    if (index_.FindPart(info.id) != nullptr) continue;
    UnlistedPart& part = unlisted_parts_[info.id];
    if (part.state == UnlistedPart::State::kPendingMerge && part.max_version >= max_version)
      continue;
    part = {.state = UnlistedPart::State::kPendingMerge,
            .entry = MakeEntry(info),
            .max_version = max_version};
    part.entry.insert_versions = {0, max_version};
  }
  changed_.NotifyAll();
}

void ShardState::AbandonMerge(std::span<const PartInfo> outputs) {
  for (const PartInfo& output : outputs) {
    const auto part = unlisted_parts_.find(output.id);
    if (part != unlisted_parts_.end()) part->second.state = UnlistedPart::State::kRetired;
  }
  changed_.NotifyAll();
}

void ShardState::AddRecoveredPart(const PartInfo& info, bool is_retired) {
  // Such a part cannot commit any more, but it may have committed in a log that was lost or has
  // regressed, and the journal's last edits are not synced. So its rows may be in no other part.
  if (!is_retired && (info.id.GetOrigin() == PartOrigin::kMerge ||
                      GetEpoch(info.id.incarnation) != GetEpoch(context_.incarnation))) {
    QuarantinePart(info.id, QuarantineReason::kUnknown,
                   fmt::format("{} manifest version {:#x}", kEarlierRunDetailPrefix, GetVersion()));
    return;
  }
  // A recovered insert part was built on the current head or an earlier one.
  unlisted_parts_[info.id] = {
      .state = is_retired ? UnlistedPart::State::kRetired : UnlistedPart::State::kPendingInsert,
      .entry = MakeUnlistedEntry(info),
      .expected_head_version = manifest_.GetHeadVersion(),
      .has_seen_all_edits = false,
      .is_recovered = true};
}

std::vector<PartId> ShardState::ListUndecidedParts() const {
  std::vector<PartId> ids;
  for (const auto& [id, part] : unlisted_parts_) {
    if (part.state == UnlistedPart::State::kPendingInsert && !part.is_reinserted &&
        context_.store.HasPart(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

void ShardState::MarkReinserted(PartId id) {
  const auto part = unlisted_parts_.find(id);
  if (part == unlisted_parts_.end()) return;
  part->second.is_reinserted = true;
  part->second.has_seen_all_edits = false;  // A lost record may have committed it.
}

void ShardState::AddRetiredPart(const ManifestEntry& entry) {
  if (IsKnownPart(entry.part.id)) return;
  UnlistedPart& part = unlisted_parts_[entry.part.id] = {.entry = entry};
  part.entry.visible_range = entry.part.hash_range;
  changed_.NotifyAll();
}

void ShardState::AddFetchedPart(const PartInfo& info) {
  if (LivePart* part = index_.FindPart(info.id)) {
    if (!part->stored) AttachStoredPart(*part);
  } else {
    // Only live parts and merge outputs are fetched, so an unknown one was retired meanwhile.
    unlisted_parts_.try_emplace(info.id, UnlistedPart{.entry = MakeUnlistedEntry(info)});
  }
  changed_.NotifyAll();
}

void ShardState::MarkUnavailable(PartId id) {
  LivePart* part = index_.FindPart(id);
  if (part == nullptr || part->stored || part->is_unavailable) return;
  LogError("no reachable replica can supply a part", {{"shard", shard_id_}, {"part", id}});
  part->is_unavailable = true;
  changed_.NotifyAll();
}

bool ShardState::IsSharedPart(PartId id) const {
  return std::ranges::any_of(context_.shard_states, [&](const ShardState* state) {
    return state != this && state->IsKnownPart(id);
  });
}

void ShardState::DeleteUnlistedPart(PartId id) {
  if (const auto part = unlisted_parts_.extract(id)) DisposeOfPart(context_, part.mapped().entry);
}

// A replica does not know a part that left its manifest while the node was down, or that another
// replica fetched.
void DisposeOfPart(NodeContext& context, const ManifestEntry& entry) {
  const PartInfo& info = entry.part;
  if (!context.store.HasPart(info.id)) return;
  for (ShardState* state : context.shard_states) {
    if (!state->IsRetired() && state->GetHashRange().Overlaps(info.hash_range) &&
        (state->GetVersion() == 0 || !state->CanDeletePart(entry, info.hash_range))) {
      state->AddRetiredPart(entry);
    }
  }
  if (IsKnownPart(context, info.id)) return;
  for (ShardState* state : context.shard_states) {
    if (!MayHoldLostRows(state->GetManifest(), entry)) continue;
    state->QuarantinePart(info.id, QuarantineReason::kUnknown, std::string(kLostRowsDetail));
    return;
  }
  context.store.DeletePart(info.id);
}

void ShardState::QuarantinePart(PartId id, QuarantineReason reason, std::string detail) {
  if (reason != QuarantineReason::kCorrupt && IsSharedPart(id)) {
    DetachPart(id);
    return;
  }
  if (context_.store.HasPart(id)) {
    LogWarning("quarantining a part", {{"shard", shard_id_}, {"part", id}, {"detail", detail}});
    context_.store.QuarantinePart(id, {shard_id_, reason, std::move(detail)});
    has_found_corruption_ |= reason == QuarantineReason::kCorrupt;
  }
  for (ShardState* state : context_.shard_states) state->DetachPart(id);
}

void ShardState::DetachPart(PartId id) {
  unlisted_parts_.erase(id);
  if (LivePart* part = index_.FindPart(id)) {
    part->stored = nullptr;
    SetIncomplete(*part, true);
    changed_.NotifyAll();
  }
}

}  // namespace waybill
