#include <gtest/gtest.h>

#include "event/row.h"
#include "simulation/recovery_tests/latency_fixture.h"

namespace waybill {
namespace {

// One shard's share of 500,000 events a second, on machines whose work takes time.
class RackReturnTest : public testing::TestWithParam<uint64_t>, protected LatencyFixture {
 protected:
  RackReturnTest() : LatencyFixture(GetParam(), /*gateway_count=*/8) {
    for (Server& server : cluster_.GetServers()) server.process.SetCosts(MakeTypicalCosts());
    StartLoad(3ms, 31);
    MeasureLatencies(5s);
  }
};

TEST_P(RackReturnTest, ReturnOfAReplicaAndACoordinatorDelaysNoRequest) {
  // Not the writer, whose loss would leave counts uncertain.
  const std::vector<Server*> servers = {&GetReplica(1), cluster_.GetCoordinators().front()};
  for (Server* server : servers) {
    server->is_held_down = true;
    server->process.Crash();
  }
  const Latencies outage = MeasureLatencies(7s);
  EXPECT_LE(outage.longest_wait / 1ms, 500);
  for (Server* server : servers) {
    server->is_held_down = false;
    cluster_.StartServer(*server);
  }
  const Latencies catch_up = MeasureLatencies(3s);
  EXPECT_LE(catch_up.longest_wait / 1ms, 250);
  EXPECT_TRUE(cluster_.ListUnreadyNodes().empty());
}

class IdleShardTest : public testing::TestWithParam<uint64_t>, protected LatencyFixture {
 protected:
  IdleShardTest() : LatencyFixture(GetParam(), /*gateway_count=*/1) {}

  Duration TimeWrite() {
    std::string rows;
    AppendRow({.shipment_id = "A", .time_us = kSimulatedEpochUs + ++row_count_}, rows);
    const Duration start_time = world_.GetElapsedTime();
    const auto result = world_.RunTask(SimulatedCluster::CallNode<WriteResult>(
        *cluster_.GetNodes().back(),
        [rows](NodeProgram& program) { return program.WriteRows(rows); }));
    EXPECT_EQ(result.value().error, OkStatus());
    return world_.GetElapsedTime() - start_time;
  }

  int64_t row_count_ = 0;
};

TEST_P(IdleShardTest, PausedWriterIsDetectedOnlyOnce) {
  TimeWrite();
  world_.RunFor(10s + GetParam() * 170ms);
  cluster_.GetNode(GetWriterName()).process.Pause();
  EXPECT_LT(TimeWrite() / 1ms, 300);
}

INSTANTIATE_TEST_SUITE_P(Seeds, IdleShardTest, testing::Range<uint64_t>(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, RackReturnTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
