#include "replica/replica_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace waybill {
namespace {

constexpr Duration kAssignmentRetryDelay = 2s;
// An I/O error is damage only if it persists for this many attempts.
constexpr int kMaxAssignmentAttempts = 3;

// Parts that leave a manifest are deleted, so a replica continues only from a journal that the
// coordinator has found to be in its log. The position vouches for no later edit.
bool IsInCurrentHistory(const RecoveredJournal& journal, LogIndex incarnation) {
  const LogIndex index = journal.position.index();
  return GetEpoch(index) == GetEpoch(incarnation) && journal.manifest.GetVersion() <= index;
}

}  // namespace

// The session and the replicas refer to each other.
ReplicaSet::~ReplicaSet() {
  if (session_) session_->Stop();
}

void ReplicaSet::AddMethods(RpcServer& server) {
  server.AddMethod(kWriteMethod,
                   [this](proto::WriteRequest request) { return HandleWrite(std::move(request)); });
  server.AddMethod(kListPartsMethod, [this](proto::ListPartsRequest request) {
    return HandleListParts(std::move(request));
  });
  server.AddMethod(kNodeStatusMethod,
                   [this](proto::NodeStatusRequest) { return HandleNodeStatus(); });
  const auto add_peer_method =
      [&]<typename Request, typename Response>(Method<Request, Response> method) {
        server.AddMethod(method, [this](Request request) {
          return HandlePeerRequest<Response>(std::move(request));
        });
      };
  add_peer_method(kHeartbeatMethod);
  add_peer_method(kReplicateMethod);
  add_peer_method(kConfirmRowsMethod);
  add_peer_method(kAdoptMergeMethod);
  add_peer_method(kFetchPartMethod);
}

Task<> ReplicaSet::Start(NodeContext& context, CoordinatorClient& coordinators,
                         CoordinatorSession::Callbacks callbacks,
                         std::vector<RecoveredJournal> journals) {
  session_.emplace(context, coordinators, std::move(callbacks));
  const size_t discarded_journal_count = std::erase_if(journals, [&](const auto& journal) {
    return !IsInCurrentHistory(journal, context.incarnation);
  });
  std::set<PartId> retired_parts;
  for (const RecoveredJournal& journal : journals) {
    retired_parts.insert(journal.retired_parts.begin(), journal.retired_parts.end());
  }
  for (const proto::Shard& shard : context.topology->GetMessage().shards()) {
    const auto* assignment = FindAssignment(shard, context.node_id);
    if (assignment == nullptr) continue;
    std::optional<RecoveredJournal> own_journal;
    for (RecoveredJournal& journal : journals) {
      if (journal.identity.shard_id == shard.id()) own_journal = std::move(journal);
    }
    replicas_.push_back(std::make_unique<Replica>(
        context, *session_, shard, assignment->replica_id(), std::move(own_journal)));
  }

  const TimePoint start_time = context.GetTime();
  const std::vector<ShardState*> states = ListStates();
  session_->Start(states);
  for (ShardState* state : states) {
    while (state->GetCurrentTime() < start_time) co_await state->GetChangeSignal().Wait();
  }
  std::vector<PartId> unassigned_parts =
      co_await AssignRecoveredParts(context, context.store.ListParts(), retired_parts, 1);
  context.store.StartMaintenance();
  // A new journal would list a file as retired whose bytes are still on their way to quarantine.
  while (discarded_journal_count > 0 && !co_await context.store.WaitForQuarantineMoves(
                                            context.GetTime() + kAssignmentRetryDelay)) {
    spdlog::info("waiting for the unlisted parts to reach the quarantine");
  }
  for (const auto& replica : replicas_) replica->Start();
  is_serving_ = true;
  for (int attempt = 2; !unassigned_parts.empty(); ++attempt) {
    co_await SleepFor(context.runtime.clock, kAssignmentRetryDelay);
    unassigned_parts =
        co_await AssignRecoveredParts(context, unassigned_parts, retired_parts, attempt);
  }
}

Task<std::vector<PartId>> ReplicaSet::AssignRecoveredParts(NodeContext& context,
                                                           std::vector<PartId> ids,
                                                           const std::set<PartId>& retired_parts,
                                                           int attempt) {
  std::vector<PartId> unassigned_parts;
  for (const PartId id : ids) {
    if (IsKnownPart(id)) continue;
    const Status status =
        co_await AssignRecoveredPart(context, id, retired_parts.contains(id), attempt);
    if (status.ok()) continue;
    spdlog::warn("leaving the unlisted part {} in place: {}", id, status);
    if (status.code() != StatusCode::kUnimplemented) unassigned_parts.push_back(id);
  }
  co_return unassigned_parts;
}

bool ReplicaSet::IsKnownPart(PartId id) const {
  return std::ranges::any_of(
      replicas_, [&](const auto& replica) { return replica->GetState().IsKnownPart(id); });
}

Task<Status> ReplicaSet::AssignRecoveredPart(NodeContext& context, PartId id, bool is_retired,
                                             int attempt) {
  const auto description = co_await context.store.DescribePart(id);
  if (IsKnownPart(id) || !context.store.HasPart(id)) co_return OkStatus();
  const auto quarantine = [&](QuarantineReason reason, std::string detail) {
    spdlog::warn("quarantining part {}: {}", id, detail);
    context.store.QuarantinePart(id, {0, reason, std::move(detail)});
  };
  if (!description.ok()) {
    const bool is_damaged = absl::IsDataLoss(description.status()) ||
                            (IsDamage(description.status()) && attempt >= kMaxAssignmentAttempts);
    if (!is_damaged) co_return description.status();
    quarantine(QuarantineReason::kCorrupt, std::string(GetMessage(description.status())));
    co_return OkStatus();
  }
  const PartInfo& info = description->info;
  const auto owner = std::ranges::find_if(replicas_, [&](const auto& replica) {
    return replica->GetState().GetHashRange().Contains(info.hash_range);
  });
  if (description->cluster_id != context.topology->GetClusterId() || owner == replicas_.end()) {
    quarantine(QuarantineReason::kForeign,
               fmt::format("it belongs to hashes [{:#x}, {:#x}] of cluster {:016x}",
                           info.hash_range.first, info.hash_range.last, description->cluster_id));
  } else if (info.id != id) {
    quarantine(QuarantineReason::kUnknown, fmt::format("the file holds part {}", info.id));
  } else {
    (*owner)->GetState().AddRecoveredPart(info, is_retired);
  }
  co_return OkStatus();
}

bool ReplicaSet::IsReady() const {
  return is_serving_ && std::ranges::all_of(replicas_, [](const auto& replica) {
           return replica->GetState().IsCaughtUp();
         });
}

std::vector<ShardState*> ReplicaSet::ListStates() const {
  std::vector<ShardState*> states;
  states.reserve(replicas_.size());
  for (const auto& replica : replicas_) states.push_back(&replica->GetState());
  return states;
}

StatusOr<Replica*> ReplicaSet::FindReplica(ShardId shard_id) const {
  if (!is_serving_) return MakeError(StatusCode::kUnavailable, "the node is starting");
  for (const auto& replica : replicas_) {
    if (replica->GetState().GetShardId() == shard_id) return replica.get();
  }
  return MakeError(StatusCode::kUnavailable, "the node has no replica of shard {}", shard_id);
}

StatusOr<Replica*> ReplicaSet::FindReplica(HashRange hash_range) const {
  if (!is_serving_) return MakeError(StatusCode::kUnavailable, "the node is starting");
  for (const auto& replica : replicas_) {
    if (replica->GetState().GetHashRange().Contains(hash_range)) return replica.get();
  }
  return MakeError(StatusCode::kUnavailable, "the node has no replica for hashes [{:#x}, {:#x}]",
                   hash_range.first, hash_range.last);
}

Task<Status> ReplicaSet::WaitUntilFresh(HashRange hash_range, const proto::ReadOptions& options) {
  CO_ASSIGN_OR_RETURN(Replica* const replica, FindReplica(hash_range));
  co_return co_await replica->WaitUntilFresh(options);
}

StatusOr<std::vector<VisiblePart>> ReplicaSet::SelectParts(HashRange hash_range,
                                                           TimeRange time_range) {
  ASSIGN_OR_RETURN(const Replica* const replica, FindReplica(hash_range));
  return replica->SelectParts(hash_range, time_range);
}

void ReplicaSet::ReportReadError(PartId id, const Status& error) {
  for (const auto& replica : replicas_) {
    if (replica->GetState().IsKnownPart(id)) replica->ReportReadError(id, error);
  }
}

Task<StatusOr<proto::WriteResponse>> ReplicaSet::HandleWrite(proto::WriteRequest request) {
  CO_ASSIGN_OR_RETURN(Replica* const replica, FindReplica(FromProto(request.hash_range())));
  // An acknowledged event that is not restored yet would be counted as new.
  if (replica->GetState().IsRestoring() && !request.is_restore()) {
    co_return replica->MakeRestoringError();
  }
  co_return co_await replica->HandleWrite(std::move(request));
}

Task<StatusOr<proto::ListPartsResponse>> ReplicaSet::HandleListParts(
    proto::ListPartsRequest request) {
  CO_ASSIGN_OR_RETURN(const Replica* const replica, FindReplica(request.shard_id()));
  co_return replica->ListParts();
}

Task<StatusOr<proto::NodeStatusResponse>> ReplicaSet::HandleNodeStatus() const {
  proto::NodeStatusResponse response;
  if (session_) session_->FillDiskReport(response.mutable_disk());
  for (const ShardState* state : ListStates()) {
    state->FillReport(response.add_reports());
    proto::ShardStatus& shard = *response.add_shards();
    shard.set_shard_id(state->GetShardId());
    shard.set_writer_node_id(state->GetManifest().GetHead().GetCreator());
    for (const auto& [id, entry] : state->GetManifest().GetEntries()) {
      shard.set_part_count(shard.part_count() + 1);
      shard.set_row_count(shard.row_count() + entry.part.row_count);
      shard.set_byte_count(shard.byte_count() + entry.part.byte_count);
    }
  }
  co_return response;
}

template <typename Response, typename Request>
Task<StatusOr<Response>> ReplicaSet::HandlePeerRequest(Request request) {
  CO_ASSIGN_OR_RETURN(Replica* const replica, FindReplica(request.state().shard_id()));
  co_return co_await replica->template HandlePeerRequest<Response>(std::move(request));
}

}  // namespace waybill
