#pragma once

#include <limits>
#include <map>
#include <set>

#include "manifest/manifest.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/cluster/event_model.h"
#include "simulation/cluster/simulated_cluster.h"

namespace waybill {

// Follows the log with manifests of its own, and compares them with the disks and the model.
class ManifestChecker {
 public:
  struct CommittedPart {
    ManifestEntry entry;
    LogIndex version = 0;
    std::string bytes;
    EventList visible_events;
    // A recovery has listed it again, perhaps when only one replica had not merged it away.
    // Cleared once two replicas hold it after the recovery.
    bool is_relisted = false;
  };

  struct ShardState {
    bool HasReplicaOn(const Server& server) const;

    ShardId id = 0;
    HashRange hash_range;
    LogIndex version = 0;
    NodeId writer_id = 0;
    std::vector<Server*> replicas;
    std::map<PartId, const CommittedPart*> live_parts;
  };

  ManifestChecker(World& world, SimulatedCluster& cluster, EventModel& model, Verdict& verdict);

  // Empty before Init.
  const std::map<ShardId, ShardState>& GetShards() const { return shards_; }
  const ShardState& GetShardForHash(uint64_t hash) const;
  // Null unless the part is or was in a manifest.
  const CommittedPart* FindCommittedPart(PartId id) const;
  bool IsLivePart(PartId id) const;
  bool HasReplicaOn(const Server& node) const;
  LogIndex GetLogIndex() const { return log_index_; }

  // From now until a recovery starts an epoch, no commit may succeed.
  void RecordLogLoss() { is_log_lost_ = true; }
  // Whether a recovery has yet to bring back the events of a lost log.
  bool IsRecovering() const { return is_log_lost_ || !restoring_replica_ids_.empty(); }

  // Checks that each live part would survive a power loss on two replicas.
  void CheckLivePartsAreDurable();
  // Checks that two replicas durably hold each of events, which a write that began at start_time
  // has just acknowledged. It can differ from the check above only after a wipe or damage.
  void CheckEventsAreDurable(const EventList& events, Duration start_time);
  // The replicas of the shard of event that have no durable copy of it.
  std::vector<Server*> ListReplicasWithout(const ModelEvent& event) const;

  // Whether each shard on node would still be complete, and have at most one emptied replica.
  bool CanWipeDisk(const Server& node);
  // A rollback to older contents counts as a wipe.
  void RecordDiskWipe(const Server& node);
  // A fault is about to damage node's copies of ids. Until it has a healthy copy of such a part
  // again, node counts as its holder.
  void RecordDamage(const Server& node, const std::vector<PartId>& ids);
  // The subset of ids of which node has a healthy copy: an intact, readable and durable one outside
  // the quarantine. For a retired part, healthy copies of its merge outputs suffice.
  std::set<PartId> FilterHealthyParts(const Server& node, std::set<PartId> ids) const;
  // Names the one part that may have no copy, because the simulator has removed them all.
  void SetWithheldPart(PartId id) { withheld_part_ = id; }
  // Whether node has yet to replace a copy that a fault destroyed.
  bool HasDamagedLivePart(const Server& node) const;
  bool WasDamaged(const Server& node, PartId id) const {
    return damaged_copies_.contains({node.GetName(), id});
  }
  // The live parts of node's shards of which every replica has an intact, durable copy.
  std::vector<PartId> ListFullyReplicatedParts(const Server& node) const;

  // Each describes one such case on node, or returns nothing.
  std::optional<std::string> FindMissingPart(
      const Server& node, LogIndex max_version = std::numeric_limits<LogIndex>::max()) const;
  std::optional<std::string> FindGarbage(const Server& node) const;

 private:
  struct DiskWipe {
    Duration time;
    // The node counts as a holder of parts up to this version. That ends with its registration.
    LogIndex last_excused_version;
    bool has_recovered = false;
  };
  struct DamagedCopy {
    // The segments that held the part before the damage. Their records may be released ones, which
    // the node no longer uses, so they are not healthy copies.
    std::set<std::string> stale_segment_paths;
    bool is_healed = false;
  };
  using DurablePartsByReplica = std::vector<std::pair<const Server*, DurableParts>>;

  void ApplyRecord(const LogAppend& append);
  void StartEpoch();
  void RelistParts(ShardState& shard, const proto::ShardEdit& edit);
  void FinishRestore(ReplicaId replica_id);
  void ApplyShard(const proto::Shard& shard);
  void ApplyProcess(const proto::Process& process, LogIndex index);
  void ApplyEdit(ShardState& shard, const proto::ShardEdit& edit);
  const CommittedPart* LoadPart(const ShardState& shard, const ManifestEntry& entry,
                                LogIndex version, const DurablePartsByReplica& disks);
  void CheckPartIsDurable(const CommittedPart& part, const DurablePartsByReplica& disks);
  void MarkHealedCopies();
  bool HasUnhealedDamage(const Server& node, PartId id) const;
  bool HasEvent(const DurableParts& parts, const ModelEvent& event) const;
  static DurablePartsByReplica ReadDisks(const ShardState& shard);

  World& world_;
  SimulatedCluster& cluster_;
  EventModel& model_;
  Verdict& verdict_;
  std::map<NodeId, std::string> node_names_;
  std::map<ShardId, ShardState> shards_;
  std::map<PartId, CommittedPart> parts_;       // Live or not.
  std::map<std::string, DiskWipe> last_wipes_;  // By node name.
  std::map<std::pair<std::string, PartId>, DamagedCopy> damaged_copies_;
  PartId withheld_part_;
  bool is_log_lost_ = false;
  std::set<ReplicaId> restoring_replica_ids_;
  LogIndex log_index_ = 0;
  std::string appender_address_;
};

}  // namespace waybill
