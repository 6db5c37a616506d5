#pragma once

#include <map>

#include "coordinator/dispatcher.h"
#include "coordinator/host_monitor.h"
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
  const ControlHost* SelectSuccessor(std::span<const ControlHost> hosts) const;
  Task<> HandOverRoles(const ControlHost& successor, std::span<const ControlHost> hosts);
  Task<> AnnounceSuccessor(std::string address, proto::AnnounceSuccessorRequest request);
  Task<StatusOr<proto::AnnounceSuccessorResponse>> HandleAnnouncement(
      proto::AnnounceSuccessorRequest request);
  Task<> MoveLeader(const ControlHost& host, std::span<const ControlHost> hosts);

  Clock& clock_;
  const LogFollower& follower_;
  Appender& appender_;
  Dispatcher& dispatcher_;
  const HostMonitor& monitor_;
  RpcClient& rpc_;
  const CoordinatorOptions& options_;
  bool is_stopping_ = false;

  // Delays a move for longer each time that it is needed again soon.
  class Cooldown {
   public:
    Cooldown(Duration min_delay, Duration max_delay) : backoff_(min_delay, max_delay) {}

    void Start(TimePoint now);
    bool IsActive(TimePoint now) const { return now < end_time_; }

   private:
    Backoff backoff_;
    TimePoint end_time_ = TimePoint::min();
    TimePoint reset_time_ = TimePoint::min();
  };
  Cooldown leader_move_cooldown_{500ms, 60s};
  // While it is active, this host does not offer to be the successor.
  Cooldown return_cooldown_{15s, 3600s};
  // When the measurements no longer include the time before this host's last handover.
  TimePoint reassessment_time_ = TimePoint::max();

  uint64_t handover_count_ = 0;
  uint64_t leader_move_count_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
