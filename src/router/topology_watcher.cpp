#include "router/topology_watcher.h"

#include <absl/container/flat_hash_set.h>

namespace waybill {

void TopologyWatcher::RequestRefresh(const Topology& used_topology) {
  if (topology_.get() != &used_topology) return;
  const TimePoint now = clock_.GetTime();
  if (std::exchange(reported_version_, used_topology.GetVersion()) != used_topology.GetVersion()) {
    request_backoff_.Reset();
  } else if (now < next_request_time_) {
    return;
  }
  next_request_time_ = now + request_backoff_.GetNextDelay();
  request_topology_();
}

Task<bool> TopologyWatcher::WaitForChange(const Topology& used_topology, TimePoint deadline) {
  return changed_.WaitUntil(clock_, deadline,
                            [this, &used_topology] { return topology_.get() != &used_topology; });
}

void ForgetDepartedPeers(const Topology& old_topology, const Topology& new_topology,
                         RpcClient& rpc) {
  absl::flat_hash_set<std::string_view> addresses;
  for (const proto::Process& process : new_topology.GetMessage().processes()) {
    if (process.role() != proto::ROLE_REMOVED) addresses.insert(process.rpc_address());
  }
  for (const proto::Process& process : old_topology.GetMessage().processes()) {
    if (!addresses.contains(process.rpc_address())) rpc.ForgetPeer(process.rpc_address());
    // Probes of an unreachable address name its last owner, so the new one would refuse them.
    const proto::Process* const successor = new_topology.FindProcess(process.id());
    if (successor != nullptr && successor->rpc_address() != process.rpc_address()) {
      rpc.ForgetPeer(successor->rpc_address());
    }
  }
}

Task<> CloseUnusedConnections(Clock& clock, RpcClient& rpc) {
  while (true) {
    co_await SleepUntilTick(clock, 100 * kTickInterval);
    rpc.CloseUnusedConnections();
  }
}

Task<> PreconnectPeers(Runtime& runtime, TopologyWatcher& watcher, RpcClient& rpc) {
  constexpr Duration kConnectInterval = 20ms;
  while (true) {
    const SharedTopology topology = watcher.GetTopology();
    const auto& processes = topology->GetMessage().processes();
    // Nodes that start together must not all turn to the same peer.
    const uint32_t offset = runtime.random();
    for (uint64_t count = 0; count < uint64_t(processes.size()); ++count) {
      const proto::Process& process = processes[int((offset + count) % processes.size())];
      if (process.role() == proto::ROLE_REMOVED || process.rpc_address().empty()) continue;
      if (rpc.Preconnect(process.rpc_address())) co_await SleepFor(runtime.clock, kConnectInterval);
    }
    co_await watcher.WaitForChange(*topology, TimePoint::max());
  }
}

}  // namespace waybill
