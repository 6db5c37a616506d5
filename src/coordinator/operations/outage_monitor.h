#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "manifest/topology.h"
#include "runtime/clock.h"

namespace waybill {

enum class NodeAvailability : uint8_t { kUp, kUnreliable, kDown };

// Decides which nodes have been down for the rebuild delay. The delay counts only the time in
// which this monitor has seen the node down and rebuilds were not suspended. A drained node has a
// short delay, which nothing suspends. Unreliable nodes count as down unless that would suspend
// the rebuilds.
class OutageMonitor {
 public:
  // While all nodes are up, this costs one call of get_availability for each.
  void ObserveNodes(const Topology& topology, TimePoint now,
                    absl::FunctionRef<NodeAvailability(const proto::Process&)> get_availability);
  // Starts the node's delay again.
  void RestartDelay(NodeId id);

  // These describe the last observation.
  const std::vector<NodeId>& GetLostNodeIds() const { return lost_node_ids_; }
  // Empty unless a node that has replicas is down and rebuilds are suspended.
  const std::string& GetSuspensionReason() const { return suspension_reason_; }

 private:
  absl::btree_map<NodeId, TimePoint> delay_start_times_;  // Of the nodes that are down.
  std::vector<NodeId> lost_node_ids_;
  std::string suspension_reason_;
};

}  // namespace waybill
