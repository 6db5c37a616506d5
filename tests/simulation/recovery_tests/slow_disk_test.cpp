#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

// In simulated time. It covers a change of the writer, and is far below kSlowJobDelay.
constexpr Duration kMaxWriteDuration = 250ms;
constexpr Duration kSlowJobDelay = 3s;
// About three seconds of commits.
constexpr uint64_t kMaxPartCount = 400;

// One shard, and a fourth node that is only a gateway. Duplicate checks need no disk.
void AdjustScenario(Scenario& scenario) {
  scenario.shard_count = 1;
  scenario.node_count = 3;
  scenario.spare_node_count = 1;
  scenario.coordinator.retained_edits_per_shard = CoordinatorOptions().retained_edits_per_shard;
  scenario.node.store = {};
  scenario.node.replica = {};
}

class SlowDiskTest : public RecoveryFixture {
 protected:
  SlowDiskTest() : RecoveryFixture(AdjustScenario) {}

  Task<> WriteContinuously() {
    while (true) {
      const TimePoint start_time = clock_.GetTime();
      EXPECT_TRUE(co_await WriteEvents(gateway_));
      EXPECT_LT(clock_.GetTime() - start_time, kMaxWriteDuration);
    }
  }

  std::string GetWriterName() {
    const NodeId node_id = GetStatus(gateway_).shards(0).writer_node_id();
    return Topology(topology_).FindProcess(node_id)->name();
  }

  static void SetSyncDelay(Server& node, Duration delay) {
    node.process.GetWorkerOptions().sync_delay = {delay, delay};
  }

  Clock& clock_ = cluster_.GetClientClock();
  Server& gateway_ = *cluster_.GetNodes().back();
};

TEST_P(SlowDiskTest, OneSlowReplicaDelaysNeitherWritesNorMerges) {
  TaskScope writer;
  writer.Spawn(WriteContinuously());
  for (Server* node : ListReplicas(0)) {
    SCOPED_TRACE(node->GetName());
    SetSyncDelay(*node, kSlowJobDelay);
    for (int second = 0; second < 8; ++second) {
      RunFor(1s);
      EXPECT_NE(GetWriterName(), node->GetName());
      EXPECT_LT(GetStatus(gateway_).shards(0).part_count(), kMaxPartCount);
    }
    SetSyncDelay(*node, 1ms);
    RunFor(5 * kSlowJobDelay);
  }
  writer.CancelTasks();
  ExpectAllEvents();
}

TEST_P(SlowDiskTest, EquallySlowDisksKeepTheWriter) {
  const std::string writer_name = GetWriterName();
  for (Server* node : ListReplicas(0)) SetSyncDelay(*node, 250ms);
  for (int step = 0; step < 20; ++step) {
    RunFor(500ms);
    EXPECT_EQ(GetWriterName(), writer_name);
  }
  ExpectAllEvents();
}

TEST_P(SlowDiskTest, DiskWhoseProbesEndLateStaysFailed) {
  Server& node = *ListReplicas(0).back();
  const NodeId node_id = Topology(topology_).FindProcessByName(node.GetName())->id();
  const auto has_disk_error = [&] {
    const proto::ClusterStatusResponse status = GetStatus(gateway_);
    return !std::ranges::find(status.nodes(), node_id, &proto::NodeStatus::node_id)
                ->health()
                .disk_error()
                .empty();
  };
  SetSyncDelay(node, 12s);
  RunFor(8s);
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(has_disk_error()) << second;
    RunFor(1s);
  }
  SetSyncDelay(node, 1ms);
  RunFor(60s);
  EXPECT_FALSE(has_disk_error());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowDiskTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace waybill
