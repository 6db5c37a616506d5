// The members of RecordBuilder that decide inserts, merges and attaches.
#include <algorithm>
#include <ranges>

#include "manifest/attach.h"
#include "manifest/quorum.h"
#include "manifest/record_builder.h"

namespace waybill {
namespace {

// Upper bounds of encoded sizes.
constexpr size_t kMaxEntrySize = 176;
constexpr size_t kMaxPartIdSize = 24;

constexpr size_t GetMaxCommitSize(size_t added_count, size_t input_count) {
  return RecordBuilder::kMaxEditHeaderSize + added_count * kMaxEntrySize +
         input_count * kMaxPartIdSize;
}
static_assert(GetMaxCommitSize(kMaxMergeOutputCount, kMaxMergeInputCount) <=
              RecordBuilder::kMaxEffectsSize);

bool IsAlreadyCommitted(const Manifest& manifest, const Commit& commit) {
  if (commit.added.empty()) return false;
  return std::ranges::all_of(commit.added, [&](const ManifestEntry& added) {
    const ManifestEntry* live = manifest.FindEntry(added.part.id);
    // The head may have been merged away.
    if (live == nullptr) return commit.IsInsert() && added.part.id == manifest.GetHead();
    return live->part == added.part;
  });
}

bool HasRetiredInput(const Manifest& manifest, const Commit& commit) {
  return std::ranges::any_of(commit.inputs, [&](const ManifestEntry& input) {
    const ManifestEntry* live = manifest.FindEntry(input.part.id);
    return live == nullptr || *live != input;
  });
}

Status CheckAdditions(const Manifest& manifest, const Commit& commit) {
  for (const ManifestEntry& added : commit.added) {
    if (manifest.FindEntry(added.part.id) != nullptr || added.part.id == manifest.GetHead()) {
      return MakeError(StatusCode::kInvalidArgument, "part id {} is already in use", added.part.id);
    }
  }
  if (commit.added.size() > commit.inputs.size() &&
      manifest.GetEntries().size() >= RecordBuilder::kMaxEntriesPerShard) {
    return MakeError(StatusCode::kResourceExhausted, "the shard has reached the limit of {} parts",
                     RecordBuilder::kMaxEntriesPerShard);
  }
  return OkStatus();
}

}  // namespace

Decision<proto::CommitOutcome> RecordBuilder::AddCommit(const proto::CommitRequest& request) {
  const Topology& topology = *state_.GetTopology();
  const NodeId sender_id = request.sender().node_id();
  RETURN_IF_ERROR(CheckCursor(request.cursor(), sender_id));
  const ShardId shard_id = request.cursor().shard_id();
  const proto::Shard* shard = topology.FindShard(shard_id);
  if (shard == nullptr && !state_.IsReplaced(shard_id)) {
    return MakeError(StatusCode::kNotFound, "shard {} does not exist", shard_id);
  }
  if (!IsCurrent(sender_id, request.sender().incarnation())) {
    return proto::COMMIT_OUTCOME_SUPERSEDED;
  }
  if (std::ranges::count(changed_shard_ids_, shard_id) > 0) return std::nullopt;
  // A seeding replica never commits, so the request is from an earlier replica on that node.
  const auto* replica = shard == nullptr ? nullptr : FindAssignment(*shard, sender_id);
  if (replica == nullptr || replica->state() == proto::REPLICA_STATE_SEEDING) {
    return proto::COMMIT_OUTCOME_UNASSIGNED;
  }
  if (request.has_attach()) RETURN_IF_ERROR(topology.CheckFeature(kAttachFeature));
  ASSIGN_OR_RETURN(const Commit commit,
                   ParseCommit(request, *shard, topology.GetFormats(), index_));
  return DecideCommit(request, *shard, commit);
}

Decision<proto::CommitOutcome> RecordBuilder::DecideCommit(const proto::CommitRequest& request,
                                                           const proto::Shard& shard,
                                                           const Commit& commit) {
  // From here on the pending edits concern this commit only through the head.
  if (OverlapsPendingEdit(shard.id(), commit)) return std::nullopt;
  const Manifest& manifest = state_.FindShard(shard.id())->GetManifest();
  if (IsAlreadyCommitted(manifest, commit)) return proto::COMMIT_OUTCOME_COMMITTED;
  const bool has_head_moved = FromProto(request.expected_head()) != FindHead(shard.id(), manifest);
  if (commit.IsInsert() ? has_head_moved : HasRetiredInput(manifest, commit)) {
    return proto::COMMIT_OUTCOME_CONFLICT;
  }
  if (commit.is_attach && HasAttachConflict(request, manifest, commit)) {
    return proto::COMMIT_OUTCOME_CONFLICT;
  }
  if (ReadCutoff(request) > manifest.GetCutoff()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the merge has cutoff_us {}, above the manifest's {}", request.cutoff_us(),
                     manifest.GetCutoff());
  }
  RETURN_IF_ERROR(CheckAdditions(manifest, commit));
  if (!HasWriteQuorum(CountHolders(request, shard))) return proto::COMMIT_OUTCOME_NO_QUORUM;
  const size_t size = GetMaxCommitSize(commit.added.size(), commit.inputs.size());
  if (!ReserveBytes(size)) return std::nullopt;
  commit_effects_size_ += size;
  AddEffects(shard.id(), manifest, commit);
  if (commit.IsInsert()) {
    edits_.at(shard.id())->set_head_commit_version(request.commit_version());
    edits_.at(shard.id())->set_head_order_version(request.head_order_version());
    edits_.at(shard.id())
        ->set_is_confirmed_insert(state_.GetTopology()->HasFeature(kUndecidedPartsFeature) &&
                                  !state_.MayLackUndecidedParts(shard.id()));
  }
  if (commit.is_attach) SetAttachHead(request, manifest);
  return proto::COMMIT_OUTCOME_COMMITTED;
}

bool RecordBuilder::HasAttachConflict(const proto::CommitRequest& request, const Manifest& manifest,
                                      const Commit& commit) const {
  if (index_ > request.attach().max_version()) return true;
  const auto is_conflicting = [&](const ManifestEntry& entry) {
    return entry.insert_versions.last > request.attach().checked_version() &&
           std::ranges::any_of(commit.added, [&](const ManifestEntry& added) {
             return added.visible_range.Overlaps(entry.visible_range) &&
                    added.part.time_range.Overlaps(entry.part.time_range);
           });
  };
  for (const RecordBuilder* builder : chain_) {
    const auto edit = builder->edits_.find(request.cursor().shard_id());
    if (edit == builder->edits_.end()) continue;
    for (const proto::ManifestEntry& pending : edit->second->added()) {
      if (is_conflicting(FromProto(pending))) return true;
    }
  }
  return std::ranges::any_of(std::views::values(manifest.GetEntries()), is_conflicting);
}

void RecordBuilder::SetAttachHead(const proto::CommitRequest& request, const Manifest& manifest) {
  const ShardId shard_id = request.cursor().shard_id();
  uint64_t commit_version = std::max(request.commit_version(), manifest.GetHeadCommitVersion());
  uint64_t order_version = std::max(request.head_order_version(), manifest.GetHeadOrderVersion());
  for (const RecordBuilder* builder : chain_) {
    const auto edit = builder->edits_.find(shard_id);
    if (edit == builder->edits_.end()) continue;
    commit_version = std::max(commit_version, edit->second->head_commit_version());
    order_version = std::max(order_version, edit->second->head_order_version());
  }
  proto::ShardEdit& edit = *edits_.at(shard_id);
  ToProto(MakeInitialHead(index_, shard_id), edit.mutable_head());
  edit.set_head_commit_version(commit_version);
  edit.set_head_order_version(order_version);
  edit.set_resets_feed(true);
}

size_t RecordBuilder::CountHolders(const proto::CommitRequest& request,
                                   const proto::Shard& shard) const {
  return std::ranges::count_if(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
    // NO_QUORUM must be final, because a merger then deletes its outputs. Otherwise a delayed copy
    // of the request could commit once a leaving holder is active again.
    if (!IsActive(replica) || replica.state_version() > request.topology_version()) return false;
    return std::ranges::any_of(request.holders(), [&](const proto::Holder& holder) {
      return holder.replica_id() == replica.replica_id() &&
             IsCurrent(replica.node_id(), holder.incarnation());
    });
  });
}

bool RecordBuilder::OverlapsPendingEdit(ShardId shard_id, const Commit& commit) const {
  return std::ranges::any_of(chain_, [&](const RecordBuilder* builder) {
    const auto edit = builder->edits_.find(shard_id);
    if (edit == builder->edits_.end()) return false;
    const auto is_edited = [&](const ManifestEntry& entry) {
      return builder->edited_part_ids_.contains(entry.part.id);
    };
    return edit->second->has_cutoff_us() || std::ranges::any_of(commit.added, is_edited) ||
           std::ranges::any_of(commit.inputs, is_edited);
  });
}

PartId RecordBuilder::FindHead(ShardId shard_id, const Manifest& manifest) const {
  for (const RecordBuilder* builder : std::views::reverse(chain_)) {
    const auto edit = builder->edits_.find(shard_id);
    if (edit != builder->edits_.end() && edit->second->has_head())
      return FromProto(edit->second->head());
  }
  return manifest.GetHead();
}

void RecordBuilder::AddEffects(ShardId shard_id, const Manifest& manifest, const Commit& commit) {
  proto::ShardEdit& edit = GetEdit(shard_id, manifest.GetVersion());
  if (commit.IsInsert()) ToProto(commit.added.front().part.id, edit.mutable_head());
  for (const ManifestEntry& added : commit.added) {
    edited_part_ids_.insert(added.part.id);
    // The part has expired since it was written. Its writer learns the cutoff from the reply.
    if (added.part.IsExpired(manifest.GetCutoff())) continue;
    ToProto(added, edit.add_added());
    entry_digest_change_ += HashPartId(added.part.id);
  }
  for (const ManifestEntry& input : commit.inputs) {
    ToProto(input.part.id, edit.add_removed());
    edited_part_ids_.insert(input.part.id);
    entry_digest_change_ -= HashPartId(input.part.id);
  }
}

}  // namespace waybill
