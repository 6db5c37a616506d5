#include "coordinator/operations/outage_monitor.h"

#include <absl/container/flat_hash_set.h>

#include <set>
#include <utility>

#include "manifest/settings.h"

namespace waybill {
namespace {

// A tenth of the nodes, within these limits, is a mass outage on any racks.
constexpr size_t kNodesPerOutageNode = 10;
constexpr size_t kMinOutageNodeCount = 3;
constexpr size_t kMaxOutageNodeCount = 10;
// Longer than a restart. Draining a dead node thus unblocks operations, also in maintenance mode.
constexpr Duration kMaxDrainedNodeDelay = 1min;

struct HostCounts {
  size_t total_count = 0;
  size_t down_count = 0;
};

// Counts the nodes with data, by rack. An operator is already dealing with a drained one.
absl::btree_map<std::string, HostCounts> CountHosts(
    const Topology& topology, const absl::btree_map<NodeId, TimePoint>& down_nodes) {
  const proto::Topology& message = topology.GetMessage();
  absl::flat_hash_set<NodeId> counted_ids(message.drained_node_ids().begin(),
                                          message.drained_node_ids().end());
  absl::btree_map<std::string, HostCounts> racks;
  for (const proto::Shard& shard : message.shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (replica.state() == proto::REPLICA_STATE_SEEDING ||
          !counted_ids.insert(replica.node_id()).second) {
        continue;
      }
      HostCounts& rack = racks[topology.FindProcess(replica.node_id())->rack()];
      ++rack.total_count;
      rack.down_count += down_nodes.contains(replica.node_id());
    }
  }
  return racks;
}

// Empty if no node with data is down, or if the failures look independent.
std::string FindSuspensionReason(const absl::btree_map<std::string, HostCounts>& racks,
                                 const Settings& settings) {
  HostCounts cluster;
  for (const auto& [name, rack] : racks) {
    if (rack.down_count >= 2 && 2 * rack.down_count >= rack.total_count) {
      return fmt::format("mass outage: {} of the {} nodes with replicas in rack {:?} are down",
                         rack.down_count, rack.total_count, name);
    }
    cluster.total_count += rack.total_count;
    cluster.down_count += rack.down_count;
  }
  if (cluster.down_count >= std::clamp(cluster.total_count / kNodesPerOutageNode,
                                       kMinOutageNodeCount, kMaxOutageNodeCount)) {
    return fmt::format("mass outage: {} of the {} nodes with replicas are down", cluster.down_count,
                       cluster.total_count);
  }
  return settings.is_maintenance_mode && cluster.down_count > 0 ? "maintenance mode is on" : "";
}

}  // namespace

void OutageMonitor::ObserveNodes(
    const Topology& topology, TimePoint now,
    absl::FunctionRef<NodeAvailability(const proto::Process&)> get_availability) {
  absl::btree_map<NodeId, TimePoint> start_times;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    if (process.role() != proto::ROLE_NODE || get_availability(process) == NodeAvailability::kUp)
      continue;
    const auto previous = delay_start_times_.find(process.id());
    start_times[process.id()] = previous == delay_start_times_.end() ? now : previous->second;
  }
  delay_start_times_ = std::move(start_times);
  lost_node_ids_.clear();
  suspension_reason_.clear();
  if (delay_start_times_.empty()) return;

  const Settings settings = FromProto(topology.GetMessage().settings());
  const auto find_suspension_reason = [&] {
    return FindSuspensionReason(CountHosts(topology, delay_start_times_), settings);
  };
  if (!find_suspension_reason().empty()) {
    // The oldest delays continue. The others start once rebuilds have emptied those nodes.
    std::set<std::pair<TimePoint, NodeId>> unreliable_nodes;
    for (const auto& [id, start_time] : delay_start_times_) {
      if (get_availability(*topology.FindProcess(id)) == NodeAvailability::kUnreliable) {
        unreliable_nodes.emplace(start_time, id);
      }
    }
    for (const auto& [start_time, id] : unreliable_nodes) delay_start_times_.erase(id);
    for (const auto& [start_time, id] : unreliable_nodes) {
      delay_start_times_[id] = start_time;
      if (!find_suspension_reason().empty()) delay_start_times_.erase(id);
    }
  }
  suspension_reason_ = find_suspension_reason();
  const bool is_suspended = !suspension_reason_.empty() || settings.is_maintenance_mode;
  for (auto entry = delay_start_times_.begin(); entry != delay_start_times_.end();) {
    const auto [id, start_time] = *entry;
    const bool is_drained = std::ranges::count(topology.GetMessage().drained_node_ids(), id) > 0;
    if (is_suspended && !is_drained) {
      entry = delay_start_times_.erase(entry);
      continue;
    }
    const Duration delay = std::min<Duration>(settings.rebuild_delay,
                                              is_drained ? kMaxDrainedNodeDelay : Duration::max());
    if (now >= start_time + delay) lost_node_ids_.push_back(id);
    ++entry;
  }
}

void OutageMonitor::RestartDelay(NodeId id) {
  delay_start_times_.erase(id);
  std::erase(lost_node_ids_, id);
}

}  // namespace waybill
