// Operations around a node that sends heartbeats but cannot hold a replica.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using enum proto::OperationKind;
using enum proto::OperationState;

constexpr char kError[] = "Connection refused";

enum class Fault : uint8_t { kFailedDisk, kClosedPort, kFullDisk };

// Shard 1 is on nodes 1 to 3. Nodes 4 and 7 are the spares in the rack of node 1.
class FaultyNodeTest : public testing::TestWithParam<Fault> {
 protected:
  void InjectFault(NodeId id) {
    model_.incomplete_ids.insert(id);
    if (GetParam() == Fault::kFullDisk) {
      model_.disks[id].set_is_full(true);
      return;
    }
    if (GetParam() == Fault::kFailedDisk) {
      model_.health_reports[id].set_disk_error("Input/output error");
      return;
    }
    AddLink(id, id, kError);
    if (id > 3) return;  // Nobody else calls a spare.
    for (NodeId callee_id = 1; callee_id <= 9; ++callee_id)
      AddLink(3, callee_id, callee_id == id ? kError : "");
  }

  void AddLink(NodeId caller_id, NodeId callee_id, const std::string& error) {
    proto::LinkReport& link = *model_.health_reports[caller_id].add_links();
    link.set_process_id(callee_id);
    link.set_incarnation(model_.GetTopology().FindProcess(callee_id)->incarnation());
    link.set_error(error);
  }

  OperationModel model_{1, 3, 6};
};

TEST_P(FaultyNodeTest, IsNotChosenAsASpare) {
  InjectFault(4);
  model_.down_ids = model_.lost_ids = {1};
  model_.RunOperation(MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 1));
  EXPECT_THAT(model_.ListNodes(1), ElementsAre(2, 3, 7));
}

TEST_P(FaultyNodeTest, IsReplacedAheadOfTheMoveThatWaitsForIt) {
  const uint64_t id =
      model_.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).value();
  ASSERT_TRUE(model_.AppendNextCommand());
  InjectFault(2);
  model_.RunUntilIdle();
  EXPECT_EQ(model_.GetOperation(id).state(), OPERATION_STATE_RUNNING);
  EXPECT_EQ(model_.CountReplicas(proto::REPLICA_STATE_LEAVING), 0);
  model_.RunOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 2, 5));
  EXPECT_EQ(model_.GetOperation(id).state(), OPERATION_STATE_DONE);
  EXPECT_THAT(model_.ListNodes(1), ElementsAre(3, 4, 5));
}

TEST_P(FaultyNodeTest, SuppliesTheLastCopy) {
  InjectFault(1);
  model_.down_ids = model_.lost_ids = {2, 3};
  EXPECT_THAT(model_.MakeView().shards.front().ListSourceNodes(), ElementsAre(1));
  ASSERT_TRUE(model_.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 2, 5)).ok());
  model_.RunUntilIdle();
  EXPECT_THAT(model_.ListNodes(1), testing::Contains(5));
  EXPECT_EQ(model_.CountReplicas(proto::REPLICA_STATE_SEEDING), 0);
}

using LinkFaultTest = FaultyNodeTest;

TEST_F(LinkFaultTest, OneCallerDoesNotMakeANodeDown) {
  model_.down_ids = model_.lost_ids = {1};
  AddLink(2, 3, kError);
  AddLink(3, 2, kError);
  AddLink(4, 4, kError);
  const ClusterView view = model_.MakeView();
  for (const NodeId id : {2, 3, 4}) EXPECT_TRUE(view.nodes[id].is_up) << id;
}

TEST_F(LinkFaultTest, NodeThatCallsNoOtherIsDown) {
  for (const NodeId id : {2, 3}) {
    AddLink(id, 5 - id, "");
    AddLink(id, 4, "");
    AddLink(4, id, kError);
  }
  const ClusterView view = model_.MakeView();
  EXPECT_EQ(view.nodes[4].fault, "cannot reach other nodes");
  EXPECT_TRUE(view.nodes[2].is_up);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyNodeTest,
                         testing::Values(Fault::kFailedDisk, Fault::kClosedPort, Fault::kFullDisk));

}  // namespace
}  // namespace waybill
