// Expiry on nodes that were down or have no free byte, on whole simulated clusters.
#include "simulation/cluster/disk_inspector.h"
#include "simulation/cluster/retention_client.h"
#include "simulation/recovery_tests/operation_fixture.h"
#include "storage/layout.h"

namespace waybill {
namespace {

class RetentionTest : public OperationFixture {
 protected:
  RetentionTest() {
    EXPECT_TRUE(world_.RunUntil([this] { return CountPartFiles() > 0; }, 30s));
  }

  // The load's events all have times within the first second.
  void ExpireAllEvents() {
    StopLoad();
    RunFor(3s);
    ASSERT_EQ(world_.RunTask(retention_.SetDuration(1s)), OkStatus());
    RunFor(3s);
  }
  size_t CountPartFiles() const { return ListStoredFiles(disk_).part_ids.size(); }
  void ExpectNoPartFiles() {
    EXPECT_TRUE(world_.RunUntil([this] { return CountPartFiles() == 0; }, 30s));
  }
  void FillDisk() { disk_.GetOptions().capacity_bytes = 0; }

  RetentionClient retention_{world_, cluster_};
  Server& node_ = *ListReplicas(0)[0];
  SimulatedDisk& disk_ = node_.process.GetDisk();
};

TEST_P(RetentionTest, NodeWithoutAJournalDeletesExpiredPartsInsteadOfQuarantiningThem) {
  StopServer(node_);
  disk_.EraseFile(JoinPath(GetDataPath(kManifestsDirectoryName),
                           std::to_string(topology_.shards(0).replicas(0).replica_id())));
  ExpireAllEvents();
  StartServer(node_);
  ExpectNoPartFiles();
  EXPECT_THAT(FindQuarantinedParts(disk_), testing::IsEmpty());
}

TEST_P(RetentionTest, FullNodeDeletesTheExpiredPartsOfASplitShard) {
  FillDisk();
  ASSERT_EQ(world_.RunTask(SplitShard(0)), OkStatus());
  ExpireAllEvents();
  ExpectNoPartFiles();
}

TEST_P(RetentionTest, FullNodeFreesAReleasedReplica) {
  FillDisk();
  ASSERT_EQ(world_.RunTask(ReplaceNode(node_)), OkStatus());
  ExpectNoPartFiles();
  ExpectAllEvents();
}

TEST_P(RetentionTest, CutoffThatOnlyFullDisksHaveStoredSurvivesARecovery) {
  StopLoad();
  RunFor(3s);
  for (Server* node : cluster_.GetNodes()) node->process.GetDisk().GetOptions().capacity_bytes = 0;
  ExpireAllEvents();
  const proto::Retention retention = world_.RunTask(FetchStatus()).topology().retention();
  RunFor(100ms);
  RestartOnLog({});
  ASSERT_EQ(Recover().status(), OkStatus());
  const proto::ClusterStatusResponse status = world_.RunTask(FetchStatus());
  EXPECT_GE(status.cutoff_us(), retention.cutoff_us());
  EXPECT_EQ(status.topology().retention().duration_us(), retention.duration_us());
  EXPECT_EQ(status.shards(0).part_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetentionTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace waybill
