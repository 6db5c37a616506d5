#include "gateway/shard_lookup.h"

#include <algorithm>

#include "manifest/lookup_errors.h"

namespace waybill {

Task<Status> CheckShardExists(Router& router, ShardId shard_id) {
  // This node's topology may predate a split that the operator has seen finish.
  const auto status = co_await router.CallCoordinator(kClusterStatusMethod, {});
  const SharedTopology local_topology = router.GetTopology();
  const proto::Topology& topology = status.ok() ? status->topology() : local_topology->GetMessage();
  if (std::ranges::count(topology.shards(), shard_id, &proto::Shard::id) == 0) {
    co_return MakeMissingShardError(topology, shard_id);
  }
  if (local_topology->FindShard(shard_id) != nullptr) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "this node has yet to learn of shard {}", shard_id);
}

}  // namespace waybill
