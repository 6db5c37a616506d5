#include "gateway/routing.h"

namespace waybill {

const proto::Shard& GetShardForHash(const Topology& topology, uint64_t hash) {
  return topology.GetMessage().shards(int(topology.GetShardIndex(hash)));
}

RecipientList ListReachableReplicas(const Topology& topology, const proto::Shard& shard,
                                    size_t first_index, const RpcClient& rpc) {
  RecipientList recipients;
  const size_t replica_count = shard.replicas_size();
  for (size_t offset = 0; offset < replica_count; ++offset) {
    const NodeId node_id = shard.replicas(int((first_index + offset) % replica_count)).node_id();
    const proto::Process* const process = topology.FindProcess(node_id);
    if (process == nullptr || process->rpc_address().empty()) continue;
    if (!rpc.IsReachable(process->rpc_address())) continue;
    recipients.push_back({process->rpc_address(), node_id});
  }
  return recipients;
}

Status CheckTopology(const SharedTopology& topology) {
  if (topology != nullptr && topology->GetMessage().shards_size() > 0) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "this node has not received the topology yet");
}

bool IsRequestError(const Status& status) {
  return status.code() == StatusCode::kInvalidArgument || status.code() == StatusCode::kOutOfRange;
}

Status MakeShardError(ShardId shard_id, const Status& last_error) {
  if (last_error.ok()) {
    return MakeError(StatusCode::kUnavailable, "shard {}: no replica is reachable", shard_id);
  }
  const StatusCode code = IsRetryable(last_error) ? last_error.code() : StatusCode::kUnavailable;
  return MakeError(code, "shard {}: {}", shard_id, last_error);
}

}  // namespace waybill
