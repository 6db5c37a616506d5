#include "manifest/topology.h"

#include <algorithm>

namespace waybill {
namespace {

template <typename Message, typename Index, typename Key>
const Message* FindMessage(const google::protobuf::RepeatedPtrField<Message>& messages,
                           const Index& index, const Key& key) {
  const auto found = index.find(key);
  return found == index.end() ? nullptr : &messages[found->second];
}

}  // namespace

Topology::Topology(proto::Topology message) : message_(std::move(message)) {
  for (int index = 0; index < message_.processes_size(); ++index) {
    process_index_by_id_.emplace(message_.processes(index).id(), index);
    process_index_by_name_.emplace(message_.processes(index).name(), index);
  }
  for (int index = 0; index < message_.shards_size(); ++index) {
    shard_index_by_id_.emplace(message_.shards(index).id(), index);
    // The last shard is omitted, so that every hash maps to a valid index.
    if (index + 1 < message_.shards_size()) {
      last_hashes_.push_back(message_.shards(index).hash_range().last());
    }
  }
}

FormatVersions Topology::GetFormats() const {
  const FormatNumbers numbers = GetFormatNumbers(message_.cluster_version());
  return {PartFormat(numbers.part), SegmentFormat(numbers.segment),
          MetadataFormat(numbers.metadata)};
}

Status Topology::CheckFeature(Feature feature) const {
  if (HasFeature(feature)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} needs cluster version {}, but the cluster has version {}; upgrade every "
                   "process, then run `waybill upgrade finalize`",
                   feature.name, feature.first_version, message_.cluster_version());
}

const proto::Process* Topology::FindProcess(NodeId id) const {
  return FindMessage(message_.processes(), process_index_by_id_, id);
}

const proto::Process* Topology::FindProcessByName(std::string_view name) const {
  return FindMessage(message_.processes(), process_index_by_name_,
                     absl::string_view(name.data(), name.size()));
}

const proto::Shard* Topology::FindShard(ShardId id) const {
  return FindMessage(message_.shards(), shard_index_by_id_, id);
}

size_t Topology::GetShardIndex(uint64_t hash) const {
  return std::ranges::lower_bound(last_hashes_, hash) - last_hashes_.begin();
}

const proto::ReplicaAssignment* FindAssignment(const proto::Shard& shard, NodeId node_id) {
  const auto assignment =
      std::ranges::find(shard.replicas(), node_id, &proto::ReplicaAssignment::node_id);
  return assignment == shard.replicas().end() ? nullptr : &*assignment;
}

const proto::Shard* FindAssignedShard(const Topology& topology, ShardId shard_id, NodeId node_id,
                                      ReplicaId replica_id) {
  const proto::Shard* shard = topology.FindShard(shard_id);
  const auto* assignment = shard == nullptr ? nullptr : FindAssignment(*shard, node_id);
  return assignment != nullptr && assignment->replica_id() == replica_id ? shard : nullptr;
}

LogIndex FindLastShardChange(const proto::Topology& topology) {
  LogIndex index = GetFirstIndex(GetEpoch(topology.version()));
  for (const proto::Shard& shard : topology.shards()) {
    index = std::max(index, shard.membership_version());
  }
  return index;
}

bool IsRestoringReplica(const proto::Shard& shard, ReplicaId replica_id) {
  return std::ranges::count(shard.restoring_replica_ids(), replica_id) > 0;
}

bool HasRestoringReplicas(const proto::Topology& topology) {
  return std::ranges::any_of(topology.shards(), [](const proto::Shard& shard) {
    return !shard.restoring_replica_ids().empty();
  });
}

}  // namespace waybill
