#include "replica/replica_lifecycle.h"

#include <algorithm>

#include "common/log.h"
#include "replica/expiry_cleanup.h"
#include "replica/recovered_parts.h"
#include "replica/release_check.h"
#include "runtime/backoff.h"
#include "storage/file_operations.h"

namespace waybill {
namespace {

constexpr Duration kAssignmentRetryDelay = 2s;
// A retired replica still confirms rows for the writes that its shard's writer has in progress.
constexpr Duration kMinRetirementDuration = 500ms;
constexpr Duration kDisposalPollInterval = 100ms;
constexpr Backoff kReleaseCheckBackoff(100ms, 5s);

// Parts that leave a manifest are deleted, so a replica continues only from a journal that the
// coordinator has found to be in its log. The position vouches for no later edit.
bool IsInCurrentHistory(const RecoveredJournal& journal, LogIndex incarnation) {
  const LogIndex index = journal.position.index();
  return GetEpoch(index) == GetEpoch(incarnation) && journal.manifest.GetVersion() <= index;
}

const proto::Shard* FindShardOfReplica(const Topology& topology, const JournalIdentity& identity) {
  return FindAssignedShard(topology, identity.shard_id, identity.node_id, identity.replica_id);
}

}  // namespace

ReplicaLifecycle::ReplicaLifecycle(NodeContext& context, CoordinatorSession& session, Hooks hooks)
    : context_(context), session_(session), hooks_(std::move(hooks)) {}

void ReplicaLifecycle::Start(std::vector<RecoveredJournal> journals) {
  tasks_.Spawn(RunStartUp(std::move(journals)));
}

Task<> ReplicaLifecycle::RunStartUp(std::vector<RecoveredJournal> journals) {
  std::set<PartId> earlier_parts;
  std::erase_if(journals, [&](const auto& journal) {
    if (IsInCurrentHistory(journal, context_.incarnation)) return false;
    for (const auto& [id, entry] : journal.manifest.GetEntries()) earlier_parts.insert(id);
    AddJournalReplica(journal.identity, std::nullopt);
    return true;
  });
  RecoveredParts recovered_parts(context_, journals, std::move(earlier_parts));
  for (RecoveredJournal& journal : std::exchange(journals, {})) {
    const JournalIdentity identity = journal.identity;
    AddJournalReplica(identity, std::move(journal));
  }
  FollowTopology();
  session_.Start();

  co_await WaitUntilCurrent();
  co_await recovered_parts.AssignParts();
  context_.store.StartMaintenance();
  co_await RemoveUnreadJournals();
  is_serving_ = true;
  for (const auto& replica : assigned_) tasks_.Spawn(StartWhenCurrent(replica));
  while (recovered_parts.HasUnassignedParts()) {
    co_await SleepFor(context_.runtime.clock, kAssignmentRetryDelay);
    co_await recovered_parts.AssignParts();
  }
}

// A replica overwrites its damaged or half-written journal, unless it was released meanwhile.
Task<> ReplicaLifecycle::RemoveUnreadJournals() {
  std::set<ReplicaId> kept_ids;
  for (const ShardState* state : context_.shard_states) kept_ids.insert(state->GetReplicaId());
  const Status status = co_await RunOnWorker(
      context_.runtime.workers, Lane::kSync,
      [&file_system = context_.runtime.file_system, directory = context_.data_directory,
       guard = context_.directory_guard, kept_ids = std::move(kept_ids)] {
        RETURN_IF_ERROR(guard->CheckPaths());
        return RemoveOtherManifestJournals(file_system, directory, kept_ids);
      });
  if (!status.ok())
    LogWarning("cannot remove the journals of released replicas", {{"error", status}});
}

// The replica of a journal that is not assigned any more is retired from the start, so that a
// release has one effect whether or not the node was running.
void ReplicaLifecycle::AddJournalReplica(const JournalIdentity& identity,
                                         std::optional<RecoveredJournal> journal) {
  const proto::Shard* const shard = FindShardOfReplica(*context_.topology, identity);
  proto::Shard former_shard;
  former_shard.set_id(identity.shard_id);
  ToProto(identity.hash_range, former_shard.mutable_hash_range());
  auto replica =
      std::make_shared<Replica>(context_, session_, shard != nullptr ? *shard : former_shard,
                                identity.replica_id, std::move(journal));
  if (shard == nullptr) {
    UnassignReplica(std::move(replica));
  } else {
    assigned_.push_back(std::move(replica));
  }
}

void ReplicaLifecycle::FollowTopology() {
  const Topology& topology = *context_.topology;
  std::set<ShardId> shard_ids;
  for (std::shared_ptr<Replica>& replica : std::exchange(assigned_, {})) {
    const proto::Shard* shard = FindShardOfReplica(topology, replica->GetState().GetIdentity());
    if (shard == nullptr) {
      UnassignReplica(std::move(replica));
      continue;
    }
    replica->UpdateAssignment(*shard);
    shard_ids.insert(shard->id());
    assigned_.push_back(std::move(replica));
  }
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    const proto::ReplicaAssignment* assignment = FindAssignment(shard, context_.node_id);
    if (assignment != nullptr && !shard_ids.contains(shard.id())) {
      AddReplica(shard, assignment->replica_id());
    }
  }
}

void ReplicaLifecycle::AddReplica(const proto::Shard& shard, ReplicaId replica_id) {
  const std::shared_ptr<Replica> replica = assigned_.emplace_back(
      std::make_shared<Replica>(context_, session_, shard, replica_id, std::nullopt));
  if (!is_serving_) return;
  LogInfo("creating a replica", {{"shard", shard.id()}, {"replica", replica_id}});
  session_.RequestCurrentTime(context_.GetTime());
  for (const std::shared_ptr<Replica>& other : unassigned_) {
    if (std::ranges::count(shard.predecessor_ids(), other->GetState().GetShardId()) > 0) {
      replica->GetReceipts().InheritParts(other->GetReceipts());
    }
  }
  const std::vector<Replica*> predecessors = FindPredecessors(shard);
  if (predecessors.empty()) {
    tasks_.Spawn(StartWhenCurrent(replica));
    return;
  }
  replica->SucceedReplicas(predecessors, shard);
  StartReplica(*replica);
}

std::vector<Replica*> ReplicaLifecycle::FindPredecessors(const proto::Shard& shard) const {
  std::vector<Replica*> predecessors;
  for (const ShardId id : shard.predecessor_ids()) {
    const auto found = std::ranges::find_if(unassigned_, [&](const auto& replica) {
      const ShardState& state = replica->GetState();
      return replica->IsStarted() && state.GetShardId() == id &&
             state.GetVersion() == shard.creation_version() &&
             state.GetKnownIndex() == shard.creation_version();
    });
    if (found == unassigned_.end()) return {};
    predecessors.push_back(found->get());
  }
  return predecessors;
}

void ReplicaLifecycle::StartReplica(Replica& replica) {
  replica.Start();
  hooks_.on_started(replica.GetState());
}

Task<> ReplicaLifecycle::StartWhenCurrent(std::shared_ptr<Replica> replica) {
  ShardState& state = replica->GetState();
  while (!state.IsRetired() && state.GetCurrentTime() == TimePoint::min()) {
    co_await state.GetChangeSignal().Wait();
  }
  if (!state.IsRetired()) StartReplica(*replica);
}

Task<> ReplicaLifecycle::WaitUntilCurrent() {
  const TimePoint start_time = context_.GetTime();
  while (std::ranges::any_of(assigned_, [&](const auto& replica) {
    return replica->GetState().GetCurrentTime() < start_time;
  })) {
    co_await session_.GetSyncSignal().Wait();
  }
}

void ReplicaLifecycle::UnassignReplica(std::shared_ptr<Replica> replica) {
  ShardState& state = replica->GetState();
  LogInfo("the replica is not assigned any more",
          {{"shard", state.GetShardId()}, {"replica", state.GetReplicaId()}});
  state.Retire();
  tasks_.Spawn(DisposeOfReplica(unassigned_.emplace_back(std::move(replica)).get()));
}

Task<> ReplicaLifecycle::DisposeOfReplica(Replica* replica) {
  Clock& clock = context_.runtime.clock;
  const TimePoint retirement_time = clock.GetTime();
  const JournalIdentity identity = replica->GetState().GetIdentity();
  // Decided now, because the shard of a released replica may be replaced before the disposal.
  const bool is_replaced = context_.topology->FindShard(identity.shard_id) == nullptr;
  co_await SleepFor(clock, kMinRetirementDuration);
  while (!is_serving_) co_await SleepFor(clock, kDisposalPollInterval);
  co_await hooks_.before_disposal(identity);
  // A restart may still find a deleted part in a segment, and the edits do not explain them all.
  if (replica->IsStarted() && !is_replaced) {
    replica->GetState().RewriteJournal();
    co_await replica->GetState().GetJournal()->Flush(clock.GetTime() + kStorageRetryDelay);
  }
  ReleaseCheck check(context_, session_, replica->GetState());
  for (Backoff backoff = kReleaseCheckBackoff;;) {
    Duration delay = kDisposalPollInterval;
    if (CanDisposeOfReplica(
            *std::ranges::find(unassigned_, replica, &std::shared_ptr<Replica>::get),
            retirement_time)) {
      if (check.IsComplete()) break;
      co_await check.CheckParts();
      if (check.IsComplete()) continue;
      delay = backoff.GetNextDelay();
    }
    if (context_.store.GetDiskSpace().IsFull()) DeleteExpiredParts(context_, replica->GetState());
    co_await SleepFor(clock, delay);
  }
  co_await RemoveJournal(identity.replica_id, ReleaseParts(replica, is_replaced));
}

// The replicas that take over its hashes must know which of its parts they need, also after a
// crash.
bool ReplicaLifecycle::CanDisposeOfReplica(const std::shared_ptr<Replica>& replica,
                                           TimePoint retirement_time) const {
  ShardState& retired = replica->GetState();
  // A write that outlived the replica could bring its journal back.
  if (retired.GetJournal() != nullptr && retired.GetJournal()->IsWriting()) return false;
  return replica.use_count() == 1 && !retired.HasWork() &&
         std::ranges::all_of(assigned_, [&](const auto& other) {
           ShardState& state = other->GetState();
           return !state.GetHashRange().Overlaps(retired.GetHashRange()) ||
                  (other->IsStarted() && state.GetCurrentTime() >= retirement_time &&
                   state.GetJournal()->HasSnapshot());
         });
}

std::vector<PartId> ReplicaLifecycle::ReleaseParts(Replica* replica, bool is_replaced) {
  const ShardState& retired = replica->GetState();
  const ShardId shard_id = retired.GetShardId();
  const HashRange hash_range = retired.GetHashRange();
  const bool has_final_edit = retired.HasFinalEdit();
  std::vector<UnlistedPart> parts;
  for (const auto& [id, part] : retired.GetIndex().GetParts())
    parts.push_back({.entry = part.entry});
  for (const auto& [id, part] : retired.GetUnlistedParts()) parts.push_back(part);
  std::erase_if(unassigned_, [&](const auto& other) { return other.get() == replica; });

  std::vector<PartId> released_parts;
  for (const UnlistedPart& part : parts) {
    const PartId id = part.entry.part.id;
    if (!context_.store.HasPart(id)) continue;
    // A successor deletes the part only when it holds the rows that the part has for it.
    std::vector<ShardState*> successors = context_.shard_states;
    std::erase_if(successors, [&](const ShardState* state) {
      return !state->GetHashRange().Overlaps(hash_range.Intersect(part.entry.part.hash_range));
    });
    if (is_replaced && !successors.empty() && part.state == UnlistedPart::State::kPendingInsert &&
        !IsKnownPart(context_, id)) {
      LogWarning("quarantining a part",
                 {{"shard", shard_id}, {"part", id}, {"detail", "the shard was replaced"}});
      context_.store.QuarantinePart(
          id, {successors.back()->GetShardId(),
               part.has_seen_all_edits && has_final_edit ? QuarantineReason::kUncommitted
                                                         : QuarantineReason::kUnknown,
               fmt::format("not in the last known manifest of the replaced shard {}", shard_id)});
      continue;
    }
    for (ShardState* successor : successors) successor->AddRetiredPart(part.entry);
    DisposeOfPart(context_, part.entry);
    released_parts.push_back(id);
  }
  return released_parts;
}

// The journal goes last, because it explains the parts that a restart could still find.
Task<> ReplicaLifecycle::RemoveJournal(ReplicaId replica_id, std::vector<PartId> released_parts) {
  Clock& clock = context_.runtime.clock;
  const auto is_live = [this](PartId id) {
    return std::ranges::any_of(context_.shard_states, [&](const ShardState* state) {
      return !state->IsRetired() && state->GetIndex().FindPart(id) != nullptr;
    });
  };
  std::erase_if(released_parts, is_live);
  while (true) {
    std::erase_if(released_parts,
                  [&](PartId id) { return !context_.store.HasPart(id) || is_live(id); });
    if (released_parts.empty()) break;
    co_await SleepFor(clock, kDisposalPollInterval);
  }
  // Nothing will overwrite the old records in the spare segments of a node without replicas.
  if (context_.shard_states.empty()) context_.store.DiscardUsedSegments();
  for (std::vector<PartId> residual_parts = context_.store.ListResidualParts();
       !residual_parts.empty(); co_await SleepFor(clock, kDisposalPollInterval)) {
    co_await context_.store.ReclaimRecords(residual_parts);
    const std::vector<PartId> remaining_parts = context_.store.ListResidualParts();
    std::erase_if(residual_parts,
                  [&](PartId id) { return !std::ranges::binary_search(remaining_parts, id); });
  }
  while (true) {
    const Status status = co_await RunOnWorker(
        context_.runtime.workers, Lane::kSync,
        [&file_system = context_.runtime.file_system, directory = context_.data_directory,
         guard = context_.directory_guard, replica_id] {
          RETURN_IF_ERROR(guard->CheckPaths());
          return RemoveManifestJournal(file_system, directory, replica_id);
        });
    if (status.ok()) break;
    LogWarning("cannot remove a manifest journal", {{"replica", replica_id}, {"error", status}});
    co_await SleepFor(clock, kStorageRetryDelay);
  }
  LogInfo("removed a replica", {{"replica", replica_id}});
}

}  // namespace waybill
