#include "manifest/operation_table.h"

#include "unit/manifest/topology_fixture.h"

namespace waybill {
namespace {

class OperationTableTest : public TopologyFixture {
 protected:
  uint64_t StartOperation(uint64_t request_id = 0) {
    return SubmitTopologyCommand(MakeOperationCommand(request_id)).value();
  }
  proto::TopologyCommand MakeUpdate(uint64_t id, proto::OperationState state) const {
    return MakeStateChangeCommand(GetState().GetOperations().at(id), state);
  }
  void FinishOperation(uint64_t id) {
    ASSERT_EQ(SubmitTopologyCommand(MakeUpdate(id, proto::OPERATION_STATE_DONE)).value(), id);
  }
};

TEST_F(OperationTableTest, RepeatedRequestYieldsTheSameOperation) {
  const LogIndex topology_version = GetTopology().GetVersion();
  EXPECT_EQ(StartOperation(7), 1);
  EXPECT_EQ(GetState().GetOperations().at(1).version(), GetState().GetIndex());
  EXPECT_EQ(StartOperation(), 2);
  EXPECT_EQ(StartOperation(), 3);
  FinishOperation(1);
  EXPECT_EQ(StartOperation(7), 1);
  EXPECT_EQ(GetState().GetOperations().size(), 3);
  EXPECT_EQ(GetTopology().GetVersion(), topology_version);
}

TEST_F(OperationTableTest, UpdateIsACompareAndSwapOnAnUnfinishedOperation) {
  StartOperation();
  proto::TopologyCommand stale = MakeUpdate(1, proto::OPERATION_STATE_DONE);
  ASSERT_TRUE(SubmitTopologyCommand(MakeUpdate(1, proto::OPERATION_STATE_CANCELLING)).ok());
  ExpectRefusal(stale, StatusCode::kFailedPrecondition, "expects version");
  FinishOperation(1);
  ExpectRefusal(MakeUpdate(1, proto::OPERATION_STATE_RUNNING), StatusCode::kFailedPrecondition,
                "operation 1 has finished");
  stale.mutable_operation()->set_id(2);
  ExpectRefusal(stale, StatusCode::kNotFound, "operation 2");
}

TEST_F(OperationTableTest, CommandTakesEffectWhollyOrNotAtAll) {
  StartOperation();
  proto::TopologyCommand command = MakeChange(kMarkChange, 1);
  command.MergeFrom(MakeUpdate(1, proto::OPERATION_STATE_DONE));
  ExpectRefusal(command, StatusCode::kInvalidArgument, "active replicas");
  command.mutable_shard_change()->set_kind(kSplitChange);
  proto::TopologyCommand stale = command;
  stale.mutable_operation()->set_version(1);
  ExpectRefusal(stale, StatusCode::kFailedPrecondition, "expects version");
  ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  EXPECT_TRUE(HasFinished(GetState().GetOperations().at(1)));
  EXPECT_TRUE(GetState().IsReplaced(1));
}

TEST_F(OperationTableTest, EvictsTheOperationsThatFinishedFirst) {
  const uint64_t running_id = StartOperation();
  const uint64_t slow_id = StartOperation();
  for (size_t index = 0; index < 2 * OperationTable::kMaxFinishedCount; ++index) {
    FinishOperation(StartOperation());
  }
  FinishOperation(slow_id);
  EXPECT_EQ(GetState().GetOperations().size(), OperationTable::kMaxFinishedCount + 1);
  EXPECT_TRUE(GetState().GetOperations().contains(running_id));
  EXPECT_TRUE(GetState().GetOperations().contains(slow_id));
  EXPECT_FALSE(GetState().GetOperations().contains(slow_id + 1));
  EXPECT_EQ(StartOperation(), 2 * OperationTable::kMaxFinishedCount + 3);
}

TEST_F(OperationTableTest, SizeLimitsNeverPreventFinishing) {
  proto::TopologyCommand large = MakeOperationCommand(0);
  large.mutable_operation()->mutable_error()->resize(OperationTable::kMaxOperationSize, 'e');
  ExpectRefusal(large, StatusCode::kOutOfRange, "above the limit of 131072 bytes");
  large.mutable_operation()->mutable_error()->resize(OperationTable::kMaxOperationSize - 100);
  ASSERT_EQ(SubmitTopologyCommand(large).value(), 1);
  ASSERT_EQ(SubmitTopologyCommand(large).value(), 2);
  ExpectRefusal(large, StatusCode::kOutOfRange, "3 unfinished operations");
  FinishOperation(1);
  FinishOperation(2);
  EXPECT_THAT(GetState().GetOperations(), testing::ElementsAre(testing::Key(2)));
}

TEST_F(OperationTableTest, UnfinishedCountIsLimited) {
  for (size_t index = 0; index < OperationTable::kMaxUnfinishedCount; ++index) StartOperation();
  ExpectRefusal(MakeOperationCommand(0), StatusCode::kOutOfRange, "1025 unfinished operations");
  EXPECT_TRUE(SubmitTopologyCommand(MakeUpdate(1, proto::OPERATION_STATE_CANCELLING)).ok());
}

TEST_F(OperationTableTest, TextThatNoCoordinatorCouldDecodeIsRefused) {
  proto::TopologyCommand command = MakeOperationCommand(0);
  command.mutable_operation()->set_error("\xc3");
  ExpectRefusal(command, StatusCode::kInvalidArgument, "UTF-8");
}

}  // namespace
}  // namespace waybill
