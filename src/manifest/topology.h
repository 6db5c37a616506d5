#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/version.h"
#include "manifest/proto_conversion.h"
#include "proto/topology.pb.h"

namespace waybill {

// An immutable, indexed proto::Topology. Each Find method returns null if there is no match.
class Topology {
 public:
  explicit Topology(proto::Topology message);

  const proto::Topology& GetMessage() const { return message_; }
  ClusterId GetClusterId() const { return message_.cluster_id(); }
  LogIndex GetVersion() const { return message_.version(); }
  // They rise at a finalize, so whatever keeps them needs a call in Node::SetTopology.
  FormatVersions GetFormats() const;
  bool HasFeature(Feature feature) const { return feature.IsEnabledIn(message_.cluster_version()); }
  // kInvalidArgument, with the remedy, unless the cluster version has feature.
  Status CheckFeature(Feature feature) const;
  // Events below it are invalid. No shard's cutoff is higher.
  int64_t GetCutoff() const { return ReadCutoff(message_.retention()); }

  const proto::Process* FindProcess(NodeId id) const;
  const proto::Process* FindProcessByName(std::string_view name) const;
  const proto::Shard* FindShard(ShardId id) const;
  // Returns an index into GetMessage().shards().
  size_t GetShardIndex(uint64_t hash) const;

 private:
  proto::Topology message_;
  absl::flat_hash_map<NodeId, int> process_index_by_id_;
  absl::flat_hash_map<std::string, int> process_index_by_name_;
  absl::flat_hash_map<ShardId, int> shard_index_by_id_;
  std::vector<uint64_t> last_hashes_;
};

// Null if shard has no replica on the node.
const proto::ReplicaAssignment* FindAssignment(const proto::Shard& shard, NodeId node_id);

// Null unless topology assigns the replica replica_id of shard_id to node_id.
const proto::Shard* FindAssignedShard(const Topology& topology, ShardId shard_id, NodeId node_id,
                                      ReplicaId replica_id);

inline bool IsActive(const proto::ReplicaAssignment& replica) {
  return replica.state() == proto::REPLICA_STATE_ACTIVE;
}

// The index of the last record that changed a shard's replicas or started the epoch.
LogIndex FindLastShardChange(const proto::Topology& topology);

bool IsRestoringReplica(const proto::Shard& shard, ReplicaId replica_id);
// Whether a recovery is waiting for a replica of any shard.
bool HasRestoringReplicas(const proto::Topology& topology);

// The newest topology that a node has received; null until the node has registered. A coroutine
// copies the pointer to keep its version alive across a suspension.
using SharedTopology = std::shared_ptr<const Topology>;

}  // namespace waybill
