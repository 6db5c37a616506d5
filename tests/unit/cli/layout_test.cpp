#include "cli/local/layout.h"

#include <gmock/gmock.h>

#include <set>

namespace waybill {
namespace {

TEST(LayoutTest, LargestClusterStaysWithinItsPorts) {
  const auto layout =
      PlanLayout({.shard_count = 664, .spare_node_count = 2, .base_port = 61536}, 1);
  ASSERT_TRUE(layout.ok()) << layout.status();
  std::set<uint16_t> ports;
  for (const LocalProcess& process : layout->processes) {
    ports.insert({process.http_port, process.rpc_port});
  }
  EXPECT_EQ(ports.size(), 4000);
  EXPECT_EQ(*ports.begin(), 61536);
}

TEST(LayoutTest, RefusesShapesThatDoNotFit) {
  EXPECT_FALSE(PlanLayout({}, 1).ok());
  EXPECT_FALSE(PlanLayout({.shard_count = 664, .spare_node_count = 3}, 1).ok());
  EXPECT_FALSE(PlanLayout({.shard_count = UINT32_MAX}, 1).ok());
  EXPECT_FALSE(PlanLayout({.shard_count = 1, .base_port = 65519}, 1).ok());
}

TEST(LayoutTest, SpareNodesReceiveNoReplica) {
  const auto layout = PlanLayout({.shard_count = 1, .spare_node_count = 2}, 1);
  ASSERT_TRUE(layout.ok());
  EXPECT_NE(layout->FindProcess("node-4"), nullptr);
  EXPECT_THAT(layout->ListInitialNodes(),
              testing::ElementsAre("node-0:rack-0", "node-1:rack-1", "node-2:rack-2"));
}

TEST(LayoutTest, AddedNodeHasTheNextNameAndPorts) {
  ClusterLayout layout = PlanLayout({.shard_count = 1, .spare_node_count = 1}, 1).value();
  const LocalProcess node = PlanNode(layout, "annex").value();
  EXPECT_EQ(node.name, "node-4");
  EXPECT_EQ(node.http_port, layout.processes.back().rpc_port + 1);
  EXPECT_EQ(SelectEmptiestRack(layout, std::span(layout.processes).first(4)), "rack-1");
  layout = PlanLayout({.shard_count = 664, .spare_node_count = 2}, 1).value();
  EXPECT_EQ(PlanNode(layout, "annex").status().code(), StatusCode::kOutOfRange);
}

TEST(LayoutTest, EncodingRoundTrips) {
  const auto layout = PlanLayout({.shard_count = 2, .rack_count = 5}, UINT64_MAX);
  ASSERT_TRUE(layout.ok());
  const auto decoded = DecodeLayout(EncodeLayout(*layout));
  ASSERT_TRUE(decoded.ok()) << decoded.status();
  EXPECT_EQ(decoded->cluster_id, UINT64_MAX);
  EXPECT_EQ(EncodeLayout(*decoded), EncodeLayout(*layout));
}

TEST(LayoutTest, RefusesDamagedAndNewerFiles) {
  EXPECT_EQ(DecodeLayout("{").status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(DecodeLayout(R"({"format_version": 1})").status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(DecodeLayout(R"({"format_version": 2})").status().code(), StatusCode::kUnimplemented);
}

}  // namespace
}  // namespace waybill
