#pragma once

#include <map>
#include <string>

#include "coordinator/log_follower.h"
#include "coordinator/traffic_tracker.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace waybill {

// The heartbeats from the other coordinators to the appending one. They tell it which coordinators
// run, and its replies copy the traffic history, which therefore survives a takeover. Only the
// cluster status depends on them.
class StandbyMonitor {
 public:
  StandbyMonitor(Clock& clock, const LogFollower& follower, RpcClient& rpc,
                 TrafficTracker& traffic_tracker, std::string address);

  void AddMethods(RpcServer& server);
  void Start() { tasks_.Spawn(SendHeartbeats()); }

  // For the appending coordinator.
  void FillClusterStatus(proto::ClusterStatusResponse& response) const;

 private:
  Task<> SendHeartbeats();
  Task<StatusOr<proto::StandbyHeartbeatResponse>> HandleHeartbeat(
      proto::StandbyHeartbeatRequest request);
  int64_t GetLastSampleTimeUs() const;

  Clock& clock_;
  const LogFollower& follower_;
  RpcClient& rpc_;
  TrafficTracker& traffic_tracker_;
  const std::string address_;
  std::map<NodeId, TimePoint> heartbeat_times_;
  TaskScope tasks_;
};

}  // namespace waybill
