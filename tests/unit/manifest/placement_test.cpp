#include "manifest/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

using testing::HasSubstr;

template <typename Key>
size_t GetCountSpread(const std::map<Key, size_t>& counts) {
  const auto [least, most] = std::ranges::minmax_element(
      counts, [](const auto& left, const auto& right) { return left.second < right.second; });
  return most->second - least->second;
}

RC_GTEST_PROP(PlacementTest, SeparatesReplicasWithAnyRackSizes, ()) {
  proto::InitRequest request =
      MakeInitRequest(*rc::gen::inRange<uint32_t>(1, 60), *rc::gen::inRange<NodeId>(3, 40));
  std::set<std::string> all_racks;
  for (proto::Process& node : *request.mutable_nodes()) {
    node.set_rack(std::to_string(*rc::gen::inRange(0, 6)));
    all_racks.insert(node.rack());
  }
  const Topology topology(PlanTopology(request).value());
  std::set<ReplicaId> replica_ids;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    std::set<NodeId> nodes;
    std::set<std::string> racks;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      nodes.insert(replica.node_id());
      racks.insert(topology.FindProcess(replica.node_id())->rack());
      RC_ASSERT(replica.replica_id() != 0U && replica_ids.insert(replica.replica_id()).second);
    }
    RC_ASSERT(shard.replicas_size() == 3 && nodes.size() == 3U);
    RC_ASSERT(racks.size() == std::min<size_t>(all_racks.size(), 3));
  }
}

TEST(PlacementTest, SpreadsReplicasAndWritersEvenlyOverEqualRacks) {
  for (const uint32_t rack_count : {1, 2, 3, 4, 6, 9}) {
    for (const NodeId nodes_per_rack : {3, 4, 16, 36, 48}) {
      for (const uint32_t shard_count : {1, 4, 7, 48}) {
        SCOPED_TRACE(
            fmt::format("{} x {} nodes, {} shards", rack_count, nodes_per_rack, shard_count));
        const Topology topology(
            *PlanTopology(MakeInitRequest(shard_count, rack_count * nodes_per_rack, rack_count)));
        std::map<NodeId, size_t> replica_counts;
        std::map<std::string, size_t> writer_counts;
        for (const proto::Process& node : topology.GetMessage().processes()) {
          replica_counts[node.id()] = writer_counts[node.rack()] = 0;
        }
        for (const proto::Shard& shard : topology.GetMessage().shards()) {
          for (const auto& replica : shard.replicas()) ++replica_counts[replica.node_id()];
          ++writer_counts[topology.FindProcess(shard.replicas(0).node_id())->rack()];
        }
        EXPECT_LE(GetCountSpread(replica_counts), 1);
        EXPECT_LE(GetCountSpread(writer_counts), rack_count <= 3 ? 1 : 2);
      }
    }
  }
}

RC_GTEST_PROP(PlacementTest, EqualHashRangesCoverEveryHashOnce, ()) {
  const auto shard_count = *rc::gen::inRange<uint32_t>(1, 500);
  const Topology topology(*PlanTopology(MakeInitRequest(shard_count, 3)));
  uint64_t next_hash = 0;
  for (ShardId id = 1; id <= shard_count; ++id) {
    const HashRange range = FromProto(topology.FindShard(id)->hash_range());
    RC_ASSERT(range.first == next_hash);
    RC_ASSERT(UINT64_MAX / shard_count - (range.last - range.first) <= 1U);
    RC_ASSERT(topology.GetShardIndex(range.first) == id - 1);
    RC_ASSERT(topology.GetShardIndex(range.last) == id - 1);
    next_hash = range.last + 1;
  }
  RC_ASSERT(next_hash == 0U);
  RC_ASSERT(topology.FindShard(0) == nullptr && topology.FindShard(shard_count + 1) == nullptr);
}

TEST(PlacementTest, NamesTheCauseOfAnImpossibleLayout) {
  const auto get_error = [](const proto::InitRequest& request) {
    return PlanTopology(request).status().ToString();
  };
  EXPECT_THAT(get_error(MakeInitRequest(0, 3)), HasSubstr("shard_count is 0"));
  EXPECT_THAT(get_error(MakeInitRequest(4097, 3)), HasSubstr("shard_count is 4097"));
  EXPECT_THAT(get_error(MakeInitRequest(1, 2)), HasSubstr("2 nodes were given"));
  proto::InitRequest request = MakeInitRequest(1, 3);
  request.mutable_nodes(2)->set_name("node-1");
  EXPECT_THAT(get_error(request), HasSubstr("\"node-1\" is given twice"));
  request.mutable_nodes(2)->set_name("");
  EXPECT_THAT(get_error(request), HasSubstr("name must not be empty"));
  request.set_cluster_id(0);
  EXPECT_THAT(get_error(request), HasSubstr("cluster_id"));
  request = MakeInitRequest(1, 3000);
  for (proto::Process& node : *request.mutable_nodes()) node.set_rack(std::string(255, 'r'));
  EXPECT_THAT(get_error(request), HasSubstr("the topology takes"));
}

}  // namespace
}  // namespace waybill
