#include "recovery/cluster_survey.h"

#include <gmock/gmock.h>

#include "manifest/log_record.h"
#include "manifest/placement.h"
#include "unit/manifest/command_factory.h"
#include "unit/manifest/request_factory.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr HashRange kAllHashes;
constexpr LogIndex kHeadIndex = kFirstLogIndex + 10;

proto::NodeRun MakeRun(LogIndex known_index, HashRange current_range = kAllHashes) {
  proto::NodeRun run;
  run.set_known_index(known_index);
  ToProto(current_range, run.add_current_ranges());
  return run;
}

// One shard on the nodes 1 to 3, and the spare node 4.
class ClusterSurveyTest : public testing::Test {
 protected:
  ClusterSurveyTest() {
    topology_.set_version(kFirstLogIndex);
    proto::Process& spare = *topology_.add_processes();
    spare.set_id(4);
    spare.set_name(MakeNodeName(4));
    spare.set_role(proto::ROLE_NODE);
  }

  void AddFourthReplica(proto::ReplicaState state) {
    topology_.set_version(topology_.version() + 1);
    topology_.set_last_replica_id(4);
    proto::Shard& shard = *topology_.mutable_shards(0);
    shard.set_membership_version(topology_.version());
    proto::ReplicaAssignment& replica = *shard.add_replicas();
    replica.set_replica_id(4);
    replica.set_node_id(4);
    replica.set_state(state);
    replica.set_state_version(topology_.version());
  }

  proto::SurveyNodeResponse MakeNode(NodeId id, const std::vector<HashRange>& intact_ranges) const {
    proto::SurveyNodeResponse node;
    node.set_cluster_id(topology_.cluster_id());
    node.set_node_id(id);
    node.set_node_name(MakeNodeName(id));
    *node.mutable_topology() = topology_;
    for (const HashRange range : intact_ranges) ToProto(range, node.add_intact_ranges());
    return node;
  }

  void AddNode(NodeId id, const std::vector<HashRange>& intact_ranges = {kAllHashes}) {
    ASSERT_EQ(survey_.AddNode(MakeNode(id, intact_ranges)), OkStatus());
  }

  std::string GetRefusal() const {
    return std::string(GetMessage(survey_.CheckIntactReplicas(false)));
  }

  std::set<NodeId> ListRecoveredNodes() const {
    std::set<NodeId> ids;
    const proto::Topology topology = survey_.MakeRecoveredTopology(2);
    for (const auto& replica : topology.shards(0).replicas()) ids.insert(replica.node_id());
    return ids;
  }

  proto::Topology topology_ = PlanTopology(MakeInitRequest(1, 3)).value();
  ClusterSurvey survey_{kHeadIndex};
};

TEST_F(ClusterSurveyTest, KeepsAFinalizeThatOnlyAnOlderTopologyWitnesses) {
  AddNode(1);
  topology_.set_version(topology_.version() + 10);
  topology_.set_cluster_version(kMinClusterVersion);
  AddNode(2);
  EXPECT_EQ(survey_.MakeRecoveredTopology(2).cluster_version(), kMaxClusterVersion);
}

TEST_F(ClusterSurveyTest, CountsOnlyIntactReplicasOfTheSameCluster) {
  AddNode(1);
  AddNode(2, {});
  proto::SurveyNodeResponse node = MakeNode(3, {kAllHashes});
  node.set_cluster_id(topology_.cluster_id() + 1);
  EXPECT_EQ(survey_.AddNode(node).code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(GetRefusal(), HasSubstr("node-3 did not answer"));

  node.set_cluster_id(topology_.cluster_id());
  node.set_highest_index(GetFirstIndex(4));
  ASSERT_EQ(survey_.AddNode(node), OkStatus());
  EXPECT_EQ(GetRefusal(), "");
  EXPECT_EQ(survey_.GetHighestEpoch(), 4);
  EXPECT_EQ(survey_.MakeRecoveredTopology(5).shards(0).restoring_replica_ids_size(), 2);
}

TEST_F(ClusterSurveyTest, EmptiedReplicaNeedsCurrentPeersAndCurrentCoordinators) {
  proto::Process& coordinator = *topology_.add_processes();
  coordinator.set_id(5);
  coordinator.set_name("control");
  coordinator.set_role(proto::ROLE_COORDINATOR);
  coordinator.set_rpc_address("control:1");
  AddNode(1, {});
  AddNode(2);
  AddNode(3);
  NodeRuns runs;
  runs["node-2"] = MakeRun(kHeadIndex + 1);
  EXPECT_THAT(GetMessage(survey_.CheckAbsentReplicas(runs)),
              HasSubstr("node-1 was emptied, and node-3 cannot show being current"));
  runs["node-3"] = MakeRun(kHeadIndex + 1);
  proto::InspectLogResponse log;
  log.mutable_header()->set_rpc_address(coordinator.rpc_address());
  *log.mutable_topology() = topology_;
  log.set_state_index(kHeadIndex);
  ASSERT_EQ(survey_.AddLog(log), OkStatus());
  EXPECT_THAT(GetMessage(survey_.CheckAbsentReplicas(runs)),
              HasSubstr("control cannot show that no other replica was added"));
  log.set_state_index(kHeadIndex + 1);
  ASSERT_EQ(survey_.AddLog(log), OkStatus());
  EXPECT_EQ(survey_.CheckAbsentReplicas(runs), OkStatus());

  AddFourthReplica(proto::REPLICA_STATE_ACTIVE);
  *log.mutable_topology() = topology_;
  ASSERT_EQ(survey_.AddLog(log), OkStatus());
  EXPECT_THAT(GetRefusal(), HasSubstr("node-4 did not answer"));
}

TEST_F(ClusterSurveyTest, FourReplicasNeedThreeIntactOnes) {
  AddFourthReplica(proto::REPLICA_STATE_LEAVING);
  AddNode(1);
  AddNode(2);
  EXPECT_THAT(GetRefusal(), HasSubstr("node-4 did not answer"));
  EXPECT_EQ(survey_.CheckIntactReplicas(true), OkStatus());
  AddNode(4);
  EXPECT_EQ(GetRefusal(), "");
}

TEST_F(ClusterSurveyTest, SeedingReplicaMayBeAHolderUnlessItDeniesIt) {
  AddFourthReplica(proto::REPLICA_STATE_SEEDING);
  AddNode(1);
  AddNode(2);
  EXPECT_THAT(GetRefusal(), HasSubstr("node-4 did not answer"));
  proto::SurveyNodeResponse node = MakeNode(4, {});
  node.set_has_lost_files(true);
  ASSERT_EQ(survey_.AddNode(node), OkStatus());
  EXPECT_THAT(GetRefusal(), HasSubstr("node-4 was emptied"));
  AddNode(4, {});
  EXPECT_EQ(GetRefusal(), "");
  EXPECT_THAT(ListRecoveredNodes(), ElementsAre(1, 2, 3));
}

TEST_F(ClusterSurveyTest, ARepeatedRecoveryDoesNotCountAReturnedSeedingReplicaAsEmptied) {
  AddFourthReplica(proto::REPLICA_STATE_SEEDING);
  proto::SurveyNodeResponse node = MakeNode(4, {});
  for (uint64_t epoch = 2; epoch <= 4; ++epoch) {
    survey_ = ClusterSurvey();
    for (const NodeId id : {1, 2, 3}) AddNode(id);
    topology_ = survey_.MakeRecoveredTopology(epoch);
  }
  const auto check_survey = [&](LogIndex highest_index, LogIndex start_index = 0) {
    survey_ = ClusterSurvey();
    for (const NodeId id : {1, 2, 3}) AddNode(id);
    node.set_highest_index(highest_index);
    EXPECT_EQ(survey_.AddNode(node), OkStatus());
    NodeRuns runs;
    runs["node-4"].set_start_index(start_index);
    return std::string(GetMessage(survey_.CheckAbsentReplicas(runs)));
  };
  EXPECT_EQ(check_survey(kFirstLogIndex), "");
  EXPECT_THAT(ListRecoveredNodes(), ElementsAre(1, 2, 3));
  EXPECT_THAT(check_survey(0), HasSubstr("node-4 was emptied"));
  EXPECT_EQ(check_survey(topology_.version(), kFirstLogIndex), "");
  EXPECT_THAT(check_survey(topology_.version(), topology_.version()),
              HasSubstr("node-4 was emptied"));
  EXPECT_THAT(check_survey(topology_.version()), HasSubstr("node-4 was emptied"));
  // After the restore it may have voted, so its directory may be an old copy.
  topology_.mutable_shards(0)->clear_restoring_replica_ids();
  EXPECT_THAT(check_survey(kFirstLogIndex), HasSubstr("node-4 was emptied"));
}

TEST_F(ClusterSurveyTest, ARepeatedRecoveryDoesNotCountAPartlySeededReplicaAsEmptied) {
  AddFourthReplica(proto::REPLICA_STATE_SEEDING);
  for (uint64_t epoch = 2; epoch <= 4; ++epoch) {
    survey_ = ClusterSurvey();
    AddNode(1);
    AddNode(2);
    AddNode(4, {{0, 1000}});
    ASSERT_EQ(GetRefusal(), "");
    topology_ = survey_.MakeRecoveredTopology(epoch);
  }
  // After the restore it may have voted, so it must restore its parts, and must still have them.
  topology_.mutable_shards(0)->clear_restoring_replica_ids();
  AddNode(4, {{0, 1000}});
  EXPECT_EQ(GetRefusal(), "");
  const proto::Shard shard = survey_.MakeRecoveredTopology(5).shards(0);
  EXPECT_TRUE(IsRestoringReplica(shard, shard.replicas(3).replica_id()));
  AddNode(4, {});
  EXPECT_THAT(GetRefusal(), HasSubstr("node-4 was emptied"));
}

TEST_F(ClusterSurveyTest, ARepeatedRecoveryDoesNotCountAPartlyReleasedReplicaAsEmptied) {
  for (uint64_t epoch = 2; epoch <= 4; ++epoch) {
    survey_ = ClusterSurvey();
    AddNode(1);
    AddNode(2);
    AddNode(4, {{0, 1000}});
    ASSERT_EQ(GetRefusal(), "");
    topology_ = survey_.MakeRecoveredTopology(epoch);
    ASSERT_EQ(topology_.shards(0).restoring_replica_ids_size(), 3);
    topology_.mutable_shards(0)->clear_restoring_replica_ids();
  }
  AddNode(4, {});
  EXPECT_THAT(GetRefusal(), HasSubstr("node-4 was emptied"));
}

TEST_F(ClusterSurveyTest, RecoveredTopologyHasNoStateOfTheOldEpoch) {
  AddFourthReplica(proto::REPLICA_STATE_SEEDING);
  topology_.mutable_shards(0)->set_creation_version(kFirstLogIndex);
  topology_.mutable_shards(0)->add_predecessor_ids(9);
  topology_.mutable_settings()->set_is_maintenance_mode(true);
  topology_.add_drained_node_ids(1);
  for (const NodeId id : {1, 2, 4}) AddNode(id);
  const proto::Topology recovered = survey_.MakeRecoveredTopology(2);
  const proto::Shard& shard = recovered.shards(0);
  ASSERT_EQ(shard.replicas_size(), 4);
  EXPECT_TRUE(IsActive(shard.replicas(3)));
  EXPECT_EQ(shard.replicas(3).state_version(), 0);
  EXPECT_TRUE(IsRestoringReplica(shard, shard.replicas(3).replica_id()));
  EXPECT_EQ(shard.membership_version(), 0);
  EXPECT_EQ(shard.creation_version(), 0);
  EXPECT_TRUE(shard.predecessor_ids().empty());
  EXPECT_TRUE(recovered.settings().is_maintenance_mode());
  EXPECT_THAT(recovered.drained_node_ids(), ElementsAre(1));
  EXPECT_GT(shard.replicas(0).replica_id(), UINT32_MAX);
  EXPECT_EQ(recovered.last_replica_id(), shard.replicas(3).replica_id());
}

TEST_F(ClusterSurveyTest, ChecksEachHashOfAMergedShard) {
  AddNode(1);
  AddNode(2, {{0, 99}});
  AddNode(3, {{101, UINT64_MAX}});
  EXPECT_THAT(GetRefusal(), HasSubstr("node-3 was emptied"));
  AddNode(3, {{100, UINT64_MAX}});
  EXPECT_EQ(GetRefusal(), "");
  EXPECT_EQ(survey_.MakeRecoveredTopology(2).shards(0).restoring_replica_ids_size(), 3);
}

TEST_F(ClusterSurveyTest, IntactNodeOutsideTheShardRestoresButIsNotCounted) {
  AddNode(1);
  AddNode(4);
  EXPECT_THAT(GetRefusal(), HasSubstr("node-2 did not answer"));
  AddNode(2);
  EXPECT_THAT(ListRecoveredNodes(), ElementsAre(1, 2, 3, 4));
  const proto::Topology recovered = survey_.MakeRecoveredTopology(2);
  EXPECT_TRUE(IsRestoringReplica(recovered.shards(0), recovered.last_replica_id()));
}

TEST_F(ClusterSurveyTest, RegistrationsOnARegressedLogDoNotHideALostChange) {
  proto::Topology regressed = topology_;
  regressed.set_version(kFirstLogIndex + 100);
  proto::Process& process = *regressed.add_processes();
  process.set_id(5);
  process.set_name(MakeNodeName(5));
  ASSERT_EQ(survey_.AddTopology(regressed), OkStatus());
  AddFourthReplica(proto::REPLICA_STATE_ACTIVE);
  AddNode(1);
  EXPECT_THAT(ListRecoveredNodes(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(survey_.GetTopology().processes_size(), 5);
}

TEST_F(ClusterSurveyTest, KeepsTheNewestKeysAndEveryRevocation) {
  proto::KeySet common;
  for (const char seed : {'a', 'b', 'c'}) {
    common = ApplyKeyChange(common, MakeKeyAddition(seed), kFirstLogIndex + 1).value();
  }
  // The branch with the newer keys has the older topology.
  *topology_.mutable_api_keys() = *ApplyKeyChange(common, MakeKeyAddition('d'), kFirstLogIndex + 3);
  AddNode(1);
  AddFourthReplica(proto::REPLICA_STATE_ACTIVE);
  *topology_.mutable_api_keys() =
      *ApplyKeyChange(common, MakeKeyRevocation('b'), kFirstLogIndex + 2);
  AddNode(2);
  topology_.clear_api_keys();
  AddNode(3);

  const proto::KeySet keys = survey_.MakeRecoveredTopology(2).api_keys();
  std::string seeds;
  for (const proto::ApiKey& key : keys.keys()) seeds += key.digest().front();
  EXPECT_EQ(seeds, "acd");
  EXPECT_EQ(keys.version(), GetFirstIndex(2));
  EXPECT_THAT(keys.revoked_ids(), ElementsAre(MakeKeyRevocation('b').revoked_id()));
}

TEST_F(ClusterSurveyTest, KeepsTheLastDurationAndTheHighestCutoffOfAnyTopology) {
  const auto add_node = [this](NodeId id, uint64_t revision, int64_t duration_us,
                               int64_t cutoff_us) {
    topology_.set_version(topology_.version() + 1);
    proto::Retention& retention = *topology_.mutable_retention();
    retention.set_revision(revision);
    retention.set_duration_us(duration_us);
    retention.set_cutoff_us(cutoff_us);
    AddNode(id);
  };
  add_node(1, 2, 0, 100);
  add_node(2, 1, kMicrosecondsPerDay, 200);
  add_node(3, 1, kMicrosecondsPerDay, 50);
  const proto::Retention retention = survey_.MakeRecoveredTopology(2).retention();
  EXPECT_EQ(retention.duration_us(), 0);
  EXPECT_EQ(retention.cutoff_us(), 200);
}

TEST_F(ClusterSurveyTest, AbsentReplicaNeedsTheOthersToBeCurrent) {
  AddNode(1);
  AddNode(2);
  NodeRuns runs;
  runs["node-1"] = MakeRun(kHeadIndex + 1);
  runs["node-2"] = MakeRun(kHeadIndex + 1, {0, 1000});
  EXPECT_THAT(std::string(GetMessage(survey_.CheckAbsentReplicas(runs))),
              HasSubstr("node-3 did not answer, and node-2 cannot show"));
  runs["node-2"] = MakeRun(kHeadIndex);
  EXPECT_THAT(GetMessage(survey_.CheckAbsentReplicas(runs)), HasSubstr("node-2 cannot show"));
  runs["node-2"] = MakeRun(kHeadIndex + 1);
  EXPECT_EQ(survey_.CheckAbsentReplicas(runs), OkStatus());
  AddNode(3);
  EXPECT_EQ(survey_.CheckAbsentReplicas({}), OkStatus());
}

TEST_F(ClusterSurveyTest, CompleteLogNeedsEveryCoordinatorSinceTheAbsentReplicaWasCaughtUp) {
  for (const NodeId id : {5, 6}) {
    proto::Process& coordinator = *topology_.add_processes();
    coordinator.set_id(id);
    coordinator.set_name(fmt::format("control-{}", id));
    coordinator.set_role(proto::ROLE_COORDINATOR);
    coordinator.set_rpc_address(coordinator.name());
  }
  AddNode(1);
  AddNode(2);
  const auto add_log = [&](const std::string& address, LogIndex incarnation) {
    proto::InspectLogResponse log;
    log.mutable_header()->set_rpc_address(address);
    log.mutable_head()->set_index(kHeadIndex);
    log.set_incarnation_at_head(incarnation);
    log.add_caught_up_indexes()->set_node_id(3);
    log.mutable_caught_up_indexes(0)->set_index(kHeadIndex - 5);
    EXPECT_EQ(survey_.AddLog(log), OkStatus());
  };
  NodeRuns runs = {{"node-1", MakeRun(kHeadIndex)}, {"node-2", MakeRun(kHeadIndex - 1)}};
  add_log("control-5", kHeadIndex - 9);
  EXPECT_FALSE(survey_.CheckAbsentReplicas(runs).ok());
  add_log("control-6", /*incarnation=*/0);
  EXPECT_FALSE(survey_.CheckAbsentReplicas(runs).ok());
  add_log("control-6", kHeadIndex - 4);
  EXPECT_FALSE(survey_.CheckAbsentReplicas(runs).ok());
  add_log("control-6", kHeadIndex - 5);
  EXPECT_EQ(survey_.CheckAbsentReplicas(runs), OkStatus());
  runs.erase("node-2");
  EXPECT_THAT(GetMessage(survey_.CheckAbsentReplicas(runs)), HasSubstr("node-2 cannot show"));
}

TEST_F(ClusterSurveyTest, ListsTheNodesOfTheShardsWithAMissingReplica) {
  topology_ = PlanTopology(MakeInitRequest(2, 6)).value();
  topology_.set_version(kFirstLogIndex);
  const NodeId absent_id = topology_.shards(0).replicas(0).node_id();
  for (NodeId id = 1; id <= 6; ++id) {
    if (id == absent_id) continue;
    const int shard_index = FindAssignment(topology_.shards(0), id) != nullptr ? 0 : 1;
    AddNode(id, {FromProto(topology_.shards(shard_index).hash_range())});
  }
  std::set<std::string> expected_names;
  for (const auto& replica : topology_.shards(0).replicas()) {
    expected_names.insert(MakeNodeName(replica.node_id()));
  }
  EXPECT_EQ(survey_.ListNodesBesideMissingReplicas(), expected_names);
  AddNode(topology_.shards(0).replicas(1).node_id());  // Now it has both shards.
  EXPECT_TRUE(survey_.ListNodesBesideMissingReplicas().empty());
}

TEST_F(ClusterSurveyTest, KeepsTheOperatorChangesThatARegressedLogLacks) {
  proto::SurveyNodeResponse witness = MakeNode(1, {kAllHashes});
  proto::Topology& changed = *witness.mutable_topology();
  changed.mutable_settings()->set_is_maintenance_mode(true);
  changed.mutable_settings()->set_revision(3);
  changed.add_drained_node_ids(2);
  changed.mutable_processes(3)->set_role(proto::ROLE_REMOVED);
  ASSERT_EQ(survey_.AddNode(witness), OkStatus());
  topology_.set_version(topology_.version() + 10);
  AddNode(2);
  const proto::Topology recovered = survey_.MakeRecoveredTopology(2);
  EXPECT_TRUE(recovered.settings().is_maintenance_mode());
  EXPECT_THAT(recovered.drained_node_ids(), ElementsAre(2));
  EXPECT_EQ(recovered.processes(3).role(), proto::ROLE_REMOVED);
}

}  // namespace
}  // namespace waybill
