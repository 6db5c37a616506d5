#include "coordinator/failover/handover.h"

#include <algorithm>

#include "common/log.h"
#include "coordinator_client/coordinator_client.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kHandoverTimeout = 1s;

}  // namespace

void Handover::ObserveTopology(const proto::Topology& topology) {
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_COORDINATOR && process.incarnation() > last_incarnation_) {
      last_incarnation_ = process.incarnation();
      last_registration_time_ = runtime_.clock.GetTime();
    }
  }
}

Task<> Handover::StopServing(RpcServer& server) {
  Clock& clock = runtime_.clock;
  // A standby that has just restarted has not known even an old run for long.
  const TimePoint ready_time =
      std::max(follower_.GetRunStartTime(), last_registration_time_) + kTakeoverReadinessDelay;
  if (appender_.CanChangeCluster() && ready_time > clock.GetTime()) {
    co_await SleepFor(clock, ready_time - clock.GetTime());
  }
  TaskGroup steps;
  steps.Spawn(server.Drain());
  if (appender_.CanChangeCluster()) steps.Spawn(RequestTakeover());
  if (!co_await steps.WaitForAll(clock, clock.GetTime() + kHandoverTimeout)) {
    LogWarning("stopping before the requests or the handover have finished");
  }
}

// The recipient of a request that needs a write forwards it here, is refused by the draining
// server, and takes over. So the successor needs no method for this, and may be of any release.
Task<> Handover::RequestTakeover() {
  const ClusterState& state = follower_.GetState();
  CoordinatorClient coordinators(runtime_, rpc_, {state.GetAppenderAddress()});
  coordinators.UpdateAddresses(state.GetTopology()->GetMessage());
  proto::SyncRequest request;
  request.set_mode(proto::SYNC_MODE_IMMEDIATE);
  request.set_topology_version(state.GetTopology()->GetVersion());
  const auto response = co_await coordinators.Call(kSyncMethod, request);
  response.ok() ? LogInfo("handed over appending", {{"peer", response->header().rpc_address()}})
                : LogInfo("no other coordinator took over", {{"error", response.status()}});
}

}  // namespace waybill
