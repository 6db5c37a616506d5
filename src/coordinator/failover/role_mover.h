#pragma once

#include "coordinator/failover/dispatcher.h"
#include "coordinator/failover/host_monitor.h"
#include "runtime/backoff.h"

namespace waybill {

// Keeps the appender on a fast host, and etcd's leader beside it. Only the appender acts, and
// safety depends on neither move. See journal/slow-control-hosts.md.
class RoleMover {
 public:
  RoleMover(Clock& clock, const LogFollower& follower, Appender& appender, Dispatcher& dispatcher,
            const HostMonitor& monitor, RpcClient& rpc, const CoordinatorOptions& options);

  void AddMethods(RpcServer& server);
  void Start() { tasks_.Spawn(RunLoop()); }
  // Starts no further move, and accepts none.
  void Stop() { is_stopping_ = true; }

  void FillReport(proto::ControlHostReport& report) const;
  void AddMetrics(MetricSet& metrics) const;

 private:
  Task<> RunLoop();
  void AssessOwnHost(ControlHosts hosts);
  Task<> MoveLeaderToOwnHost(ControlHosts hosts);
  Task<> HandOverRoles(const ControlHost& successor, ControlHosts hosts);
  Task<> AnnounceSuccessor(std::string address, proto::AnnounceSuccessorRequest request);
  Task<StatusOr<proto::AnnounceSuccessorResponse>> HandleAnnouncement(
      proto::AnnounceSuccessorRequest request);
  Task<> MoveLeader(const ControlHost& host, ControlHosts hosts);

  Clock& clock_;
  const LogFollower& follower_;
  Appender& appender_;
  Dispatcher& dispatcher_;
  const HostMonitor& monitor_;
  RpcClient& rpc_;
  const CoordinatorOptions& options_;
  bool is_stopping_ = false;

  Slowness slowness_;
  proto::SlowStage slow_stage_ = proto::SLOW_STAGE_NETWORK;
  bool was_appending_when_slow_ = false;

  // Bounds the stalls if the transfers fail, or if something keeps undoing them.
  Backoff leader_move_backoff_;
  TimePoint next_leader_move_time_ = TimePoint::min();

  uint64_t handover_count_ = 0;
  uint64_t leader_move_count_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
