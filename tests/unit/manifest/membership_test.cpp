#include "manifest/settings.h"
#include "manifest/topology_rules.h"
#include "unit/manifest/topology_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr auto kInvalid = StatusCode::kInvalidArgument;
constexpr auto kPremature = StatusCode::kFailedPrecondition;

class MembershipTest : public TopologyFixture {
 protected:
  // An insert that the replica at sender_index sends, with the given replicas as holders.
  proto::CommitOutcome SubmitInsert(int sender_index, const std::vector<int>& holder_indexes) {
    proto::Topology message = GetTopology().GetMessage();
    message.mutable_shards(0)->mutable_replicas()->SwapElements(0, sender_index);
    proto::CommitRequest request =
        MakeInsertRequest(Topology(message), 1, GetManifest(), GetState().GetIndex() % 1000);
    request.clear_holders();
    for (const int index : holder_indexes) {
      proto::Holder& holder = *request.add_holders();
      holder.set_replica_id(GetShard().replicas(index).replica_id());
      holder.set_incarnation(GetTopology().FindProcess(GetNodeId(index))->incarnation());
    }
    return SubmitCommit(request).value();
  }

  NodeId RegisterCoordinator() {
    proto::RegisterRequest request = MakeRegistration("coordinator");
    request.mutable_process()->set_role(proto::ROLE_COORDINATOR);
    EXPECT_TRUE(*SubmitRegistration(request));
    return GetTopology().FindProcessByName("coordinator")->id();
  }

  static proto::TopologyCommand MakeForget(NodeId node_id) {
    proto::TopologyCommand command;
    command.set_forgotten_node_id(node_id);
    return command;
  }
};

proto::ReplicaEvidence& GetEvidence(proto::TopologyCommand& command, int replica_index) {
  return *command.mutable_shard_change()->mutable_evidence(replica_index);
}

TEST_F(MembershipTest, ReplacementSetsStatesAndVersions) {
  const NodeId old_id = GetNodeId(0);
  const auto expect_state = [&](NodeId node_id, proto::ReplicaState state) {
    const LogIndex index = GetState().GetIndex();
    EXPECT_EQ(FindAssignment(GetShard(), node_id)->state(), state);
    EXPECT_EQ(FindAssignment(GetShard(), node_id)->state_version(), index);
    EXPECT_EQ(GetShard().membership_version(), index);
    EXPECT_EQ(GetTopology().GetVersion(), index);
  };
  ApplyChange(kAddChange, kSpareId);
  expect_state(kSpareId, proto::REPLICA_STATE_SEEDING);
  EXPECT_EQ(GetShard().replicas(3).replica_id(), 7);
  ApplyChange(kPromoteChange, kSpareId);
  expect_state(kSpareId, proto::REPLICA_STATE_ACTIVE);
  ApplyChange(kMarkChange, old_id);
  expect_state(old_id, proto::REPLICA_STATE_LEAVING);
  ApplyChange(kUnmarkChange, old_id);
  expect_state(old_id, proto::REPLICA_STATE_ACTIVE);
  ApplyChange(kMarkChange, old_id);
  ApplyChange(kReleaseChange, old_id);
  EXPECT_EQ(FindAssignment(GetShard(), old_id), nullptr);
  EXPECT_EQ(GetShard().replicas_size(), 3);
  EXPECT_EQ(GetShard().membership_version(), GetState().GetIndex());
  EXPECT_EQ(GetShard(2).membership_version(), 0);
}

TEST_F(MembershipTest, SeedingReplicaIsReleasedWithoutEvidenceAndItsIdIsNotReused) {
  ApplyChange(kAddChange, kSpareId);
  proto::TopologyCommand command = MakeChange(kReleaseChange, kSpareId);
  command.mutable_shard_change()->clear_evidence();
  ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  ApplyChange(kAddChange, kSpareId);
  EXPECT_EQ(GetShard().replicas(3).replica_id(), 8);
}

TEST_F(MembershipTest, AdditionNeedsAnEligibleNode) {
  ExpectRefusal(MakeChange(kAddChange, 1), kInvalid, "already has a replica of shard 1");
  ExpectRefusal(MakeChange(kAddChange, 99), StatusCode::kNotFound, "node 99");
  ExpectRefusal(MakeChange(kAddChange, kSpareId, 9), StatusCode::kNotFound, "shard 9");
  const NodeId coordinator_id = RegisterCoordinator();
  ExpectRefusal(MakeChange(kAddChange, coordinator_id), kInvalid, "is a coordinator");
  ASSERT_TRUE(SubmitTopologyCommand(MakeForget(kSpareId)).ok());
  ExpectRefusal(MakeChange(kAddChange, kSpareId), kInvalid, "was removed");
  ExpectRefusal(MakeChange(proto::SHARD_CHANGE_KIND_UNSPECIFIED), kInvalid, "unknown kind");
}

TEST_F(MembershipTest, ReplicaCountIsLimited) {
  for (NodeId node_id = kSpareId; node_id <= kMaxReplicasPerShard; ++node_id) {
    ApplyChange(kAddChange, node_id);
    RegisterNode(node_id + 1);
  }
  ExpectRefusal(MakeChange(kAddChange, kMaxReplicasPerShard + 1), StatusCode::kOutOfRange,
                "limit of 8 replicas");
}

TEST_F(MembershipTest, ShardChangeNeedsThePresentTopologyVersion) {
  proto::TopologyCommand command = MakeChange(kAddChange, kSpareId);
  RegisterNode(1);
  ExpectRefusal(command, kPremature, "expects topology version");
  command.set_expected_topology_version(0);
  ExpectRefusal(command, kPremature, "expects topology version");
}

TEST_F(MembershipTest, UsedOffsetsDoNotOutdateAShardChange) {
  const auto add_offsets = [&](const std::string& zone_name) {
    proto::UsedOffsetsChange change;
    proto::UsedOffsets::Period& period = *change.mutable_added()->add_periods();
    period.set_time_zone(zone_name);
    period.mutable_times()->set_last(1);
    ASSERT_TRUE(GetBuilder().AddUsedOffsets(change).value().value());
    AppendRecord();
  };
  const proto::TopologyCommand outdated_command = MakeChange(kAddChange, kSpareId);
  RegisterNode(1);
  const proto::TopologyCommand command = MakeChange(kAddChange, kSpareId);
  add_offsets("Europe/Kyiv");
  add_offsets("Europe/Oslo");
  ExpectRefusal(outdated_command, kPremature, "expects topology version");
  EXPECT_EQ(SubmitTopologyCommand(command).status(), OkStatus());
}

TEST_F(MembershipTest, EachChangeNeedsItsPrecedingState) {
  AddActiveReplica();
  for (const auto kind : {kPromoteChange, kUnmarkChange, kReleaseChange}) {
    ExpectRefusal(MakeChange(kind, 1), kInvalid, "has REPLICA_STATE_ACTIVE");
    ExpectRefusal(MakeChange(kind, kSpareId, 2), StatusCode::kNotFound, "no replica on node 4");
  }
  ApplyChange(kAddChange, kSpareId, 2);
  for (const auto kind : {kMarkChange, kUnmarkChange}) {
    ExpectRefusal(MakeChange(kind, kSpareId, 2), kInvalid, "has REPLICA_STATE_SEEDING");
  }
}

TEST_F(MembershipTest, PromotionNeedsTheSeedingReplicaAndAnotherThatKnowsOfIt) {
  ApplyChange(kAddChange, kSpareId);
  const proto::TopologyCommand valid = MakeChange(kPromoteChange, kSpareId);
  proto::TopologyCommand command = valid;
  GetEvidence(command, 3).set_is_seeded(false);
  ExpectRefusal(command, kPremature, "has been seeded");
  command = valid;
  GetEvidence(command, 3).set_incarnation(GetEvidence(command, 3).incarnation() - 1);
  ExpectRefusal(command, kPremature, "has been seeded");

  command = valid;
  for (const int index : {0, 1}) {
    GetEvidence(command, index).set_membership_version(GetShard().membership_version() - 1);
  }
  GetEvidence(command, 2).set_incarnation(1);
  ExpectRefusal(command, kPremature, "is known to another replica");
  GetEvidence(command, 2) = valid.shard_change().evidence(2);
  EXPECT_TRUE(SubmitTopologyCommand(command).ok());
}

TEST_F(MembershipTest, MarkNeedsThreeOtherActiveReplicas) {
  ExpectRefusal(MakeChange(kMarkChange, 1), kInvalid, "has 2 active replicas, but needs 3");
  ApplyChange(kAddChange, kSpareId);
  ExpectRefusal(MakeChange(kMarkChange, 1), kInvalid, "has 2 active replicas");
  ApplyChange(kPromoteChange, kSpareId);
  ApplyChange(kMarkChange, 1);
  ExpectRefusal(MakeChange(kMarkChange, 2), kInvalid, "has 2 active replicas");
}

TEST_F(MembershipTest, ReleaseNeedsEveryActiveReplicaCompleteInItsCurrentIncarnation) {
  RegisterNode(5);
  AddActiveReplica();
  AddActiveReplica(5);
  const NodeId old_id = GetNodeId(0);
  ApplyChange(kMarkChange, old_id);
  const LogIndex mark_version = GetState().GetIndex();
  for (int index = 1; index < 5; ++index) {
    proto::TopologyCommand command = MakeChange(kReleaseChange, old_id);
    GetEvidence(command, index).set_complete_version(mark_version - 1);
    ExpectRefusal(command, kPremature, "holds version");

    command = MakeChange(kReleaseChange, old_id);
    RegisterNode(GetNodeId(index));
    command.set_expected_topology_version(GetTopology().GetVersion());
    ExpectRefusal(command, kPremature, MakeNodeName(GetNodeId(index)));
  }
  proto::TopologyCommand command = MakeChange(kReleaseChange, old_id);
  GetEvidence(command, 0).Clear();
  EXPECT_TRUE(SubmitTopologyCommand(command).ok());
}

TEST_F(MembershipTest, OnlyActiveReplicasAreHolders) {
  ApplyChange(kAddChange, kSpareId);
  EXPECT_EQ(SubmitInsert(0, {0, 3}), proto::COMMIT_OUTCOME_NO_QUORUM);
  EXPECT_EQ(SubmitInsert(3, {0, 1}), proto::COMMIT_OUTCOME_UNASSIGNED);
  ApplyChange(kPromoteChange, kSpareId);
  EXPECT_EQ(SubmitInsert(3, {0, 3}), proto::COMMIT_OUTCOME_COMMITTED);
  ApplyChange(kMarkChange, GetNodeId(0));
  EXPECT_EQ(SubmitInsert(0, {0, 3}), proto::COMMIT_OUTCOME_NO_QUORUM);
  EXPECT_EQ(SubmitInsert(0, {1, 3}), proto::COMMIT_OUTCOME_COMMITTED);
}

TEST_F(MembershipTest, CopyOfARefusedCommitStaysRefusedAfterItsHolderIsUnmarked) {
  AddActiveReplica();
  const proto::CommitRequest request = MakeInsert();
  ApplyChange(kMarkChange, GetNodeId(0));
  ASSERT_EQ(*SubmitCommit(request), proto::COMMIT_OUTCOME_NO_QUORUM);
  ApplyChange(kUnmarkChange, GetNodeId(0));
  EXPECT_EQ(*SubmitCommit(request), proto::COMMIT_OUTCOME_NO_QUORUM);
  EXPECT_EQ(*SubmitCommit(MakeInsert()), proto::COMMIT_OUTCOME_COMMITTED);
}

TEST_F(MembershipTest, CommitOfAReleasedReplicaIsUnassigned) {
  AddActiveReplica();
  const proto::CommitRequest request = MakeInsert();
  ApplyChange(kMarkChange, request.sender().node_id());
  ApplyChange(kReleaseChange, request.sender().node_id());
  EXPECT_EQ(*SubmitCommit(request), proto::COMMIT_OUTCOME_UNASSIGNED);
  EXPECT_TRUE(GetManifest().GetEntries().empty());
}

TEST_F(MembershipTest, ChangeAndCommitOfOneShardNeverShareARecord) {
  AddActiveReplica();
  const proto::TopologyCommand mark = MakeChange(kMarkChange, GetNodeId(0));
  ASSERT_TRUE(GetBuilder().AddCommit(MakeInsert())->ok());
  EXPECT_FALSE(GetBuilder().AddTopologyCommand(mark).has_value());
  AppendRecord();

  const proto::CommitRequest insert = MakeInsert();
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(mark).value().ok());
  EXPECT_FALSE(GetBuilder().AddCommit(insert).has_value());
  EXPECT_FALSE(GetBuilder().AddTopologyCommand(MakeChange(kAddChange, kSpareId, 2)).has_value());
  EXPECT_EQ(*GetBuilder().AddCommit(MakeInsert(2)).value(), proto::COMMIT_OUTCOME_COMMITTED);
  AppendRecord();
  EXPECT_EQ(*SubmitCommit(insert), proto::COMMIT_OUTCOME_NO_QUORUM);
}

TEST_F(MembershipTest, ChangeAndRegistrationNeverShareARecord) {
  ApplyChange(kAddChange, kSpareId);
  const proto::TopologyCommand stale = MakeChange(kPromoteChange, kSpareId);
  ASSERT_TRUE(**GetBuilder().AddRegistration(MakeRegistration("node-4")));
  EXPECT_FALSE(GetBuilder().AddTopologyCommand(stale).has_value());
  AppendRecord();
  ExpectRefusal(stale, kPremature, "expects topology version");

  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeChange(kPromoteChange, kSpareId)).value().ok());
  EXPECT_FALSE(GetBuilder().AddRegistration(MakeRegistration("node-4")).has_value());
}

TEST_F(MembershipTest, DrainedNodeReceivesNoReplica) {
  proto::TopologyCommand drain;
  drain.set_drained_node_id(kSpareId);
  ASSERT_TRUE(SubmitTopologyCommand(drain).ok());
  const LogIndex version = GetState().GetIndex();
  ASSERT_TRUE(SubmitTopologyCommand(drain).ok());
  EXPECT_EQ(GetTopology().GetVersion(), version);
  EXPECT_THAT(GetTopology().GetMessage().drained_node_ids(), ElementsAre(kSpareId));

  proto::TopologyCommand command = MakeChange(kAddChange, kSpareId);
  ExpectRefusal(command, kInvalid, "is drained");
  command.set_undrained_node_id(kSpareId);
  ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  EXPECT_TRUE(GetTopology().GetMessage().drained_node_ids().empty());
  drain.set_undrained_node_id(kSpareId);
  ExpectRefusal(drain, kInvalid, "drains and undrains");
}

TEST_F(MembershipTest, ForgottenNodeIsFenced) {
  proto::TopologyCommand command;
  command.set_drained_node_id(kSpareId);
  ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  ASSERT_TRUE(SubmitTopologyCommand(MakeForget(kSpareId)).ok());
  const LogIndex version = GetState().GetIndex();
  EXPECT_EQ(GetTopology().FindProcess(kSpareId)->role(), proto::ROLE_REMOVED);
  EXPECT_EQ(GetTopology().FindProcess(kSpareId)->incarnation(), version);
  EXPECT_TRUE(GetTopology().GetMessage().drained_node_ids().empty());
  EXPECT_THAT(SubmitRegistration(MakeRegistration("node-4")).status().ToString(),
              HasSubstr("was removed"));
  EXPECT_TRUE(SubmitTopologyCommand(MakeForget(kSpareId)).ok());
  EXPECT_EQ(GetTopology().GetVersion(), version);
}

TEST_F(MembershipTest, OnlyANodeWithoutReplicasIsForgotten) {
  const NodeId coordinator_id = RegisterCoordinator();
  ExpectRefusal(MakeForget(coordinator_id), kInvalid, "is a coordinator");
  proto::TopologyCommand command = MakeChange(kAddChange, kSpareId, 2);
  command.set_forgotten_node_id(kSpareId);
  ExpectRefusal(command, kInvalid, "still has a replica of shard 2");
  ApplyChange(kAddChange, kSpareId, 2);
  ExpectRefusal(MakeForget(kSpareId), kInvalid, "still has a replica of shard 2");
  command = MakeChange(kReleaseChange, kSpareId, 2);
  command.set_forgotten_node_id(kSpareId);
  EXPECT_TRUE(SubmitTopologyCommand(command).ok());
}

TEST_F(MembershipTest, SettingsChangeOnlyThePresentFields) {
  proto::TopologyCommand command;
  command.mutable_settings()->set_max_concurrent_seeds(9);
  ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  command.mutable_settings()->set_max_concurrent_seeds(0);
  ExpectRefusal(command, kInvalid, "max_concurrent_seeds is 0");
  command.mutable_settings()->Clear();
  command.mutable_settings()->set_is_maintenance_mode(true);
  ASSERT_TRUE(SubmitTopologyCommand(command).ok());
  EXPECT_EQ(GetTopology().GetVersion(), GetState().GetIndex());
  const Settings settings = FromProto(GetTopology().GetMessage().settings());
  EXPECT_EQ(settings.max_concurrent_seeds, 9);
  EXPECT_TRUE(settings.is_maintenance_mode);
}

TEST_F(MembershipTest, RestoringShardKeepsItsReplicasAndIsNotReplaced) {
  AddActiveReplica();
  proto::Topology message = GetTopology().GetMessage();
  message.mutable_shards(0)->add_restoring_replica_ids(GetShard().replicas(0).replica_id());
  ClusterState state;
  RecordBuilder builder(state);
  builder.AddInitialTopology(message);
  ASSERT_EQ(state.ApplyRecord(builder.FinishRecord(1, 1, "appender:1"), 1), OkStatus());
  for (const auto kind : {kMarkChange, kSplitChange, kMergeChange}) {
    const Status status = PlanTopologyChange(state, MakeChange(kind, 1)).status();
    EXPECT_EQ(status.code(), kPremature);
    EXPECT_THAT(status.ToString(), HasSubstr("shard 1 is being restored"));
  }
}

}  // namespace
}  // namespace waybill
