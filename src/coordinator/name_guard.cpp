#include "coordinator/name_guard.h"

#include <algorithm>

#include "coordinator/process_probe.h"

namespace waybill {
namespace {

// Only a silent address takes this long. It covers several heartbeats of a node.
constexpr Duration kProbeTimeout = 750ms;

// Whether a process of release 1 that answers at the address of holder is holder. A coordinator
// sends no heartbeat that could show it. A requester of release 1 could be that process itself.
bool IsRelease1Holder(const Topology& topology, const proto::Process& holder,
                      const proto::Process& requester) {
  return holder.role() == proto::ROLE_COORDINATOR && holder.max_cluster_version() == 1 &&
         requester.max_cluster_version() > 1 &&
         std::ranges::count(topology.GetMessage().processes(), holder.rpc_address(),
                            &proto::Process::rpc_address) == 1;
}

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
  // A process of release 1 cannot name its run, and a firewall may block the probe. Then a
  // heartbeat is the proof, unless it is so early that it may have been in transit when its sender
  // exited.
  if (absl::IsUnimplemented(answer) && holder->rpc_address() != process.rpc_address()) {
    co_await SleepUntil(runtime_.clock, start_time + kProbeTimeout);
  }
  const auto has_late_heartbeat = [&](TimePoint period_start) {
    const NodeTracker::Heartbeat* const heartbeat = node_tracker_.FindRecentHeartbeat(*holder);
    return heartbeat != nullptr && heartbeat->time >= period_start + kProbeTimeout / 2;
  };
  if (!answer.ok() &&
      !(absl::IsUnimplemented(answer) && IsRelease1Holder(*topology, *holder, process))) {
    if (!has_late_heartbeat(start_time)) co_return OkStatus();
    // A partition that heals delivers the heartbeats of an exited process too, but only once.
    const TimePoint second_start_time = runtime_.clock.GetTime();
    co_await SleepFor(runtime_.clock, kProbeTimeout);
    if (!has_late_heartbeat(second_start_time)) co_return OkStatus();
  }
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "the name {:?} is in use by the running process at {}; stop that process "
                      "first, or give this one another name{}",
                      process.name(), holder->rpc_address(),
                      process.id() != 0 ? " and an empty data directory" : "");
}

}  // namespace waybill
