#include "gateway/shard_lookup.h"

#include <algorithm>

namespace waybill {

Task<Status> CheckShardExists(Router& router, ShardId shard_id) {
  // This node's topology may predate a split that the operator has seen finish.
  const auto status = co_await router.CallCoordinator(kClusterStatusMethod, {});
  const SharedTopology local_topology = router.GetTopology();
  const proto::Topology& topology = status.ok() ? status->topology() : local_topology->GetMessage();
  std::vector<ShardId> successor_ids;
  for (const proto::Shard& shard : topology.shards()) {
    if (shard.id() == shard_id) {
      if (local_topology->FindShard(shard_id) != nullptr) co_return OkStatus();
      co_return MakeError(StatusCode::kUnavailable, "this node has yet to learn of shard {}",
                          shard_id);
    }
    if (std::ranges::count(shard.predecessor_ids(), shard_id) > 0) {
      successor_ids.push_back(shard.id());
    }
  }
  if (!successor_ids.empty()) {
    co_return MakeError(StatusCode::kNotFound, "shard {} was {} {}", shard_id,
                        successor_ids.size() == 1 ? "replaced by shard" : "split into shards",
                        fmt::join(successor_ids, " and "));
  }
  const bool was_replaced = shard_id != 0 && shard_id <= topology.last_shard_id();
  co_return MakeError(StatusCode::kNotFound, "shard {} {}; `waybill status` lists the shards",
                      shard_id,
                      was_replaced ? "was replaced by a split or merge" : "does not exist");
}

}  // namespace waybill
