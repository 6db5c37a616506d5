#include "coordinator/name_guard.h"

#include "coordinator_client/process_probe.h"

namespace waybill {
namespace {

// Only a silent address takes this long. It covers several heartbeats of a node.
constexpr Duration kProbeTimeout = 750ms;

}  // namespace

Task<Status> NameGuard::CheckNameIsFree(const proto::RegisterRequest& request) {
  const proto::Process& process = request.process();
  const SharedTopology topology = follower_.GetState().GetTopology();
  const proto::Process* const holder = topology->FindProcessByName(process.name());
  if (holder == nullptr || holder->incarnation() != process.incarnation() ||
      holder->role() != process.role() ||
      holder->registration_nonce() == process.registration_nonce() ||
      (holder->role() == proto::ROLE_NODE &&
       node_tracker_.IsKnownDown(*holder, follower_.GetRunStartTime()))) {
    co_return OkStatus();
  }

  const TimePoint start_time = runtime_.clock.GetTime();
  // A new client, because a shared one may remember the address as unreachable.
  RpcClient rpc(runtime_, {.probe_timeout = kProbeTimeout});
  const Status answer = co_await ProbeProcess(rpc, *holder, kProbeTimeout);
  // A firewall may block the probe. Then a heartbeat is the evidence, unless it is so early that it
  // may have been in transit when its sender exited.
  const auto has_late_heartbeat = [&](TimePoint period_start) {
    const NodeTracker::Heartbeat* const heartbeat = node_tracker_.FindRecentHeartbeat(*holder);
    return heartbeat != nullptr && heartbeat->time >= period_start + kProbeTimeout / 2;
  };
  if (!answer.ok()) {
    if (!has_late_heartbeat(start_time)) co_return OkStatus();
    // A partition that heals delivers the heartbeats of an exited process too, but only once.
    const TimePoint second_start_time = runtime_.clock.GetTime();
    co_await SleepFor(runtime_.clock, kProbeTimeout);
    if (!has_late_heartbeat(second_start_time)) co_return OkStatus();
  }
  // Other coordinators can delay the heartbeats that they forward for any time, so only the probe
  // justifies the exit of the requester. kUnavailable would make another coordinator take over.
  co_return MakeError(
      answer.ok() ? StatusCode::kFailedPrecondition : StatusCode::kResourceExhausted,
      "the name {:?} is in use by the running process at {}; stop that process "
      "first, or give this one another name{}",
      process.name(), holder->rpc_address(),
      process.id() != 0 ? " and an empty data directory" : "");
}

}  // namespace waybill
