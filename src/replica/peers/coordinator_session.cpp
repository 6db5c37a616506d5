#include "replica/peers/coordinator_session.h"

#include <algorithm>

#include "common/log.h"
#include "manifest/proto_conversion.h"
#include "manifest/topology_delta.h"
#include "rpc/liveness.h"

namespace waybill {
namespace {

constexpr Duration kMinRetryDelay = 20ms;

}  // namespace

CoordinatorSession::CoordinatorSession(NodeContext& context, CoordinatorClient& client,
                                       Callbacks callbacks)
    : context_(context), client_(client), callbacks_(std::move(callbacks)) {}

void CoordinatorSession::Start() {
  tasks_.Spawn(RunPeriodicSyncs());
  tasks_.Spawn(RunImmediateSyncs());
  tasks_.Spawn(RunIndexSyncs());
}

void CoordinatorSession::RequestCurrentTime(TimePoint time) {
  requested_time_ = std::max(requested_time_, time);
  requested_.NotifyAll();
}

void CoordinatorSession::RequestIndex(LogIndex index) {
  requested_index_ = std::max(requested_index_, index);
  requested_.NotifyAll();
}

void CoordinatorSession::RequestTopology() {
  is_topology_requested_ = true;
  requested_.NotifyAll();
}

std::vector<ShardState*> CoordinatorSession::ListShards() const {
  std::vector<ShardState*> shards = context_.shard_states;
  std::erase_if(shards, [](const ShardState* shard) { return shard->IsRetired(); });
  return shards;
}

std::vector<ShardState*> CoordinatorSession::ListSyncableShards() const {
  std::vector<ShardState*> shards = ListShards();
  std::erase_if(shards,
                [this](auto* shard) { return lagging_shard_ids_.contains(shard->GetShardId()); });
  return shards;
}

Task<> CoordinatorSession::RunPeriodicSyncs() {
  while (true) {
    const TimePoint next_time = context_.runtime.clock.GetNextTick(kSyncInterval);
    FindLastClockStop();
    co_await SyncShards(proto::SYNC_MODE_PERIODIC, 0);
    if (last_error_.ok()) co_await SleepUntil(context_.runtime.clock, next_time);
  }
}

Task<> CoordinatorSession::RunImmediateSyncs() {
  while (true) {
    const TimePoint time = std::exchange(requested_time_, TimePoint::min());
    if (std::ranges::any_of(ListSyncableShards(),
                            [&](auto* shard) { return shard->GetCurrentTime() < time; })) {
      co_await SyncShards(proto::SYNC_MODE_IMMEDIATE, 0);
    } else {
      co_await requested_.Wait();
    }
  }
}

Task<> CoordinatorSession::RunIndexSyncs() {
  while (true) {
    const LogIndex index = std::exchange(requested_index_, 0);
    if (std::exchange(is_topology_requested_, false) ||
        std::ranges::any_of(ListSyncableShards(),
                            [&](auto* shard) { return shard->GetKnownIndex() < index; })) {
      co_await SyncShards(proto::SYNC_MODE_REACH_INDEX, index);
    } else {
      co_await requested_.Wait();
    }
  }
}

proto::SyncRequest CoordinatorSession::MakeSyncRequest(proto::SyncMode mode) const {
  proto::SyncRequest request;
  FillSender(request.mutable_sender());
  request.set_mode(mode);
  request.set_sent_request_count(client_.GetSentRequestCount());
  request.set_topology_version(context_.topology->GetVersion());
  if (const proto::Topology& topology = context_.topology->GetMessage(); topology.has_position()) {
    *request.mutable_topology_position() = topology.position();
  }
  request.set_history_id(context_.log_history.GetLastHistoryId());
  return request;
}

Task<> CoordinatorSession::WaitBeforeRetry(const Status& error) {
  const Duration jitter(context_.runtime.random() % (2 * kMinRetryDelay.count()));
  // A node that waits for its turn to get a snapshot asks no more often than it sends heartbeats.
  co_await SleepFor(context_.runtime.clock,
                    (absl::IsResourceExhausted(error) ? kSyncInterval : kMinRetryDelay) + jitter);
}

Task<> CoordinatorSession::CatchUpShard(const ShardState& shard) {
  const ShardId shard_id = shard.GetShardId();
  if (!lagging_shard_ids_.insert(shard_id).second) co_return;
  proto::SyncRequest request = MakeSyncRequest(proto::SYNC_MODE_IMMEDIATE);
  shard.FillCursor(request.add_cursors());
  const TimePoint send_time = context_.GetTime();
  auto response = co_await client_.Call(kSyncMethod, std::move(request));
  if (response.ok()) {
    ApplyResponse(*response, send_time);
  } else {
    co_await WaitBeforeRetry(response.status());
  }
  lagging_shard_ids_.erase(shard_id);
}

Task<> CoordinatorSession::SyncShards(proto::SyncMode mode, LogIndex min_index) {
  proto::SyncRequest request = MakeSyncRequest(mode);
  request.set_min_index(min_index);
  request.set_should_omit_large_updates(true);
  for (const ShardState* shard : ListShards()) {
    shard->FillCursor(request.add_cursors());
    if (mode == proto::SYNC_MODE_PERIODIC) shard->FillReport(request.add_reports());
  }
  if (mode == proto::SYNC_MODE_PERIODIC) {
    for (proto::ReplicaReport& report : *request.mutable_reports()) {
      report.set_has_deferred_entries(context_.deferring_replica_ids.contains(report.replica_id()));
    }
    FillDiskReport(request.mutable_disk());
    client_.GetClusterClock().FillHeartbeat(request);
    callbacks_.on_heartbeat(request);
  }
  const TimePoint send_time = context_.GetTime();
  auto response = co_await client_.Call(kSyncMethod, std::move(request));
  // A coordinator can answer from its state even while its log is frozen or unreachable.
  if (!response.ok() || response->is_current()) RecordResult(response.status());
  if (!response.ok()) {
    co_await WaitBeforeRetry(response.status());
    // Waiters repeat their request when they wake.
    for (ShardState* shard : ListShards()) shard->GetChangeSignal().NotifyAll();
    co_return;
  }
  if (mode == proto::SYNC_MODE_PERIODIC) {
    client_.GetClusterClock().ApplyResponse(*response, send_time);
  }
  ApplyResponse(*response, send_time);
  for (const proto::ManifestUpdate& update : response->updates()) {
    if (update.version() != 0) continue;
    for (const ShardState* shard : ListShards()) {
      if (shard->GetShardId() == update.shard_id()) tasks_.Spawn(CatchUpShard(*shard));
    }
  }
}

// The updates go first, so that a replaced shard has its final edit when its successors are
// created.
void CoordinatorSession::ApplyResponse(proto::SyncResponse& response, TimePoint send_time) {
  context_.log_history.UpdateRuns(response.history());
  client_.GetClusterClock().AddLowerBounds(response, send_time);
  // A replica that has finished its first turn has done so for good, even if it restarts.
  context_.deferring_peer_ids.insert(response.deferring_replica_ids().begin(),
                                     response.deferring_replica_ids().end());
  std::map<ShardId, const proto::ManifestUpdate*> updates;
  for (const proto::ManifestUpdate& update : response.updates()) {
    if (update.version() != 0) updates[update.shard_id()] = &update;
  }
  std::vector<ShardState*> updated_shards;
  for (ShardState* shard : ListShards()) {
    const auto update = updates.find(shard->GetShardId());
    if (update == updates.end()) continue;
    shard->ApplyUpdate(*update->second);
    if (shard->GetVersion() >= update->second->version()) updated_shards.push_back(shard);
  }
  if (response.topology().version() > context_.topology->GetVersion()) {
    proto::Topology topology = std::move(*response.mutable_topology());
    if (response.is_topology_delta()) {
      topology = ApplyTopologyDelta(context_.topology->GetMessage(), std::move(topology));
    }
    callbacks_.on_topology(std::move(topology));
  }
  if (response.is_current()) {
    current_time_ = std::max(current_time_, send_time);
    for (ShardState* shard : updated_shards) shard->MarkCurrent(send_time);
  }
  synced_.NotifyAll();
}

Task<StatusOr<proto::CommitOutcome>> CoordinatorSession::SendCommit(ShardState& shard,
                                                                    proto::CommitRequest request,
                                                                    CommitRoute route) {
  FillSender(request.mutable_sender());
  shard.FillCursor(request.mutable_cursor());
  request.set_topology_version(context_.topology->GetVersion());
  const auto response = co_await CallCommit(context_.runtime.clock, context_.rpc, client_,
                                            *context_.topology, route, std::move(request));
  RecordResult(response.status());
  if (!response.ok()) co_return response.status();
  if (response->outcome() == proto::COMMIT_OUTCOME_SUPERSEDED) {
    callbacks_.on_fatal_error(MakeError(StatusCode::kFailedPrecondition,
                                        "incarnation {:#x} is superseded by another process",
                                        context_.incarnation));
  }
  if (response->header().topology_version() > context_.topology->GetVersion() &&
      response->outcome() != proto::COMMIT_OUTCOME_COMMITTED) {
    RequestTopology();
  }
  shard.ApplyUpdate(response->update());
  if (shard.GetVersion() < response->update().version()) {
    co_return MakeError(StatusCode::kUnavailable, "the commit reply lacks the edits after {:#x}",
                        shard.GetVersion());
  }
  co_return response->outcome();
}

void CoordinatorSession::FillDiskReport(proto::DiskReport* report) const {
  const DiskSpaceMonitor& disk_space = context_.store.GetDiskSpace();
  report->set_is_full(disk_space.IsFull());
  report->set_available_byte_count(disk_space.GetAvailableBytes());
  report->set_capacity_byte_count(disk_space.GetCapacityBytes());
  uint64_t entry_count = context_.store.CountAllQuarantinedParts();
  for (const ShardState* shard : ListShards()) {
    entry_count -= context_.store.CountQuarantinedParts(shard->GetShardId());
  }
  report->set_unowned_entry_count(entry_count);
}

void CoordinatorSession::FillSender(proto::Incarnation* sender) const {
  sender->set_node_id(context_.node_id);
  sender->set_incarnation(context_.incarnation);
}

void CoordinatorSession::RecordResult(const Status& status) {
  if (IsRefusal(status)) return;
  if (last_error_.ok() && !status.ok())
    LogWarning("no coordinator is available", {{"error", status}});
  if (!last_error_.ok() && status.ok()) LogInfo("a coordinator is available again");
  last_error_ = status;
  if (absl::IsAborted(status)) callbacks_.on_fatal_error(status);
}

}  // namespace waybill
