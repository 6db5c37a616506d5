#include "coordinator/request_handler.h"

#include <algorithm>

#include "common/log.h"
#include "manifest/placement.h"
#include "manifest/proto_conversion.h"
#include "manifest/topology_delta.h"
#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

// Once a response has this many edits and snapshot entries, the other shards wait for the next.
constexpr size_t kMaxSyncUpdateSize = 16384;
// For a node that has one of them, and so the earlier ones.
constexpr size_t kRecentRunCount = 1024;
// A node does not check a token from before these runs. They take 6 MiB.
constexpr size_t kMaxSyncRunCount = 262'144;

void AddDeferringReplicas(const Topology& topology, const NodeTracker& node_tracker,
                          ShardId shard_id, proto::SyncResponse& response) {
  const proto::Shard* const shard = topology.FindShard(shard_id);
  if (shard == nullptr || shard->restoring_replica_ids().empty()) return;
  for (const proto::ReplicaAssignment& replica : shard->replicas()) {
    const NodeTracker::Heartbeat* const heartbeat =
        node_tracker.FindRecentHeartbeat(*topology.FindProcess(replica.node_id()));
    if (heartbeat != nullptr && std::ranges::any_of(heartbeat->reports, [&](const auto& report) {
          return report.replica_id() == replica.replica_id() && report.has_deferred_entries();
        })) {
      response.add_deferring_replica_ids(replica.replica_id());
    }
  }
}

}  // namespace

RequestHandler::RequestHandler(Runtime& runtime, LogFollower& follower, Dispatcher& dispatcher,
                               NodeTracker& node_tracker, TrafficTracker& traffic_tracker,
                               const OperationDriver& operation_driver,
                               StatusSource add_host_status)
    : clock_(runtime.clock),
      follower_(follower),
      state_(follower.GetState()),
      dispatcher_(dispatcher),
      node_tracker_(node_tracker),
      traffic_tracker_(traffic_tracker),
      operation_driver_(operation_driver),
      add_host_status_(std::move(add_host_status)),
      update_pacer_(runtime.clock),
      name_guard_(runtime, follower, node_tracker) {}

Task<StatusOr<proto::InitResponse>> RequestHandler::HandleInit(proto::InitRequest request) {
  CO_RETURN_IF_ERROR(CheckLoaded());
  CO_RETURN_IF_ERROR(follower_.GetStopStatus());
  if (!state_.IsInitialized()) {
    CO_ASSIGN_OR_RETURN(const proto::Topology topology, PlanTopology(request));
    const auto command = [&](RecordBuilder& builder) {
      builder.AddInitialTopology(topology);
      return true;
    };
    CO_ASSIGN_OR_RETURN(auto forwarded, co_await dispatcher_.DispatchRequest(
                                            kInitMethod, request, Urgency::kImmediate, command));
    if (forwarded) co_return *std::move(forwarded);
  }

  const Topology& topology = *state_.GetTopology();
  if (topology.GetClusterId() != request.cluster_id()) {
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "the coordinators are already initialized, as cluster {:016x}; cluster "
                        "{:016x} needs an empty etcd of its own",
                        topology.GetClusterId(), request.cluster_id());
  }
  proto::InitResponse response;
  FillHeader(response.mutable_header());
  *response.mutable_topology() = topology.GetMessage();
  co_return response;
}

Task<StatusOr<proto::RegisterResponse>> RequestHandler::HandleRegister(
    proto::RegisterRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  if (!dispatcher_.HasRemoteAppender()) {
    CO_RETURN_IF_ERROR(co_await name_guard_.CheckNameIsFree(request));
  }
  Decision<bool> decision;
  const auto command = [&](RecordBuilder& builder) {
    decision = builder.AddRegistration(request);
    return decision.has_value();
  };
  CO_ASSIGN_OR_RETURN(auto forwarded, co_await dispatcher_.DispatchRequest(
                                          kRegisterMethod, request, Urgency::kPriority, command));
  if (forwarded) co_return *std::move(forwarded);

  const proto::Process* process = state_.GetTopology()->FindProcessByName(request.process().name());
  if (decision->status().code() == StatusCode::kFailedPrecondition) {
    LogWarning("refused a registration", {{"error", decision->status()}});
    if (process != nullptr) {
      node_tracker_.SetHaltReason(*process, std::string(GetMessage(decision->status())));
    }
  }
  CO_ASSIGN_OR_RETURN(const bool is_registered, *decision);
  if (is_registered) node_tracker_.RecordRegistration(*process, request);
  proto::RegisterResponse response;
  FillHeader(response.mutable_header());
  response.set_is_registered(is_registered);
  cluster_time_.FillWallTime(*state_.GetTopology(), response);
  *response.mutable_topology() = state_.GetTopology()->GetMessage();
  SetPosition(*response.mutable_topology());
  co_return response;
}

Task<StatusOr<proto::RemoveCoordinatorResponse>> RequestHandler::HandleRemoveCoordinator(
    proto::RemoveCoordinatorRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  Decision<bool> decision;
  const auto command = [&](RecordBuilder& builder) {
    decision = builder.AddCoordinatorRemoval(request);
    return decision.has_value();
  };
  CO_ASSIGN_OR_RETURN(auto forwarded,
                      co_await dispatcher_.DispatchRequest(kRemoveCoordinatorMethod, request,
                                                           Urgency::kPriority, command));
  if (forwarded) co_return *std::move(forwarded);

  CO_RETURN_IF_ERROR(decision->status());
  proto::RemoveCoordinatorResponse response;
  FillHeader(response.mutable_header());
  co_return response;
}

Task<StatusOr<proto::CommitResponse>> RequestHandler::HandleCommit(proto::CommitRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  Decision<proto::CommitOutcome> decision;
  const auto command = [&](RecordBuilder& builder) {
    decision = builder.AddCommit(request);
    return decision.has_value();
  };
  CO_ASSIGN_OR_RETURN(auto forwarded,
                      co_await dispatcher_.DispatchRequest(
                          kCommitMethod, request, cohorts_.AddCall(request.cohort()), command));
  if (forwarded) co_return *std::move(forwarded);

  CO_ASSIGN_OR_RETURN(const proto::CommitOutcome outcome, *decision);
  CO_RETURN_IF_ERROR(
      co_await AdmitUpdate(request.sender(), state_.GetUpdateSize(request.cursor())));
  proto::CommitResponse response;
  FillHeader(response.mutable_header());
  response.set_outcome(outcome);
  CO_RETURN_IF_ERROR(state_.FillUpdate(request.cursor(), response.mutable_update()));
  co_return response;
}

// A commit that is deferred, fails or needs a large update must not delay the others.
Task<StatusOr<proto::CommitGroupResponse>> RequestHandler::HandleCommitGroup(
    proto::CommitGroupRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  const Urgency urgency = request.commits().empty() ? Urgency::kImmediate
                                                    : cohorts_.AddCall(request.commits(0).cohort());
  std::vector<proto::CommitOutcome> outcomes;
  const auto command = [&](RecordBuilder& builder) {
    outcomes.clear();
    for (const proto::CommitRequest& commit : request.commits()) {
      const Decision<proto::CommitOutcome> decision = builder.AddCommit(commit);
      outcomes.push_back(decision && decision->ok() ? **decision
                                                    : proto::COMMIT_OUTCOME_UNSPECIFIED);
    }
    return true;
  };
  CO_ASSIGN_OR_RETURN(auto forwarded, co_await dispatcher_.DispatchRequest(
                                          kCommitGroupMethod, request, urgency, command));
  if (forwarded) co_return *std::move(forwarded);

  proto::CommitGroupResponse response;
  FillHeader(response.mutable_header());
  for (int index = 0; index < request.commits_size(); ++index) {
    const proto::CommitRequest& commit = request.commits(index);
    proto::CommitResponse& result = *response.add_commits();
    if (outcomes[index] != proto::COMMIT_OUTCOME_UNSPECIFIED &&
        CheckCanUpdate(commit.sender()).ok() &&
        !UpdatePacer::IsLarge(state_.GetUpdateSize(commit.cursor())) &&
        state_.FillUpdate(commit.cursor(), result.mutable_update()).ok()) {
      result.mutable_header()->set_topology_version(response.header().topology_version());
      result.set_outcome(outcomes[index]);
    }
  }
  co_return response;
}

Task<StatusOr<proto::AcceptLossResponse>> RequestHandler::HandleAcceptLoss(
    proto::AcceptLossRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  Decision<std::vector<PartId>> decision;
  const auto command = [&](RecordBuilder& builder) {
    decision = builder.AddAcceptedLoss(request);
    return decision.has_value();
  };
  CO_ASSIGN_OR_RETURN(auto forwarded, co_await dispatcher_.DispatchRequest(
                                          kAcceptLossMethod, request, Urgency::kPriority, command));
  if (forwarded) co_return *std::move(forwarded);

  CO_ASSIGN_OR_RETURN(const std::vector<PartId> removed_ids, *decision);
  for (const PartId id : removed_ids) {
    LogWarning("accepted the loss of a part", {{"shard", request.shard_id()}, {"part", id}});
  }
  proto::AcceptLossResponse response;
  FillHeader(response.mutable_header());
  co_return response;
}

Task<StatusOr<proto::ResolvePartsResponse>> RequestHandler::HandleResolveParts(
    proto::ResolvePartsRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  Decision<size_t> decision;
  const auto command = [&](RecordBuilder& builder) {
    decision = builder.AddResolvedParts(request);
    return decision.has_value();
  };
  CO_ASSIGN_OR_RETURN(auto forwarded,
                      co_await dispatcher_.DispatchRequest(kResolvePartsMethod, request,
                                                           Urgency::kPriority, command));
  if (forwarded) co_return *std::move(forwarded);

  CO_RETURN_IF_ERROR(decision->status());
  proto::ResolvePartsResponse response;
  FillHeader(response.mutable_header());
  co_return response;
}

Task<StatusOr<proto::SyncResponse>> RequestHandler::HandleSync(proto::SyncRequest request) {
  CO_RETURN_IF_ERROR(CheckInitialized());
  CO_RETURN_IF_ERROR(CheckSyncRequest(request));
  if (CanAnswerWithoutWrite(request)) co_return co_await MakeSyncResponse(request, false);

  const bool is_periodic = request.mode() == proto::SYNC_MODE_PERIODIC;
  // Before the write, so that liveness is known while etcd is unreachable.
  if (const proto::Process* sender = FindSender(request.sender()); sender && is_periodic) {
    node_tracker_.RecordHeartbeat(*sender, request);
    if (request.has_traffic() && !dispatcher_.HasRemoteAppender()) {
      traffic_tracker_.RecordReport(request.sender(), request.traffic(),
                                    follower_.GetRunStartTime());
    }
  }
  const auto command = [&](RecordBuilder& builder) {
    builder.AddSync(request);
    if (request.is_log_suspect()) {
      follower_.GetConfirmation().SuspectShards(*state_.GetTopology(), request.sender().node_id(),
                                                builder.GetIndex());
    }
    return true;
  };
  const Urgency urgency = is_periodic ? Urgency::kDelayable : Urgency::kImmediate;
  CO_ASSIGN_OR_RETURN(auto forwarded,
                      co_await dispatcher_.DispatchRequest(kSyncMethod, request, urgency, command));
  if (forwarded) co_return *std::move(forwarded);
  // A request for one shard says nothing about the positions of the sender's other replicas.
  const bool has_all_cursors =
      is_periodic || request.should_omit_large_updates() || request.cursors_size() != 1;
  if (has_all_cursors && !request.is_log_suspect() && FindSender(request.sender()) != nullptr) {
    follower_.GetConfirmation().AddWitness(*state_.GetTopology(), request);
    if (follower_.GetStopStatus().ok()) {
      node_tracker_.RecordCheckedHeartbeat(request, state_.GetIndex());
    }
  }
  co_return co_await MakeSyncResponse(request, true);
}

Task<StatusOr<proto::ClusterStatusResponse>> RequestHandler::HandleClusterStatus(
    proto::ClusterStatusRequest request) {
  if (const Status status = CheckInitialized(); !status.ok()) {
    if (!state_.IsInitialized()) co_return status;
    proto::ClusterStatusResponse response =
        node_tracker_.MakeStatus(state_, follower_.GetRunStartTime());
    response.mutable_coordinator_error()->assign(GetMessage(status));
    co_return response;
  }
  // The write proves that this coordinator is the one that receives the heartbeats.
  const auto command = [](RecordBuilder&) { return true; };
  auto forwarded = co_await dispatcher_.DispatchRequest(kClusterStatusMethod, request,
                                                        Urgency::kDelayable, command);
  const Status status = forwarded.status();
  if (status.ok() && *forwarded) co_return **std::move(forwarded);
  const bool is_frozen = IsFrozenError(status);
  if (!status.ok() && !is_frozen && status.code() != StatusCode::kDeadlineExceeded)
    co_return status;

  co_await operation_driver_.WaitForHeartbeats();
  // Read first, so that the nodes' down durations in the response have reached the timeout too.
  const bool has_timeout_elapsed =
      node_tracker_.HasHeartbeatTimeoutElapsed(follower_.GetRunStartTime());
  proto::ClusterStatusResponse response =
      node_tracker_.MakeStatus(state_, follower_.GetRunStartTime());
  traffic_tracker_.FillClusterStatus(request.history_seconds(), response);
  add_host_status_(response);
  // Before the timeout a silent replica may only be busy, and the remedies can lose data.
  if (has_timeout_elapsed) {
    for (const proto::Shard& shard : response.topology().shards()) {
      if (follower_.GetConfirmation().IsConfirmed(shard.id())) continue;
      response.add_unconfirmed_shard_ids(shard.id());
    }
  }
  operation_driver_.FillClusterStatus(response);
  FillHeader(response.mutable_header());
  (is_frozen ? response.mutable_freeze_reason() : response.mutable_coordinator_error())
      ->assign(GetMessage(status));
  co_return response;
}

Status RequestHandler::CheckLoaded() const {
  if (follower_.IsLoaded()) return OkStatus();
  RETURN_IF_ERROR(follower_.GetStopStatus());
  return absl::UnavailableError("the coordinator has not yet loaded its state from etcd");
}

void RequestHandler::SetPosition(proto::Topology& topology) const {
  *topology.mutable_position() = state_.GetPositionAt(topology.version());
}

Status RequestHandler::CheckInitialized() const {
  RETURN_IF_ERROR(CheckLoaded());
  if (state_.IsInitialized()) {
    // A frozen log refuses every request itself, and its recovery raises the cluster version.
    return follower_.GetStopStatus().ok() ? CheckIsServed(state_.GetTopology()->GetMessage())
                                          : OkStatus();
  }
  return absl::UnavailableError(
      "the cluster is not initialized: the coordinators' log is empty; run `waybill init` for a "
      "new cluster, or `waybill recover` if etcd has lost its data");
}

const proto::Process* RequestHandler::FindSender(const proto::Incarnation& sender) const {
  const proto::Process* process = state_.GetTopology()->FindProcess(sender.node_id());
  const bool is_current = process != nullptr && sender.incarnation() != 0 &&
                          process->incarnation() == sender.incarnation();
  return is_current ? process : nullptr;
}

Status RequestHandler::CheckSyncRequest(const proto::SyncRequest& request) const {
  if (std::max(request.cursors_size(), request.reports_size()) <= int{kMaxShardCount}) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the sync has {} cursors and {} reports, above the limit of {}",
                   request.cursors_size(), request.reports_size(), kMaxShardCount);
}

// Whatever contradicts the state may only mean that the state lags, so a guarded write decides it.
bool RequestHandler::CanAnswerWithoutWrite(const proto::SyncRequest& request) const {
  return request.mode() == proto::SYNC_MODE_REACH_INDEX &&
         request.min_index() <= state_.GetIndex() &&
         (!request.has_sender() || FindSender(request.sender()) != nullptr) &&
         std::ranges::all_of(request.cursors(), [&](const proto::ShardCursor& cursor) {
           return cursor.shard_id() <= state_.GetTopology()->GetMessage().last_shard_id() &&
                  cursor.version() <= state_.GetIndex() && state_.CheckCursor(cursor).ok();
         });
}

Task<StatusOr<proto::SyncResponse>> RequestHandler::MakeSyncResponse(
    const proto::SyncRequest& request, bool is_current) {
  size_t total_size = 0;
  std::vector<bool> is_included;
  for (const proto::ShardCursor& cursor : request.cursors()) {
    const size_t size = state_.GetUpdateSize(cursor);
    const bool has_room = request.should_omit_large_updates()
                              ? !UpdatePacer::IsLarge(total_size + size)
                              : total_size < kMaxSyncUpdateSize || size == 0;
    is_included.push_back(has_room && follower_.GetConfirmation().IsChecked(cursor.shard_id()));
    if (is_included.back()) total_size += size;
  }
  CO_RETURN_IF_ERROR(co_await AdmitUpdate(request.sender(), total_size));

  proto::SyncResponse response;
  FillHeader(response.mutable_header());
  response.set_is_current(is_current);
  if (request.is_log_suspect()) response.set_log_index(state_.GetIndex());
  const Topology& topology = *state_.GetTopology();
  cluster_time_.FillWallTime(topology, response);
  if (request.mode() == proto::SYNC_MODE_PERIODIC) {
    for (const proto::ShardCursor& cursor : request.cursors()) {
      AddDeferringReplicas(topology, node_tracker_, cursor.shard_id(), response);
    }
  }
  if (is_current && request.has_history_id() && request.history_id() != state_.GetHistoryId()) {
    std::vector<proto::LogPosition> runs = state_.ListLastRuns(kRecentRunCount);
    if (std::ranges::count(runs, request.history_id(), &proto::LogPosition::history_id) == 0) {
      runs = state_.ListLastRuns(kMaxSyncRunCount);
    }
    response.mutable_history()->Add(runs.begin(), runs.end());
  }
  const bool is_superseded = request.has_sender() && FindSender(request.sender()) == nullptr;
  if (is_superseded || topology.GetVersion() > request.topology_version()) {
    response.set_is_topology_delta(!is_superseded &&
                                   state_.HasTopologyDeltaAfter(request.topology_version()));
    *response.mutable_topology() =
        response.is_topology_delta()
            ? MakeTopologyDelta(topology.GetMessage(), request.topology_version())
            : topology.GetMessage();
    SetPosition(*response.mutable_topology());
  }
  for (int index = 0; index < request.cursors_size(); ++index) {
    proto::ManifestUpdate* update = response.add_updates();
    update->set_shard_id(request.cursors(index).shard_id());
    if (is_included[index]) CO_RETURN_IF_ERROR(state_.FillUpdate(request.cursors(index), update));
  }
  co_return response;
}

Task<Status> RequestHandler::AdmitUpdate(const proto::Incarnation& sender, size_t update_size) {
  CO_RETURN_IF_ERROR(CheckCanUpdate(sender));
  CO_RETURN_IF_ERROR(co_await update_pacer_.AdmitUpdate(update_size));
  co_return CheckCanUpdate(sender);
}

// A running replica would delete the parts that the manifest of a later epoch lacks.
Status RequestHandler::CheckCanUpdate(const proto::Incarnation& sender) const {
  RETURN_IF_ERROR(follower_.GetStopStatus());
  const uint64_t sender_epoch = GetEpoch(sender.incarnation());
  if (sender_epoch == 0 || sender_epoch >= GetEpoch(state_.GetIndex())) return OkStatus();
  return MakeError(StatusCode::kAborted,
                   "the node registered in epoch {}, but a recovery has started epoch {}",
                   sender_epoch, GetEpoch(state_.GetIndex()));
}

// A follower names the appender too, so that its callers' next commit is not forwarded.
void RequestHandler::FillHeader(proto::CoordinatorResponseHeader* header) const {
  header->set_rpc_address(state_.GetAppenderAddress());
  header->set_topology_version(state_.GetTopology()->GetVersion());
}

}  // namespace waybill
