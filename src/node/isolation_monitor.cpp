#include "node/isolation_monitor.h"

#include <algorithm>
#include <set>
#include <vector>

#include "common/log.h"
#include "node/link_monitor.h"
#include "rpc/liveness.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// The sample keeps a failover of the coordinator from making every node call every other.
constexpr size_t kSampleShardCount = 3;
// Most nodes of that sample may still be a minority of all. This one bounds a node's connections.
constexpr size_t kFullCheckShardCount = 12;
constexpr Duration kFullCheckInterval = 5s;

Task<> AddIfReached(RpcClient& rpc, const proto::Process& node, std::set<NodeId>& reached_ids) {
  if ((co_await CheckLink(rpc, node)).ok()) reached_ids.insert(node.id());
}

bool ReachesAllCoordinators(const RpcClient& rpc, const Topology& topology) {
  return std::ranges::all_of(topology.GetMessage().processes(), [&](const proto::Process& process) {
    return process.role() != proto::ROLE_COORDINATOR || rpc.IsReachable(process.rpc_address());
  });
}

// Whether most nodes of up to shard_count shards answer, or all replicas of one of them.
Task<bool> ReachesShards(RpcClient& rpc, SharedTopology topology, size_t first_index,
                         size_t shard_count) {
  const auto& all_shards = topology->GetMessage().shards();
  std::vector<std::set<NodeId>> shard_node_ids(std::min<size_t>(shard_count, all_shards.size()));
  std::set<NodeId> called_ids;
  std::set<NodeId> reached_ids;
  TaskGroup calls;
  for (size_t offset = 0; offset < shard_node_ids.size(); ++offset) {
    const proto::Shard& shard = all_shards[int((first_index + offset) % all_shards.size())];
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (!IsActive(replica)) continue;
      const NodeId id = replica.node_id();
      shard_node_ids[offset].insert(id);
      if (!called_ids.insert(id).second) continue;
      calls.Spawn(AddIfReached(rpc, *topology->FindProcess(id), reached_ids));
    }
  }
  co_await calls.WaitForAll();
  co_return 2 * reached_ids.size() > called_ids.size() ||
      std::ranges::any_of(shard_node_ids,
                          [&](const auto& ids) { return std::ranges::includes(reached_ids, ids); });
}

// Whether the nodes of a shard show that it is gone from them: one has a shard that topology lacks,
// or some answer and none has this shard.
Task<bool> HasShardMoved(RpcClient& rpc, SharedTopology topology, size_t shard_index) {
  const proto::Topology& message = topology->GetMessage();
  if (message.shards().empty()) co_return false;
  const proto::Shard& shard = message.shards(int(shard_index % message.shards_size()));
  std::vector<Task<StatusOr<proto::NodeStatusResponse>>> calls;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::Process& node = *topology->FindProcess(replica.node_id());
    if (replica.state() == proto::REPLICA_STATE_SEEDING || node.rpc_address().empty()) continue;
    calls.push_back(
        rpc.Call(kNodeStatusMethod, {node.rpc_address(), node.id()}, {}, kHealthCallTimeout));
  }
  bool has_answer = false;
  bool is_served = false;
  for (auto& call : calls) {
    const StatusOr<proto::NodeStatusResponse> response = co_await call;
    // A node that has not registered reports no disk, and none of its replicas.
    if (!response.ok() || !response->has_disk()) continue;
    has_answer = true;
    for (const proto::ReplicaReport& report : response->reports()) {
      if (report.shard_id() > message.last_shard_id()) co_return true;
      // A node whose topology is older may still have the shard's predecessor.
      is_served |=
          report.shard_id() == shard.id() || topology->FindShard(report.shard_id()) == nullptr;
    }
  }
  co_return has_answer && !is_served;
}

// Only a coordinator supplies a topology, so without one the node checks a shard at a time.
Task<> MonitorTopology(Clock& clock, RpcClient& rpc, TopologyWatcher& watcher, size_t shard_index,
                       std::function<TimePoint()> get_deadline) {
  while (true) {
    co_await SleepUntil(clock, std::max(get_deadline(), clock.GetNextTick()));
    const SharedTopology topology = watcher.GetTopology();
    const auto is_unconfirmed = [&] {
      return clock.GetTime() >= get_deadline() && watcher.GetTopology() == topology;
    };
    if (!is_unconfirmed() || !co_await HasShardMoved(rpc, topology, shard_index++) ||
        !is_unconfirmed()) {
      continue;
    }
    LogWarning("the shards have changed, but no coordinator answers");
    watcher.SetOutdated(true);
    while (is_unconfirmed()) co_await watcher.WaitForChange(*topology, clock.GetNextTick());
    watcher.SetOutdated(false);
  }
}

}  // namespace

Task<> MonitorIsolation(Clock& clock, RpcClient& rpc, TopologyWatcher& watcher, NodeId node_id,
                        std::function<TimePoint()> get_current_time,
                        std::function<Status()> get_coordinator_error) {
  const TimePoint registration_time = clock.GetTime();
  const auto get_deadline = [&] {
    const TimePoint deadline = std::max(get_current_time(), registration_time) + kMaxSyncAge;
    // While the coordinators are only slow, the calls of every node would add to the load.
    const bool is_only_slow = deadline <= clock.GetTime() && get_coordinator_error().ok() &&
                              ReachesAllCoordinators(rpc, *watcher.GetTopology());
    return is_only_slow ? clock.GetNextTick() : deadline;
  };
  TaskScope topology_monitor;
  topology_monitor.Spawn(MonitorTopology(clock, rpc, watcher, node_id, get_deadline));
  const Status error = absl::UnavailableError(
      "this node reaches neither a coordinator nor most other nodes; use another node");
  TimePoint full_check_time = registration_time;
  while (true) {
    bool is_isolated = clock.GetTime() >= get_deadline();
    const bool needs_full_check =
        !watcher.GetIsolationError().ok() ||
        clock.GetTime() >= std::max(full_check_time, get_deadline()) + kFullCheckInterval;
    if (needs_full_check) full_check_time = clock.GetTime();
    for (const size_t shard_count : {kSampleShardCount, kFullCheckShardCount}) {
      if (!is_isolated) break;
      if (needs_full_check && shard_count == kSampleShardCount) continue;
      const bool is_connected =
          co_await ReachesShards(rpc, watcher.GetTopology(), node_id, shard_count);
      is_isolated = !is_connected && clock.GetTime() >= get_deadline();
    }
    if (is_isolated == watcher.GetIsolationError().ok()) {
      is_isolated ? LogWarning("the node is isolated", {{"error", error}})
                  : LogInfo("the node is no longer isolated");
      watcher.SetIsolationError(is_isolated ? error : OkStatus());
    }
    co_await SleepUntil(clock, std::max(get_deadline(), clock.GetNextTick()));
  }
}

}  // namespace waybill
