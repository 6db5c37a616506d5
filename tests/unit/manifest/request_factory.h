// Builds valid coordinator requests from a topology.
#pragma once

#include <string>
#include <vector>

#include "manifest/log_record.h"
#include "manifest/manifest.h"
#include "manifest/topology.h"
#include "proto/coordinator.pb.h"

namespace waybill {

inline constexpr ClusterId kTestClusterId = 0xc1;

inline std::string MakeNodeName(NodeId node_id) { return fmt::format("node-{}", node_id); }

// Node N is in rack N % rack_count.
inline proto::InitRequest MakeInitRequest(uint32_t shard_count, NodeId node_count,
                                          uint32_t rack_count = 3) {
  proto::InitRequest request;
  request.set_cluster_id(kTestClusterId);
  request.set_shard_count(shard_count);
  for (NodeId node_id = 1; node_id <= node_count; ++node_id) {
    proto::Process& node = *request.add_nodes();
    node.set_name(MakeNodeName(node_id));
    node.set_rack(fmt::format("rack-{}", node_id % rack_count));
  }
  return request;
}

// The next run of the process with this name, from an empty data directory.
inline proto::RegisterRequest MakeRegisterRequest(const Topology& topology,
                                                  const std::string& name) {
  const proto::Process* logged = topology.FindProcessByName(name);
  proto::RegisterRequest request;
  proto::Process& process = *request.mutable_process();
  process.set_name(name);
  process.set_role(proto::ROLE_NODE);
  process.set_rpc_address(name + ":1");
  process.set_incarnation(logged != nullptr ? logged->incarnation() : 0);
  process.set_registration_nonce(process.incarnation() + 1);
  process.set_min_cluster_version(kMinClusterVersion);
  process.set_max_cluster_version(kMaxClusterVersion);
  return request;
}

// Sent by the shard's first replica, with its first two replicas as holders.
inline proto::CommitRequest MakeCommitRequest(const Topology& topology, ShardId shard_id,
                                              const Manifest& manifest) {
  const proto::Shard& shard = *topology.FindShard(shard_id);
  proto::CommitRequest request;
  for (const int index : {0, 1}) {
    proto::Holder& holder = *request.add_holders();
    holder.set_replica_id(shard.replicas(index).replica_id());
    holder.set_incarnation(topology.FindProcess(shard.replicas(index).node_id())->incarnation());
  }
  request.mutable_sender()->set_node_id(shard.replicas(0).node_id());
  request.mutable_sender()->set_incarnation(request.holders(0).incarnation());
  request.mutable_cursor()->set_shard_id(shard_id);
  request.mutable_cursor()->set_version(manifest.GetVersion());
  request.set_topology_version(topology.GetVersion());
  return request;
}

inline void AddPart(proto::CommitRequest& request, HashRange hash_range, uint64_t sequence,
                    RowSummary rows) {
  const PartInfo part{
      .id = PartId::Make(request.sender().node_id(), request.sender().incarnation(), sequence,
                         request.inputs().empty() ? PartOrigin::kInsert : PartOrigin::kMerge),
      .hash_range = hash_range,
      .time_range = {1'750'000'000'000'000, 1'750'000'001'000'000},
      .row_count = rows.row_count,
      .byte_count = 100 * rows.row_count,
      .checksum = ~sequence,
      .row_digest = rows.row_digest,
      .format_version = 1};
  ToProto(ManifestEntry{.part = part, .visible_range = hash_range}, request.add_added());
}

inline proto::CommitRequest MakeInsertRequest(const Topology& topology, ShardId shard_id,
                                              const Manifest& manifest, uint64_t sequence,
                                              uint64_t row_count = 10) {
  proto::CommitRequest request = MakeCommitRequest(topology, shard_id, manifest);
  ToProto(manifest.GetHead(), request.mutable_expected_head());
  AddPart(request, FromProto(topology.FindShard(shard_id)->hash_range()), sequence,
          {row_count, sequence});
  return request;
}

// The outputs take the sequences from first_sequence on. All but the last have one row.
inline proto::CommitRequest MakeMergeRequest(const Topology& topology, ShardId shard_id,
                                             const Manifest& manifest,
                                             const std::vector<PartId>& input_ids,
                                             uint64_t first_sequence, size_t output_count = 1) {
  proto::CommitRequest request = MakeCommitRequest(topology, shard_id, manifest);
  RowSummary rows;
  HashRange hash_range = HashRange::MakeEmpty();
  for (const PartId id : input_ids) {
    const ManifestEntry& input = *manifest.FindEntry(id);
    ToProto(input, request.add_inputs());
    rows += {input.part.row_count, input.part.row_digest};
    hash_range.Include(input.visible_range);
  }
  for (size_t index = 1; index < output_count; ++index) {
    AddPart(request, hash_range, first_sequence++, {1, 0});
    --rows.row_count;
  }
  AddPart(request, hash_range, first_sequence, rows);
  return request;
}

inline PartId GetAddedId(const proto::CommitRequest& request) {
  return FromProto(request.added(0).id());
}

}  // namespace waybill
