#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>

#include "common/hash.h"
#include "manifest/topology.h"

namespace waybill {

// How long a replica keeps the receipts of a write. A gateway that is not paused starts no attempt
// later than about 6 s after the first, and each has a timeout of 5 s.
inline constexpr std::chrono::seconds kReceiptLifetime{15};

// Identifies the process runs that can be holders in shard. While it stays the same, every quorum
// has the receipts of each recent commit. Returns 0 if a replica's release keeps no receipts.
inline uint64_t ComputeHolderDigest(const Topology& topology, const proto::Shard& shard) {
  constexpr ClusterVersion kFirstReceiptRelease = 3;
  uint64_t digest = 0;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    if (replica.state() != proto::REPLICA_STATE_ACTIVE) continue;
    const proto::Process* const node = topology.FindProcess(replica.node_id());
    if (node == nullptr || node->max_cluster_version() < kFirstReceiptRelease) return 0;
    digest += HashShipmentId(fmt::format("{}/{}", node->id(), node->incarnation()));
  }
  return digest;
}

}  // namespace waybill
