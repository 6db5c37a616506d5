// What the write and read routers share: replica lists, error classes and retry pacing.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "router/topology_watcher.h"
#include "rpc/rpc_client.h"
#include "runtime/backoff.h"

namespace waybill {

// The addresses borrow from a Topology.
using RecipientList = absl::InlinedVector<Recipient, 4>;

const proto::Shard& GetShardForHash(const Topology& topology, uint64_t hash);

// Fails with a misrouted error if hash_range spans shards, so that the caller partitions it again.
StatusOr<const proto::Shard*> FindShardForRange(const Topology& topology, HashRange hash_range);
// Cuts hash_range at the shard boundaries.
std::vector<HashRange> PartitionHashRange(const Topology& topology, HashRange hash_range);

// The shard's replicas that are in state and have an address, in assignment order.
RecipientList ListReplicas(const Topology& topology, const proto::Shard& shard,
                           proto::ReplicaState state);

// Appends the shard's reachable replicas that are in state, in assignment order, rotated to start
// at first_index.
void AppendReachableReplicas(const Topology& topology, const proto::Shard& shard,
                             proto::ReplicaState state, size_t first_index, const RpcClient& rpc,
                             RecipientList& recipients);

// If it is false, the replicas may all have been replaced.
bool HasReachableRecipient(const RecipientList& recipients, const RpcClient& rpc);

// Fails with kUnavailable until the node has received a topology with shards.
Status CheckTopology(const SharedTopology& topology);

// Whether the request itself is at fault, so that every replica would refuse it.
bool IsRequestError(const Status& status);

// The retryable error for a shard whose replicas all failed. last_error is OK if none was called.
Status MakeShardError(ShardId shard_id, const Status& last_error);

// The delays between rounds of attempts. They start short, because most failovers are, and grow,
// so that a longer outage does not flood the remaining replicas.
inline constexpr Backoff kRoundBackoff(4ms, 40ms);
inline constexpr double kRoundJitter = 0.5;

}  // namespace waybill
