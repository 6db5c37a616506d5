#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replica/replica.h"

namespace waybill {

// Keeps a node's replicas equal to its assignments: it creates and starts them, retires those that
// were replaced or released, and disposes of what these leave on the disk.
class ReplicaLifecycle {
 public:
  using ReplicaList = std::vector<std::shared_ptr<Replica>>;

  struct Hooks {
    std::function<void(ShardState&)> on_started;
    // Awaited before the parts and the journal of an unassigned replica are removed.
    std::function<Task<>(const JournalIdentity&)> before_disposal;
  };

  ReplicaLifecycle(NodeContext& context, CoordinatorSession& session, Hooks hooks);

  // Creates the replicas. They start once their manifests are current, and every stored part has
  // been accounted for.
  void Start(std::vector<RecoveredJournal> journals);
  // Call it after each change of the context's topology.
  void FollowTopology();

  bool IsServing() const { return is_serving_; }
  // Those in the topology. Some may be retired already, or not yet started.
  const ReplicaList& GetAssignedReplicas() const { return assigned_; }
  const ReplicaList& GetUnassignedReplicas() const { return unassigned_; }

 private:
  Task<> RunStartUp(std::vector<RecoveredJournal> journals);
  Task<> RemoveUnreadJournals();
  void AddJournalReplica(const JournalIdentity& identity, std::optional<RecoveredJournal> journal);
  void AddReplica(const proto::Shard& shard, ReplicaId replica_id);
  // Empty unless all of them are on this node and have applied their final edit.
  std::vector<Replica*> FindPredecessors(const proto::Shard& shard) const;
  void StartReplica(Replica& replica);
  Task<> StartWhenCurrent(std::shared_ptr<Replica> replica);
  // Returns when every assigned replica has the edits that were committed before the call.
  Task<> WaitUntilCurrent();

  void UnassignReplica(std::shared_ptr<Replica> replica);
  Task<> DisposeOfReplica(Replica* replica);
  bool CanDisposeOfReplica(const std::shared_ptr<Replica>& replica,
                           TimePoint retirement_time) const;
  // Destroys replica, and returns the parts that were only its own.
  std::vector<PartId> ReleaseParts(Replica* replica, bool is_replaced);
  Task<> RemoveJournal(ReplicaId replica_id, std::vector<PartId> released_parts);

  NodeContext& context_;
  CoordinatorSession& session_;
  const Hooks hooks_;
  ReplicaList assigned_;
  ReplicaList unassigned_;
  bool is_serving_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
