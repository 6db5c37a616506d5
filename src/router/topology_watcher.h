#pragma once

#include <functional>

#include "manifest/topology.h"
#include "rpc/rpc_client.h"
#include "runtime/backoff.h"
#include "runtime/runtime.h"

namespace waybill {

// The routers' access to the node's topology: they read it, ask for a newer one, and wait for it.
class TopologyWatcher {
 public:
  // topology is the node's current pointer, and changed is notified whenever it is replaced. Both
  // must outlive the watcher. request_topology makes the node ask a coordinator for the newest.
  TopologyWatcher(Clock& clock, const SharedTopology& topology, Signal& changed,
                  std::function<void()> request_topology)
      : clock_(clock),
        topology_(topology),
        changed_(changed),
        request_topology_(std::move(request_topology)) {}

  const SharedTopology& GetTopology() const { return topology_; }

  // Reports that routing by used_topology has failed in a way that a newer one may fix. The first
  // report asks for it at once. Later ones are paced, so that a shard's outage does not make every
  // gateway flood the coordinator.
  void RequestRefresh(const Topology& used_topology);

  // Returns true as soon as used_topology is not the current one, or false at deadline.
  Task<bool> WaitForChange(const Topology& used_topology, TimePoint deadline);

  // Why this node cannot reach the cluster, or OK. The routers then refuse requests without
  // waiting.
  const Status& GetIsolationError() const { return isolation_error_; }
  void SetIsolationError(Status error) { isolation_error_ = std::move(error); }
  // Whether the topology is known to misroute a shard's requests, and no newer one is available.
  bool IsOutdated() const { return is_outdated_; }
  void SetOutdated(bool is_outdated) { is_outdated_ = is_outdated; }

 private:
  Clock& clock_;
  const SharedTopology& topology_;
  Signal& changed_;
  std::function<void()> request_topology_;
  Status isolation_error_;
  bool is_outdated_ = false;
  LogIndex reported_version_ = 0;
  Backoff request_backoff_{2ms, 100ms};
  TimePoint next_request_time_ = TimePoint::min();
};

// Makes rpc forget each address that old_topology has and new_topology lacks, or gives to another
// process.
void ForgetDepartedPeers(const Topology& old_topology, const Topology& new_topology,
                         RpcClient& rpc);

// Connects to each process of the topology, now and after each change, a few at a time. Otherwise
// the first requests would wait for all the TLS handshakes at once. Never returns.
Task<> PreconnectPeers(Runtime& runtime, TopologyWatcher& watcher, RpcClient& rpc);

// The alternative where connecting is cheap: an idle node then keeps only the connections to its
// replicas' peers and the coordinators.
Task<> CloseUnusedConnections(Clock& clock, RpcClient& rpc);

}  // namespace waybill
