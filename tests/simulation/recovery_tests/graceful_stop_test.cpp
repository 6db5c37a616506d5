#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

// In simulated time. It is a few commits, and less than any timeout of the failure detection.
constexpr Duration kMaxWriteDuration = 125ms;

// One shard, and a fourth node that is only a gateway. Merges are frequent, so that stops meet
// them.
void AdjustScenario(Scenario& scenario) {
  scenario.shard_count = 1;
  scenario.node_count = 3;
  scenario.spare_node_count = 1;
  scenario.coordinator.retained_edits_per_shard = CoordinatorOptions().retained_edits_per_shard;
  scenario.node.replica.merge.insert_merge_delay = 50ms;
}

class GracefulStopTest : public RecoveryFixture {
 protected:
  GracefulStopTest() : RecoveryFixture(AdjustScenario) {}

  Task<> WriteContinuously() {
    while (true) {
      const TimePoint start_time = clock_.GetTime();
      EXPECT_TRUE(co_await WriteEvents(gateway_));
      EXPECT_LT(clock_.GetTime() - start_time, kMaxWriteDuration);
    }
  }

  Server& FindWriter() {
    const proto::ClusterStatusResponse status = GetStatus(gateway_);
    const Topology topology(status.topology());
    return cluster_.GetNode(topology.FindProcess(status.shards(0).writer_node_id())->name());
  }

  Clock& clock_ = cluster_.GetClientClock();
  Server& gateway_ = *cluster_.GetNodes().back();
};

TEST_P(GracefulStopTest, StoppingTheWriterFailsNoWriteAndQuarantinesNothing) {
  TaskScope writers;
  for (int count = 0; count < 3; ++count) writers.Spawn(WriteContinuously());
  for (int round = 0; round < 6; ++round) {
    RunFor(world_.GetRandom().DrawDuration({500ms, 1s}));
    Server& writer = FindWriter();
    ASSERT_TRUE(world_.RunTask(cluster_.StopGracefully(writer)));
    StopServer(writer, CrashKind::kProcess);
    RunFor(300ms);
    writer.process.LosePower();
    StartServer(writer);
    WaitUntilReady();
  }
  writers.CancelTasks();
  ExpectAllEvents();
  for (const Server* node : cluster_.GetNodes()) {
    EXPECT_EQ(ListStoredFiles(node->process.GetDisk()).quarantined_count, 0) << node->GetName();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GracefulStopTest, testing::Range<uint64_t>(1, 31));

}  // namespace
}  // namespace waybill
