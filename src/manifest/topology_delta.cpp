#include "manifest/topology_delta.h"

#include <algorithm>

#include "manifest/key_buckets.h"
#include "manifest/topology_effects.h"

namespace waybill {

proto::Topology MakeTopologyDelta(const proto::Topology& topology, LogIndex base_version) {
  proto::Topology delta;
  delta.set_cluster_id(topology.cluster_id());
  delta.set_cluster_version(topology.cluster_version());
  delta.set_version(topology.version());
  delta.set_last_shard_id(topology.last_shard_id());
  delta.set_last_replica_id(topology.last_replica_id());
  if (topology.has_settings()) *delta.mutable_settings() = topology.settings();
  if (topology.has_retention()) *delta.mutable_retention() = topology.retention();
  *delta.mutable_drained_node_ids() = topology.drained_node_ids();
  *delta.mutable_epoch_starts() = topology.epoch_starts();
  if (topology.api_keys().version() > base_version) {
    *delta.mutable_api_keys() = SelectKeyBuckets(
        topology.api_keys(), [&](const auto& bucket) { return bucket.version() > base_version; });
  }
  if (topology.used_offsets().version() > base_version) {
    *delta.mutable_used_offsets() = topology.used_offsets();
  }
  for (const proto::Process& process : topology.processes()) {
    if (process.incarnation() > base_version) *delta.add_processes() = process;
  }
  for (const proto::Shard& shard : topology.shards()) {
    if (shard.membership_version() > base_version) *delta.add_shards() = shard;
  }
  return delta;
}

proto::Topology ApplyTopologyDelta(const proto::Topology& base, proto::Topology delta) {
  proto::Topology topology = std::move(delta);
  if (base.has_api_keys()) {
    proto::KeySet keys = base.api_keys();
    if (topology.has_api_keys()) UpdateKeySet(topology.api_keys(), keys);
    *topology.mutable_api_keys() = std::move(keys);
  }
  if (!topology.has_used_offsets() && base.has_used_offsets()) {
    *topology.mutable_used_offsets() = base.used_offsets();
  }
  const auto changed_processes = std::exchange(*topology.mutable_processes(), base.processes());
  for (const proto::Process& process : changed_processes) SetProcess(process, topology);
  const auto changed_shards = std::exchange(*topology.mutable_shards(), base.shards());
  for (proto::Shard& shard : *topology.mutable_shards()) {
    const auto changed = std::ranges::find(changed_shards, shard.id(), &proto::Shard::id);
    if (changed != changed_shards.end()) shard = *changed;
  }
  return topology;
}

}  // namespace waybill
