#include "replica/replica_set.h"

#include <algorithm>

#include "manifest/event_count.h"
#include "query/index_status_method.h"

namespace waybill {
namespace {

constexpr Duration kTopologyTimeout = 100ms;
constexpr Duration kStopTimeout = 1s;
constexpr Duration kStopPollInterval = 10ms;

StatusOr<std::shared_ptr<Replica>> CheckStarted(const std::shared_ptr<Replica>& replica) {
  if (replica->IsStarted()) return replica;
  return MakeError(StatusCode::kUnavailable, "the replica of shard {} is starting",
                   replica->GetState().GetShardId());
}

bool HasUndecidedParts(const ShardState* state) {
  return state->HasWork() || std::ranges::any_of(state->GetUnlistedParts(), [](const auto& part) {
           return part.second.state != UnlistedPart::State::kRetired;
         });
}

}  // namespace

// The session and the replicas refer to each other.
ReplicaSet::~ReplicaSet() {
  if (session_) session_->Stop();
}

void ReplicaSet::AddMethods(RpcServer& server) {
  server.AddMethod(kWriteMethod, std::bind_front(&ReplicaSet::HandleWrite, this));
  server.AddMethod(kListPartsMethod, [this](proto::ListPartsRequest request) {
    return HandleListParts(std::move(request));
  });
  server.AddMethod(kNodeStatusMethod,
                   [this](proto::NodeStatusRequest) { return HandleNodeStatus(); });
  server.AddMethod(kIndexStatusMethod,
                   [this](proto::IndexStatusRequest) { return HandleIndexStatus(); });
  server.AddMethod(kPauseCommitsMethod, [this](const proto::PauseCommitsRequest& request) {
    return HandlePauseCommits(request);
  });
  server.AddMethod(kAnnounceTopologyMethod, [this](const proto::AnnounceTopologyRequest& request) {
    return HandleAnnouncement(request.topology_version());
  });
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
  add_peer_method(kAdoptPartsMethod);
  add_peer_method(kFetchPartMethod);
}

void ReplicaSet::Start(NodeContext& context, CoordinatorClient& coordinators,
                       CoordinatorSession::Callbacks callbacks, Hooks hooks,
                       std::vector<RecoveredJournal> journals) {
  context_ = &context;
  callbacks.on_topology = [this, set_topology = callbacks.on_topology](proto::Topology message) {
    set_topology(std::move(message));
    lifecycle_->FollowTopology();
    if (indexes_) indexes_->FollowSettings();
  };
  session_.emplace(context, coordinators, std::move(callbacks));
  lifecycle_.emplace(context, *session_, std::move(hooks));
  lifecycle_->Start(std::move(journals));
  indexes_.emplace(context, std::bind_front(&ReplicaSet::ReportReadError, this));
}

void ReplicaSet::RequestTopology() {
  if (session_) session_->RequestTopology();
}

void ReplicaSet::RequestSync() {
  // On a coarse clock, the last request may have the current timestamp.
  session_->RequestCurrentTime(context_->GetTime() + 1ns);
}

Task<> ReplicaSet::WaitForTopology(LogIndex version) {
  co_await session_->GetSyncSignal().WaitUntil(context_->runtime.clock,
                                               context_->GetTime() + kTopologyTimeout, [&] {
                                                 if (context_->topology->GetVersion() >= version)
                                                   return true;
                                                 session_->RequestTopology();
                                                 return false;
                                               });
}

Task<> ReplicaSet::HandOverRoles() {
  if (!CheckServing().ok()) co_return;
  for (const auto& replica : ReplicaLifecycle::ReplicaList(lifecycle_->GetAssignedReplicas())) {
    if (replica->IsStarted()) co_await replica->HandOverRoles();
  }
}

Task<> ReplicaSet::StopReplicas() {
  if (!CheckServing().ok()) co_return;
  is_stopped_ = true;
  Clock& clock = context_->runtime.clock;
  // A restart would quarantine the undecided parts, also those of an unassigned replica.
  const auto is_settled = [this] {
    return lifecycle_->GetUnassignedReplicas().empty() &&
           std::ranges::none_of(ListStates(), HasUndecidedParts);
  };
  for (const TimePoint deadline = clock.GetTime() + kStopTimeout;
       clock.GetTime() < deadline && !is_settled();) {
    session_->RequestCurrentTime(clock.GetTime());
    co_await SleepFor(clock, kStopPollInterval);
  }
  ReplicaLifecycle::ReplicaList replicas = lifecycle_->GetAssignedReplicas();
  std::ranges::copy(lifecycle_->GetUnassignedReplicas(), std::back_inserter(replicas));
  session_->Stop();
  for (const auto& replica : replicas) {
    replica->GetState().Retire();
    // The edits do not explain a merge output that was abandoned, or is still undecided.
    if (replica->IsStarted()) replica->GetState().RewriteJournal();
  }
  const TimePoint deadline = clock.GetTime() + kStopTimeout;
  for (const auto& replica : replicas) {
    if (replica->IsStarted()) co_await replica->GetState().GetJournal()->Flush(deadline);
  }
}

bool ReplicaSet::IsReady() const {
  return CheckServing().ok() && std::ranges::all_of(ListStates(), [](const ShardState* state) {
           return (state->IsCaughtUp() && state->WasEverConfirmed()) || state->IsSeeding();
         });
}

std::vector<ShardState*> ReplicaSet::ListStates() const {
  std::vector<ShardState*> states;
  if (!lifecycle_) return states;
  states.reserve(lifecycle_->GetAssignedReplicas().size());
  for (const auto& replica : lifecycle_->GetAssignedReplicas()) {
    states.push_back(&replica->GetState());
  }
  return states;
}

Status ReplicaSet::CheckServing() const {
  if (lifecycle_ && lifecycle_->IsServing() && !is_stopped_) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "the node is {}",
                   is_stopped_ ? "stopping" : "starting");
}

StatusOr<std::shared_ptr<Replica>> ReplicaSet::FindReplica(ShardId shard_id) const {
  RETURN_IF_ERROR(CheckServing());
  for (const auto& replica : lifecycle_->GetAssignedReplicas()) {
    if (replica->GetState().GetShardId() == shard_id) return CheckStarted(replica);
  }
  return MakeMisroutedError(fmt::format("the node has no replica of shard {}", shard_id));
}

StatusOr<std::shared_ptr<Replica>> ReplicaSet::FindReplica(HashRange hash_range) const {
  RETURN_IF_ERROR(CheckServing());
  for (const auto& replica : lifecycle_->GetAssignedReplicas()) {
    if (replica->GetState().GetHashRange().Contains(hash_range)) return CheckStarted(replica);
  }
  return MakeMisroutedError(fmt::format("the node has no replica for hashes [{:#x}, {:#x}]",
                                        hash_range.first, hash_range.last));
}

Task<Status> ReplicaSet::WaitUntilFresh(HashRange hash_range, const proto::ReadOptions& options) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica(hash_range));
  co_return co_await replica->WaitUntilFresh(options);
}

StatusOr<std::vector<VisiblePart>> ReplicaSet::SelectParts(HashRange hash_range,
                                                           TimeRange& time_range) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica(hash_range));
  time_range = time_range.Intersect(replica->GetVisibleTimes());
  return replica->PinParts(replica->GetSearchIndex().SelectByRanges(hash_range, time_range),
                           hash_range, time_range);
}

StatusOr<std::vector<VisiblePart>> ReplicaSet::SelectShipmentParts(uint64_t hash,
                                                                   TimeRange& time_range,
                                                                   StampedRowList* recent_rows,
                                                                   ShipmentLocation& location) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica({hash, hash}));
  time_range = time_range.Intersect(replica->GetVisibleTimes());
  ShardState& state = replica->GetState();
  // Only a VisiblePart applies erasures. PinParts reports the error.
  if (const auto erasures = state.GetErasures({hash, hash});
      !erasures.ok() || (*erasures != nullptr && (*erasures)->MayCover({hash, hash}, {}))) {
    recent_rows = nullptr;
  }
  if (location.match)
    replica->GetSearchIndex().GetCoverage().FollowDirectory(indexes_->GetShipmentDirectory());
  return replica->PinParts(replica->GetSearchIndex().SelectByShipment(
                               hash, time_range, state.GetHashRange(), recent_rows, &location),
                           {hash, hash}, time_range);
}

StatusOr<std::vector<VisiblePart>> ReplicaSet::SelectListedParts(HashRange hash_range,
                                                                 TimeRange& time_range,
                                                                 const ShipmentList& list,
                                                                 PartHashes& part_hashes) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica(hash_range));
  time_range = time_range.Intersect(replica->GetVisibleTimes());
  return replica->PinParts(
      indexes_->SelectListedParts(replica->GetState(), hash_range, time_range, list, part_hashes),
      hash_range, time_range);
}

StatusOr<LogIndex> ReplicaSet::GetManifestVersion(HashRange hash_range) const {
  ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica(hash_range));
  return replica->GetState().GetVersion();
}

std::optional<proto::LogPosition> ReplicaSet::FindLogPosition(uint64_t hash,
                                                              LogIndex version) const {
  const StatusOr<std::shared_ptr<Replica>> replica = FindReplica({hash, hash});
  if (!replica.ok()) return std::nullopt;
  return context_->log_history.FindTokenPosition(version, (*replica)->GetState().GetPosition());
}

void ReplicaSet::ReportReadError(PartId id, const Status& error) {
  for (const auto& replica : lifecycle_->GetAssignedReplicas()) {
    if (replica->GetState().IsKnownPart(id)) replica->ReportReadError(id, error);
  }
}

Task<StatusOr<proto::WriteResponse>> ReplicaSet::HandleWrite(proto::WriteRequest request,
                                                             RpcServer::Caller caller) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica,
                      FindReplica(FromProto(request.hash_range())));
  // An acknowledged event that is not restored yet would be counted as new.
  if (replica->GetState().IsRestoring() && !request.is_restore()) {
    co_return replica->MakeRestoringError();
  }
  if (replica->GetState().IsUnconfirmed() && !request.is_restore()) {
    CO_RETURN_IF_ERROR(co_await replica->WaitUntilConfirmed());
  }
  co_return co_await replica->HandleWrite(std::move(request), std::move(caller));
}

Task<StatusOr<proto::ListPartsResponse>> ReplicaSet::HandleListParts(
    proto::ListPartsRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica(request.shard_id()));
  proto::ListPartsResponse response = replica->ListParts();
  for (proto::ListedPart& part : *response.mutable_parts()) {
    if (replica->GetScrubber().IsUnreadable(FromProto(part.entry().id())))
      part.set_is_missing(true);
  }
  co_return response;
}

Task<StatusOr<proto::PauseCommitsResponse>> ReplicaSet::HandlePauseCommits(
    proto::PauseCommitsRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica(request.shard_id()));
  co_await replica->PauseCommits(request.should_resume());
  proto::PauseCommitsResponse response;
  response.set_has_waiting_writes(replica->GetWriteQueueBytes() > 0);
  co_return response;
}

Task<StatusOr<proto::AnnounceTopologyResponse>> ReplicaSet::HandleAnnouncement(LogIndex version) {
  CO_RETURN_IF_ERROR(CheckServing());
  if (version > context_->topology->GetVersion()) session_->RequestTopology();
  co_return proto::AnnounceTopologyResponse();
}

Task<StatusOr<proto::IndexStatusResponse>> ReplicaSet::HandleIndexStatus() const {
  CO_RETURN_IF_ERROR(CheckServing());
  co_return indexes_->GetStatus();
}

Task<StatusOr<proto::NodeStatusResponse>> ReplicaSet::HandleNodeStatus() const {
  proto::NodeStatusResponse response;
  if (session_) session_->FillDiskReport(response.mutable_disk());
  for (const ShardState* state : ListStates()) {
    proto::ReplicaReport* const report = response.add_reports();
    state->FillReport(report);
    // This status also serves while no coordinator answers, when an old manifest is no failure.
    report->set_is_caught_up(state->IsCaughtUp());
    proto::ShardStatus& shard = *response.add_shards();
    shard.set_shard_id(state->GetShardId());
    shard.set_writer_node_id(state->GetManifest().GetHead().GetCreator());
    for (const auto& [id, entry] : state->GetManifest().GetEntries()) {
      shard.set_part_count(shard.part_count() + 1);
      shard.set_row_count(shard.row_count() + CountEvents(entry.part));
      shard.set_byte_count(shard.byte_count() + entry.part.byte_count);
    }
  }
  co_return response;
}

template <typename Response, typename Request>
Task<StatusOr<Response>> ReplicaSet::HandlePeerRequest(Request request) {
  CO_RETURN_IF_ERROR(CheckServing());
  const proto::PeerState& state = request.state();
  if (state.membership_version() > context_->topology->GetVersion()) {
    co_await WaitForTopology(state.membership_version());
  }
  StatusOr<std::shared_ptr<Replica>> found = FindReplica(state.shard_id());
  if constexpr (std::is_same_v<Request, proto::ConfirmRowsRequest>) {
    // The last commit of a replaced shard may still have duplicates to confirm.
    for (const auto& retired : lifecycle_->GetUnassignedReplicas()) {
      if (!found.ok() && retired->GetState().GetShardId() == state.shard_id()) found = retired;
    }
  }
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, std::move(found));
  co_return co_await replica->template HandlePeerRequest<Response>(std::move(request));
}

}  // namespace waybill
