#include "simulation/cluster/replica_checker.h"

namespace waybill {

void ReplicaChecker::CheckNoEventIsDeleted() {
  for (const Server* node : cluster_.GetNodes()) {
    const SimulatedDisk& disk = node->process.GetDisk();
    DurableParts parts = FindDurableParts(disk);
    parts.merge(FindQuarantinedParts(disk));
    Observation current{disk.GetRestoreCount(), manifest_checker_.GetLogIndex(),
                        FindHeldEvents(parts)};
    Observation& previous = previous_observations_[node->GetName()];
    if (previous.restore_count != current.restore_count) previous.held_versions.clear();
    std::set<PartId>& lost_parts = lost_parts_[node->GetName()];
    for (size_t index = 0; index < previous.held_versions.size(); ++index) {
      if (previous.held_versions[index] == 0 || current.held_versions[index] != 0) continue;
      const ModelEvent& event = model_.GetEvents()[index];
      if (model_.MayBeRemoved(event) || event.was_dropped_by_lost_erasure) continue;
      const ReplicaModel* const replica =
          manifest_checker_.GetShardForHash(event.GetRow().GetHash()).FindReplica(*node);
      if (replica == nullptr || replica->IsSeeding() ||
          replica->promotion_version > previous.log_index)
        continue;
      // A copy that was retired before the promotion may be a leftover of another replica.
      const auto is_replacement = [&](PartId id) {
        const LogIndex version = manifest_checker_.FindCommittedPart(id)->version;
        return previous.held_versions[index] < version && version <= replica->promotion_version;
      };
      if (std::ranges::any_of(event.part_ids, is_replacement)) continue;
      if (std::ranges::any_of(event.part_ids, [&](PartId id) { return lost_parts.contains(id); }))
        continue;
      verdict_.ReportSafetyViolation("deletion", "{} deleted its last copy of {}, in parts [{}]",
                                     node->GetName(), event.Describe(),
                                     fmt::join(event.part_ids, " "));
    }
    previous = std::move(current);
    for (const PartId id : manifest_checker_.FilterHealthyParts(*node, lost_parts)) {
      lost_parts.erase(id);
    }
  }
}

void ReplicaChecker::RecordPurge(const Server& node, PartId id) {
  if (manifest_checker_.FilterHealthyParts(node, {id}).empty()) RecordLostCopy(node, id);
}

void ReplicaChecker::CheckNodeIsComplete(const Server& node) {
  const std::vector<LogIndex> held_versions =
      FindHeldEvents(FindDurableParts(node.process.GetDisk()));
  for (const ModelEvent& event : model_.GetEvents()) {
    if (event.IsCommitted() && held_versions[event.index] == 0 && !model_.MayBeRemoved(event) &&
        manifest_checker_.GetShardForHash(event.GetRow().GetHash()).HasReplicaOn(node)) {
      verdict_.ReportSafetyViolation("catch-up", "{} is ready without {}", node.GetName(),
                                     event.Describe());
    }
  }
}

std::vector<LogIndex> ReplicaChecker::FindHeldEvents(const DurableParts& parts) {
  std::vector<LogIndex> held_versions(model_.GetEvents().size());
  for (const auto& [id, bytes] : parts) {
    const CommittedPart* const part = manifest_checker_.FindCommittedPart(id);
    // A corrupt copy counts, because it must be quarantined and not deleted.
    if (part == nullptr || part->bytes.size() != bytes.size()) continue;
    for (const ModelEvent* event : part->events) {
      held_versions[event->index] = std::max(held_versions[event->index], part->version);
    }
  }
  return held_versions;
}

}  // namespace waybill
