#include "manifest/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "common/version.h"
#include "manifest/api_keys.h"
#include "manifest/log_record.h"
#include "manifest/proto_conversion.h"
#include "manifest/quorum.h"
#include "manifest/registration.h"
#include "manifest/topology_rules.h"

namespace waybill {
namespace {

struct RackLoad {
  size_t replica_count = 0;
  int writer_count = 0;
};

struct NodeLoad {
  NodeId id;
  std::string_view rack_name;
  RackLoad* rack;
  size_t replica_count = 0;
  int writer_count = 0;
};

Status CheckInitRequest(const proto::InitRequest& request) {
  if (request.cluster_id() == 0) return absl::InvalidArgumentError("cluster_id must not be 0");
  if (request.shard_count() == 0 || request.shard_count() > kMaxShardCount) {
    return MakeError(StatusCode::kInvalidArgument, "shard_count is {}, but must be from 1 to {}",
                     request.shard_count(), kMaxShardCount);
  }
  const size_t node_count = request.nodes_size();
  if (node_count < kReplicasPerShard || node_count > kMaxProcessCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} nodes were given, but a cluster needs from {} to {}: each replica of a "
                     "shard must be on a different node",
                     node_count, kReplicasPerShard, kMaxProcessCount);
  }
  std::set<std::string_view> names;
  for (const proto::Process& node : request.nodes()) {
    RETURN_IF_ERROR(CheckProcessText(node));
    if (!names.insert(node.name()).second) {
      return MakeError(StatusCode::kInvalidArgument, "node name {:?} is given twice", node.name());
    }
  }
  return OkStatus();
}

// Decides how many replicas each node receives, by giving each to the least loaded node with room.
void DistributeReplicas(std::vector<NodeLoad>& nodes, size_t rack_count, size_t shard_count) {
  const size_t rack_capacity = (kReplicasPerShard + rack_count - 1) / rack_count * shard_count;
  for (size_t index = 0; index < kReplicasPerShard * shard_count; ++index) {
    NodeLoad& chosen = *std::ranges::min_element(nodes, {}, [&](const NodeLoad& node) {
      const bool is_full =
          node.replica_count == shard_count || node.rack->replica_count == rack_capacity;
      return std::tuple(is_full, node.replica_count, node.rack->replica_count);
    });
    ++chosen.replica_count;
    ++chosen.rack->replica_count;
  }
}

// Deals the replicas to the shards in turn. Those of one node or rack are consecutive, so that
// they reach a shard twice only if they outnumber the shards.
std::vector<std::vector<NodeLoad*>> AssignReplicas(std::vector<NodeLoad>& nodes,
                                                   size_t shard_count) {
  std::ranges::sort(nodes, {},
                    [](const NodeLoad& node) { return std::pair(node.rack_name, node.id); });
  std::vector<std::vector<NodeLoad*>> nodes_by_shard(shard_count);
  size_t assigned_count = 0;
  for (NodeLoad& node : nodes) {
    for (size_t index = 0; index < node.replica_count; ++index) {
      nodes_by_shard[assigned_count++ % shard_count].push_back(&node);
    }
  }
  return nodes_by_shard;
}

// Moves each shard's writer to the front. Every change lowers the sum of the squared writer counts
// of the racks, or else of the nodes, so the loop ends.
void ChooseWriters(std::vector<std::vector<NodeLoad*>>& nodes_by_shard) {
  const auto add_writers = [](NodeLoad* node, int count) {
    node->writer_count += count;
    node->rack->writer_count += count;
  };
  for (const std::vector<NodeLoad*>& replicas : nodes_by_shard) add_writers(replicas.front(), 1);
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (std::vector<NodeLoad*>& replicas : nodes_by_shard) {
      add_writers(replicas.front(), -1);
      const auto writer = std::ranges::min_element(replicas, {}, [](const NodeLoad* node) {
        return std::pair(node->rack->writer_count, node->writer_count);
      });
      has_changed |= writer != replicas.begin();
      std::ranges::rotate(replicas, writer);
      add_writers(replicas.front(), 1);
    }
  }
}

HashRange GetShardRange(size_t shard_index, size_t shard_count) {
  const auto get_boundary = [&](__uint128_t index) { return (index << 64) / shard_count; };
  return {uint64_t(get_boundary(shard_index)), uint64_t(get_boundary(shard_index + 1) - 1)};
}

}  // namespace

StatusOr<proto::Topology> PlanTopology(const proto::InitRequest& request) {
  RETURN_IF_ERROR(CheckInitRequest(request));
  proto::Topology topology;
  topology.set_cluster_id(request.cluster_id());
  topology.set_cluster_version(kMaxClusterVersion);
  topology.set_version(kFirstLogIndex);
  if (request.has_admin_key()) {
    proto::KeyChange change;
    *change.mutable_added() = request.admin_key();
    ASSIGN_OR_RETURN(*topology.mutable_api_keys(), ApplyKeyChange({}, change, kFirstLogIndex));
  }

  std::map<std::string_view, RackLoad> racks;
  std::vector<NodeLoad> nodes;
  for (const proto::Process& node : request.nodes()) {
    proto::Process& process = *topology.add_processes();
    process.set_id(topology.processes_size());
    process.set_name(node.name());
    process.set_role(proto::ROLE_NODE);
    process.set_rack(node.rack());
    nodes.push_back({process.id(), node.rack(), &racks[node.rack()]});
  }

  DistributeReplicas(nodes, racks.size(), request.shard_count());
  std::vector<std::vector<NodeLoad*>> nodes_by_shard = AssignReplicas(nodes, request.shard_count());
  ChooseWriters(nodes_by_shard);
  ReplicaId last_replica_id = 0;
  for (const std::vector<NodeLoad*>& replicas : nodes_by_shard) {
    proto::Shard& shard = *topology.add_shards();
    shard.set_id(topology.shards_size());
    ToProto(GetShardRange(shard.id() - 1, request.shard_count()), shard.mutable_hash_range());
    for (const NodeLoad* node : replicas) {
      proto::ReplicaAssignment& replica = *shard.add_replicas();
      replica.set_replica_id(++last_replica_id);
      replica.set_node_id(node->id);
    }
  }
  topology.set_last_shard_id(topology.shards_size());
  topology.set_last_replica_id(last_replica_id);

  if (topology.ByteSizeLong() > kMaxTopologySize) {
    return MakeError(StatusCode::kOutOfRange,
                     "the topology takes {} bytes, above the limit of {}: use fewer nodes or "
                     "shorter names",
                     topology.ByteSizeLong(), kMaxTopologySize);
  }
  return topology;
}

}  // namespace waybill
