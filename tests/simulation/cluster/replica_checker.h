#pragma once

#include "simulation/cluster/manifest_checker.h"

namespace waybill {

// Checks which committed events each node's disk holds, in live and retired parts alike.
class ReplicaChecker {
 public:
  ReplicaChecker(SimulatedCluster& cluster, const ManifestChecker& manifest_checker,
                 EventModel& model, Verdict& verdict)
      : cluster_(cluster), manifest_checker_(manifest_checker), model_(model), verdict_(verdict) {}

  // Reconciliation destroys no data: each event that a disk held at the previous call is still on
  // it, perhaps in another part or in quarantine, unless that disk was replaced meanwhile or the
  // node has not had a promoted replica of the event's shard throughout.
  void CheckNoEventIsDeleted();
  // A fault destroys node's copy of the part, so node may lack its events until it has a healthy
  // copy again.
  void RecordLostCopy(const Server& node, PartId id) { lost_parts_[node.GetName()].insert(id); }
  // Calls RecordLostCopy, unless node has a healthy copy of the part besides the purged one.
  void RecordPurge(const Server& node, PartId id);
  // Checks that node holds every committed event of its shards.
  void CheckNodeIsComplete(const Server& node);

 private:
  struct Observation {
    uint64_t restore_count = 0;
    LogIndex log_index = 0;
    std::vector<LogIndex> held_versions;
  };

  // By ModelEvent::index: the version of the newest of parts that has the event, or 0.
  std::vector<LogIndex> FindHeldEvents(const DurableParts& parts);

  SimulatedCluster& cluster_;
  const ManifestChecker& manifest_checker_;
  EventModel& model_;
  Verdict& verdict_;
  std::map<std::string, Observation> previous_observations_;  // By node name.
  std::map<std::string, std::set<PartId>> lost_parts_;        // By node name.
};

}  // namespace waybill
