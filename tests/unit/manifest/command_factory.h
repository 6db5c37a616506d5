// Builds topology commands for the present version of a topology.
#pragma once

#include "manifest/api_keys.h"
#include "manifest/topology.h"
#include "proto/operations.pb.h"

namespace waybill {

// With the evidence that every replica is seeded, complete and under the present membership.
inline proto::TopologyCommand MakeShardCommand(const Topology& topology,
                                               proto::ShardChangeKind kind, ShardId shard_id,
                                               NodeId node_id = 0) {
  proto::TopologyCommand command;
  command.set_expected_topology_version(topology.GetVersion());
  proto::ShardChange& change = *command.mutable_shard_change();
  change.set_kind(kind);
  change.set_shard_id(shard_id);
  change.set_node_id(node_id);
  const proto::Shard* shard = topology.FindShard(shard_id);
  if (shard == nullptr) return command;
  const HashRange range = FromProto(shard->hash_range());
  change.set_hash(range.first + (range.last - range.first) / 2 + 1);
  for (const proto::ReplicaAssignment& replica : shard->replicas()) {
    proto::ReplicaEvidence& evidence = *change.add_evidence();
    evidence.set_replica_id(replica.replica_id());
    evidence.set_incarnation(topology.FindProcess(replica.node_id())->incarnation());
    evidence.set_membership_version(shard->membership_version());
    evidence.set_complete_version(shard->membership_version());
    evidence.set_is_seeded(replica.state() == proto::REPLICA_STATE_SEEDING);
  }
  return command;
}

inline proto::TopologyCommand MakeCutoffCommand(const Topology& topology, int64_t cutoff_us) {
  proto::TopologyCommand command;
  command.set_expected_topology_version(topology.GetVersion());
  command.mutable_retention()->set_duration_us(kMicrosecondsPerDay);
  command.mutable_retention()->set_cutoff_us(cutoff_us);
  return command;
}

inline proto::TopologyCommand MakeOperationCommand(uint64_t request_id) {
  proto::TopologyCommand command;
  command.mutable_operation()->set_request_id(request_id);
  command.mutable_operation()->mutable_spec()->set_kind(proto::OPERATION_KIND_REBALANCE);
  return command;
}

inline proto::TopologyCommand MakeStateChangeCommand(const proto::Operation& operation,
                                                     proto::OperationState state) {
  proto::TopologyCommand command;
  *command.mutable_operation() = operation;
  command.mutable_operation()->set_state(state);
  return command;
}

// The key's digest repeats seed.
inline proto::KeyChange MakeKeyAddition(char seed, proto::KeyRole role = proto::KEY_ROLE_ADMIN) {
  proto::KeyChange change;
  change.mutable_added()->set_digest(std::string(kKeyDigestSize, seed));
  change.mutable_added()->set_role(role);
  if (role == proto::KEY_ROLE_LIMITED_READ) {
    proto::KeyLimit& limit = *change.mutable_added()->mutable_limit();
    limit.add_fields("status");
    limit.set_cursor_secret(std::string(kCursorSecretSize, seed));
  }
  return change;
}

inline proto::KeyChange MakeKeyRevocation(char seed, bool should_force = false) {
  proto::KeyChange change;
  change.set_revoked_id(GetKeyId(std::string(kKeyDigestSize, seed)));
  change.set_should_force(should_force);
  return change;
}

}  // namespace waybill
