#include "manifest/topology_effects.h"

#include <algorithm>

#include "manifest/key_buckets.h"
#include "manifest/log_record.h"

namespace waybill {
namespace {

template <typename Message>
void InsertMessage(google::protobuf::RepeatedPtrField<Message>& messages, int index,
                   const Message& message) {
  *messages.Add() = message;
  std::rotate(messages.pointer_begin() + index, messages.pointer_end() - 1, messages.pointer_end());
}

template <typename Value>
void EraseValue(google::protobuf::RepeatedField<Value>& values, Value value) {
  values.erase(std::remove(values.begin(), values.end(), value), values.end());
}

Status SetShards(const proto::TopologyEffect& effect, LogIndex record_index,
                 proto::Topology& topology) {
  const std::vector<ShardId> outdated_ids = ListOutdatedShards(effect, record_index);
  auto& shards = *topology.mutable_shards();
  const auto outdated = std::ranges::search(shards, outdated_ids, {}, &proto::Shard::id);
  if (outdated.empty() || (!IsCutover(effect, record_index) && effect.shards_size() > 1)) {
    return MakeError(StatusCode::kDataLoss,
                     "log record {} sets shard {} in place of unknown shards", record_index,
                     effect.shards(0).id());
  }
  auto index = int(outdated.begin() - shards.begin());
  shards.DeleteSubrange(index, int(outdated_ids.size()));
  for (const proto::Shard& shard : effect.shards()) {
    if (std::ranges::find(shards, shard.id(), &proto::Shard::id) != shards.end()) {
      return MakeError(StatusCode::kDataLoss, "log record {} reuses shard id {}", record_index,
                       shard.id());
    }
    InsertMessage(shards, index++, shard);
    topology.set_last_shard_id(std::max(topology.last_shard_id(), shard.id()));
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      topology.set_last_replica_id(std::max(topology.last_replica_id(), replica.replica_id()));
    }
  }
  return OkStatus();
}

}  // namespace

bool IsCutover(const proto::TopologyEffect& effect, LogIndex record_index) {
  return !effect.shards().empty() && effect.shards(0).creation_version() == record_index;
}

std::vector<ShardId> ListOutdatedShards(const proto::TopologyEffect& effect,
                                        LogIndex record_index) {
  if (effect.shards().empty()) return {};
  const proto::Shard& first = effect.shards(0);
  if (!IsCutover(effect, record_index)) return {first.id()};
  return {first.predecessor_ids().begin(), first.predecessor_ids().end()};
}

void SetProcess(const proto::Process& process, proto::Topology& topology) {
  auto& processes = *topology.mutable_processes();
  const auto next = std::ranges::lower_bound(processes, process.id(), {}, &proto::Process::id);
  if (next != processes.end() && next->id() == process.id()) {
    *next = process;
  } else {
    InsertMessage(processes, int(next - processes.begin()), process);
  }
}

void MarkReplicaRestored(ReplicaId replica_id, proto::Topology& topology) {
  for (proto::Shard& shard : *topology.mutable_shards()) {
    EraseValue(*shard.mutable_restoring_replica_ids(), replica_id);
  }
}

Status ApplyTopologyEffect(const proto::TopologyEffect& effect, LogIndex record_index,
                           proto::Topology& topology) {
  if (effect.cluster_version() != 0) {
    topology.set_cluster_version(effect.cluster_version());
    RETURN_IF_ERROR(CheckClusterVersion(topology));
  }
  if (effect.has_settings()) *topology.mutable_settings() = effect.settings();
  if (effect.has_api_keys()) UpdateKeySet(effect.api_keys(), *topology.mutable_api_keys());
  if (effect.has_used_offsets()) *topology.mutable_used_offsets() = effect.used_offsets();
  if (effect.has_retention()) *topology.mutable_retention() = effect.retention();
  if (effect.drained_node_id() != 0) topology.add_drained_node_ids(effect.drained_node_id());
  EraseValue(*topology.mutable_drained_node_ids(), effect.undrained_node_id());
  EraseValue(*topology.mutable_drained_node_ids(), effect.forgotten_node_id());
  return effect.shards().empty() ? OkStatus() : SetShards(effect, record_index, topology);
}

}  // namespace waybill
