#include "coordinator/failover/standby_monitor.h"

#include <algorithm>

#include "rpc/liveness.h"
#include "runtime/signal.h"

namespace waybill {

StandbyMonitor::StandbyMonitor(Clock& clock, const LogFollower& follower, RpcClient& rpc,
                               TrafficTracker& traffic_tracker, std::string address,
                               LogStatusSource add_log_status)
    : clock_(clock),
      follower_(follower),
      rpc_(rpc),
      traffic_tracker_(traffic_tracker),
      address_(std::move(address)),
      add_log_status_(std::move(add_log_status)) {}

void StandbyMonitor::AddMethods(RpcServer& server) {
  server.AddMethod(kStandbyHeartbeatMethod, [this](proto::StandbyHeartbeatRequest request) {
    return HandleHeartbeat(std::move(request));
  });
}

StandbyMonitor::EndpointList StandbyMonitor::ListDownEtcdEndpoints() const {
  proto::ClusterStatusResponse status;
  add_log_status_(status);
  EndpointList endpoints;
  for (const proto::EtcdMemberStatus& member : status.etcd_members()) {
    if (!member.is_up() && !member.is_unknown()) *endpoints.Add() = member.endpoint();
  }
  return endpoints;
}

Task<> StandbyMonitor::SendHeartbeats() {
  const ClusterState& state = follower_.GetState();
  while (!follower_.HasFatalError()) {
    co_await SleepUntilTick(clock_, kSyncInterval);
    if (!state.IsInitialized() || state.GetAppenderAddress() == address_) continue;
    proto::StandbyHeartbeatRequest request;
    request.set_rpc_address(address_);
    request.set_last_sample_time_us(GetLastSampleTimeUs());
    *request.mutable_down_etcd_endpoints() = ListDownEtcdEndpoints();
    const std::string address = state.GetAppenderAddress();
    auto response =
        co_await rpc_.Call(kStandbyHeartbeatMethod, {address}, request, kHealthCallTimeout);
    if (response.ok() && !response->samples().empty() && state.GetAppenderAddress() == address) {
      traffic_tracker_.ReplaceHistory(std::move(*response->mutable_samples()));
    }
  }
}

Task<StatusOr<proto::StandbyHeartbeatResponse>> StandbyMonitor::HandleHeartbeat(
    proto::StandbyHeartbeatRequest request) {
  proto::StandbyHeartbeatResponse response;
  if (!follower_.GetState().IsInitialized()) co_return response;
  for (const auto& process : follower_.GetState().GetTopology()->GetMessage().processes()) {
    if (process.rpc_address() == request.rpc_address()) {
      heartbeats_[process.id()] = {clock_.GetTime(), request.down_etcd_endpoints()};
    }
  }
  if (request.last_sample_time_us() != GetLastSampleTimeUs()) {
    *response.mutable_samples() = traffic_tracker_.GetHistory();
  }
  co_return response;
}

int64_t StandbyMonitor::GetLastSampleTimeUs() const {
  const TrafficTracker::Samples& history = traffic_tracker_.GetHistory();
  return history.empty() ? 0 : history.rbegin()->time_us();
}

// The others get one timeout to learn of a takeover, and are unknown until they have.
void StandbyMonitor::FillClusterStatus(proto::ClusterStatusResponse& response) const {
  const TimePoint min_time = clock_.GetTime() - kHeartbeatTimeout;
  const TimePoint run_start_time = follower_.GetRunStartTime();
  for (const proto::Process& process : response.topology().processes()) {
    if (process.role() != proto::ROLE_COORDINATOR) continue;
    proto::CoordinatorStatus& status = *response.add_coordinators();
    status.set_coordinator_id(process.id());
    const auto heartbeat = heartbeats_.find(process.id());
    if (process.rpc_address() == address_) {
      *status.mutable_down_etcd_endpoints() = ListDownEtcdEndpoints();
    } else if (heartbeat != heartbeats_.end() &&
               heartbeat->second.time >= std::max(min_time, run_start_time)) {
      *status.mutable_down_etcd_endpoints() = heartbeat->second.down_etcd_endpoints;
    } else if (run_start_time > min_time) {
      status.set_is_unknown(true);
    } else {
      response.add_down_coordinator_ids(process.id());
    }
  }
}

}  // namespace waybill
