#include "router/routing.h"

#include <algorithm>

namespace waybill {

const proto::Shard& GetShardForHash(const Topology& topology, uint64_t hash) {
  return topology.GetMessage().shards(int(topology.GetShardIndex(hash)));
}

StatusOr<const proto::Shard*> FindShardForRange(const Topology& topology, HashRange hash_range) {
  const proto::Shard& shard = GetShardForHash(topology, hash_range.first);
  if (hash_range.last <= shard.hash_range().last()) return &shard;
  return MakeMisroutedError("the hashes of the request belong to several shards");
}

std::vector<HashRange> PartitionHashRange(const Topology& topology, HashRange hash_range) {
  std::vector<HashRange> ranges;
  const size_t last_index = topology.GetShardIndex(hash_range.last);
  for (size_t index = topology.GetShardIndex(hash_range.first); index <= last_index; ++index) {
    ranges.push_back(
        hash_range.Intersect(FromProto(topology.GetMessage().shards(int(index)).hash_range())));
  }
  return ranges;
}

namespace {

template <typename Visitor>
void VisitReplicas(const Topology& topology, const proto::Shard& shard, proto::ReplicaState state,
                   size_t first_index, Visitor visit) {
  const size_t replica_count = shard.replicas_size();
  for (size_t offset = 0; offset < replica_count; ++offset) {
    const auto& replica = shard.replicas(int((first_index + offset) % replica_count));
    if (replica.state() != state) continue;
    const proto::Process* const process = topology.FindProcess(replica.node_id());
    if (process == nullptr || process->rpc_address().empty()) continue;
    visit(Recipient{process->rpc_address(), replica.node_id()});
  }
}

}  // namespace

RecipientList ListReplicas(const Topology& topology, const proto::Shard& shard,
                           proto::ReplicaState state) {
  RecipientList replicas;
  VisitReplicas(topology, shard, state, 0, [&](Recipient replica) { replicas.push_back(replica); });
  return replicas;
}

void AppendReachableReplicas(const Topology& topology, const proto::Shard& shard,
                             proto::ReplicaState state, size_t first_index, const RpcClient& rpc,
                             RecipientList& recipients) {
  VisitReplicas(topology, shard, state, first_index, [&](Recipient replica) {
    if (rpc.IsReachable(replica.address)) recipients.push_back(replica);
  });
}

bool HasReachableRecipient(const RecipientList& recipients, const RpcClient& rpc) {
  return std::ranges::any_of(
      recipients, [&](const Recipient& recipient) { return rpc.IsReachable(recipient.address); });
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
  // The attempts have followed the topology already, so the caller must not route again.
  const ErrorReason reason = IsMisrouted(last_error) ? ErrorReason::kNone : GetReason(last_error);
  return MakeError(code, reason, "shard {}: {}", shard_id, last_error);
}

}  // namespace waybill
