#pragma once

#include <functional>
#include <vector>

#include "coordinator/coordinator_client.h"
#include "replica/shard_state.h"

namespace waybill {

// A registered node's exchange with the coordinators: it keeps the topology and the local
// manifests up to date, reports liveness, and sends commits. One request serves all local shards
// and all waiting reads.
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
  Task<StatusOr<proto::CommitOutcome>> SendCommit(ShardState& shard, proto::CommitRequest request);

  // Why the last request failed at every coordinator, or OK if it did not.
  const Status& GetLastError() const { return last_error_; }
  // The topology reflects every record that was appended before this time.
  TimePoint GetCurrentTime() const { return current_time_; }
  void FillDiskReport(proto::DiskReport* report) const;

 private:
  Task<> RunPeriodicSyncs();
  Task<> RunImmediateSyncs();
  Task<> RunIndexSyncs();
  // Sleeps briefly after a failure.
  Task<> SyncShards(proto::SyncMode mode, LogIndex min_index);
  void ApplyResponse(proto::SyncResponse& response, TimePoint send_time);
  std::vector<ShardState*> ListShards() const;
  void FillSender(proto::Incarnation* sender) const;
  void RecordResult(const Status& status);

  NodeContext& context_;
  CoordinatorClient& client_;
  Callbacks callbacks_;

  TimePoint requested_time_ = TimePoint::min();
  TimePoint current_time_ = TimePoint::min();
  LogIndex requested_index_ = 0;
  bool is_topology_requested_ = false;
  Status last_error_;

  Signal requested_;
  Signal synced_;
  TaskScope tasks_;
};

}  // namespace waybill
