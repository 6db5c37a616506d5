#include "manifest/manifest.h"

#include <algorithm>
#include <limits>

#include "manifest/accepted_loss.h"
#include "manifest/log_record.h"

namespace waybill {

ManifestEntry FromProto(const proto::ManifestEntry& entry) {
  // Saturates, so that an oversized value never aliases a supported format.
  const auto format_version =
      uint16_t(std::min<uint32_t>(entry.format_version(), std::numeric_limits<uint16_t>::max()));
  return {
      .part = {.id = FromProto(entry.id()),
               .hash_range = FromProto(entry.hash_range()),
               .time_range = FromProto(entry.time_range()),
               .row_count = entry.row_count(),
               .byte_count = entry.byte_count(),
               .checksum = entry.checksum(),
               .row_digest = entry.row_digest(),
               .format_version = format_version},
      .visible_range =
          FromProto(entry.has_visible_range() ? entry.visible_range() : entry.hash_range()),
      .level = entry.level(),
      .insert_versions = {entry.first_insert_version(), entry.last_insert_version()},
      .erasure_version = entry.erasure_version(),
  };
}

void ToProto(const ManifestEntry& entry, proto::ManifestEntry* output) {
  ToProto(entry.part.id, output->mutable_id());
  ToProto(entry.part.hash_range, output->mutable_hash_range());
  if (entry.IsWhollyVisible()) {
    output->clear_visible_range();
  } else {
    ToProto(entry.visible_range, output->mutable_visible_range());
  }
  ToProto(entry.part.time_range, output->mutable_time_range());
  output->set_row_count(entry.part.row_count);
  output->set_byte_count(entry.part.byte_count);
  output->set_checksum(entry.part.checksum);
  output->set_row_digest(entry.part.row_digest);
  output->set_format_version(entry.part.format_version);
  output->set_level(entry.level);
  output->set_first_insert_version(entry.insert_versions.first);
  output->set_last_insert_version(entry.insert_versions.last);
  output->set_erasure_version(entry.erasure_version);
}

Manifest::Manifest(const proto::ManifestSnapshot& snapshot) {
  for (const proto::ManifestEntry& entry : snapshot.entries()) AppendEntry(FromProto(entry));
  AddPendingParts(snapshot.pending_parts());
  if (snapshot.version() != 0) SetHeader(snapshot);
}

Manifest Manifest::MakeSuccessor(std::span<const Manifest* const> predecessors,
                                 const proto::Shard& shard) {
  Manifest successor;
  successor.version_ = successor.head_version_ = shard.creation_version();
  successor.head_ = MakeInitialHead(shard.creation_version(), shard.id());
  successor.cutoff_us_ = predecessors.front()->cutoff_us_;
  const HashRange hash_range = FromProto(shard.hash_range());
  for (const Manifest* predecessor : predecessors) {
    successor.head_commit_version_ =
        std::max(successor.head_commit_version_, predecessor->head_commit_version_);
    successor.head_order_version_ =
        std::max(successor.head_order_version_, predecessor->head_order_version_);
    successor.confirmed_commit_version_ =
        std::max(successor.confirmed_commit_version_, predecessor->confirmed_commit_version_);
    successor.feed_start_version_ =
        std::max(successor.feed_start_version_, predecessor->feed_start_version_);
    for (const ManifestEntry& loss : predecessor->losses_) {
      if (loss.visible_range.Overlaps(hash_range)) AddLoss(loss, successor.losses_);
    }
    for (auto [id, entry] : predecessor->pending_parts_) {
      if (!entry.visible_range.Overlaps(hash_range)) continue;
      entry.visible_range = entry.visible_range.Intersect(hash_range);
      // Both predecessors of a shard merge may have a share of the part.
      ManifestEntry& pending = successor.pending_parts_.try_emplace(id, entry).first->second;
      pending.visible_range.Include(entry.visible_range);
    }
    for (auto [id, entry] : predecessor->entries_) {
      if (!entry.visible_range.Overlaps(hash_range)) continue;
      entry.visible_range = entry.visible_range.Intersect(hash_range);
      successor.AppendEntry(entry);
    }
  }
  return successor;
}

// Ascending insertion searches nothing, and leaves the tree's nodes full.
void Manifest::AddEntries(std::span<const ManifestEntry> entries) {
  std::vector<std::pair<PartId, size_t>> order;
  order.reserve(entries.size());
  for (const ManifestEntry& entry : entries) order.emplace_back(entry.part.id, order.size());
  std::ranges::sort(order);
  gap_.Clear();
  for (const auto& [id, index] : order) AppendEntry(entries[index]);
}

void Manifest::AddPendingParts(
    const google::protobuf::RepeatedPtrField<proto::ManifestEntry>& entries) {
  for (const proto::ManifestEntry& entry : entries) {
    pending_parts_.insert_or_assign(FromProto(entry.id()), FromProto(entry));
  }
}

void Manifest::AppendEntry(const ManifestEntry& entry) {
  entries_.emplace_hint(entries_.end(), entry.part.id, entry);
  min_last_time_us_ = std::min(min_last_time_us_, entry.part.time_range.last);
}

void Manifest::SetHeader(const proto::ManifestSnapshot& snapshot) {
  version_ = snapshot.version();
  head_ = FromProto(snapshot.head());
  head_version_ = snapshot.head_version();
  head_commit_version_ = snapshot.head_commit_version();
  head_order_version_ = snapshot.head_order_version();
  confirmed_commit_version_ = snapshot.confirmed_commit_version();
  feed_start_version_ = snapshot.feed_start_version();
  cutoff_us_ = ReadCutoff(snapshot);
  SetLosses(snapshot.losses());
}

void Manifest::SetLosses(const google::protobuf::RepeatedPtrField<proto::ManifestEntry>& losses) {
  losses_.clear();
  for (const proto::ManifestEntry& loss : losses) losses_.push_back(FromProto(loss));
}

void Manifest::FillHeader(proto::ManifestSnapshot& snapshot) const {
  snapshot.set_version(version_);
  ToProto(head_, snapshot.mutable_head());
  snapshot.set_head_version(head_version_);
  snapshot.set_head_commit_version(head_commit_version_);
  snapshot.set_head_order_version(head_order_version_);
  snapshot.set_confirmed_commit_version(confirmed_commit_version_);
  snapshot.set_feed_start_version(feed_start_version_);
  WriteCutoff(cutoff_us_, snapshot);
  for (const ManifestEntry& loss : losses_) ToProto(loss, snapshot.add_losses());
}

Status Manifest::CheckEdit(const proto::ShardEdit& edit) const {
  if (edit.previous_version() != version_ || edit.version() <= version_) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "edit {} follows version {}, but the manifest has version {}", edit.version(),
                     edit.previous_version(), version_);
  }
  for (const proto::PartId& id : edit.removed()) {
    if (!entries_.contains(FromProto(id))) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "edit {} removes part {}, which is not in version {}", edit.version(),
                       FromProto(id), version_);
    }
  }
  if (edit.has_cutoff_us() &&
      (edit.cutoff_us() < cutoff_us_ || !edit.added().empty() || !edit.removed().empty())) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "edit {} has cutoff_us {}, so it must not name parts or be below {}",
                     edit.version(), edit.cutoff_us(), cutoff_us_);
  }
  return OkStatus();
}

Status Manifest::ApplyEdit(const proto::ShardEdit& edit) {
  RETURN_IF_ERROR(CheckEdit(edit));
  ReplayEdit(edit);
  return OkStatus();
}

void Manifest::ReplayEdit(const proto::ShardEdit& edit) {
  if (!edit.removed().empty()) gap_.Clear();
  for (const proto::PartId& id : edit.removed()) entries_.erase(FromProto(id));
  for (const proto::ManifestEntry& entry : edit.added()) SetEntry(FromProto(entry));
  if (edit.has_cutoff_us()) SetCutoff(edit.cutoff_us());
  if (!edit.losses().empty()) SetLosses(edit.losses());
  if (edit.resets_feed()) feed_start_version_ = edit.version();
  for (const proto::PartId& id : edit.resolved_parts()) pending_parts_.erase(FromProto(id));
  AddPendingParts(edit.pending_parts());
  version_ = edit.version();
  if (edit.has_head()) {
    head_ = FromProto(edit.head());
    head_version_ = edit.version();
    head_commit_version_ = edit.head_commit_version();
    head_order_version_ = edit.head_order_version();
    if (edit.is_confirmed_insert()) confirmed_commit_version_ = head_commit_version_;
  }
}

void Manifest::SetEntry(const ManifestEntry& entry) {
  min_last_time_us_ = std::min(min_last_time_us_, entry.part.time_range.last);
  const PartId id = entry.part.id;
  const auto position = gap_.Contains(id) ? entries_.emplace_hint(gap_.upper_entry, id, entry)
                                          : entries_.insert_or_assign(id, entry).first;
  gap_.lower_id = id;
  gap_.upper_entry = std::next(position);
  gap_.upper_id =
      gap_.upper_entry == entries_.end() ? PartId{UINT64_MAX, UINT64_MAX} : gap_.upper_entry->first;
}

void Manifest::SetCutoff(int64_t cutoff_us) {
  cutoff_us_ = cutoff_us;
  if (!MayHaveExpiredEntries(cutoff_us)) return;
  gap_.Clear();
  min_last_time_us_ = TimeRange().last;
  absl::erase_if(entries_, [this](const EntryMap::value_type& element) {
    const PartInfo& part = element.second.part;
    if (part.IsExpired(cutoff_us_)) return true;
    min_last_time_us_ = std::min(min_last_time_us_, part.time_range.last);
    return false;
  });
}

std::vector<PartId> Manifest::ListExpiredParts(int64_t cutoff_us) const {
  std::vector<PartId> ids;
  if (!MayHaveExpiredEntries(cutoff_us)) return ids;
  for (const auto& [id, entry] : entries_) {
    if (entry.part.IsExpired(cutoff_us)) ids.push_back(id);
  }
  return ids;
}

proto::ManifestSnapshot Manifest::MakeSnapshot() const {
  proto::ManifestSnapshot snapshot;
  FillHeader(snapshot);
  snapshot.mutable_entries()->Reserve(int(entries_.size()));
  for (const auto& [id, entry] : entries_) ToProto(entry, snapshot.add_entries());
  for (const auto& [id, entry] : pending_parts_) ToProto(entry, snapshot.add_pending_parts());
  return snapshot;
}

const ManifestEntry* Manifest::FindEntry(PartId id) const {
  if (gap_.Contains(id)) return nullptr;
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace waybill
