// What maintenance and slow coordinators cost the requests and the nodes that they do not concern.
#include "simulation/recovery_tests/relay_fixture.h"

namespace waybill {
namespace {

constexpr int64_t kMaxMaintenanceWaitMs = 250;

class DisruptionTest : public RelayFixture {
 protected:
  size_t CountOutageChecks() {
    return request_counts_[kNodeStatusMethod.id] + request_counts_[kRevokedKeysMethod.id];
  }
};

TEST_F(DisruptionTest, OnlyFailedCoordinatorsMakeNodesCheckEachOther) {
  cluster_.GetLogStore().GetOptions().latency = {60ms, 70ms};
  world_.RunFor(2s);
  cluster_.GetLogStore().GetOptions().latency = {110ms, 130ms};
  Server& node = GetReplica(0, 0);
  node.process.Crash();
  cluster_.StartServer(node);
  world_.RunFor(5s);
  EXPECT_EQ(CountOutageChecks(), 0);
  for (Server* coordinator : cluster_.GetCoordinators()) coordinator->process.Pause();
  world_.RunFor(800ms);
  EXPECT_GT(CountOutageChecks(), 0);
}

TEST_F(DisruptionTest, ResumedNodeDoesNotRelayWhileItIsBusy) {
  StartLoad();
  SimulatedProcess& relay = GetRelay().process;
  relay.Pause();
  world_.RunFor(1s);
  relay.SetSlowness({.cpu_share = 0.1});
  relay.Resume();
  EXPECT_LE(MeasureLatencies(700ms).p50 / 1ms, 60);
  relay.SetSlowness({});
  FinishLoad();
}

TEST_F(DisruptionTest, SplitOfAShardWithARelayDelaysNoBatch) {
  StartLoad();
  TaskScope split;
  split.Spawn(SplitFirstShard());
  EXPECT_LE(MeasureLatencies(2s).longest_wait / 1ms, kMaxMaintenanceWaitMs);
  FinishLoad();
  EXPECT_EQ(GetNodeRouter(*GetGateway(0).node).GetTopology()->GetMessage().shards_size(),
            kShardCount + 1);
}

}  // namespace
}  // namespace waybill
