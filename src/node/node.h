#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backup/backup_options.h"
#include "gateway/auth/access_options.h"
#include "http/http_options.h"
#include "metrics/metric_set.h"
#include "replica/state/replica_options.h"
#include "router/router.h"
#include "storage/part_store.h"

namespace waybill {

struct NodeOptions {
  // By default, HAProxy removes a server after three failed checks that are 2 s apart.
  static constexpr Duration kDefaultDrainDelay = 7s;

  std::string name;
  std::string rack;
  std::string data_directory;
  std::string rpc_listen_address;
  std::string rpc_advertised_address;
  std::string http_listen_address;  // Empty: no HTTP server.
  std::string http_url;
  size_t max_http_connection_count = HttpServerOptions().max_connection_count;
  Network* http_network = nullptr;            // Null: that of the runtime.
  Duration drain_delay = kDefaultDrainDelay;  // See LoadBalancerDrain.
  AccessOptions access;
  std::vector<std::string> coordinator_addresses;
  bool should_preconnect = false;  // See PreconnectPeers. Without TLS, connecting is cheap.
  // If not 0, a query asks only this many shards at a time while the node takes writes. Where
  // dozens of nodes share processors, that halves the lookup p99 beside dashboards. It is off
  // because it triples the time of a query (journal/crowded-hosts.md).
  size_t max_busy_query_call_count = 0;
  // The threads that one aggregate may use, unless max_busy_query_call_count is set.
  size_t query_thread_count = 1;
  ProbeOptions probe;
  PartStoreOptions store;
  ReplicaOptions replica;
  RelayOptions relay;
  BackupOptions backup;
  // The metrics of what lies outside the Runtime, such as the process.
  std::vector<MetricSource> metric_sources;
};

// One storage node process: a gateway and the replicas that the topology assigns to it. Destroying
// it at any moment is equivalent to a crash.
class Node {
 public:
  // With the default drain_delay.
  static constexpr Duration kMaxStopDuration = NodeOptions::kDefaultDrainDelay + 64s;

  // on_fatal_error is called at most once, if the process must exit, or with kAborted if it must
  // start again. It must not destroy this.
  Node(Runtime& runtime, NodeOptions options, std::function<void(Status)> on_fatal_error);
  ~Node();

  // Listens, then opens the data directory, registers and catches up in the background.
  Status Start();

  // Prepares for destruction at no cost to clients: fails /readyz, hands over the writer and merger
  // roles, and finishes the HTTP requests and RPCs in flight. Returns within kMaxStopDuration. Call
  // it at most once, and destroy the task before the node.
  Task<> Stop();

  // True once the node is registered and each of its replicas has caught up.
  bool IsReady() const;
  Router& GetRouter();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace waybill
