// The safety rules for changes of shards, settings and nodes. See docs/formats/log.md.
#pragma once

#include "manifest/cluster_state.h"

namespace waybill {

// The first record of an epoch has the topology and an edit for each shard.
inline constexpr size_t kMaxTopologySize = 640 * kKiB;
inline constexpr int kMaxReplicasPerShard = 8;
// Bounds the memory of the replaced shards that are kept until the next checkpoint round ends.
inline constexpr size_t kMaxReplacedEntryCount = 2'000'000;

// Returns the effect that command, apart from its operation, has in the next record of state. It
// is empty if nothing changes. Fails with
//   kFailedPrecondition  if the expected version is stale, or a condition is not yet met;
//   kNotFound            if the shard, the node or the replica does not exist;
//   kInvalidArgument     if the change breaks a rule;
//   kOutOfRange          if the result would exceed a limit;
//   kResourceExhausted   if too many replaced shards wait for a checkpoint round.
StatusOr<proto::TopologyEffect> PlanTopologyChange(const ClusterState& state,
                                                   const proto::TopologyCommand& command);

}  // namespace waybill
