#pragma once

#include <fmt/format.h>

#include <cstdint>

#include "common/hash.h"
#include "manifest/topology.h"

namespace waybill {

// Identifies the process runs that can be holders in shard. A gateway of release 3 trusts the
// counts of a repeated write only while it stays the same.
inline uint64_t ComputeHolderDigest(const Topology& topology, const proto::Shard& shard) {
  uint64_t digest = 0;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    if (replica.state() != proto::REPLICA_STATE_ACTIVE) continue;
    const proto::Process* const node = topology.FindProcess(replica.node_id());
    if (node == nullptr) return 0;
    digest += HashShipmentId(fmt::format("{}/{}", node->id(), node->incarnation()));
  }
  return digest;
}

}  // namespace waybill
