// The shards of a ClusterState: edits, cutovers, and the lifetime of replaced shards.
#include <algorithm>

#include "manifest/cluster_state.h"

namespace waybill {
namespace {

// What remains of the replaced shards once the checkpoint no longer needs them. A running replica
// is at most a few edits behind; any other starts its successors from snapshots.
constexpr size_t kRetainedReplacedShardCount = 64;
constexpr size_t kRetainedReplacedEditCount = 512;

}  // namespace

const ShardMetadata* ClusterState::FindShard(ShardId id) const {
  const auto found = shards_.find(id);
  return found == shards_.end() ? nullptr : &found->second;
}

const ClusterState::ReplacedShard* ClusterState::FindReplacedShard(ShardId id) const {
  const auto found = std::ranges::find(replaced_shards_, id, &ReplacedShard::id);
  return found == replaced_shards_.end() ? nullptr : &*found;
}

size_t ClusterState::CountReplacedEntries() const {
  size_t count = 0;
  for (const ReplacedShard& shard : replaced_shards_) {
    count += shard.metadata.GetManifest().GetEntries().size();
  }
  return count;
}

int64_t ClusterState::FindLowestCutoff() const {
  int64_t cutoff_us = topology_->GetCutoff();
  for (const auto& [id, shard] : shards_) {
    cutoff_us = std::min(cutoff_us, shard.GetManifest().GetCutoff());
  }
  return cutoff_us;
}

Status ClusterState::ApplyShardEffect(const proto::ShardEffect& effect, bool is_replay) {
  const auto found = shards_.find(effect.shard_id());
  if (found == shards_.end() || effect.edit().version() != index_) {
    return MakeError(StatusCode::kDataLoss, "log record {} has an invalid edit {} of shard {}",
                     index_, effect.edit().version(), effect.shard_id());
  }
  ShardMetadata& shard = found->second;
  if (!is_replay) {
    if (const Status status = shard.GetManifest().CheckEdit(effect.edit()); !status.ok()) {
      return MakeError(StatusCode::kDataLoss, "shard {}: {}", effect.shard_id(), status);
    }
  }
  entry_digest_ -= shard.GetTotals().entry_digest;
  shard.ApplyEffect(effect, [&](uint32_t number) {
    MarkPage({proto::PAGE_KIND_SHARD, effect.shard_id(), number});
  });
  entry_digest_ += shard.GetTotals().entry_digest;
  return OkStatus();
}

// In a replay the predecessors are exact by now, because none of their pages is newer than their
// final edit. So are the successors, which therefore overwrite the pages that were loaded.
Status ClusterState::ApplyCutover(const proto::TopologyEffect& effect) {
  std::vector<const Manifest*> predecessors;
  for (const ShardId id : effect.shards(0).predecessor_ids()) {
    auto node = shards_.extract(id);
    if (node.empty() || node.mapped().GetManifest().GetVersion() != index_) {
      return MakeError(StatusCode::kDataLoss,
                       "log record {} replaces shard {}, but lacks its final edit", index_, id);
    }
    entry_digest_ -= node.mapped().GetTotals().entry_digest;
    // No round that starts from now on needs these pages.
    for (uint32_t number = 0; number < kAllPagesNumber; ++number) {
      page_change_indexes_.erase(PageId{proto::PAGE_KIND_SHARD, id, number});
    }
    replaced_shards_.push_back({id, std::move(node.mapped())});
    predecessors.push_back(&replaced_shards_.back().metadata.GetManifest());
  }
  for (const proto::Shard& shard : effect.shards()) {
    ShardMetadata successor(retained_edits_per_shard_,
                            Manifest::MakeSuccessor(predecessors, shard));
    entry_digest_ += successor.GetTotals().entry_digest;
    for (const uint32_t number : successor.ListPageNumbers()) {
      MarkPage({proto::PAGE_KIND_SHARD, shard.id(), number});
    }
    shards_.insert_or_assign(shard.id(), std::move(successor));
  }
  return OkStatus();
}

void ClusterState::MarkObsoleteShards() {
  for (ReplacedShard& shard : replaced_shards_) {
    if (shard.metadata.GetManifest().GetVersion() > checkpoint_.index()) break;
    if (std::exchange(shard.has_pages, false)) MarkShardForDeletion(shard.id);
  }
}

// One for each record, because a round may make many large manifests obsolete at once.
void ClusterState::ReleaseObsoleteShard() {
  if (released_shard_count_ == replaced_shards_.size()) return;
  ReplacedShard& shard = replaced_shards_[released_shard_count_];
  if (shard.has_pages) return;
  shard.metadata.ReleaseEntries(kRetainedReplacedEditCount);
  if (released_shard_count_ < kRetainedReplacedShardCount) {
    ++released_shard_count_;
  } else {
    replaced_shards_.pop_front();
  }
}

bool ClusterState::IsReplaced(ShardId id) const {
  return id != 0 && id <= topology_->GetMessage().last_shard_id() && !shards_.contains(id);
}

const ShardMetadata* ClusterState::FindUpdateSource(const proto::ShardCursor& cursor) const {
  if (const ShardMetadata* shard = FindShard(cursor.shard_id())) return shard;
  const ReplacedShard* replaced = FindReplacedShard(cursor.shard_id());
  if (replaced == nullptr || !replaced->metadata.HasEditsAfter(cursor.version())) return nullptr;
  return &replaced->metadata;
}

Status ClusterState::FillUpdate(const proto::ShardCursor& cursor,
                                proto::ManifestUpdate* update) const {
  const bool is_replaced = IsReplaced(cursor.shard_id());
  const ShardMetadata* shard = FindUpdateSource(cursor);
  update->set_shard_id(cursor.shard_id());
  if (shard == nullptr) {
    if (is_replaced) return OkStatus();
    return MakeError(StatusCode::kNotFound, "shard {} does not exist", cursor.shard_id());
  }
  const LogIndex version = shard->GetManifest().GetVersion();
  if (cursor.version() > version) {
    return MakeError(StatusCode::kUnavailable,
                     "the cursor of shard {} has version {}, but this coordinator has version {}",
                     cursor.shard_id(), cursor.version(), version);
  }
  // The replica starts the successors at this position, and they may have later edits.
  *update->mutable_position() = GetPositionAt(is_replaced ? version : index_);
  update->set_is_unconfirmed(MayLackUndecidedParts(cursor.shard_id()));
  shard->FillUpdate(cursor.version(), update);
  return OkStatus();
}

bool ClusterState::MayLackUndecidedParts(ShardId shard_id) const {
  return std::ranges::binary_search(unconfirmed_shard_ids_, shard_id);
}

size_t ClusterState::GetUpdateSize(const proto::ShardCursor& cursor) const {
  const ShardMetadata* shard = FindUpdateSource(cursor);
  return shard == nullptr ? 0 : shard->GetUpdateSize(cursor.version());
}

}  // namespace waybill
