#include "simulation/cluster/manifest_checker.h"

namespace waybill {
namespace {

constexpr size_t kRequiredRackCount = 3;

std::string DescribeShard(const ShardModel& shard) {
  std::string text = fmt::format("shard {} ({:016x} to {:016x}) on", shard.id,
                                 shard.hash_range.first, shard.hash_range.last);
  for (const ReplicaModel& replica : shard.replicas) {
    text += fmt::format(" {} ({}, replica {}, {})", replica.node->GetName(), replica.node->rack,
                        replica.id, proto::ReplicaState_Name(replica.state));
  }
  return text;
}

// Either replica is null if the node has none. The result is empty if the change is forbidden.
std::optional<StepKind> ClassifyChange(const ReplicaModel* previous, const ReplicaModel* current) {
  if (previous == nullptr) {
    return current->IsSeeding() ? std::optional(StepKind::kAdd) : std::nullopt;
  }
  if (current == nullptr) {
    if (previous->IsActive()) return std::nullopt;
    return previous->IsSeeding() ? StepKind::kDiscard : StepKind::kRelease;
  }
  if (current->id != previous->id || current->IsSeeding()) return std::nullopt;
  if (current->IsActive()) {
    return previous->IsSeeding() ? StepKind::kPromote : StepKind::kUnmarkLeaving;
  }
  return previous->IsActive() ? std::optional(StepKind::kMarkLeaving) : std::nullopt;
}

std::set<std::string> ListActiveNames(const ShardModel& shard) {
  std::set<std::string> names;
  for (const Server* node : shard.ListActiveNodes()) names.insert(node->GetName());
  return names;
}

}  // namespace

void ManifestChecker::ApplyInitialTopology(const proto::Topology& topology) {
  observers_.on_membership_change();
  ShardModelMap shards;
  for (const proto::Shard& message : topology.shards()) {
    shards[message.id()] = MakeShard(message);
    restoring_replica_ids_.insert(message.restoring_replica_ids().begin(),
                                  message.restoring_replica_ids().end());
  }
  shards_ = std::move(shards);
  CheckPlacement();
}

std::vector<Step> ManifestChecker::ApplyShardChanges(const proto::LogRecord& record) {
  std::vector<Step> steps;
  if (record.topology().shards().empty()) return steps;
  observers_.on_membership_change();
  MarkHealedCopies();
  ShardModelMap shards;
  HashRange replaced_range = HashRange::MakeEmpty();
  size_t successor_count = 0;
  for (const proto::Shard& message : record.topology().shards()) {
    ShardModel& shard = shards[message.id()] = MakeShard(message);
    const auto previous = shards_.find(shard.id);
    if (previous != shards_.end()) {
      ChangeReplicas(previous->second, shard, steps);
    } else {
      InheritParts(shard);
      replaced_range.Include(shard.hash_range);
      ++successor_count;
    }
  }
  if (successor_count != 0) {
    steps.push_back({successor_count == 1 ? StepKind::kMerge : StepKind::kSplit, replaced_range});
    std::erase_if(shards_, [&](const auto& shard) {
      return shard.second.hash_range.Overlaps(replaced_range);
    });
  }
  for (auto& [id, shard] : shards) shards_[id] = std::move(shard);
  CheckPlacement();
  return steps;
}

ShardModel ManifestChecker::MakeShard(const proto::Shard& message) {
  ShardModel shard{
      .id = message.id(), .hash_range = FromProto(message.hash_range()), .version = log_index_};
  for (const proto::ReplicaAssignment& assignment : message.replicas()) {
    ReplicaModel replica{nodes_.at(assignment.node_id()), assignment.replica_id(),
                         assignment.state(), log_index_};
    bool is_new = true;
    for (const auto& [id, previous] : shards_) {
      if (!previous.hash_range.Overlaps(shard.hash_range)) continue;
      const ReplicaModel* const ancestor = previous.FindReplica(*replica.node);
      const bool was_promoted = ancestor != nullptr && !ancestor->IsSeeding();
      replica.promotion_version = std::max(replica.promotion_version,
                                           was_promoted ? ancestor->promotion_version : log_index_);
      if (id != shard.id || ancestor == nullptr || ancestor->id != replica.id) continue;
      is_new = false;
      if (ancestor->state == replica.state) replica.state_version = ancestor->state_version;
    }
    if ((!used_replica_ids_.insert(replica.id).second && is_new) ||
        shard.HasReplicaOn(*replica.node) || replica.node->is_forgotten) {
      verdict_.ReportSafetyViolation(
          "membership", "replica {} reuses an id, or {} is forgotten or twice in shard {}",
          replica.id, replica.node->GetName(), shard.id);
    }
    shard.replicas.push_back(replica);
  }
  spdlog::info("log: version {:#x} has {}", log_index_, DescribeShard(shard));
  return shard;
}

void ManifestChecker::ChangeReplicas(const ShardModel& previous, ShardModel& shard,
                                     std::vector<Step>& steps) {
  shard.version = previous.version;
  shard.writer = previous.writer;
  shard.cutoff_us = previous.cutoff_us;
  shard.live_parts = previous.live_parts;
  for (Server* node : cluster_.GetNodes()) {
    const ReplicaModel* const before = previous.FindReplica(*node);
    const ReplicaModel* const after = shard.FindReplica(*node);
    if (before == nullptr && after == nullptr) continue;
    if (before != nullptr && after != nullptr && after->state_version != log_index_) continue;
    const std::optional<StepKind> kind = ClassifyChange(before, after);
    if (!kind || shard.hash_range != previous.hash_range) {
      return verdict_.ReportSafetyViolation("membership", "{} became {}", DescribeShard(previous),
                                            DescribeShard(shard));
    }
    steps.push_back({*kind, shard.hash_range, node});
    for (const ReplicaDisk& disk : ReadDisks(shard)) {
      if (kind == StepKind::kRelease && disk.replica.IsActive()) {
        CheckReplicaIsComplete("release", shard, disk, before->state_version);
      }
      // With faults, a seeded replica may lack the parts that no reachable replica has.
      if (kind == StepKind::kPromote && disk.replica.node == node && !scenario_.HasFaults()) {
        CheckReplicaIsComplete("promotion", shard, disk, before->state_version);
      }
    }
  }
}

void ManifestChecker::InheritParts(ShardModel& successor) {
  successor.cutoff_us = GetShardForHash(successor.hash_range.first).cutoff_us;
  if (successor.cutoff_us != kNoCutoff) world_.IncrementCounter("retention.inherited_cutoff");
  for (const auto& [predecessor_id, predecessor] : shards_) {
    if (!predecessor.hash_range.Overlaps(successor.hash_range)) continue;
    const std::set<std::string> names = ListActiveNames(successor);
    if (names != ListActiveNames(predecessor) || names.size() != predecessor.replicas.size() ||
        names.size() != successor.replicas.size()) {
      verdict_.ReportSafetyViolation("membership", "{} was replaced by {}",
                                     DescribeShard(predecessor), DescribeShard(successor));
    }
    if (successor.writer == nullptr) successor.writer = predecessor.writer;
    if (successor.cutoff_us != predecessor.cutoff_us) {
      verdict_.ReportSafetyViolation("retention", "shard {} replaces shards with different cutoffs",
                                     successor.id);
    }
    for (const auto& [id, part] : predecessor.live_parts) {
      const HashRange visible_range = part->entry.part.hash_range.Intersect(successor.hash_range);
      if (visible_range.IsEmpty()) continue;
      if (!predecessor.hash_range.Contains(visible_range)) {
        verdict_.ReportSafetyViolation("exactly once",
                                       "shard {} widens the visible range of part {} of shard {}",
                                       successor.id, id, predecessor_id);
      }
      successor.live_parts.emplace(id, part);
    }
  }
}

void ManifestChecker::CheckPlacement() {
  membership_version_ = log_index_;
  std::set<HashRange> ranges;
  for (const auto& [id, shard] : shards_) {
    ranges.insert(shard.hash_range);
    if (shard.CountActiveRacks() >= kRequiredRackCount) continue;
    verdict_.ReportSafetyViolation("placement", "{} has active replicas on fewer than {} racks",
                                   DescribeShard(shard), kRequiredRackCount);
  }
  uint64_t next_hash = 0;
  bool is_contiguous = ranges.size() == shards_.size();
  for (const HashRange range : ranges) {
    is_contiguous &= !range.IsEmpty() && range.first == std::exchange(next_hash, range.last + 1);
  }
  if (!is_contiguous || next_hash != 0) {
    verdict_.ReportSafetyViolation(
        "placement", "the shards of version {:#x} do not cover every hash once", log_index_);
  }
}

}  // namespace waybill
