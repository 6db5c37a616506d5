#pragma once

#include <limits>
#include <map>
#include <set>

#include "proto/log.pb.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/cluster/shard_model.h"
#include "simulation/cluster/step.h"

namespace waybill {

// Follows the log with a topology and manifests of its own, and compares them with the disks and
// the model. manifest_checker_topology.cpp applies the changes of shards and replicas,
// manifest_checker_retention.cpp those of the cutoffs, and manifest_checker_disks.cpp reads the
// disks.
class ManifestChecker {
 public:
  struct Observers {
    // Called before a record changes a shard's replicas.
    std::function<void()> on_membership_change;
    // Called after each record of a log that has not regressed.
    std::function<void(const proto::LogRecord&, const std::vector<Step>&)> on_record;
  };

  ManifestChecker(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                  EventModel& model, Verdict& verdict);

  void SetObservers(Observers observers) { observers_ = std::move(observers); }
  // part is an encoded insert part, which may never commit.
  void RecordInsertAttempt(const std::string& part) { attempted_parts_.insert(part); }
  // The constructor makes it the observer of the log store.
  void ApplyRecord(const LogAppend& append);

  // Empty before Init. A split, a merge or a recovery invalidates references to the shards.
  const ShardModelMap& GetShards() const { return shards_; }
  const ShardModel& GetShardForHash(uint64_t hash) const;
  // Null unless id is that of a node.
  Server* FindNode(NodeId id) const;
  // Null unless the part is or was in a manifest.
  const CommittedPart* FindCommittedPart(PartId id) const;
  bool IsLivePart(PartId id) const;
  // Whether the log has reached the cluster version of kOrderStampFeature.
  bool HasOrderStamps() const { return has_order_stamps_; }
  // Whether a shard that lists the part has an active or a leaving replica on node.
  bool IsLivePartOn(const Server& node, PartId id) const;
  bool HasReplicaOn(const Server& node) const;
  LogIndex GetLogIndex() const { return log_index_; }
  // The index of the last record that changed any shard's replicas or hash range.
  LogIndex GetMembershipVersion() const { return membership_version_; }
  // The coordinator that appended the last record, or null.
  Server* FindAppender() const;

  // Whether row is that of a sent event below its shard's cutoff.
  bool HasExpired(RowView row) const;
  // Describes a shard that is below the topology's cutoff, or returns nothing.
  std::optional<std::string> FindPendingExpiry() const;

  // From now until a recovery starts an epoch, no commit may succeed.
  void RecordLogLoss() { is_log_lost_ = may_invalidate_feed_ = true; }
  // Whether the run has had a fault after which a feed's cursor may be refused.
  bool MayInvalidateFeed() const { return may_invalidate_feed_; }
  // Whether a recovery has yet to bring back the events of a lost log.
  bool IsRecovering() const { return is_log_lost_ || !restoring_replica_ids_.empty(); }

  // Checks that each live part would survive a power loss on two replicas.
  void CheckLivePartsAreDurable();
  // Checks that two replicas durably hold each of events, which a write that began at start_time
  // has just acknowledged. It can differ from the check above only after a wipe or damage.
  void CheckEventsAreDurable(const EventList& events, Duration start_time);
  // The replicas of the shard of event, in any state, that have no durable copy of it.
  std::vector<Server*> ListReplicasWithout(const ModelEvent& event) const;

  // Whether each shard on node would still be complete, and have at most one emptied replica.
  bool CanWipeDisk(const Server& node);
  // The contents of lost_disk, on which a process of node has run, are about to be lost. A rollback
  // to older contents counts as a wipe.
  void RecordDiskWipe(const Server& node, const SimulatedDisk& lost_disk);
  // A fault is about to damage node's copies of ids. Until it has a healthy copy of such a part
  // again, node counts as its holder.
  void RecordDamage(const Server& node, const std::vector<PartId>& ids);
  // The subset of ids of which node has a healthy copy: an intact, readable and durable one outside
  // the quarantine. For an event whose shard has retired the part, a healthy copy of a merge output
  // suffices, and an event of a shard without a replica on node needs none.
  std::set<PartId> FilterHealthyParts(const Server& node, std::set<PartId> ids) const;
  // Names the one part that may have no copy, because the simulator has removed them all.
  void SetWithheldPart(PartId id) { withheld_part_ = id; }
  // Whether node has yet to replace a copy that a fault destroyed.
  bool HasDamagedLivePart(const Server& node) const;
  bool WasDamaged(const Server& node, PartId id) const {
    return damaged_copies_.contains({node.GetName(), id});
  }
  // The live parts of node's shards of which every promoted replica has an intact, durable copy.
  std::vector<PartId> ListFullyReplicatedParts(const Server& node) const;

  // Each describes one such case on node, or returns nothing.
  std::optional<std::string> FindMissingPart(
      const Server& node, LogIndex max_version = std::numeric_limits<LogIndex>::max()) const;
  std::optional<std::string> FindGarbage(const Server& node) const;
  // A file of a part that has no unexpired event.
  std::optional<std::string> FindExpiredPart(const Server& node) const;
  // A live part of a shard on node that still has an expired event.
  std::optional<std::string> FindPartlyExpiredPart(const Server& node) const;

 private:
  struct DiskWipe {
    Duration time;
    // The node counts as a holder of parts up to this version. That ends with its registration.
    LogIndex last_excused_version;
    // The disk was replaced under a running process, and the node has not registered since.
    bool is_unnoticed = false;
    bool has_recovered = false;
    LogIndex log_index = 0;  // At the wipe.
  };
  struct DamagedCopy {
    // The segments that held the part before the damage. Their records may be released ones, which
    // the node no longer uses, so they are not healthy copies.
    std::set<std::string> stale_segment_paths;
    bool is_healed = false;
  };
  struct ReplicaDisk {
    const ReplicaModel& replica;
    DurableParts parts;
  };
  using ReplicaDisks = std::vector<ReplicaDisk>;

  void StartEpoch();
  void RelistParts(ShardModel& shard, const proto::ShardEdit& edit);
  void FinishRestore(ReplicaId replica_id);
  void ApplyProcess(const proto::Process& process);
  // Whether a part that was replicated, or that a node has or has quarantined, gives event
  // order_version.
  bool HasAttempt(const ModelEvent& event, uint64_t order_version, PartId excluded_id = {});
  // Adds the stamps of the insert parts on all disks to their events.
  void LoadAttempts();
  // Whether a recovery or a salvage gives event, in part id, the version of an earlier insert.
  bool IsKeptCommitVersion(ModelEvent& event, RowStamp stamp, PartId id);
  // Whether a recovery gives an acknowledged event the stamp of a failed attempt.
  bool ReplacesAcknowledgedStamp(const ModelEvent& event, RowStamp stamp) const;
  // An insert must stamp its rows above all earlier ones, and a merge must keep each stamp.
  void CheckStamp(const ManifestEntry& entry, RowStamp stamp, ModelEvent& event);
  // The reinsertion of a failed attempt must cover no event that was written after that attempt.
  void CheckFirstErasureCommit(const ModelEvent& erasure);
  void ApplyReorder(const Erasure& reorder);
  void ApplyEdit(ShardModel& shard, const proto::ShardEdit& edit);
  // Removes the withheld part. The edit may also have commits.
  void ApplyAcceptedLoss(ShardModel& shard, const proto::ShardEdit& edit);
  const CommittedPart* LoadPart(const ShardModel& shard, const ManifestEntry& entry,
                                const ReplicaDisks& disks);

  void ApplyInitialTopology(const proto::Topology& topology);
  std::vector<Step> ApplyShardChanges(const proto::LogRecord& record);
  ShardModel MakeShard(const proto::Shard& message);
  void ChangeReplicas(const ShardModel& previous, ShardModel& shard, std::vector<Step>& steps);
  void InheritParts(ShardModel& successor);
  void CheckPlacement();

  void ApplyRetention(const proto::LogRecord& record);
  void CheckRaisedCutoff(const proto::Retention& retention);
  void CheckAutomaticAdvance(const proto::Retention& retention);
  void ApplyExpiry(ShardModel& shard, int64_t cutoff_us);
  bool IsExpiryEdit(const proto::ShardEffect& effect) const;

  // Those of the active and the leaving replicas.
  static ReplicaDisks ReadDisks(const ShardModel& shard);
  static bool HasCopy(const DurableParts& parts, const CommittedPart& part);
  bool HasEvent(const DurableParts& parts, const ModelEvent& event) const;
  void CheckPartIsDurable(const CommittedPart& part, const ReplicaDisks& disks);
  // Checks that the replica holds the live parts and the events of shard up to version.
  void CheckReplicaIsComplete(std::string_view check, const ShardModel& shard,
                              const ReplicaDisk& disk, LogIndex version);
  void MarkHealedCopies();
  bool HasUnhealedDamage(const Server& node, PartId id) const;
  bool HasUnhealedDamage(const Server& node, const ModelEvent& event) const;
  // Whether the log of version could not know that the replica had lost its disk.
  bool IsLossUnregistered(const ReplicaModel& replica, LogIndex version) const;
  // Whether the replica counts as a holder of part because of a disk that it has lost.
  bool IsExcusedByWipe(const ReplicaModel& replica, const CommittedPart& part) const;
  // Whether node had event on a disk that it lost after start_time, or has yet to notice the loss
  // of.
  bool IsExcusedByWipe(const Server& node, const ModelEvent& event, Duration start_time) const;

  World& world_;
  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  EventModel& model_;
  Verdict& verdict_;
  Observers observers_;
  std::set<std::string, std::less<>> attempted_parts_;  // LoadAttempts decodes and removes them.
  std::map<NodeId, Server*> nodes_;
  ShardModelMap shards_;
  std::set<ReplicaId> used_replica_ids_;        // In this epoch.
  std::map<PartId, CommittedPart> parts_;       // Live or not.
  std::map<std::string, DiskWipe> last_wipes_;  // By node name.
  // The node name and the id of each part that was durable on a lost disk.
  std::set<std::pair<std::string, PartId>> wiped_copies_;
  std::map<std::pair<std::string, PartId>, DamagedCopy> damaged_copies_;
  PartId withheld_part_;
  bool has_order_stamps_ = false;
  bool is_log_lost_ = false;
  bool may_invalidate_feed_ = false;
  bool is_salvaging_ = false;  // withheld_part_ is pending after its accepted loss.
  std::set<ReplicaId> restoring_replica_ids_;
  LogIndex log_index_ = 0;
  LogIndex membership_version_ = 0;
  std::string appender_address_;
  proto::Retention retention_;
  Duration cutoff_time_{};                       // When the cutoff of retention_ was logged.
  int64_t highest_shard_cutoff_us_ = kNoCutoff;  // In any epoch.
};

}  // namespace waybill
