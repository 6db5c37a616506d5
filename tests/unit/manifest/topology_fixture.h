#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {

inline constexpr auto kAddChange = proto::SHARD_CHANGE_KIND_ADD;
inline constexpr auto kPromoteChange = proto::SHARD_CHANGE_KIND_PROMOTE;
inline constexpr auto kMarkChange = proto::SHARD_CHANGE_KIND_MARK_LEAVING;
inline constexpr auto kUnmarkChange = proto::SHARD_CHANGE_KIND_UNMARK_LEAVING;
inline constexpr auto kReleaseChange = proto::SHARD_CHANGE_KIND_RELEASE;
inline constexpr auto kSplitChange = proto::SHARD_CHANGE_KIND_SPLIT;
inline constexpr auto kMergeChange = proto::SHARD_CHANGE_KIND_MERGE;

// Shards on nodes 1 to 3, and a spare node.
class TopologyFixture : public testing::Test, public TestCluster {
 protected:
  static constexpr NodeId kSpareId = 4;

  explicit TopologyFixture(uint32_t shard_count = 2) : TestCluster(shard_count, 3) {
    RegisterNode(kSpareId);
  }

  void RegisterNode(NodeId node_id) {
    ASSERT_TRUE(*SubmitRegistration(MakeRegistration(MakeNodeName(node_id))));
  }
  const proto::Shard& GetShard(ShardId id = 1) const { return *GetTopology().FindShard(id); }
  NodeId GetNodeId(int replica_index) const { return GetShard().replicas(replica_index).node_id(); }

  proto::TopologyCommand MakeChange(proto::ShardChangeKind kind, NodeId node_id = 0,
                                    ShardId shard_id = 1) const {
    return MakeShardCommand(GetTopology(), kind, shard_id, node_id);
  }
  void ApplyChange(proto::ShardChangeKind kind, NodeId node_id = 0, ShardId shard_id = 1) {
    ASSERT_EQ(SubmitTopologyCommand(MakeChange(kind, node_id, shard_id)).status(), OkStatus());
  }
  void AddActiveReplica(NodeId node_id = kSpareId, ShardId shard_id = 1) {
    ApplyChange(kAddChange, node_id, shard_id);
    ApplyChange(kPromoteChange, node_id, shard_id);
  }

  void ExpectRefusal(const proto::TopologyCommand& command, StatusCode code,
                     const std::string& message) {
    const Status status = GetBuilder().AddTopologyCommand(command).value().status();
    EXPECT_EQ(status.code(), code) << status;
    EXPECT_THAT(status.ToString(), testing::HasSubstr(message));
    const proto::LogRecord record = AppendRecord();
    EXPECT_FALSE(record.has_topology() || record.has_operation());
    EXPECT_TRUE(record.shards().empty() && record.processes().empty());
  }
};

}  // namespace waybill
