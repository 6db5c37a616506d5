#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "coordinator/coordinator.h"
#include "coordinator_client/coordinator_client.h"
#include "manifest/cluster_state.h"
#include "simulation/world/simulated_log.h"
#include "unit/manifest/request_factory.h"

namespace waybill {

// Three coordinators on a simulated log, and one process that acts as all three storage nodes.
class CoordinatorFixture : public testing::Test {
 protected:
  struct Host {
    Host(SimulatedLogStore& store, SimulatedProcess& process)
        : process(process), log(store, process), address(process.GetName() + ":1") {}

    SimulatedProcess& process;
    SimulatedLog log;
    std::string address;
    std::unique_ptr<Coordinator> coordinator;
    Status fatal_error;
  };

  // What a node knows about one shard.
  struct ShardView {
    ShardId id;
    Manifest manifest;
    proto::LogPosition position;

    proto::ShardCursor MakeCursor() const;
    void ApplyUpdate(const proto::ManifestUpdate& update);
  };

  explicit CoordinatorFixture(uint64_t seed = 1);

  void StartCoordinator(Host& host, const std::string& name = "");
  void StartAllCoordinators();
  static void CrashCoordinator(Host& host);
  // Starts the coordinators, initializes the cluster, and registers and syncs the nodes.
  void StartCluster(uint32_t shard_count = 2);

  template <typename Request, typename Response>
  StatusOr<Response> CallAny(Method<Request, Response> method, const Request& request) {
    return world_.RunTask(client_.Call(method, request));
  }
  template <typename Request, typename Response>
  StatusOr<Response> CallHost(const Host& host, Method<Request, Response> method,
                              const Request& request) {
    return world_.RunTask(rpc_.Call(method, {host.address}, request, 10s));
  }

  void RegisterNode(NodeId node_id);
  proto::SyncRequest MakeSync(proto::SyncMode mode, NodeId node_id = 1) const;
  proto::CommitRequest MakeInsert(const ShardView& shard);
  // Resends one insert until it has committed, as a writer does.
  Task<> CommitInsert(ShardView& shard);
  void CommitInserts(size_t count);
  // Gives the shard part_count more parts.
  void AddParts(ShardView& shard, size_t part_count);
  // Keeps an insert in flight for each shard until StopLoad.
  void StartLoad();
  // Also checks that the log holds each acknowledged insert once, and that nobody has stopped.
  void StopLoad();
  void StartHeartbeats(NodeId node_id) { tasks_.Spawn(RunHeartbeats(node_id)); }

  Host& GetAppender();
  Host& GetFollower();

  World world_;
  SimulatedLogStore store_{world_};
  ClusterState log_state_;  // Follows the store, unless the test restores older contents.
  CoordinatorOptions options_;
  std::deque<Host> hosts_;
  SimulatedProcess& node_process_;
  RpcClient rpc_;
  CoordinatorClient client_;
  SharedTopology topology_;
  std::vector<ShardView> shards_;
  std::map<NodeId, Duration> node_clock_errors_;  // Of the wall times in the heartbeats.
  size_t insert_count_ = 0;
  Duration longest_commit_{};  // In simulated time.
  TaskScope tasks_;

 private:
  Task<> RunWriter(ShardView& shard);
  Task<> RunHeartbeats(NodeId node_id);

  uint64_t sequence_ = 0;
  bool is_load_running_ = false;
  size_t writer_count_ = 0;
};

}  // namespace waybill
