#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "coordinator_client/remote_clock.h"
#include "manifest/cluster_state.h"
#include "runtime/runtime.h"
#include "runtime/signal.h"

namespace waybill {

// Liveness and progress of the storage nodes. It is kept in memory only.
class NodeTracker {
 public:
  struct Heartbeat {
    // The node's wall clock at now, if a recent heartbeat had a known age.
    std::optional<int64_t> GetDatedWallTimeUs(TimePoint now) const;

    LogIndex incarnation = 0;
    uint64_t sequence = 0;
    TimePoint time;  // Of the arrival. The contents may be much older.
    google::protobuf::RepeatedPtrField<proto::ReplicaReport> reports;
    proto::DiskReport disk;
    std::optional<proto::HealthReport> health;
    uint64_t sent_request_count = 0;
    LogIndex topology_version = 0;
    std::optional<int64_t> wall_time_us;  // As reported, so only a lower bound.
    RemoteClock wall_clock;
    TimePoint wall_clock_time;  // When wall_clock last accepted a sample.
    std::optional<uint64_t> stored_retention_revision;
    // That of an older release is topology_version.
    LogIndex stored_keys_version = 0;
  };

  explicit NodeTracker(Runtime& runtime)
      : clock_(runtime.clock), clock_id_(runtime.random() | 1), step_detector_(runtime.clock) {}

  // process is an element of the topology, which bounds the number of entries. Ignores a request
  // that a later heartbeat has superseded.
  void RecordHeartbeat(const proto::Process& process, const proto::SyncRequest& request);
  // Counts as the first heartbeat of the run that process now describes.
  void RecordRegistration(const proto::Process& process, const proto::RegisterRequest& request);
  // For a heartbeat whose positions a guarded write has checked, at the record log_index.
  void RecordCheckedHeartbeat(const proto::SyncRequest& request, LogIndex log_index);
  // As in proto::InspectLogResponse.
  const absl::flat_hash_map<NodeId, LogIndex>& GetCaughtUpIndexes() const {
    return caught_up_indexes_;
  }
  // A node returns it in its next heartbeat, which bounds the age of that heartbeat.
  proto::CoordinatorTime GetCoordinatorTime() const;
  void SetHaltReason(const proto::Process& process, std::string reason);

  // Null unless the current incarnation has sent a recent heartbeat.
  const Heartbeat* FindRecentHeartbeat(const proto::Process& process) const;
  // Whether the appender that began at run_start_time has run for longer than the timeout.
  bool HasHeartbeatTimeoutElapsed(TimePoint run_start_time) const;
  // Whether the appender that began at run_start_time has had no heartbeat for the whole timeout.
  bool IsKnownDown(const proto::Process& process, TimePoint run_start_time) const;
  // Returns once every running node has reported to the appender that began at run_start_time.
  Task<> WaitForHeartbeats(const ClusterState& state, TimePoint run_start_time) const;
  // The names of the registered nodes that have not recently reported version or a later one, in
  // that member of their heartbeat.
  std::vector<std::string> ListOutdatedNodes(const Topology& topology, LogIndex version,
                                             LogIndex Heartbeat::* reported_version) const;
  proto::ClusterStatusResponse MakeStatus(const ClusterState& state,
                                          TimePoint run_start_time) const;
  // The latest time that this process's wall clock and those of a majority of all nodes have
  // reached. A node without a dated wall time has reached none. Fails, with kResourceExhausted so
  // that no other coordinator takes over, unless a majority has reported.
  StatusOr<int64_t> EstimateWallTimeUs(const Topology& topology) const;
  // Fails in the same way unless a majority of all nodes, and a write quorum of some shard, have
  // stored the retention of topology. The majority shares a node with that of any later
  // EstimateWallTimeUs, also on a regressed log, and the quorum with any survey of a recovery.
  Status CheckRetentionIsStored(const Topology& topology) const;
  // More than half of the nodes, apart from those that are drained, empty and down.
  size_t GetMajoritySize(const Topology& topology) const;

 private:
  struct HaltReason {
    LogIndex incarnation = 0;  // A later registration makes the reason obsolete.
    std::string text;
  };

  // Discards the nodes' clocks if request or the wall clock shows that the monotonic clock has
  // stopped, because their samples then are older than they appear.
  void DetectStoppedClock(const proto::SyncRequest& request);
  // A lower bound, or nullopt if request has none on this process's clock.
  std::optional<TimePoint> FindSendTime(const proto::SyncRequest& request) const;
  // Whether every node that has ever registered is up.
  bool AreAllNodesUp(const Topology& topology) const;

  Clock& clock_;
  uint64_t clock_id_;  // Odd. It changes when the monotonic clock is found to have stopped.
  WallClockStepDetector step_detector_;
  absl::flat_hash_map<NodeId, Heartbeat> heartbeats_;
  absl::flat_hash_map<NodeId, HaltReason> halt_reasons_;
  absl::flat_hash_map<NodeId, LogIndex> caught_up_indexes_;
};

}  // namespace waybill
