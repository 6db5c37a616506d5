#include "simulation/cluster/manifest_checker.h"

#include "part/part_merger.h"
#include "part/row_order.h"

namespace waybill {
namespace {

std::vector<PartId> ListIds(const proto::ShardEdit& edit) {
  std::vector<PartId> ids;
  for (const proto::ManifestEntry& entry : edit.added()) ids.push_back(FromProto(entry.id()));
  return ids;
}

}  // namespace

ManifestChecker::ManifestChecker(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                                 EventModel& model, Verdict& verdict)
    : world_(world), scenario_(scenario), cluster_(cluster), model_(model), verdict_(verdict) {
  cluster.GetLogStore().SetObserver([this](const LogAppend& append) { ApplyRecord(append); });
}

const ShardModel& ManifestChecker::GetShardForHash(uint64_t hash) const {
  const auto shard = std::ranges::find_if(
      shards_, [&](const auto& candidate) { return candidate.second.hash_range.Contains(hash); });
  WAYBILL_CHECK(shard != shards_.end());
  return shard->second;
}

Server* ManifestChecker::FindNode(NodeId id) const {
  const auto node = nodes_.find(id);
  return node == nodes_.end() ? nullptr : node->second;
}

const CommittedPart* ManifestChecker::FindCommittedPart(PartId id) const {
  const auto part = parts_.find(id);
  return part == parts_.end() ? nullptr : &part->second;
}

bool ManifestChecker::IsLivePart(PartId id) const {
  return std::ranges::any_of(
      shards_, [&](const auto& shard) { return shard.second.live_parts.contains(id); });
}

bool ManifestChecker::IsLivePartOn(const Server& node, PartId id) const {
  return std::ranges::any_of(shards_, [&](const auto& shard) {
    return shard.second.HasPromotedReplicaOn(node) && shard.second.live_parts.contains(id);
  });
}

bool ManifestChecker::HasReplicaOn(const Server& node) const {
  return std::ranges::any_of(shards_,
                             [&](const auto& shard) { return shard.second.HasReplicaOn(node); });
}

Server* ManifestChecker::FindAppender() const {
  const std::vector<Server*>& coordinators = cluster_.GetCoordinators();
  const auto appender = std::ranges::find(coordinators, appender_address_, &Server::GetAddress);
  return appender == coordinators.end() ? nullptr : *appender;
}

void ManifestChecker::ApplyRecord(const LogAppend& append) {
  if (verdict_.GetViolation()) return;
  proto::LogRecord record;
  WAYBILL_CHECK(record.ParseFromString(append.record));
  log_index_ = append.index;
  if (append.should_delete_all_pages) StartEpoch();
  has_order_stamps_ |= kOrderStampFeature.IsEnabledIn(
      std::max(record.initial_topology().cluster_version(), record.topology().cluster_version()));
  const std::string previous_address = std::exchange(appender_address_, record.appender_address());
  if (!previous_address.empty() && previous_address != appender_address_) {
    world_.IncrementCounter("recovery.coordinator_takeover");
  }
  for (const proto::Process& process : record.initial_topology().processes()) ApplyProcess(process);
  for (const proto::Process& process : record.processes()) ApplyProcess(process);
  ApplyRetention(record);
  if (is_log_lost_) {
    const auto is_expiry = std::bind_front(&ManifestChecker::IsExpiryEdit, this);
    if (std::ranges::all_of(record.shards(), is_expiry)) return;
    return verdict_.ReportSafetyViolation(
        "log loss", "version {:#x} was committed on a regressed log", log_index_);
  }
  if (record.has_initial_topology()) ApplyInitialTopology(record.initial_topology());
  for (const proto::ShardEffect& effect : record.shards()) {
    spdlog::debug("log: {} appended version {:#x} of shard {}, adding [{}] and removing {} parts",
                  record.appender_address(), log_index_, effect.shard_id(),
                  fmt::join(ListIds(effect.edit()), " "), effect.edit().removed_size());
    const auto shard = shards_.find(effect.shard_id());
    if (shard == shards_.end()) {
      verdict_.ReportSafetyViolation("manifest", "version {:#x} edits shard {}, which is replaced",
                                     log_index_, effect.shard_id());
    }
    if (verdict_.GetViolation()) return;
    if (effect.edit().has_cutoff_us()) ApplyExpiry(shard->second, effect.edit().cutoff_us());
    record.freeze_reason().empty() ? ApplyEdit(shard->second, effect.edit())
                                   : RelistParts(shard->second, effect.edit());
  }
  const std::vector<Step> steps = ApplyShardChanges(record);
  for (const ReplicaId replica_id : record.restored_replica_ids()) FinishRestore(replica_id);
  if (!verdict_.GetViolation()) observers_.on_record(record, steps);
}

void ManifestChecker::StartEpoch() {
  is_log_lost_ = false;
  restoring_replica_ids_.clear();
  used_replica_ids_.clear();
  for (ModelEvent& event : model_.GetEvents()) {
    event.visible_entry_count = 0;
    event.earlier_epoch_versions = event.order_versions;
  }
}

void ManifestChecker::RelistParts(ShardModel& shard, const proto::ShardEdit& edit) {
  shard.version = edit.version();
  for (const proto::ManifestEntry& added : edit.added()) {
    const ManifestEntry entry = FromProto(added);
    const PartId id = entry.part.id;
    const auto part = parts_.find(id);
    if (part == parts_.end() || entry.part.time_range.last < shard.cutoff_us) {
      return verdict_.ReportSafetyViolation(
          "log loss", "a recovery lists the uncommitted or expired part {}", id);
    }
    if (entry.visible_range != entry.part.hash_range.Intersect(shard.hash_range)) {
      return verdict_.ReportSafetyViolation(
          "manifest", "a recovery lists part {} in shard {} with a wrong visible_range", id,
          shard.id);
    }
    part->second.is_relisted = true;
    shard.live_parts.emplace(id, &part->second);
    for (ModelEvent* event : part->second.events) {
      if (!shard.IsEventCounted(*event) || ++event->visible_entry_count == 1) continue;
      verdict_.ReportSafetyViolation("exactly once", "a recovery lists {} twice",
                                     event->Describe());
    }
  }
}

void ManifestChecker::FinishRestore(ReplicaId replica_id) {
  restoring_replica_ids_.erase(replica_id);
  if (IsRecovering()) return;
  for (const ModelEvent& event : model_.GetEvents()) {
    if (event.acknowledgements.empty() || event.visible_entry_count == 1 ||
        model_.MayBeRemoved(event))
      continue;
    verdict_.ReportSafetyViolation("log loss", "a recovery has finished without {}",
                                   event.Describe());
  }
}

void ManifestChecker::ApplyProcess(const proto::Process& process) {
  spdlog::debug("log: {} has id {} and incarnation {:#x}", process.name(), process.id(),
                process.incarnation());
  if (process.role() == proto::ROLE_COORDINATOR) return;
  Server& node = cluster_.GetNode(process.name());
  nodes_[process.id()] = &node;
  if (process.role() == proto::ROLE_REMOVED) {
    node.is_forgotten = true;
  } else if (node.is_forgotten) {
    verdict_.ReportSafetyViolation("fence", "{} has registered after it was forgotten",
                                   node.GetName());
  }
  if (node.is_forgotten && HasReplicaOn(node)) {
    verdict_.ReportSafetyViolation("membership", "{} was forgotten with a replica", node.GetName());
  }
  const auto wipe = last_wipes_.find(process.name());
  if (wipe != last_wipes_.end() && process.incarnation() == log_index_) {
    wipe->second.last_excused_version = std::min(wipe->second.last_excused_version, log_index_);
    if (std::exchange(wipe->second.is_unnoticed, false))
      wipe->second.time = world_.GetElapsedTime();
  }
}

void ManifestChecker::ApplyEdit(ShardModel& shard, const proto::ShardEdit& edit) {
  shard.version = edit.version();
  if (!edit.losses().empty()) ApplyAcceptedLoss(shard, edit);
  if (edit.has_head()) {
    const Server* const previous_writer =
        std::exchange(shard.writer, FindNode(FromProto(edit.head()).GetCreator()));
    if (previous_writer != nullptr && previous_writer != shard.writer) {
      world_.IncrementCounter("recovery.writer_takeover");
    }
  }
  EventList changed_events;
  const auto change_visibility = [&](const CommittedPart& part, int change) {
    for (ModelEvent* event : part.events) {
      if (change < 0 && event->IsErased()) world_.IncrementCounter("erasure.merged_event");
      // An erasure has its effect also if it has expired.
      if (change > 0 && IsErasureRow(event->GetRow()) && !event->IsCommitted()) {
        event->commit_version = log_index_;
      }
      if (!shard.IsEventCounted(*event)) continue;
      event->visible_entry_count += change;
      changed_events.push_back(event);
    }
  };
  for (const proto::PartId& id : edit.removed()) {
    if (!edit.losses().empty() && FromProto(id) == withheld_part_) continue;
    const auto removed = shard.live_parts.extract(FromProto(id));
    if (removed.empty()) {
      return verdict_.ReportSafetyViolation("manifest",
                                            "version {:#x} removes part {}, which is not live",
                                            log_index_, FromProto(id));
    }
    change_visibility(*removed.mapped(), -1);
    if (removed.mapped()->entry.part.time_range.first < shard.cutoff_us) {
      world_.IncrementCounter("retention.partly_expired_input");
    }
    if (!shard.hash_range.Contains(removed.mapped()->entry.part.hash_range)) {
      world_.IncrementCounter("merge.shared_input");
    }
  }
  const ReplicaDisks disks = ReadDisks(shard);
  ReplicaDisks active_disks;
  for (const ReplicaDisk& disk : disks) {
    if (disk.replica.IsActive()) active_disks.push_back(disk);
  }
  for (const proto::ManifestEntry& added : edit.added()) {
    const CommittedPart* const part = LoadPart(shard, FromProto(added), disks);
    if (part == nullptr) return;
    if (part->entry.part.time_range.last < shard.cutoff_us) {
      verdict_.ReportSafetyViolation("retention", "version {:#x} adds the expired part {}",
                                     log_index_, part->entry.part.id);
    }
    CheckPartIsDurable(*part, active_disks);
    shard.live_parts.emplace(part->entry.part.id, part);
    change_visibility(*part, 1);
    if (part->entry.part.hash_range != shard.hash_range) world_.IncrementCounter("merge.slice");
  }
  for (ModelEvent* event : changed_events) {
    if (!event->IsCommitted()) event->commit_version = log_index_;
  }
  for (const ModelEvent* event : changed_events) {
    // Only a merge that follows its erasure may drop an event, and none is ever stored twice.
    const int min_count = event->IsErasedAt(log_index_ - 1) ? 0 : 1;
    if (event->visible_entry_count < min_count || event->visible_entry_count > 1) {
      verdict_.ReportSafetyViolation("exactly once", "version {:#x} has {} entries with {}",
                                     log_index_, event->visible_entry_count, event->Describe());
    }
  }
  if (edit.has_head() && shard.writer != nullptr &&
      (edit.added().empty() || edit.added(0).time_range().first() < shard.cutoff_us)) {
    world_.IncrementCounter("retention.commit_after_expiry");
  }
  for (const proto::PartId& id : edit.resolved_parts()) {
    if (FromProto(id) == withheld_part_) is_salvaging_ = false;
  }
  if (edit.added().empty()) return;
  world_.IncrementCounter(edit.removed().empty() ? "commit.insert" : "commit.merge");
  if (edit.added(0).level() > 1) world_.IncrementCounter("merge.higher_level");
  if (edit.added_size() > 1) world_.IncrementCounter("merge.several_outputs");
}

void ManifestChecker::ApplyAcceptedLoss(ShardModel& shard, const proto::ShardEdit& edit) {
  may_invalidate_feed_ = true;
  is_salvaging_ = has_order_stamps_;  // Cluster version 3 has no pending parts.
  const auto removed = shard.live_parts.extract(withheld_part_);
  const auto is_withheld = [this](const proto::PartId& id) {
    return FromProto(id) == withheld_part_;
  };
  if (removed.empty() || std::ranges::none_of(edit.removed(), is_withheld)) {
    return verdict_.ReportSafetyViolation("accepted loss",
                                          "version {:#x} is not the removal of the lost part {}",
                                          log_index_, withheld_part_);
  }
  // From now on they are like events that were sent and never saved.
  const auto forget_event = [](ModelEvent& event) {
    event.acknowledgements.clear();
    event.commit_version = 0;
    event.visible_entry_count = 0;
  };
  for (ModelEvent* event : removed.mapped()->events) {
    if (shard.IsEventCounted(*event)) forget_event(*event);
  }
  // So are the events that a lost erasure has kept out, or whose bytes it has removed.
  for (ModelEvent& event : model_.GetEvents()) {
    if (event.visible_entry_count == 0 && shard.IsEventCounted(event) && !event.IsErased() &&
        std::ranges::any_of(event.erasures, &ModelEvent::is_withheld)) {
      event.was_dropped_by_lost_erasure = !event.part_ids.empty();
      forget_event(event);
    }
  }
}

bool ManifestChecker::HasAttempt(const ModelEvent& event, uint64_t order_version,
                                 PartId excluded_id) {
  const auto is_match = [&](const auto& attempt) {
    return attempt.first == order_version && attempt.second != excluded_id;
  };
  if (std::ranges::any_of(event.attempts, is_match)) return true;
  LoadAttempts();
  return std::ranges::any_of(event.attempts, is_match);
}

void ManifestChecker::LoadAttempts() {
  for (const Server* node : cluster_.GetNodes()) {
    const SimulatedDisk& disk = node->process.GetDisk();
    for (const DurableParts& parts : {FindDurableParts(disk), FindQuarantinedParts(disk)}) {
      for (const auto& [id, bytes] : parts) {
        if (id.GetOrigin() != PartOrigin::kMerge) attempted_parts_.emplace(bytes);
      }
    }
  }
  for (const std::string& bytes : std::exchange(attempted_parts_, {})) {
    const auto part = Part::OpenFromMemory(bytes);
    if (!part.ok()) continue;
    const auto add_row = [this, id = (*part)->GetInfo().id](const StampedRow& row) {
      ModelEvent* const attempted = model_.FindEvent(row);
      if (attempted == nullptr) return true;
      attempted->attempts.emplace(row.stamp.order_version, id);
      attempted->commit_versions.emplace(row.stamp.commit_version, id);
      return true;
    };
    const VisiblePart visible_part{*part, HashRange{}};
    PartId failed_part;
    ScanParts({&visible_part, 1}, {}, std::nullopt, add_row, failed_part).IgnoreError();
  }
}

bool ManifestChecker::IsKeptCommitVersion(ModelEvent& event, RowStamp stamp, PartId id) {
  const RowView row = event.GetRow();
  const auto is_restoring = [this](const ReplicaModel& replica) {
    return restoring_replica_ids_.contains(replica.id);
  };
  const auto is_pending = [&](const PartInfo& part) {
    return part.hash_range.Contains(row.GetHash()) && part.time_range.Contains(row.GetTime());
  };
  const bool may_reinsert =
      is_log_lost_ || std::ranges::any_of(GetShardForHash(row.GetHash()).replicas, is_restoring) ||
      (is_salvaging_ && is_pending(parts_.at(withheld_part_).entry.part));
  if (!may_reinsert || IsErasureRow(row)) return false;
  const auto is_earlier_insert = [&](const auto& insert) {
    return insert.first == stamp.commit_version && insert.second != id;
  };
  if (std::ranges::none_of(event.commit_versions, is_earlier_insert)) LoadAttempts();
  return (event.is_stray && stamp == RowStamp{}) ||
         std::ranges::any_of(event.commit_versions, is_earlier_insert);
}

bool ManifestChecker::ReplacesAcknowledgedStamp(const ModelEvent& event, RowStamp stamp) const {
  return has_order_stamps_ && IsRecovering() && !IsErasureRow(event.GetRow()) &&
         !event.acknowledgements.empty() && !event.part_ids.empty() &&
         !event.order_versions.contains(stamp.order_version);
}

void ManifestChecker::CheckStamp(const ManifestEntry& entry, RowStamp stamp, ModelEvent& event) {
  bool is_valid = stamp == event.stored_stamp;
  if (entry.level == 0 && entry.part.format_version > 1) {
    const auto is_in_part = [&](const ModelEvent* other) {
      return !other->part_ids.empty() && other->part_ids.back() == entry.part.id;
    };
    const bool is_in_order = (event.is_stray && stamp.order_version == 0) ||
                             int64_t(stamp.order_version) >= event.min_order_version;
    // A reinserted row keeps the log index of its attempt, which may be ahead of the log. After the
    // finalize, later rows exceed it without a higher commit version.
    const bool is_below_later_rows =
        stamp.order_version <= stamp.commit_version ||
        (has_order_stamps_ && (IsClockOrder(stamp.order_version) ||
                               HasAttempt(event, stamp.order_version, entry.part.id)));
    const bool is_kept = IsKeptCommitVersion(event, stamp, entry.part.id);
    event.has_new_commit_version |= !event.part_ids.empty() && !is_kept;
    const auto is_new_version = [&] {
      return GetEpoch(stamp.commit_version) >= GetEpoch(entry.part.id.incarnation) &&
             std::ranges::all_of(
                 model_.ListLaterCommits(event.GetRow().GetShipmentId(), stamp.commit_version),
                 is_in_part);
    };
    is_valid = is_in_order && !IsClockOrder(stamp.commit_version) && is_below_later_rows &&
               (is_kept || is_new_version()) && !ReplacesAcknowledgedStamp(event, stamp);
    event.commit_versions.emplace(stamp.commit_version, entry.part.id);
    model_.SetStamp(event, stamp);
  } else if (IsLowerOrder(stamp.order_version, event.stored_stamp.order_version)) {
    is_valid = stamp.commit_version == event.stamp.commit_version &&
               event.reorder_versions.contains(int64_t(stamp.order_version));
    model_.SetStamp(event, stamp);
    world_.IncrementCounter("merge.lowered_order");
  }
  if (is_valid) return;
  verdict_.ReportSafetyViolation("commit order", "part {} has versions {:#x} and {:#x} for {}",
                                 entry.part.id, stamp.commit_version, stamp.order_version,
                                 event.Describe());
}

void ManifestChecker::CheckFirstErasureCommit(const ModelEvent& erasure) {
  for (const ModelEvent* event : model_.ListTimeline(erasure.GetRow().GetShipmentId())) {
    // A recovery may have yet to insert an acknowledged event again.
    const bool is_stored = event->visible_entry_count > 0 ||
                           (!event->acknowledgements.empty() && !event->part_ids.empty());
    if (!is_stored || model_.MayBeRemoved(*event) ||
        !IsLowerOrder(erasure.stamp.order_version, event->stamp.order_version) ||
        std::ranges::count(event->erasures, &erasure) == 0) {
      continue;
    }
    verdict_.ReportSafetyViolation("late erasure", "version {:#x} erases the later {}", log_index_,
                                   event->Describe());
  }
}

void ManifestChecker::ApplyReorder(const Erasure& reorder) {
  ModelEvent* const event = model_.FindNamedEvent(reorder);
  const int64_t version = reorder.order_version;
  if (event != nullptr && event->reorder_versions.contains(version)) return;
  // Any attempt from before a recovery may have committed in the lost log.
  const auto may_take_attempt = [&] {
    return GetEpoch(log_index_) > 1 &&
           !event->earlier_epoch_versions.contains(event->stored_stamp.order_version) &&
           version >= event->min_order_version && HasAttempt(*event, version);
  };
  if (event == nullptr || !has_order_stamps_ ||
      !(event->order_versions.contains(version) || may_take_attempt())) {
    return verdict_.ReportSafetyViolation("commit order", "a reorder in {} has order_version {:#x}",
                                          reorder.shipment_id, version);
  }
  event->reorder_versions.insert(version);
  event->last_reorder_index = log_index_;
  model_.SetStamp(*event, event->stored_stamp);
}

const CommittedPart* ManifestChecker::LoadPart(const ShardModel& shard, const ManifestEntry& entry,
                                               const ReplicaDisks& disks) {
  const PartId id = entry.part.id;
  std::shared_ptr<const Part> part;
  for (const ReplicaDisk& disk : disks) {
    for (const auto& [copy_id, bytes] : GetCopies(disk.parts, id)) {
      if (part != nullptr) break;
      const auto opened = Part::OpenFromMemory(std::string(bytes));
      if (opened.ok() && (*opened)->GetInfo() == entry.part) part = *opened;
    }
  }
  if (part == nullptr) {
    verdict_.ReportSafetyViolation("durability", "version {:#x} adds part {} with no durable copy",
                                   log_index_, id);
    return nullptr;
  }
  if (!entry.IsWhollyVisible() || !shard.hash_range.Contains(entry.part.hash_range)) {
    verdict_.ReportSafetyViolation("manifest", "the new part {} exceeds the range of shard {}", id,
                                   shard.id);
  }

  CommittedPart committed{entry, log_index_, std::string(part->GetMemoryBytes())};
  const VisiblePart visible_part{part, HashRange{}};
  const auto add_row = [&](const StampedRow& row) {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (erasure && erasure->kind == Erasure::Kind::kReorder) {
      ApplyReorder(*erasure);
      return true;
    }
    ModelEvent* const event = model_.FindEvent(row);
    if (event == nullptr || !entry.part.hash_range.Contains(row.GetHash()) ||
        !entry.part.time_range.Contains(row.GetTime())) {
      verdict_.ReportSafetyViolation("manifest", "part {} has {}, which is unsent or out of range",
                                     id, DescribeRow(row));
      return false;
    }
    CheckStamp(entry, row.stamp, *event);
    if (erasure && event->part_ids.empty()) CheckFirstErasureCommit(*event);
    event->part_ids.push_back(id);
    event->was_dropped_by_lost_erasure = false;
    committed.events.push_back(event);
    return true;
  };
  PartId failed_part;
  const Status status = ScanParts({&visible_part, 1}, {}, std::nullopt, add_row, failed_part);
  if (!status.ok()) verdict_.ReportSafetyViolation("manifest", "part {}: {}", id, status);
  const auto [position, is_new] = parts_.emplace(id, std::move(committed));
  if (!is_new) verdict_.ReportSafetyViolation("manifest", "part {} was committed twice", id);
  return &position->second;
}

}  // namespace waybill
