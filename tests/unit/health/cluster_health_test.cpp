#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "health/problems.h"
#include "health/stop_check.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// One healthy shard. Rack rI has node-I with the id I, and the control host control-I.
class ClusterHealthTest : public testing::Test {
 protected:
  ClusterHealthTest() {
    proto::Shard& shard = *status_.mutable_topology()->add_shards();
    shard.set_id(7);
    for (NodeId id = 1; id <= 6; ++id) {
      const NodeId number = (id - 1) % 3 + 1;
      proto::Process& process = *status_.mutable_topology()->add_processes();
      process.set_id(id);
      process.set_incarnation(id);
      process.set_role(id <= 3 ? proto::ROLE_NODE : proto::ROLE_COORDINATOR);
      process.set_name(fmt::format("{}-{}", id <= 3 ? "node" : "control", number));
      process.set_rack(fmt::format("r{}", number));
      if (id > 3) {
        proto::EtcdMemberStatus& member = *status_.add_etcd_members();
        member.set_name(process.name());
        member.set_endpoint(fmt::format("host-{}:1", number));
        member.set_is_up(true);
        continue;
      }
      shard.add_replicas()->set_node_id(id);
      proto::NodeStatus& node = *status_.add_nodes();
      node.set_node_id(id);
      node.set_is_up(true);
      node.add_reports()->set_shard_id(7);
      node.mutable_reports(0)->set_is_caught_up(true);
      for (NodeId callee_id = 1; callee_id <= 6; ++callee_id) {
        proto::LinkReport& link = *node.mutable_health()->add_links();
        link.set_process_id(callee_id);
        link.set_incarnation(callee_id);
      }
    }
  }

  proto::NodeStatus& GetNode(int id) { return *status_.mutable_nodes(id - 1); }
  proto::LinkReport& GetLink(int caller_id, int callee_id) {
    return *GetNode(caller_id).mutable_health()->mutable_links(callee_id - 1);
  }
  proto::ReplicaAssignment& GetAssignment(int node_id) {
    return *status_.mutable_topology()->mutable_shards(0)->mutable_replicas(node_id - 1);
  }

  std::vector<std::string> ListSummaries() const {
    std::vector<std::string> summaries;
    for (const Problem& problem : ListProblems(ClusterHealth(status_))) {
      summaries.push_back(
          fmt::format("{}: {}", GetSeverityName(problem.severity), problem.summary));
    }
    return summaries;
  }
  std::vector<std::string> ListObstacles(const StopRequest& request) const {
    return ListStopObstacles(ClusterHealth(status_), request);
  }

  proto::ClusterStatusResponse status_;
};

TEST_F(ClusterHealthTest, NodesWithoutReportsAreHealthy) {
  EXPECT_THAT(ListSummaries(), IsEmpty());
  for (const int id : {1, 2, 3}) GetNode(id).clear_health();
  EXPECT_THAT(ListSummaries(), IsEmpty());
  EXPECT_THAT(ListObstacles({.racks = {"r1"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, RestartedNodeIsReadyOnlyAfterItsPeersHaveReachedIt) {
  status_.mutable_topology()->mutable_processes(0)->set_incarnation(9);
  GetLink(2, 1).set_incarnation(9);
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: 1 replica is catching up"));
  EXPECT_THAT(ListObstacles({.names = {"node-2"}}), ElementsAre(HasSubstr("node-1 is catching")));
  GetLink(3, 1).set_incarnation(9);
  EXPECT_THAT(ListSummaries(), IsEmpty());
}

TEST_F(ClusterHealthTest, NodeThatOnlyReachesItselfIsUnreachable) {
  GetLink(2, 1).set_error("refused");
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: node-2 cannot reach node-1"));
  GetLink(3, 1).set_error("refused");
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: node-1 is unreachable"));
  GetNode(2).mutable_disk()->set_is_full(true);
  EXPECT_EQ(ListSummaries().front(), "outage: writes fail on 1 of 1 shard");
}

TEST_F(ClusterHealthTest, NamesAFullDiskAndMissingParts) {
  GetNode(1).mutable_disk()->set_is_full(true);
  GetNode(2).mutable_reports(0)->set_missing_part_count(2);
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: node-1 has a full disk",
                                           "degraded: 1 replica is missing parts"));
}

TEST_F(ClusterHealthTest, LackOfInodesIsNoFailedDisk) {
  GetNode(1).mutable_health()->set_disk_error("no inode is free");
  GetNode(1).mutable_health()->set_is_out_of_resources(true);
  EXPECT_THAT(ListSummaries(), ElementsAre(HasSubstr("node-1 cannot create files")));
  EXPECT_THAT(ListObstacles({.names = {"node-2"}}), ElementsAre(HasSubstr("no inode is free")));
}

TEST_F(ClusterHealthTest, FailingWriterIsAnOutageBesideAConnectedQuorum) {
  GetNode(2).mutable_reports(0)->set_write_error("a write has not ended");
  const ClusterHealth health(status_);
  EXPECT_FALSE(health.GetShards()[0].is_writable);
  EXPECT_THAT(ListProblems(health).at(0).detail, HasSubstr("node-2, on which a write has not"));
  EXPECT_THAT(ListObstacles({.names = {"node-1"}}), ElementsAre(HasSubstr("node-2 cannot commit")));
  EXPECT_THAT(ListObstacles({.names = {"node-2"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, FailingMergesAreAnOutageOnceTheBacklogIsFull) {
  proto::ReplicaReport& report = *GetNode(1).mutable_reports(0);
  report.set_is_merge_backlog_full(true);
  EXPECT_THAT(ListSummaries(), IsEmpty());
  report.set_unmergeable_part_count(8);
  EXPECT_THAT(ListSummaries(), ElementsAre("outage: 1 shard cannot merge some parts"));
  EXPECT_FALSE(ClusterHealth(status_).GetShards().front().is_writable);
  report.set_is_merge_backlog_full(false);
  EXPECT_THAT(ListSummaries(), ElementsAre("notice: 1 shard cannot merge some parts"));
}

TEST_F(ClusterHealthTest, PromotedReplicaIsSeedingUntilItHasCaughtUp) {
  GetAssignment(1).set_state_version(9);
  GetNode(1).mutable_reports(0)->set_is_caught_up(false);
  EXPECT_THAT(ListSummaries(), ElementsAre("changing: 1 replica is seeding"));
}

TEST_F(ClusterHealthTest, PromotedReplicaIsSeedingUntilItsPeersHaveReachedIt) {
  GetAssignment(1).set_state_version(9);
  GetLink(3, 1).Clear();
  EXPECT_THAT(ListSummaries(), ElementsAre("changing: 1 replica is seeding"));
  EXPECT_THAT(ListObstacles({.names = {"node-2"}}), ElementsAre(HasSubstr("node-1 is seeding")));
}

TEST_F(ClusterHealthTest, PromotedReplicaIsReadyBesideARestartedPeer) {
  status_.mutable_topology()->mutable_processes(2)->set_incarnation(8);
  GetAssignment(1).set_state_version(9);
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: 1 replica is catching up"));
}

TEST_F(ClusterHealthTest, CoordinatorIsUnknownAfterATakeover) {
  status_.add_coordinators()->set_coordinator_id(5);
  status_.mutable_coordinators(0)->set_is_unknown(true);
  EXPECT_THAT(ListSummaries(), ElementsAre("unknown: the state of control-2 is unknown"));
  EXPECT_FALSE(IsHealthy(ListProblems(ClusterHealth(status_))));
}

TEST_F(ClusterHealthTest, StopsANodeOnlyBesideTwoCompleteReplicas) {
  EXPECT_EQ(CheckStopRequest(status_, {.names = {"node-9"}}).code(), StatusCode::kNotFound);
  GetNode(2).set_is_up(false);
  EXPECT_THAT(ListObstacles({.names = {"node-2"}}), IsEmpty());
  GetAssignment(3).set_state(proto::REPLICA_STATE_SEEDING);
  EXPECT_THAT(ListObstacles({.names = {"node-1"}}),
              ElementsAre(HasSubstr("node-2 is down; node-3 is seeding")));
  EXPECT_THAT(ListObstacles({.names = {"node-3"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, StopDoesNotCountOnAReplicaWithAStalledMerge) {
  GetNode(2).mutable_reports(0)->set_has_stalled_merge(true);
  EXPECT_THAT(ListObstacles({.names = {"node-1"}}),
              ElementsAre(HasSubstr("node-2 has a stalled merge")));
  EXPECT_THAT(ListObstacles({.names = {"node-2"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, ControlHostIncludesItsEtcdMemberEvenIfItIsUnnamed) {
  status_.mutable_etcd_members(0)->set_is_up(false);
  for (const bool has_names : {true, false}) {
    for (auto& member : *status_.mutable_etcd_members()) {
      if (!has_names) member.clear_name();
    }
    for (const StopRequest& request : {StopRequest{.names = {"control-2"}}, {.racks = {"r2"}}}) {
      EXPECT_THAT(ListObstacles(request), ElementsAre(HasSubstr("etcd would keep 1")));
    }
  }
}

TEST_F(ClusterHealthTest, RemainingCoordinatorMustBeReachableFromEveryNode) {
  GetLink(2, 6).set_error("refused");
  EXPECT_THAT(ListObstacles({.names = {"control-3"}}), IsEmpty());
  EXPECT_THAT(ListObstacles({.names = {"host-1:1"}}), IsEmpty());
  EXPECT_THAT(ListObstacles({.names = {"control-1"}}), ElementsAre(HasSubstr("local times need")));
  status_.add_down_coordinator_ids(5);
  EXPECT_THAT(ListObstacles({.names = {"control-1"}}),
              ElementsAre(HasSubstr("control-2 is down; control-3 is unreachable from node-2")));
}

TEST_F(ClusterHealthTest, SingleEtcdVoterIsNotHealthy) {
  status_.mutable_etcd_members()->RemoveLast();
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: etcd has only 2 voters"));
  status_.mutable_etcd_members()->RemoveLast();
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: etcd has only 1 voter"));
}

TEST_F(ClusterHealthTest, EtcdWithoutAQuorumDoesNotCallEveryMemberDown) {
  for (auto& member : *status_.mutable_etcd_members()) member.set_is_up(false);
  EXPECT_THAT(ListSummaries(), ElementsAre("degraded: etcd has no quorum"));
}

TEST_F(ClusterHealthTest, RemainingEtcdMembersMustReachEachOther) {
  status_.mutable_etcd_members(2)->add_disconnected_endpoints("host-2:1");
  EXPECT_THAT(ListSummaries(), ElementsAre(HasSubstr("control-2 and control-3 cannot reach")));
  EXPECT_THAT(ListObstacles({.racks = {"r1"}}), ElementsAre(HasSubstr("cannot reach each other")));
  EXPECT_THAT(ListObstacles({.racks = {"r2"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, RackIsNotSafeWhileAnEtcdMemberHasNoCoordinator) {
  status_.mutable_topology()->mutable_processes()->RemoveLast();
  EXPECT_THAT(ListObstacles({.racks = {"r3"}}), ElementsAre(HasSubstr("rack of an etcd member")));
  EXPECT_THAT(ListObstacles({.names = {"node-3", "control-3"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, MajorityOfTheCoordinatorsMustRemain) {
  status_.add_down_coordinator_ids(5);
  EXPECT_THAT(ListObstacles({.names = {"control-1"}}),
              ElementsAre(HasSubstr("local times need 2 coordinators, but 1 would remain")));
  EXPECT_THAT(ListObstacles({.names = {"control-2"}}), IsEmpty());
  EXPECT_THAT(ListObstacles({.names = {"host-1:1"}}), IsEmpty());
}

TEST_F(ClusterHealthTest, StalledMergeIsAnOutageOnceTheBacklogIsFull) {
  GetNode(2).mutable_reports(0)->set_has_stalled_merge(true);
  EXPECT_THAT(ListSummaries(), ElementsAre("notice: node-2 merges slowly"));
  GetNode(1).mutable_reports(0)->set_is_merge_backlog_full(true);
  EXPECT_EQ(ListSummaries().front(), "outage: 1 shard cannot merge some parts");
  EXPECT_FALSE(ClusterHealth(status_).GetShards().front().is_writable);
}

}  // namespace
}  // namespace waybill
