#include "coordinator/operations/move_step.h"

#include <functional>

#include "manifest/quorum.h"

namespace waybill {
namespace {

NodeSet ListStayingNodes(const ShardView& shard) {
  return shard.ListNodes(std::not_fn(&ReplicaView::IsLeaving));
}

proto::ShardChange MakeChangeWithEvidence(const ClusterView& view, proto::ShardChangeKind kind,
                                          const ShardView& shard, const ReplicaView& subject) {
  proto::ShardChange change = MakeShardChange(kind, shard, subject.GetNodeId());
  for (const ReplicaView& replica : shard.replicas) {
    if (replica.report == nullptr) continue;
    proto::ReplicaEvidence& evidence = *change.add_evidence();
    evidence.set_replica_id(replica.assignment->replica_id());
    evidence.set_incarnation(view.nodes[replica.GetNodeId()].process->incarnation());
    evidence.set_membership_version(replica.report->membership_version());
    evidence.set_complete_version(replica.report->complete_version());
    evidence.set_is_seeded(replica.report->is_seeded());
  }
  return change;
}

StepDecision MakeWaitForRepair(const ShardView& shard, std::string_view defect) {
  return {.activity =
              fmt::format("waiting for the replicas of shard {}: {}", shard.GetId(), defect)};
}

StepDecision MakeWaitForReplica(const ClusterView& view, const ShardView& shard, NodeId node_id) {
  const NodeView& node = view.nodes[node_id];
  if (!node.fault.empty()) {
    return MakeWaitForRepair(shard, fmt::format("{} {}", node.process->name(), node.fault));
  }
  return {.activity =
              fmt::format("waiting for the replica of shard {} on {}, which is {}", shard.GetId(),
                          view.nodes.GetName(node_id), node.is_up ? "catching up" : "down")};
}

// Why the node could not commit together with any of peer_ids, although it is up. Empty if it
// could.
std::string FindCommitDefect(const ClusterView& view, NodeId node_id, const NodeSet& peer_ids) {
  const proto::Process& process = *view.nodes[node_id].process;
  const auto is_linked = [&](NodeId id) {
    return view.links.GetMutualState(process, *view.nodes[id].process) == LinkState::kUp;
  };
  if (peer_ids.empty() || std::ranges::any_of(peer_ids, is_linked)) return "";
  return fmt::format("{} and {} have not reached each other", process.name(),
                     view.nodes.GetName(peer_ids.front()));
}

// Empty if every two of the nodes could commit without the others.
std::string FindRedundancyDefect(const ClusterView& view, const NodeSet& node_ids) {
  for (const NodeId id : node_ids) {
    for (const NodeId peer_id : ReplaceNode(node_ids, id, 0)) {
      if (std::string defect = FindCommitDefect(view, id, {peer_id}); !defect.empty())
        return defect;
    }
  }
  return "";
}

StepDecision MakeUnmarking(const ClusterView& view, const ShardView& shard,
                           const ReplicaView& replica) {
  return {.change =
              MakeShardChange(proto::SHARD_CHANGE_KIND_UNMARK_LEAVING, shard, replica.GetNodeId()),
          .activity = fmt::format("reactivating the replica of shard {} on {}", shard.GetId(),
                                  view.nodes.GetName(replica.GetNodeId()))};
}

// A witness that has restarted has forgotten that the seed is complete, and would agree without it.
bool IsSeededWithCurrentWitness(const ClusterView& view, const ShardView& shard,
                                const proto::ReplicaReport& report) {
  const auto is_witness = [&](const ReplicaView& replica) {
    return replica.assignment->replica_id() == report.seeded_witness().replica_id() &&
           view.nodes[replica.GetNodeId()].process->incarnation() ==
               report.seeded_witness().incarnation();
  };
  return report.is_seeded() &&
         (!report.has_seeded_witness() || std::ranges::any_of(shard.replicas, is_witness));
}

StepDecision DecidePromotion(const ClusterView& view, const ShardView& shard,
                             const ReplicaView& seed) {
  if (!view.nodes[seed.GetNodeId()].is_up) return MakeWaitForReplica(view, shard, seed.GetNodeId());
  StepDecision decision{.activity = fmt::format("copying shard {} to {}", shard.GetId(),
                                                view.nodes.GetName(seed.GetNodeId()))};
  const bool has_witness = std::ranges::any_of(shard.replicas, [&](const ReplicaView& replica) {
    return !replica.IsSeeding() && replica.report != nullptr &&
           replica.report->membership_version() >= seed.assignment->state_version();
  });
  if (has_witness && seed.report != nullptr &&
      IsSeededWithCurrentWitness(view, shard, *seed.report)) {
    const std::string defect =
        FindCommitDefect(view, seed.GetNodeId(), shard.ListNodes(&ReplicaView::IsReady));
    if (!defect.empty()) return MakeWaitForRepair(shard, defect);
    decision.change = MakeChangeWithEvidence(view, proto::SHARD_CHANGE_KIND_PROMOTE, shard, seed);
  }
  return decision;
}

// A replica on a full disk cannot fetch the parts that it lacks.
bool CanBeComplete(const ClusterView& view, const ReplicaView& replica) {
  return view.nodes[replica.GetNodeId()].is_disk_full ? replica.IsComplete() : replica.IsReady();
}

// The other replicas are complete up to the marking of subject, so such a part is pending.
// `accept-loss` needs the erasures of it that subject has in memory, and a new replica has none.
bool MayBeNeededForSalvage(const ShardView& shard, const ReplicaView& subject) {
  return subject.IsCaughtUp() &&
         std::ranges::any_of(shard.replicas, [&](const ReplicaView& replica) {
           return &replica != &subject && replica.IsReady() &&
                  !replica.report->unavailable_parts().empty();
         });
}

// Marks and then releases subject. successor_id is the node that takes over, or 0.
StepDecision DecideRetirement(const ClusterView& view, const ShardView& shard,
                              const ReplicaView& subject, NodeId successor_id,
                              StepOutcome outcome) {
  const NodeId node_id = subject.GetNodeId();
  const NodeSet ready_nodes =
      ReplaceNode(shard.ListNodes(std::bind_front(CanBeComplete, std::cref(view))), node_id, 0);
  const std::string defect = FindRedundancyDefect(view, ready_nodes);
  const bool has_full_redundancy = ready_nodes.size() >= kReplicasPerShard && defect.empty();
  // At the first failure, because detecting the one that costs the quorum would stall the writes.
  if (subject.IsLeaving() && !has_full_redundancy && view.nodes[node_id].is_up) {
    return MakeUnmarking(view, shard, subject);
  }
  for (const ReplicaView& replica : shard.replicas) {
    if (&replica == &subject || !replica.IsActive()) continue;
    const bool is_behind =
        subject.IsLeaving() ? replica.report == nullptr || replica.report->complete_version() <
                                                               subject.assignment->state_version()
                            : !has_full_redundancy && !CanBeComplete(view, replica);
    if (is_behind) return MakeWaitForReplica(view, shard, replica.GetNodeId());
  }
  if (!defect.empty()) return MakeWaitForRepair(shard, defect);
  const NodeSet active_nodes = shard.ListNodes(&ReplicaView::IsActive);
  if (!has_full_redundancy ||
      !view.nodes.KeepsRackSpread(active_nodes, node_id, successor_id, shard.ListAssignedNodes())) {
    return {.activity = fmt::format("waiting for another replica of shard {}", shard.GetId())};
  }
  std::string activity = fmt::format("removing the replica of shard {} from {}", shard.GetId(),
                                     view.nodes.GetName(node_id));
  if (subject.IsActive()) {
    return {MakeShardChange(proto::SHARD_CHANGE_KIND_MARK_LEAVING, shard, node_id),
            StepOutcome::kUnchanged, std::move(activity)};
  }
  if (MayBeNeededForSalvage(shard, subject)) {
    return MakeWaitForRepair(shard, "a part has no intact copy; see `waybill status`");
  }
  return {MakeChangeWithEvidence(view, proto::SHARD_CHANGE_KIND_RELEASE, shard, subject), outcome,
          std::move(activity)};
}

bool IsRemovable(const ClusterView& view, const ShardView& shard, const NodeSet& nodes,
                 NodeId node_id, NodeId successor_id = 0) {
  return ReplaceNode(nodes, node_id, 0).size() >= kReplicasPerShard &&
         view.nodes.KeepsRackSpread(nodes, node_id, successor_id, shard.ListAssignedNodes());
}

// Whether replica has no space for parts that it lacks. After a restart it cannot even catch up.
bool IsBlockedByFullDisk(const ClusterView& view, const ReplicaView& replica) {
  return view.nodes[replica.GetNodeId()].is_disk_full && replica.report != nullptr &&
         replica.report->missing_part_count() > 0;
}

// Whether replica holds the manifest or can fetch the rest, even if it is leaving.
bool CanHoldManifest(const ClusterView& view, const ReplicaView& replica) {
  return replica.IsCaughtUp() && !IsBlockedByFullDisk(view, replica);
}

// Whether a move would wait for target, while the evacuation of target waits for that move.
bool IsAwaitingEvacuation(const ClusterView& view, const ReplicaView& target) {
  return IsBlockedByFullDisk(view, target) && view.nodes[target.GetNodeId()].is_drained;
}

// Whether a rollback would leave the shard worse off than completing the move.
bool IsTargetBetter(const ClusterView& view, const ShardView& shard, const ReplicaView& source,
                    const ReplicaView& target) {
  const NodeSet nodes = ReplaceNode(ReplaceNode(ListStayingNodes(shard), 0, source.GetNodeId()), 0,
                                    target.GetNodeId());
  return target.IsCaughtUp() && IsRemovable(view, shard, nodes, source.GetNodeId()) &&
         (!source.IsCaughtUp() ||
          (CanHoldManifest(view, target) && !CanHoldManifest(view, source)) ||
          !IsRemovable(view, shard, nodes, target.GetNodeId()));
}

// Whether the rollback of a move from a lost or full node would wait for that node, or for another
// such node, whose evacuation may in turn wait for this operation to end.
bool IsRollbackBlocked(const ClusterView& view, const ShardView& shard,
                       const proto::OperationStep& step, const ReplicaView& removed) {
  const NodeId source_id = step.source_node_id();
  const ReplicaView* source = shard.FindReplica(source_id);
  const ReplicaView* target = shard.FindReplica(step.target_node_id());
  if (source != nullptr && target != nullptr && !CanHoldManifest(view, *source) &&
      IsAwaitingEvacuation(view, *target)) {
    return true;
  }
  const auto is_lost_or_full = [&](NodeId id) {
    const ReplicaView* replica = shard.FindReplica(id);
    return view.nodes[id].is_lost || (replica != nullptr && IsBlockedByFullDisk(view, *replica));
  };
  if (!is_lost_or_full(source_id)) return false;
  return (removed.GetNodeId() != source_id && removed.IsCaughtUp()) ||
         std::ranges::any_of(shard.replicas, [&](const ReplicaView& replica) {
           const NodeId id = replica.GetNodeId();
           // A node that is down is never lost while rebuilds are suspended.
           const bool is_awaited =
               is_lost_or_full(id) || (view.nodes[source_id].is_lost && !view.nodes[id].is_up);
           return id != source_id && is_awaited && (replica.IsActive() || &replica == &removed);
         });
}

}  // namespace

proto::ShardChange MakeShardChange(proto::ShardChangeKind kind, const ShardView& shard,
                                   NodeId node_id) {
  proto::ShardChange change;
  change.set_kind(kind);
  change.set_shard_id(shard.GetId());
  change.set_node_id(node_id);
  return change;
}

bool IsMoveFeasible(const ClusterView& view, const proto::OperationStep& step) {
  const ShardView& shard = view.GetShardOfHash(step.hash());
  const NodeId source_id = step.source_node_id();
  const NodeId target_id = step.target_node_id();
  if (source_id != 0 && shard.FindReplica(source_id) == nullptr) return false;
  if (target_id != 0) {
    const NodeView& node = view.nodes[target_id];
    const ReplicaView* target = shard.FindReplica(target_id);
    if ((target != nullptr) != step.is_started() || node.is_lost) return false;
    if (target == nullptr && !node.HasSpaceFor(shard.totals.byte_count)) return false;
    if ((target == nullptr || target->IsSeeding()) &&
        (!node.AcceptsReplicas() || node.is_disk_full)) {
      return false;
    }
    // A promoted target that has filled up is given up for a better source, or to be evacuated.
    const ReplicaView* source = shard.FindReplica(source_id);
    if (target != nullptr && IsBlockedByFullDisk(view, *target) &&
        (source == nullptr || CanHoldManifest(view, *source) ||
         IsAwaitingEvacuation(view, *target))) {
      return false;
    }
  }
  return IsRemovable(view, shard, ReplaceNode(ListStayingNodes(shard), 0, target_id), source_id,
                     target_id);
}

StepDecision DecideMove(const ClusterView& view, const proto::OperationStep& step,
                        bool should_roll_back) {
  const ShardView& shard = view.GetShardOfHash(step.hash());
  const ReplicaView* source = shard.FindReplica(step.source_node_id());
  const ReplicaView* target = shard.FindReplica(step.target_node_id());
  if (target != nullptr && target->IsSeeding()) {
    if (should_roll_back) {
      return {MakeShardChange(proto::SHARD_CHANGE_KIND_RELEASE, shard, target->GetNodeId()),
              StepOutcome::kRolledBack, "removing an incomplete replica"};
    }
    return DecidePromotion(view, shard, *target);
  }

  const bool is_forward = !should_roll_back || (source != nullptr && target != nullptr &&
                                                IsTargetBetter(view, shard, *source, *target));
  const ReplicaView* kept = is_forward ? target : source;
  const ReplicaView* removed = is_forward ? source : target;
  if (kept != nullptr && kept->IsLeaving()) return MakeUnmarking(view, shard, *kept);
  if (removed == nullptr) {
    // The removal of another replica may follow at once, and needs this one to be complete.
    if (is_forward && kept != nullptr && !kept->IsComplete()) {
      return MakeWaitForReplica(view, shard, kept->GetNodeId());
    }
    return {.outcome = is_forward ? StepOutcome::kDone : StepOutcome::kRolledBack};
  }
  // Both replicas stay, until a rebuild or ListSurplusRemovals finds that one can go.
  const NodeId successor_id = !should_roll_back && kept != nullptr ? kept->GetNodeId() : 0;
  if (!IsRemovable(view, shard, ListStayingNodes(shard), removed->GetNodeId(), successor_id) ||
      (should_roll_back && IsRollbackBlocked(view, shard, step, *removed))) {
    if (removed->IsLeaving()) return MakeUnmarking(view, shard, *removed);
    return {.outcome = StepOutcome::kRolledBack};
  }
  return DecideRetirement(view, shard, *removed, successor_id,
                          is_forward ? StepOutcome::kDone : StepOutcome::kRolledBack);
}

}  // namespace waybill
