#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/operations/admission.h"
#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum proto::OperationKind;

// One shard on nodes 1 to 3. Nodes 4 to 6 are in the racks of nodes 1 to 3.
class OperationAdmissionTest : public testing::Test {
 protected:
  void ExpectRefusal(const proto::OperationSpec& spec, const std::string& reason,
                     StatusCode code = StatusCode::kInvalidArgument) {
    const Status status = model_.SubmitOperation(spec).status();
    EXPECT_EQ(status.code(), code) << status;
    EXPECT_THAT(status.ToString(), HasSubstr(reason));
  }

  void ExpectDoneAtOnce(const proto::OperationSpec& spec) {
    const proto::Operation& operation = model_.GetOperation(model_.SubmitOperation(spec).value());
    EXPECT_EQ(operation.state(), proto::OPERATION_STATE_DONE);
    EXPECT_THAT(operation.steps(), IsEmpty());
  }

  OperationModel model_{1, 3, 3};
};

TEST_F(OperationAdmissionTest, RefusesMalformedSpecsAndUnknownNames) {
  for (const proto::OperationSpec& spec :
       {MakeSpec(OPERATION_KIND_UNSPECIFIED), MakeSpec(OPERATION_KIND_REBUILD_NODE, {}, 1),
        MakeSpec(OPERATION_KIND_SPLIT_SHARD), MakeSpec(OPERATION_KIND_MERGE_SHARDS, {1}),
        MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 1, 2), MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}),
        MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 1)}) {
    EXPECT_EQ(CheckSpecFields(spec).code(), StatusCode::kInvalidArgument) << spec.DebugString();
  }
  ExpectRefusal(MakeSpec(OPERATION_KIND_SPLIT_SHARD, {9}), "shard 9 does not exist",
                StatusCode::kNotFound);
  ExpectRefusal(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 9), "node-9", StatusCode::kNotFound);
  ExpectRefusal(MakeSpec(OPERATION_KIND_MERGE_SHARDS, {1, 1}), "not adjacent");
}

TEST_F(OperationAdmissionTest, AdmitsOneBackupAndOneRestoreBesideOtherOperations) {
  for (const proto::OperationKind kind : {OPERATION_KIND_BACKUP, OPERATION_KIND_RESTORE}) {
    proto::OperationSpec spec = MakeSpec(kind);
    for (const std::string& directory :
         {std::string(), std::string("relative"), std::string("/a\n"), std::string(2000, '/')}) {
      spec.set_directory(directory);
      EXPECT_EQ(CheckSpecFields(spec).code(), StatusCode::kInvalidArgument) << directory;
    }
    spec.set_directory("/backups");
    model_.AppendCommand(AdmitOperation(model_.MakeView(), spec, 0).value());
    const ClusterView view = model_.MakeView();
    // A running backup, or restore of the latest, began too early to stand for a new one.
    EXPECT_EQ(FindRepeatedOperation(view.operations, 7, spec).value(), nullptr);
    spec.set_directory("/other");
    EXPECT_THAT(AdmitOperation(view, spec, 0).status().ToString(), HasSubstr("is another"));
  }
  EXPECT_EQ(model_.GetOperation(1).backup().name(), "19700101T000000.000Z");
  EXPECT_EQ(model_.SubmitOperation(MakeSpec(OPERATION_KIND_REBALANCE)).status(), OkStatus());
}

TEST_F(OperationAdmissionTest, RepeatedRequestJoinsOnlyARunningOperation) {
  proto::OperationSpec spec = MakeSpec(OPERATION_KIND_RESTORE);
  spec.set_backup_name("20260305T131800.250Z");
  OperationMap operations;
  *operations[1].mutable_spec() = spec;
  EXPECT_NE(FindRepeatedOperation(operations, 7, spec).value(), nullptr);
  operations[1].set_state(proto::OPERATION_STATE_CANCELLING);
  EXPECT_EQ(FindRepeatedOperation(operations, 7, spec).value(), nullptr);
}

TEST_F(OperationAdmissionTest, KeepsThreeCompleteReplicasOnSeparateRacks) {
  ExpectRefusal(MakeSpec(OPERATION_KIND_REMOVE_REPLICA, {1}, 1), "fewer than three");
  ExpectRefusal(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 5), "rack");
  ExpectRefusal(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 2), "already has a replica");
  ExpectRefusal(MakeSpec(OPERATION_KIND_FORGET_NODE, {}, 1), "has a replica of shard 1");
  model_.down_ids = {4};
  ExpectRefusal(MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 1), "no other node");
  ExpectRefusal(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4), "is down");

  model_.RunOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 5));
  ExpectRefusal(MakeSpec(OPERATION_KIND_REMOVE_REPLICA, {1}, 1), "share a rack");
  model_.down_ids = {3};
  ExpectRefusal(MakeSpec(OPERATION_KIND_REMOVE_REPLICA, {1}, 2), "only 2 others");
  ExpectRefusal(MakeSpec(OPERATION_KIND_REBALANCE), "is down");
  model_.down_ids = {2};
  model_.RunOperation(MakeSpec(OPERATION_KIND_REMOVE_REPLICA, {1}, 2));
  EXPECT_THAT(model_.ListNodes(1), ElementsAre(1, 3, 5));
}

TEST(OperationDiskTest, CountsPlannedCopiesAndTheReserve) {
  OperationModel model(2, 3, 1);
  proto::DiskReport& disk = model.disks[4];
  disk.set_capacity_byte_count(1024 * kMiB);
  disk.set_available_byte_count(249 * kMiB);  // Two shards take 200 MiB, and their reserve 50 MiB.
  EXPECT_THAT(
      model.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).status().ToString(),
      HasSubstr("would be full"));
  EXPECT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4)).ok());
  EXPECT_FALSE(model.SubmitOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {2}, 4)).ok());
  disk.set_available_byte_count(250 * kMiB);
  EXPECT_TRUE(model.SubmitOperation(MakeSpec(OPERATION_KIND_ADD_REPLICA, {2}, 4)).ok());
}

TEST_F(OperationAdmissionTest, FinishesAtOnceIfTheGoalHolds) {
  ExpectDoneAtOnce(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 1));
  ExpectDoneAtOnce(MakeSpec(OPERATION_KIND_REMOVE_REPLICA, {1}, 4));
  ExpectDoneAtOnce(MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 4));
  ExpectRefusal(MakeSpec(OPERATION_KIND_ADD_REPLICA, {1}, 4), "is drained");
  for (int count = 0; count < 2; ++count) {
    ExpectDoneAtOnce(MakeSpec(OPERATION_KIND_FORGET_NODE, {}, 5));
    EXPECT_THAT(model_.RunOperation(MakeSpec(OPERATION_KIND_SPLIT_SHARD, {1})).created_shard_ids(),
                ElementsAre(2, 3));
  }
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(
        model_.RunOperation(MakeSpec(OPERATION_KIND_MERGE_SHARDS, {3, 2})).created_shard_ids(),
        ElementsAre(4));
    model_.RunOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4));
  }
  EXPECT_THAT(model_.ListNodes(4), ElementsAre(2, 3, 4));
  EXPECT_THAT(model_.GetTopology().GetMessage().drained_node_ids(), ElementsAre(1));
}

TEST_F(OperationAdmissionTest, RefusesOperationsThatContradictAnUnfinishedOne) {
  ASSERT_TRUE(model_.SubmitOperation(MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, 4)).ok());
  for (const proto::OperationSpec& spec :
       {MakeSpec(OPERATION_KIND_SPLIT_SHARD, {1}), MakeSpec(OPERATION_KIND_REBALANCE),
        MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 1), MakeSpec(OPERATION_KIND_DRAIN_NODE, {}, 4),
        MakeSpec(OPERATION_KIND_UNDRAIN_NODE, {}, 1)}) {
    ExpectRefusal(spec, "operation 1 is changing");
  }
}

}  // namespace
}  // namespace waybill
