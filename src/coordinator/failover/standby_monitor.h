#pragma once

#include <functional>
#include <map>
#include <string>

#include "coordinator/log/log_follower.h"
#include "coordinator/traffic_tracker.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace waybill {

// The heartbeats from the other coordinators to the appending one. They tell it which coordinators
// run and reach etcd, and its replies copy the traffic history, which therefore survives a
// takeover. Only the cluster status depends on them.
class StandbyMonitor {
 public:
  using LogStatusSource = std::function<void(proto::ClusterStatusResponse&)>;

  StandbyMonitor(Clock& clock, const LogFollower& follower, RpcClient& rpc,
                 TrafficTracker& traffic_tracker, std::string address,
                 LogStatusSource add_log_status);

  void AddMethods(RpcServer& server);
  void Start() { tasks_.Spawn(SendHeartbeats()); }

  // For the appending coordinator.
  void FillClusterStatus(proto::ClusterStatusResponse& response) const;

 private:
  using EndpointList = google::protobuf::RepeatedPtrField<std::string>;

  struct Heartbeat {
    TimePoint time;
    EndpointList down_etcd_endpoints;
  };

  EndpointList ListDownEtcdEndpoints() const;
  Task<> SendHeartbeats();
  Task<StatusOr<proto::StandbyHeartbeatResponse>> HandleHeartbeat(
      proto::StandbyHeartbeatRequest request);
  int64_t GetLastSampleTimeUs() const;

  Clock& clock_;
  const LogFollower& follower_;
  RpcClient& rpc_;
  TrafficTracker& traffic_tracker_;
  const std::string address_;
  const LogStatusSource add_log_status_;
  std::map<NodeId, Heartbeat> heartbeats_;
  TaskScope tasks_;
};

}  // namespace waybill
