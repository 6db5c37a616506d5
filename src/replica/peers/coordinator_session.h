#pragma once

#include <functional>
#include <set>
#include <vector>

#include "coordinator_client/relay_calls.h"
#include "replica/peers/clock_stop_detector.h"
#include "replica/state/shard_state.h"

namespace waybill {

// Whether a coordinator was available, and refused the request because of its size or contents.
inline bool IsRefusal(const Status& status) {
  return absl::IsResourceExhausted(status) || absl::IsInvalidArgument(status) ||
         absl::IsOutOfRange(status) || absl::IsNotFound(status);
}

// A registered node's exchange with the coordinators: it keeps the topology and the local
// manifests up to date, reports liveness, and sends commits. One request serves all local shards
// and all waiting reads; a shard that is far behind catches up with requests of its own.
class CoordinatorSession {
 public:
  struct Callbacks {
    std::function<void(proto::Topology)> on_topology;
    std::function<void(Status)> on_fatal_error;
    // Adds to a heartbeat what the layers above know.
    std::function<void(proto::SyncRequest&)> on_heartbeat;
  };

  CoordinatorSession(NodeContext& context, CoordinatorClient& client, Callbacks callbacks);

  // Follows the shard states of the context that are not retired.
  void Start();
  void Stop() { tasks_.CancelTasks(); }

  // Asks for every shard's ShardState::GetCurrentTime to reach time.
  void RequestCurrentTime(TimePoint time);
  // Asks for every shard's ShardState::GetKnownIndex to reach index. If no record has that index,
  // ShardState::GetCurrentTime advances instead.
  void RequestIndex(LogIndex index);

  // Asks a coordinator for its topology soon.
  void RequestTopology();
  // Notified after each successful sync.
  Signal& GetSyncSignal() { return synced_; }

  // Fills in the sender and the cursor, and applies the reply's edits to shard. After an error the
  // outcome is unknown.
  Task<StatusOr<proto::CommitOutcome>> SendCommit(ShardState& shard, proto::CommitRequest request,
                                                  CommitRoute route = {});

  // Asks for a snapshot of a shard that is not on this node. It applies nothing of the reply.
  Task<StatusOr<proto::SyncResponse>> RequestSnapshot(ShardId shard_id) {
    proto::SyncRequest request = MakeSyncRequest(proto::SYNC_MODE_IMMEDIATE);
    request.add_cursors()->set_shard_id(shard_id);
    return client_.Call(kSyncMethod, std::move(request));
  }
  ClusterClock& GetClusterClock() const { return client_.GetClusterClock(); }
  int64_t GetClusterTimeUs() const { return client_.GetClusterClock().GetWallTimeUs(); }
  bool HasClockConflict() const { return client_.GetClusterClock().HasConflict(); }

  // Why no coordinator could serve the last request, or OK. A refusal concerns only its request.
  const Status& GetLastError() const { return last_error_; }
  // The topology reflects every record that was appended before this time.
  TimePoint GetCurrentTime() const { return current_time_; }
  TimePoint FindLastClockStop() { return clock_stops_.FindLastStop(); }
  void FillDiskReport(proto::DiskReport* report) const;

 private:
  Task<> RunPeriodicSyncs();
  Task<> RunImmediateSyncs();
  Task<> RunIndexSyncs();
  // Sleeps briefly after a failure.
  Task<> SyncShards(proto::SyncMode mode, LogIndex min_index);
  // Fetches an update that a shared request has omitted.
  Task<> CatchUpShard(const ShardState& shard);
  proto::SyncRequest MakeSyncRequest(proto::SyncMode mode) const;
  Task<> WaitBeforeRetry(const Status& error);
  void ApplyResponse(proto::SyncResponse& response, TimePoint send_time);
  std::vector<ShardState*> ListShards() const;
  // Those that a shared request can bring up to date.
  std::vector<ShardState*> ListSyncableShards() const;
  void FillSender(proto::Incarnation* sender) const;
  void RecordResult(const Status& status);

  NodeContext& context_;
  CoordinatorClient& client_;
  Callbacks callbacks_;

  ClockStopDetector clock_stops_{context_.runtime.clock};
  TimePoint requested_time_ = TimePoint::min();
  TimePoint current_time_ = TimePoint::min();
  LogIndex requested_index_ = 0;
  bool is_topology_requested_ = false;
  std::set<ShardId> lagging_shard_ids_;  // Each has a running CatchUpShard.
  Status last_error_;

  Signal requested_;
  Signal synced_;
  TaskScope tasks_;
};

}  // namespace waybill
