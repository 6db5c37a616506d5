#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "manifest/proto_conversion.h"
#include "server/etcd_launcher/log_proof.h"

namespace waybill {
namespace {

using testing::HasSubstr;

constexpr ClusterId kClusterId = 0xc1;
constexpr LogIndex kIncarnation = 5;

proto::LogPosition MakePosition(LogIndex index, uint64_t history_id) {
  proto::LogPosition position;
  position.set_index(index);
  position.set_history_id(history_id);
  return position;
}

PartId MakePartId(NodeId creator_id, uint64_t sequence) {
  return PartId::Make(creator_id, kIncarnation, sequence, PartOrigin::kInsert);
}

// One shard on the nodes 1 to 3, which have all seen the last record, 100.
class LogProofTest : public testing::Test {
 protected:
  LogProofTest() {
    tail_.set_cluster_id(kClusterId);
    *tail_.add_history() = MakePosition(50, 7);
    *tail_.add_history() = MakePosition(90, 9);
    tail_.set_last_index(100);
    proto::Topology topology;
    topology.set_cluster_id(kClusterId);
    proto::Shard& shard = *topology.add_shards();
    for (const NodeId id : {1, 2, 3}) {
      proto::Process& process = *topology.add_processes();
      process.set_id(id);
      process.set_name(fmt::format("node-{}", id));
      process.set_role(proto::ROLE_NODE);
      shard.add_replicas()->set_node_id(id);
    }
    for (const NodeId id : {1, 2, 3}) {
      proto::LogEvidence& answer = answers_.emplace_back();
      answer.set_node_id(id);
      answer.set_incarnation(kIncarnation);
      *answer.mutable_topology() = topology;
      *answer.add_positions() = MakePosition(100, 9);
    }
  }

  proto::LogEvidence& GetAnswer(NodeId id) { return answers_[id - 1]; }
  void AddUndecidedPart(NodeId holder_id, PartId id) {
    ToProto(id, GetAnswer(holder_id).add_undecided_part_ids());
  }
  std::string GetError() const { return std::string(GetMessage(CheckCanResume(tail_, answers_))); }

  etcd::LogTail tail_;
  std::vector<proto::LogEvidence> answers_;
};

TEST_F(LogProofTest, EveryNodeMustAnswer) {
  EXPECT_EQ(GetError(), "");
  answers_.pop_back();
  EXPECT_THAT(GetError(), HasSubstr("node-3 has not answered"));
  answers_.clear();
  EXPECT_EQ(GetError(), "no node has answered");
}

TEST_F(LogProofTest, PositionsMustBeInTheLog) {
  for (const auto& position : {MakePosition(10, 3), MakePosition(89, 7), MakePosition(90, 9)}) {
    *GetAnswer(2).mutable_positions(0) = position;
    EXPECT_EQ(GetError(), "");
  }
  for (const auto& position : {MakePosition(101, 9), MakePosition(90, 7)}) {
    *GetAnswer(2).mutable_positions(0) = position;
    EXPECT_THAT(GetError(), HasSubstr("node-2 has seen records"));
  }
}

TEST_F(LogProofTest, EachPartOfARestartedWriterMustBeInTheLog) {
  for (const uint64_t sequence : {1, 2, 3}) AddUndecidedPart(2, MakePartId(1, sequence));
  EXPECT_EQ(GetError(), "");
  GetAnswer(1).clear_incarnation();
  for (const uint64_t sequence : {1, 2, 3}) {
    EXPECT_THAT(GetError(),
                HasSubstr("node-2 holds part " + FormatPartId(MakePartId(1, sequence))));
    ToProto(MakePartId(1, sequence), tail_.add_part_ids());
  }
  EXPECT_EQ(GetError(), "");
}

TEST_F(LogProofTest, FinalEvidenceCoversOnlyThePartsOfItsRun) {
  AddUndecidedPart(2, MakePartId(1, 1));
  proto::LogEvidence& run = *GetAnswer(3).add_ended_runs() = GetAnswer(1);
  GetAnswer(1).clear_incarnation();
  EXPECT_EQ(GetError(), "");
  run.set_incarnation(kIncarnation - 1);
  EXPECT_THAT(GetError(), HasSubstr("node-2 holds part"));
  *run.mutable_positions(0) = MakePosition(101, 9);
  EXPECT_THAT(GetError(), HasSubstr("has seen records"));
}

TEST_F(LogProofTest, PartsOnDiskCountOnceTwoReplicasHaveRestarted) {
  AddUndecidedPart(1, MakePartId(1, 1));
  GetAnswer(1).clear_incarnation();
  EXPECT_EQ(GetError(), "");
  GetAnswer(2).clear_incarnation();
  EXPECT_THAT(GetError(), HasSubstr("node-1 holds part"));
}

TEST_F(LogProofTest, SuspicionOfEveryNodeCoversPartsButNoPositions) {
  AddUndecidedPart(2, MakePartId(1, 1));
  GetAnswer(1).clear_incarnation();
  EXPECT_EQ(CheckPositionsAreInLog(tail_, answers_), OkStatus());
  for (const NodeId id : {1, 2, 3}) {
    EXPECT_THAT(GetError(), HasSubstr("node-2 holds part"));
    GetAnswer(id).set_is_log_suspect(true);
  }
  EXPECT_EQ(GetError(), "");
  *GetAnswer(2).mutable_positions(0) = MakePosition(101, 9);
  EXPECT_THAT(GetError(), HasSubstr("node-2 has seen records"));
}

}  // namespace
}  // namespace waybill
