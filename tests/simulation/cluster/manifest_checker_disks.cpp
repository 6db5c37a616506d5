#include "simulation/cluster/manifest_checker.h"

namespace waybill {
namespace {

// Independent of HasWriteQuorum, which a mutation test changes.
constexpr size_t kRequiredCopyCount = 2;
// The active segment and its spares.
constexpr size_t kMaxIdleSegmentCount = 4;
constexpr LogIndex kUnregistered = std::numeric_limits<LogIndex>::max();

}  // namespace

void ManifestChecker::CheckLivePartsAreDurable() {
  MarkHealedCopies();
  std::set<PartId> single_copy_ids;
  for (const auto& [shard_id, shard] : shards_) {
    const ReplicaDisks disks = ReadDisks(shard);
    for (const auto& [id, part] : shard.live_parts) {
      CheckPartIsDurable(*part, disks);
      if (!part->is_relisted) continue;
      const size_t copy_count = std::ranges::count_if(
          disks, [&](const ReplicaDisk& disk) { return HasCopy(disk.parts, *part); });
      if (copy_count < kRequiredCopyCount) single_copy_ids.insert(id);
    }
  }
  if (IsRecovering()) return;
  for (const auto& [shard_id, shard] : shards_) {
    for (const auto& [id, part] : shard.live_parts) {
      if (part->is_relisted) parts_.at(id).is_relisted = single_copy_ids.contains(id);
    }
  }
}

void ManifestChecker::CheckEventsAreDurable(const EventList& events, Duration start_time) {
  if (last_wipes_.empty() && damaged_copies_.empty()) return;
  std::map<ShardId, ReplicaDisks> disks_by_shard;
  for (const ModelEvent* event : events) {
    if (model_.MayBeRemoved(*event)) continue;
    const ShardModel& shard = GetShardForHash(event->GetRow().GetHash());
    ReplicaDisks& disks = disks_by_shard[shard.id];
    if (disks.empty()) disks = ReadDisks(shard);
    const size_t copy_count = std::ranges::count_if(disks, [&](const ReplicaDisk& disk) {
      const Server& node = *disk.replica.node;
      return HasEvent(disk.parts, *event) || node.has_duplicate ||
             HasUnhealedDamage(node, *event) || IsExcusedByWipe(node, *event, start_time);
    });
    if (copy_count < kRequiredCopyCount) {
      verdict_.ReportSafetyViolation("durability", "{} was acknowledged with {} durable copies",
                                     event->Describe(), copy_count);
    }
  }
}

std::vector<Server*> ManifestChecker::ListReplicasWithout(const ModelEvent& event) const {
  std::vector<Server*> nodes = GetShardForHash(event.GetRow().GetHash()).ListNodes();
  std::erase_if(nodes, [&](const Server* node) {
    return HasEvent(FindDurableParts(node->process.GetDisk()), event);
  });
  return nodes;
}

bool ManifestChecker::CanWipeDisk(const Server& node) {
  for (auto& [name, wipe] : last_wipes_) {
    const Server& server = cluster_.GetNode(name);
    wipe.has_recovered |= !wipe.is_unnoticed && server.IsRunning() && server.node->IsReady();
  }
  const auto is_other_emptied_replica = [&](const ReplicaDisk& disk) {
    const auto wipe = last_wipes_.find(disk.replica.node->GetName());
    return disk.replica.node != &node && wipe != last_wipes_.end() && !wipe->second.has_recovered;
  };
  for (const auto& [shard_id, shard] : shards_) {
    if (!shard.HasPromotedReplicaOn(node)) continue;
    const ReplicaDisks disks = ReadDisks(shard);
    if (std::ranges::any_of(disks, is_other_emptied_replica)) return false;
    for (const auto& [id, part] : shard.live_parts) {
      const auto has_other_copy = [&](const ReplicaDisk& disk) {
        return disk.replica.node != &node && !disk.replica.node->is_held_down &&
               HasCopy(disk.parts, *part);
      };
      if (std::ranges::none_of(disks, has_other_copy)) return false;
    }
  }
  return true;
}

void ManifestChecker::RecordDiskWipe(const Server& node, const SimulatedDisk& lost_disk) {
  last_wipes_[node.GetName()] = {.time = world_.GetElapsedTime(),
                                 .last_excused_version = kUnregistered,
                                 .is_unnoticed = node.IsRunning(),
                                 .log_index = log_index_};
  for (const auto& [id, bytes] : FindDurableParts(lost_disk))
    wiped_copies_.emplace(node.GetName(), id);
}

void ManifestChecker::RecordDamage(const Server& node, const std::vector<PartId>& ids) {
  for (const PartId id : ids) damaged_copies_[{node.GetName(), id}].is_healed = false;
  for (const auto& [id, copy] : FindReadableCopies(node.process.GetDisk())) {
    if (!IsSegmentPath(copy.path) || std::ranges::count(ids, id) == 0) continue;
    damaged_copies_.at({node.GetName(), id}).stale_segment_paths.insert(copy.path);
  }
}

std::set<PartId> ManifestChecker::FilterHealthyParts(const Server& node,
                                                     std::set<PartId> ids) const {
  if (ids.empty()) return ids;
  std::set<PartId> stored_ids;
  for (const auto& [id, copy] : FindReadableCopies(node.process.GetDisk())) {
    const CommittedPart* const part = FindCommittedPart(id);
    if (part == nullptr || copy.bytes != part->bytes) continue;
    const auto damage = damaged_copies_.find({node.GetName(), id});
    const bool is_stale =
        damage != damaged_copies_.end() && damage->second.stale_segment_paths.contains(copy.path);
    // The segment record of a retired part may be a released one, too.
    if (!IsSegmentPath(copy.path) || (IsLivePartOn(node, id) && !is_stale)) stored_ids.insert(id);
  }
  std::erase_if(ids, [&](PartId id) {
    if (stored_ids.contains(id)) return false;
    const CommittedPart* const part = FindCommittedPart(id);
    if (part == nullptr) return true;
    return std::ranges::any_of(part->events, [&](const ModelEvent* event) {
      const ShardModel& shard = GetShardForHash(event->GetRow().GetHash());
      if (!shard.HasReplicaOn(node)) return false;
      if (shard.live_parts.contains(id)) return true;
      return shard.IsEventVisible(*event) &&
             std::none_of(std::ranges::find(event->part_ids, id), event->part_ids.end(),
                          [&](PartId output_id) { return stored_ids.contains(output_id); });
    });
  });
  return ids;
}

bool ManifestChecker::HasDamagedLivePart(const Server& node) const {
  const DurableParts durable_parts = FindDurableParts(node.process.GetDisk());
  return std::ranges::any_of(damaged_copies_, [&](const auto& damaged_copy) {
    const auto& [name, id] = damaged_copy.first;
    if (name != node.GetName() || !IsLivePartOn(node, id)) return false;
    const auto is_damaged = [&](const auto& copy) {
      return copy.second != parts_.at(copy.first).bytes;
    };
    return !durable_parts.contains(id) ||
           node.process.GetDisk().HasUnreadableByte(GetPartFilePath(id)) ||
           std::ranges::any_of(GetCopies(durable_parts, id), is_damaged);
  });
}

std::vector<PartId> ManifestChecker::ListFullyReplicatedParts(const Server& node) const {
  std::vector<PartId> ids;
  for (const auto& [shard_id, shard] : shards_) {
    if (!shard.HasReplicaOn(node)) continue;
    const ReplicaDisks disks = ReadDisks(shard);
    for (const auto& [id, part] : shard.live_parts) {
      const auto has_copy = [&](const ReplicaDisk& disk) { return HasCopy(disk.parts, *part); };
      if (std::ranges::all_of(disks, has_copy)) ids.push_back(id);
    }
  }
  return ids;
}

std::optional<std::string> ManifestChecker::FindMissingPart(const Server& node,
                                                            LogIndex max_version) const {
  const DurableParts durable_parts = FindDurableParts(node.process.GetDisk());
  for (const auto& [shard_id, shard] : shards_) {
    if (!shard.HasReplicaOn(node)) continue;
    for (const auto& [id, part] : shard.live_parts) {
      if (part->version > max_version) continue;
      if (!HasCopy(durable_parts, *part)) return fmt::format("lacks the live part {}", id);
      const bool is_unreadable = node.process.GetDisk().HasUnreadableByte(GetPartFilePath(id));
      for (const auto& [copy_id, bytes] : GetCopies(durable_parts, id)) {
        if (is_unreadable || bytes != part->bytes)
          return fmt::format("keeps a damaged copy of the live part {}", id);
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> ManifestChecker::FindGarbage(const Server& node) const {
  const StoredFiles files = ListStoredFiles(node.process.GetDisk());
  for (const PartId id : files.part_ids) {
    if (IsLivePartOn(node, id)) continue;
    const std::string_view retired_kind = parts_.contains(id) ? "retired" : "uncommitted";
    return fmt::format("keeps the {} part {}", IsLivePart(id) ? "released" : retired_kind, id);
  }
  std::set<ReplicaId> journal_ids = files.journal_replica_ids;
  for (const auto& [shard_id, shard] : shards_) {
    if (const ReplicaModel* const replica = shard.FindReplica(node)) journal_ids.erase(replica->id);
  }
  if (!journal_ids.empty()) {
    return fmt::format("keeps the journal of replica {}", *journal_ids.begin());
  }
  for (const std::string& path : files.temporary_paths) {
    // Only the current release knows that file, and removes it.
    if (node.runs_previous_release && path.starts_with(GetDataPath("PENDING_PARTS"))) continue;
    return "keeps " + path;
  }
  if (files.segment_count > kMaxIdleSegmentCount) {
    return fmt::format("keeps {} segments", files.segment_count);
  }
  return std::nullopt;
}

ManifestChecker::ReplicaDisks ManifestChecker::ReadDisks(const ShardModel& shard) {
  ReplicaDisks disks;
  for (const ReplicaModel& replica : shard.replicas) {
    if (replica.IsSeeding()) continue;
    const SimulatedDisk& disk = replica.node->process.GetDisk();
    disks.push_back({replica, FindDurableParts(disk)});
    // Repeated read errors move an intact copy to the quarantine, where fetches still find it.
    if (disk.GetIoErrorCount() > 0) {
      disks.back().parts.merge(FindPartsQuarantinedByIoError(disk));
    }
  }
  return disks;
}

bool ManifestChecker::HasCopy(const DurableParts& parts, const CommittedPart& part) {
  return std::ranges::any_of(GetCopies(parts, part.entry.part.id),
                             [&](const auto& copy) { return copy.second == part.bytes; });
}

bool ManifestChecker::HasEvent(const DurableParts& parts, const ModelEvent& event) const {
  return std::ranges::any_of(event.part_ids,
                             [&](PartId id) { return HasCopy(parts, parts_.at(id)); });
}

void ManifestChecker::CheckPartIsDurable(const CommittedPart& part, const ReplicaDisks& disks) {
  std::vector<std::string_view> holders;
  size_t excused_count = 0;
  for (const auto& [replica, durable_parts] : disks) {
    if (HasCopy(durable_parts, part)) {
      holders.push_back(replica.node->GetName());
    } else if (IsExcusedByWipe(replica, part) ||
               HasUnhealedDamage(*replica.node, part.entry.part.id)) {
      ++excused_count;
    }
  }
  const bool has_copy = !holders.empty() || part.entry.part.id == withheld_part_;
  if (!has_copy || (!part.is_relisted && holders.size() + excused_count < kRequiredCopyCount)) {
    verdict_.ReportSafetyViolation("durability", "part {} of version {:#x} is durable only on [{}]",
                                   part.entry.part.id, part.version, fmt::join(holders, " "));
  }
}

void ManifestChecker::CheckReplicaIsComplete(std::string_view check, const ShardModel& shard,
                                             const ReplicaDisk& disk, LogIndex version) {
  if (IsLossUnregistered(disk.replica, log_index_)) return;
  const Server& node = *disk.replica.node;
  for (const auto& [id, part] : shard.live_parts) {
    if (HasCopy(disk.parts, *part) || HasUnhealedDamage(node, id)) continue;
    // A later merge output may be missing, as long as its inputs are there.
    const auto is_missing = [&](const ModelEvent* event) {
      return shard.IsEventVisible(*event) && event->commit_version <= version &&
             !HasEvent(disk.parts, *event) && !HasUnhealedDamage(node, *event);
    };
    if (part->version > version && std::ranges::none_of(part->events, is_missing)) continue;
    return verdict_.ReportSafetyViolation(
        check, "at version {:#x}, {} must hold shard {} up to {:#x}, but lacks part {} of {:#x}",
        log_index_, node.GetName(), shard.id, version, id, part->version);
  }
}

void ManifestChecker::MarkHealedCopies() {
  std::map<std::string, std::set<PartId>> ids_by_node_name;
  for (const auto& [key, copy] : damaged_copies_) {
    if (!copy.is_healed) ids_by_node_name[key.first].insert(key.second);
  }
  for (const auto& [name, ids] : ids_by_node_name) {
    for (const PartId id : FilterHealthyParts(cluster_.GetNode(name), ids)) {
      damaged_copies_.at({name, id}).is_healed = true;
    }
  }
}

bool ManifestChecker::HasUnhealedDamage(const Server& node, PartId id) const {
  const auto damage = damaged_copies_.find({node.GetName(), id});
  if (damage == damaged_copies_.end()) return false;
  if (!damage->second.is_healed) return true;
  // The damaged file may outlast its released replica, or return with a rollback of the disk.
  const std::string_view bytes = node.process.GetDisk().GetCachedContents(GetPartFilePath(id));
  return !bytes.empty() && bytes != parts_.at(id).bytes;
}

bool ManifestChecker::HasUnhealedDamage(const Server& node, const ModelEvent& event) const {
  return std::ranges::any_of(event.part_ids,
                             [&](PartId id) { return HasUnhealedDamage(node, id); });
}

bool ManifestChecker::IsLossUnregistered(const ReplicaModel& replica, LogIndex version) const {
  if (replica.node->has_duplicate) return true;
  const auto wipe = last_wipes_.find(replica.node->GetName());
  return wipe != last_wipes_.end() &&
         std::max(version, replica.promotion_version) <= wipe->second.last_excused_version;
}

bool ManifestChecker::IsExcusedByWipe(const ReplicaModel& replica,
                                      const CommittedPart& part) const {
  if (replica.node->has_duplicate) return true;
  if (!IsLossUnregistered(replica, part.version)) return false;
  // A later commit may count an earlier vote, but none for a write into replaced files.
  const std::string& name = replica.node->GetName();
  return part.version <= last_wipes_.at(name).log_index ||
         wiped_copies_.contains({name, part.entry.part.id});
}

bool ManifestChecker::IsExcusedByWipe(const Server& node, const ModelEvent& event,
                                      Duration start_time) const {
  const auto wipe = last_wipes_.find(node.GetName());
  return wipe != last_wipes_.end() &&
         (wipe->second.is_unnoticed || wipe->second.time >= start_time) &&
         std::ranges::any_of(event.part_ids, [&](PartId id) {
           return wiped_copies_.contains({node.GetName(), id});
         });
}

}  // namespace waybill
