#include "simulation/cluster/manifest_checker.h"

#include <limits>
#include <ranges>

#include "part/part_merger.h"
#include "proto/log.pb.h"

namespace waybill {
namespace {

// Independent of HasWriteQuorum, which a mutation test changes.
constexpr size_t kRequiredCopyCount = 2;
// The active segment and its spares.
constexpr size_t kMaxIdleSegmentCount = 4;
constexpr LogIndex kUnregistered = std::numeric_limits<LogIndex>::max();

auto GetCopies(const DurableParts& parts, PartId id) {
  const auto [begin, end] = parts.equal_range(id);
  return std::ranges::subrange(begin, end);
}

bool HasCopy(const DurableParts& parts, const ManifestChecker::CommittedPart& part) {
  return std::ranges::any_of(GetCopies(parts, part.entry.part.id),
                             [&](const auto& copy) { return copy.second == part.bytes; });
}

std::vector<PartId> ListIds(const proto::ShardEdit& edit) {
  std::vector<PartId> ids;
  for (const proto::ManifestEntry& entry : edit.added()) ids.push_back(FromProto(entry.id()));
  return ids;
}

}  // namespace

bool ManifestChecker::ShardState::HasReplicaOn(const Server& server) const {
  return std::ranges::count(replicas, &server) != 0;
}

ManifestChecker::ManifestChecker(World& world, SimulatedCluster& cluster, EventModel& model,
                                 Verdict& verdict)
    : world_(world), cluster_(cluster), model_(model), verdict_(verdict) {
  cluster.GetLogStore().SetObserver([this](const LogAppend& append) { ApplyRecord(append); });
}

const ManifestChecker::ShardState& ManifestChecker::GetShardForHash(uint64_t hash) const {
  const auto shard = std::ranges::find_if(
      shards_, [&](const auto& candidate) { return candidate.second.hash_range.Contains(hash); });
  WAYBILL_CHECK(shard != shards_.end());
  return shard->second;
}

const ManifestChecker::CommittedPart* ManifestChecker::FindCommittedPart(PartId id) const {
  const auto part = parts_.find(id);
  return part == parts_.end() ? nullptr : &part->second;
}

bool ManifestChecker::IsLivePart(PartId id) const {
  return std::ranges::any_of(
      shards_, [&](const auto& shard) { return shard.second.live_parts.contains(id); });
}

bool ManifestChecker::HasReplicaOn(const Server& node) const {
  return std::ranges::any_of(shards_,
                             [&](const auto& shard) { return shard.second.HasReplicaOn(node); });
}

void ManifestChecker::CheckLivePartsAreDurable() {
  MarkHealedCopies();
  for (const auto& [shard_id, shard] : shards_) {
    const DurablePartsByReplica disks = ReadDisks(shard);
    for (const auto& [id, part] : shard.live_parts) {
      CheckPartIsDurable(*part, disks);
      if (!part->is_relisted || IsRecovering()) continue;
      const size_t copy_count = std::ranges::count_if(
          disks, [&](const auto& disk) { return HasCopy(disk.second, *part); });
      if (copy_count >= kRequiredCopyCount) parts_.at(id).is_relisted = false;
    }
  }
}

void ManifestChecker::CheckEventsAreDurable(const EventList& events, Duration start_time) {
  const bool overlaps_wipe = std::ranges::any_of(
      last_wipes_, [&](const auto& wipe) { return wipe.second.time >= start_time; });
  if ((last_wipes_.empty() && damaged_copies_.empty()) || overlaps_wipe) return;
  std::map<ShardId, DurablePartsByReplica> disks_by_shard;
  for (const ModelEvent* event : events) {
    const ShardState& shard = GetShardForHash(event->GetRow().GetHash());
    DurablePartsByReplica& disks = disks_by_shard[shard.id];
    if (disks.empty()) disks = ReadDisks(shard);
    const size_t copy_count = std::ranges::count_if(disks, [&](const auto& disk) {
      const auto is_damaged = [&](PartId id) { return HasUnhealedDamage(*disk.first, id); };
      return HasEvent(disk.second, *event) || disk.first->has_duplicate ||
             std::ranges::any_of(event->part_ids, is_damaged);
    });
    if (copy_count < kRequiredCopyCount) {
      verdict_.ReportSafetyViolation("durability", "{} was acknowledged with {} durable copies",
                                     event->Describe(), copy_count);
    }
  }
}

std::vector<Server*> ManifestChecker::ListReplicasWithout(const ModelEvent& event) const {
  std::vector<Server*> replicas = GetShardForHash(event.GetRow().GetHash()).replicas;
  std::erase_if(replicas, [&](const Server* replica) {
    return HasEvent(FindDurableParts(replica->process.GetDisk()), event);
  });
  return replicas;
}

bool ManifestChecker::CanWipeDisk(const Server& node) {
  for (auto& [name, wipe] : last_wipes_) {
    const Server& server = cluster_.GetNode(name);
    wipe.has_recovered |= server.IsRunning() && server.node->IsReady();
  }
  const auto is_other_emptied_replica = [&](const Server* replica) {
    const auto wipe = last_wipes_.find(replica->GetName());
    return replica != &node && wipe != last_wipes_.end() && !wipe->second.has_recovered;
  };
  for (const auto& [shard_id, shard] : shards_) {
    if (!shard.HasReplicaOn(node)) continue;
    if (std::ranges::any_of(shard.replicas, is_other_emptied_replica)) return false;
    const DurablePartsByReplica disks = ReadDisks(shard);
    for (const auto& [id, part] : shard.live_parts) {
      const auto has_other_copy = [&](const auto& disk) {
        return disk.first != &node && HasCopy(disk.second, *part);
      };
      if (std::ranges::none_of(disks, has_other_copy)) return false;
    }
  }
  return true;
}

void ManifestChecker::RecordDiskWipe(const Server& node) {
  last_wipes_[node.GetName()] = {world_.GetElapsedTime(), kUnregistered};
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
    if (!IsSegmentPath(copy.path) || (IsLivePart(id) && !is_stale)) stored_ids.insert(id);
  }
  std::erase_if(ids, [&](PartId id) {
    if (stored_ids.contains(id)) return false;
    const CommittedPart* const part = FindCommittedPart(id);
    if (part == nullptr || IsLivePart(id)) return true;
    return std::ranges::any_of(part->visible_events, [&](const ModelEvent* event) {
      return std::none_of(std::ranges::find(event->part_ids, id), event->part_ids.end(),
                          [&](PartId output_id) { return stored_ids.contains(output_id); });
    });
  });
  return ids;
}

bool ManifestChecker::HasDamagedLivePart(const Server& node) const {
  const DurableParts durable_parts = FindDurableParts(node.process.GetDisk());
  return std::ranges::any_of(damaged_copies_, [&](const auto& damaged_copy) {
    const auto& [name, id] = damaged_copy.first;
    if (name != node.GetName() || !IsLivePart(id)) return false;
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
    const DurablePartsByReplica disks = ReadDisks(shard);
    for (const auto& [id, part] : shard.live_parts) {
      const auto has_copy = [&](const auto& disk) { return HasCopy(disk.second, *part); };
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
    const auto lists_part = [&](const ShardState& shard) {
      return shard.HasReplicaOn(node) && shard.live_parts.contains(id);
    };
    if (std::ranges::any_of(shards_, lists_part, &decltype(shards_)::value_type::second)) continue;
    return fmt::format("keeps the {} part {}", parts_.contains(id) ? "retired" : "uncommitted", id);
  }
  if (!files.temporary_paths.empty()) return "keeps " + files.temporary_paths.front();
  if (files.segment_count > kMaxIdleSegmentCount) {
    return fmt::format("keeps {} segments", files.segment_count);
  }
  return std::nullopt;
}

void ManifestChecker::ApplyRecord(const LogAppend& append) {
  proto::LogRecord record;
  WAYBILL_CHECK(record.ParseFromString(append.record));
  log_index_ = append.index;
  if (append.should_delete_all_pages) StartEpoch();
  const std::string previous_address = std::exchange(appender_address_, record.appender_address());
  if (!previous_address.empty() && previous_address != appender_address_) {
    world_.IncrementCounter("recovery.coordinator_takeover");
  }
  for (const proto::Process& process : record.initial_topology().processes()) {
    ApplyProcess(process, append.index);
  }
  for (const proto::Process& process : record.processes()) ApplyProcess(process, append.index);
  for (const proto::Shard& shard : record.initial_topology().shards()) ApplyShard(shard);
  for (const proto::ShardEffect& effect : record.shards()) {
    spdlog::debug("log: {} appended version {:#x} of shard {}, adding [{}] and removing {} parts",
                  record.appender_address(), append.index, effect.shard_id(),
                  fmt::join(ListIds(effect.edit()), " "), effect.edit().removed_size());
    if (is_log_lost_) {
      verdict_.ReportSafetyViolation("log loss", "version {:#x} was committed on a regressed log",
                                     append.index);
    }
    if (verdict_.GetViolation()) return;
    ShardState& shard = shards_.at(effect.shard_id());
    record.freeze_reason().empty() ? ApplyEdit(shard, effect.edit())
                                   : RelistParts(shard, effect.edit());
  }
  for (const ReplicaId replica_id : record.restored_replica_ids()) FinishRestore(replica_id);
}

void ManifestChecker::StartEpoch() {
  is_log_lost_ = false;
  restoring_replica_ids_.clear();
  for (ModelEvent& event : model_.GetEvents()) event.visible_entry_count = 0;
}

void ManifestChecker::RelistParts(ShardState& shard, const proto::ShardEdit& edit) {
  shard.version = edit.version();
  for (const PartId id : ListIds(edit)) {
    const auto part = parts_.find(id);
    if (part == parts_.end()) {
      verdict_.ReportSafetyViolation("log loss", "a recovery lists the uncommitted part {}", id);
      return;
    }
    part->second.is_relisted = true;
    shard.live_parts.emplace(id, &part->second);
    for (ModelEvent* event : part->second.visible_events) {
      if (++event->visible_entry_count == 1) continue;
      verdict_.ReportSafetyViolation("exactly once", "a recovery lists {} twice",
                                     event->Describe());
    }
  }
}

void ManifestChecker::FinishRestore(ReplicaId replica_id) {
  restoring_replica_ids_.erase(replica_id);
  if (IsRecovering()) return;
  for (const ModelEvent& event : model_.GetEvents()) {
    if (event.acknowledgements.empty() || event.visible_entry_count == 1) continue;
    verdict_.ReportSafetyViolation("log loss", "a recovery has finished without {}",
                                   event.Describe());
  }
}

void ManifestChecker::ApplyShard(const proto::Shard& shard) {
  ShardState& state = shards_[shard.id()];
  state = {.id = shard.id(), .hash_range = FromProto(shard.hash_range())};
  restoring_replica_ids_.insert(shard.restoring_replica_ids().begin(),
                                shard.restoring_replica_ids().end());
  std::set<std::string> racks;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    Server& node = cluster_.GetNode(node_names_.at(replica.node_id()));
    spdlog::info("log: shard {} has a replica on {} (node {})", shard.id(), node.GetName(),
                 replica.node_id());
    state.replicas.push_back(&node);
    racks.insert(node.rack);
  }
  if (racks.size() != 3) {
    verdict_.ReportSafetyViolation("placement", "shard {} is on {} racks; expected 3", shard.id(),
                                   racks.size());
  }
}

void ManifestChecker::ApplyProcess(const proto::Process& process, LogIndex index) {
  spdlog::debug("log: {} has incarnation {:#x}", process.name(), process.incarnation());
  node_names_[process.id()] = process.name();
  const auto wipe = last_wipes_.find(process.name());
  if (wipe != last_wipes_.end() && process.incarnation() == index) {
    wipe->second.last_excused_version = std::min(wipe->second.last_excused_version, index);
  }
}

void ManifestChecker::ApplyEdit(ShardState& shard, const proto::ShardEdit& edit) {
  shard.version = edit.version();
  if (edit.has_head()) {
    const NodeId previous_id = std::exchange(shard.writer_id, FromProto(edit.head()).GetCreator());
    if (previous_id != 0 && previous_id != shard.writer_id) {
      world_.IncrementCounter("recovery.writer_takeover");
    }
  }
  EventList changed_events;
  const auto change_visibility = [&](const CommittedPart& part, int change) {
    for (ModelEvent* event : part.visible_events) {
      event->visible_entry_count += change;
      changed_events.push_back(event);
    }
  };
  for (const proto::PartId& id : edit.removed()) {
    const auto removed = shard.live_parts.extract(FromProto(id));
    if (removed.empty()) {
      verdict_.ReportSafetyViolation("manifest", "version {:#x} removes part {}, which is not live",
                                     edit.version(), FromProto(id));
      return;
    }
    change_visibility(*removed.mapped(), -1);
  }
  const DurablePartsByReplica disks = ReadDisks(shard);
  for (const proto::ManifestEntry& added : edit.added()) {
    const CommittedPart* const part = LoadPart(shard, FromProto(added), edit.version(), disks);
    if (part == nullptr) return;
    CheckPartIsDurable(*part, disks);
    shard.live_parts.emplace(part->entry.part.id, part);
    change_visibility(*part, 1);
    if (part->entry.part.hash_range != shard.hash_range) world_.IncrementCounter("merge.slice");
  }
  for (ModelEvent* event : changed_events) {
    if (event->visible_entry_count != 1) {
      verdict_.ReportSafetyViolation("exactly once", "version {:#x} has {} entries with {}",
                                     edit.version(), event->visible_entry_count, event->Describe());
    }
    if (!event->IsCommitted()) event->commit_version = edit.version();
  }
  if (edit.added().empty()) return;
  world_.IncrementCounter(edit.removed().empty() ? "commit.insert" : "commit.merge");
  if (edit.added(0).level() > 1) world_.IncrementCounter("merge.higher_level");
  if (edit.added_size() > 1) world_.IncrementCounter("merge.several_outputs");
}

const ManifestChecker::CommittedPart* ManifestChecker::LoadPart(
    const ShardState& shard, const ManifestEntry& entry, LogIndex version,
    const DurablePartsByReplica& disks) {
  const PartId id = entry.part.id;
  std::shared_ptr<const Part> part;
  for (const auto& [server, durable_parts] : disks) {
    for (const auto& [copy_id, bytes] : GetCopies(durable_parts, id)) {
      if (part != nullptr) break;
      const auto opened = Part::OpenFromMemory(std::string(bytes));
      if (opened.ok() && (*opened)->GetInfo() == entry.part) part = *opened;
    }
  }
  if (part == nullptr) {
    verdict_.ReportSafetyViolation("durability", "version {:#x} adds part {} with no durable copy",
                                   version, id);
    return nullptr;
  }

  CommittedPart committed{entry, version, std::string(part->GetMemoryBytes())};
  const VisiblePart visible_part{part, entry.visible_range};
  const auto add_row = [&](RowView row) {
    ModelEvent* const event = model_.FindEvent(row);
    if (event == nullptr || !shard.hash_range.Contains(row.GetHash()) ||
        !entry.part.time_range.Contains(row.GetTime())) {
      verdict_.ReportSafetyViolation("manifest", "part {} has {}, which is unsent or out of range",
                                     id, DescribeRow(row));
      return false;
    }
    event->part_ids.push_back(id);
    committed.visible_events.push_back(event);
    return true;
  };
  PartId failed_part;
  const Status status = ScanParts({&visible_part, 1}, {}, std::nullopt, add_row, failed_part);
  if (!status.ok()) verdict_.ReportSafetyViolation("manifest", "part {}: {}", id, status);
  const auto [position, is_new] = parts_.emplace(id, std::move(committed));
  if (!is_new) verdict_.ReportSafetyViolation("manifest", "part {} was committed twice", id);
  return &position->second;
}

void ManifestChecker::CheckPartIsDurable(const CommittedPart& part,
                                         const DurablePartsByReplica& disks) {
  std::vector<std::string_view> holders;
  size_t wiped_count = 0;
  for (const auto& [server, durable_parts] : disks) {
    const auto wipe = last_wipes_.find(server->GetName());
    if (HasCopy(durable_parts, part)) {
      holders.push_back(server->GetName());
    } else if (server->has_duplicate || HasUnhealedDamage(*server, part.entry.part.id) ||
               (wipe != last_wipes_.end() && part.version <= wipe->second.last_excused_version)) {
      ++wiped_count;
    }
  }
  const bool has_copy = !holders.empty() || part.entry.part.id == withheld_part_;
  if (!has_copy || (!part.is_relisted && holders.size() + wiped_count < kRequiredCopyCount)) {
    verdict_.ReportSafetyViolation("durability", "part {} of version {:#x} is durable only on [{}]",
                                   part.entry.part.id, part.version, fmt::join(holders, " "));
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
  return damage != damaged_copies_.end() && !damage->second.is_healed;
}

bool ManifestChecker::HasEvent(const DurableParts& parts, const ModelEvent& event) const {
  return std::ranges::any_of(event.part_ids,
                             [&](PartId id) { return HasCopy(parts, parts_.at(id)); });
}

ManifestChecker::DurablePartsByReplica ManifestChecker::ReadDisks(const ShardState& shard) {
  DurablePartsByReplica disks;
  for (const Server* replica : shard.replicas) {
    const SimulatedDisk& disk = replica->process.GetDisk();
    disks.emplace_back(replica, FindDurableParts(disk));
    // Repeated read errors move an intact copy to the quarantine, where fetches still find it.
    if (disk.GetIoErrorCount() > 0) disks.back().second.merge(FindPartsQuarantinedByIoError(disk));
  }
  return disks;
}

}  // namespace waybill
