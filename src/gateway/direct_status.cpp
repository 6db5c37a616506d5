#include "gateway/direct_status.h"

#include <map>

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 1s;

}  // namespace

Task<proto::ClusterStatusResponse> CollectStatusFromNodes(RpcClient& rpc, SharedTopology topology,
                                                          Status coordinator_error) {
  std::vector<std::pair<NodeId, Task<StatusOr<proto::NodeStatusResponse>>>> calls;
  for (const proto::Process& process : topology->GetMessage().processes()) {
    if (process.role() != proto::ROLE_NODE || process.rpc_address().empty()) continue;
    calls.emplace_back(
        process.id(),
        rpc.Call(kNodeStatusMethod, {process.rpc_address(), process.id()}, {}, kCallTimeout));
  }
  proto::ClusterStatusResponse status;
  *status.mutable_topology() = topology->GetMessage();
  WriteCutoff(topology->GetCutoff(), status);
  status.mutable_coordinator_error()->assign(GetMessage(coordinator_error));
  std::map<ShardId, proto::ShardStatus> shards;
  for (auto& [node_id, call] : calls) {
    const StatusOr<proto::NodeStatusResponse> response = co_await call;
    if (!response.ok()) continue;
    proto::NodeStatus& node = *status.add_nodes();
    node.set_node_id(node_id);
    node.set_is_up(true);
    *node.mutable_reports() = response->reports();
    *node.mutable_disk() = response->disk();
    for (const proto::ShardStatus& shard : response->shards()) {
      proto::ShardStatus& largest = shards[shard.shard_id()];
      if (shard.row_count() >= largest.row_count()) largest = shard;
    }
  }
  for (auto& [shard_id, shard] : shards) *status.add_shards() = std::move(shard);
  co_return status;
}

}  // namespace waybill
