// Nodes that advertise the same host share its processors, and are assumed to share a disk. Work
// that every node does at once must then be limited for the host (journal/crowded-hosts.md).
#pragma once

#include "manifest/topology.h"

namespace waybill {

// A host with more nodes than this is crowded.
inline constexpr int64_t kMaxUncrowdedNodeCount = 12;

// Includes the node itself. Returns 0 if topology lacks node_id.
int64_t CountNodesOnSameHost(const Topology& topology, NodeId node_id);

}  // namespace waybill
