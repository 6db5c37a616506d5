#include "coordinator/standby_monitor.h"

#include "runtime/signal.h"

namespace waybill {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kHeartbeatTimeout = 2s;

}  // namespace

StandbyMonitor::StandbyMonitor(Clock& clock, const LogFollower& follower, RpcClient& rpc,
                               TrafficTracker& traffic_tracker, std::string address)
    : clock_(clock),
      follower_(follower),
      rpc_(rpc),
      traffic_tracker_(traffic_tracker),
      address_(std::move(address)) {}

void StandbyMonitor::AddMethods(RpcServer& server) {
  server.AddMethod(kStandbyHeartbeatMethod, [this](proto::StandbyHeartbeatRequest request) {
    return HandleHeartbeat(std::move(request));
  });
}

Task<> StandbyMonitor::SendHeartbeats() {
  const ClusterState& state = follower_.GetState();
  while (!follower_.HasFatalError()) {
    co_await SleepFor(clock_, kHeartbeatInterval);
    if (!state.IsInitialized() || state.GetAppenderAddress() == address_) continue;
    proto::StandbyHeartbeatRequest request;
    request.set_rpc_address(address_);
    request.set_last_sample_time_us(GetLastSampleTimeUs());
    const std::string address = state.GetAppenderAddress();
    auto response = co_await rpc_.Call(kStandbyHeartbeatMethod, {address}, request, kCallTimeout);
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
      heartbeat_times_[process.id()] = clock_.GetTime();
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

// The others get one timeout to learn of a takeover.
void StandbyMonitor::FillClusterStatus(proto::ClusterStatusResponse& response) const {
  const TimePoint min_time = clock_.GetTime() - kHeartbeatTimeout;
  if (follower_.GetRunStartTime() > min_time) return;
  for (const proto::Process& process : response.topology().processes()) {
    if (process.role() != proto::ROLE_COORDINATOR || process.rpc_address() == address_) continue;
    const auto heartbeat = heartbeat_times_.find(process.id());
    if (heartbeat == heartbeat_times_.end() || heartbeat->second < min_time) {
      response.add_down_coordinator_ids(process.id());
    }
  }
}

}  // namespace waybill
