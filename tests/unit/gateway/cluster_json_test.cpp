#include "gateway/json/cluster_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

class ClusterJsonTest : public testing::Test {
 protected:
  // One healthy shard, and one coordinator.
  ClusterJsonTest() {
    proto::Topology& topology = *status_.mutable_topology();
    proto::Shard& shard = *topology.add_shards();
    shard.set_id(7);
    ToProto(HashRange{}, shard.mutable_hash_range());
    for (NodeId id = 1; id <= 4; ++id) {
      proto::Process& process = *topology.add_processes();
      process.set_id(id);
      process.set_name(fmt::format("p{}", id));
      process.set_rpc_address(fmt::format("p{}:1", id));
      process.set_role(id == 4 ? proto::ROLE_COORDINATOR : proto::ROLE_NODE);
      if (id == 4) continue;
      shard.add_replicas()->set_node_id(id);
      proto::NodeStatus& node = *status_.add_nodes();
      node.set_node_id(id);
      node.set_is_up(true);
      node.add_reports()->set_shard_id(7);
      node.mutable_reports(0)->set_is_caught_up(true);
    }
    status_.mutable_header()->set_rpc_address("p4:1");
    proto::ShardStatus& totals = *status_.add_shards();
    totals.set_shard_id(7);
    totals.set_row_count(12);
    totals.set_writer_node_id(2);
  }

  Json GetValue(const std::string& pointer) const {
    return RenderClusterStatus(status_).at(Json::json_pointer(pointer));
  }

  proto::ClusterStatusResponse status_;
};

TEST_F(ClusterJsonTest, CoordinatorStateIsKnownOnlyWhileOneCanCommit) {
  EXPECT_EQ(GetValue("/coordinators/0/state"), "up");
  status_.add_down_coordinator_ids(4);
  EXPECT_EQ(GetValue("/coordinators/0/state"), "down");
  status_.set_coordinator_error("cannot reach etcd");
  EXPECT_EQ(GetValue("/coordinators/0/state"), "unknown");
}

TEST_F(ClusterJsonTest, AbsentMeasurementsAreNull) {
  for (const char* pointer :
       {"/traffic", "/time", "/nodes/0/disk_available_bytes", "/nodes/0/down_seconds"}) {
    EXPECT_EQ(GetValue(pointer), Json()) << pointer;
  }
  status_.mutable_nodes(0)->mutable_disk()->set_capacity_byte_count(1000);
  status_.mutable_traffic()->mutable_writes()->set_errors_per_second(0.1F);
  EXPECT_EQ(GetValue("/nodes/0/disk_available_bytes"), 0);
  EXPECT_EQ(GetValue("/traffic/writes/errors_per_second"), 0.1);
  EXPECT_EQ(GetValue("/traffic/writes/p99_ms"), Json());
}

TEST_F(ClusterJsonTest, HistoryKeepsTheLastSuccessAndFailureOfEachKind) {
  for (int id = 1; id <= 10; ++id) {
    proto::Operation& operation = *status_.add_operations()->mutable_operation();
    operation.set_id(id);
    operation.set_finish_time_us(id);
    operation.set_state(id == 3 ? proto::OPERATION_STATE_FAILED : proto::OPERATION_STATE_DONE);
    operation.mutable_spec()->set_kind(id <= 3 ? proto::OPERATION_KIND_REBALANCE
                                               : proto::OPERATION_KIND_SPLIT_SHARD);
  }
  Json document;
  AddClusterHistory(status_, document);
  std::vector<int> ids;
  for (const Json& operation : document.at("finished_operations"))
    ids.push_back(operation.at("id"));
  EXPECT_EQ(ids, std::vector({10, 9, 8, 7, 6, 3, 2}));
}

TEST_F(ClusterJsonTest, DescribesAHealthyCluster) {
  EXPECT_EQ(GetValue("/healthy"), true);
  EXPECT_EQ(GetValue("/nodes").size(), 3);
  EXPECT_EQ(GetValue("/nodes/0/state"), "up");
  EXPECT_EQ(GetValue("/coordinators/0/active"), true);
  EXPECT_EQ(GetValue("/shards/0/writer"), "p2");
  EXPECT_EQ(GetValue("/shards/0/row_count"), 12);
  EXPECT_EQ(GetValue("/shards/0/hash_range/last"), "ffffffffffffffff");
  EXPECT_EQ(GetValue("/shards/0/replicas/2/state"), "ready");
  EXPECT_EQ(GetValue("/operations"), Json::array());
}

TEST_F(ClusterJsonTest, NeedsTwoReadyReplicasToBeWritable) {
  status_.mutable_nodes(0)->set_is_up(false);
  EXPECT_EQ(GetValue("/shards/0/replicas/0/state"), "down");
  EXPECT_EQ(GetValue("/healthy"), false);
  EXPECT_EQ(GetValue("/shards/0/writable"), true);
  status_.mutable_nodes(0)->set_halt_reason("foreign directory");
  status_.mutable_nodes(1)->clear_reports();
  EXPECT_EQ(GetValue("/shards/0/replicas/0/state"), "halted");
  EXPECT_EQ(GetValue("/shards/0/replicas/1/state"), "catching_up");
  EXPECT_EQ(GetValue("/shards/0/writable"), false);
}

TEST_F(ClusterJsonTest, NamesUnavailableParts) {
  proto::ReplicaReport& report = *status_.mutable_nodes(2)->mutable_reports(0);
  report.set_missing_part_count(1);
  ToProto(PartId{1, 2}, report.add_unavailable_parts());
  EXPECT_EQ(GetValue("/healthy"), false);
  EXPECT_EQ(GetValue("/shards/0/replicas/2/unavailable_parts/0"), FormatPartId({1, 2}));
}

TEST_F(ClusterJsonTest, CountsOnlyActiveReplicasAsWritable) {
  proto::Shard& shard = *status_.mutable_topology()->mutable_shards(0);
  shard.mutable_replicas(0)->set_state(proto::REPLICA_STATE_LEAVING);
  EXPECT_EQ(GetValue("/shards/0/replicas/0/state"), "leaving");
  EXPECT_EQ(GetValue("/healthy"), false);
  EXPECT_EQ(GetValue("/shards/0/writable"), true);
  shard.mutable_replicas(1)->set_state(proto::REPLICA_STATE_SEEDING);
  EXPECT_EQ(GetValue("/shards/0/replicas/1/state"), "seeding");
  EXPECT_EQ(GetValue("/shards/0/writable"), false);
  status_.mutable_nodes(1)->set_is_up(false);
  EXPECT_EQ(GetValue("/shards/0/replicas/1/state"), "down");
  EXPECT_EQ(GetValue("/shards/0/replicas/1/membership"), "seeding");
}

TEST_F(ClusterJsonTest, DescribesANewShardByThePredecessorsReports) {
  proto::Shard& shard = *status_.mutable_topology()->mutable_shards(0);
  shard.set_id(8);
  EXPECT_EQ(GetValue("/shards/0/writable"), false);
  shard.add_predecessor_ids(7);
  EXPECT_EQ(GetValue("/healthy"), true);
  status_.mutable_nodes(0)->add_reports()->set_shard_id(8);
  EXPECT_EQ(GetValue("/shards/0/replicas/0/state"), "catching_up");
}

TEST_F(ClusterJsonTest, OmitsForgottenNodesAndFinishedOperations) {
  status_.mutable_topology()->add_processes()->set_role(proto::ROLE_REMOVED);
  status_.add_operations()->mutable_operation()->set_state(proto::OPERATION_STATE_DONE);
  status_.add_operations()->mutable_operation()->set_id(2);
  EXPECT_EQ(GetValue("/nodes").size(), 3);
  EXPECT_EQ(GetValue("/operations").size(), 1);
  EXPECT_EQ(GetValue("/operations/0/state"), "running");
}

TEST_F(ClusterJsonTest, ReportsAFreeze) {
  status_.set_freeze_reason("the log has forked");
  EXPECT_EQ(GetValue("/healthy"), false);
  EXPECT_EQ(GetValue("/shards/0/writable"), false);
}

TEST(PartListJsonTest, HasPathsOnlyForAChosenNode) {
  proto::ListPartsResponse list;
  list.add_parts()->set_path("/data/part");
  list.add_parts()->mutable_entry()->set_checksum(255);
  EXPECT_EQ(RenderPartList(list, true)["parts"][0]["path"], "/data/part");
  EXPECT_EQ(RenderPartList(list, true)["parts"][1].at("path"), nullptr);
  EXPECT_EQ(RenderPartList(list, false)["parts"][0].at("path"), nullptr);
  EXPECT_EQ(RenderPartList(list, false)["parts"][1]["checksum"], "00000000000000ff");
}

}  // namespace
}  // namespace waybill
