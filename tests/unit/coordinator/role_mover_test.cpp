#include <gtest/gtest.h>

#include <map>
#include <string>

#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

using SlowStages = std::map<std::string, proto::SlowStage>;

// Separate machines under load, in simulated time.
class RoleMoverTest : public CoordinatorFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  RoleMoverTest() : CoordinatorFixture(GetParam()) {
    world_.GetNetworkOptions().latency = {1000us, 1500us};
    StartCluster(/*shard_count=*/4);
    for (Host& host : hosts_) host.process.StartRandomPauses(/*mean_interval=*/2s, {10ms, 50ms});
    StartLoad();
    world_.RunFor(1s);
  }

  SlowStages GetSlowStages() {
    const proto::ClusterStatusResponse status = CallAny(kClusterStatusMethod, {}).value();
    const Topology topology(status.topology());
    SlowStages stages;
    for (const proto::CoordinatorStatus& entry : status.coordinators()) {
      if (!entry.has_slowness()) continue;
      stages[topology.FindProcess(entry.coordinator_id())->name()] = entry.slowness().stage();
    }
    return stages;
  }

  size_t CountInserts(Duration duration) {
    const size_t initial_count = insert_count_;
    world_.RunFor(duration);
    return insert_count_ - initial_count;
  }

  void ExpectOneHandover(const MachineSlowness& slowness, proto::SlowStage expected_stage) {
    const size_t steady_count = CountInserts(2s);
    const size_t run_count = log_state_.GetHistoryRunCount();
    Host& host = GetAppender();
    host.process.SetSlowness(slowness);
    world_.RunFor(3s);
    EXPECT_NE(&GetAppender(), &host);
    EXPECT_GT(CountInserts(2s), steady_count * 9 / 10);
    world_.RunFor(5s);
    EXPECT_EQ(GetSlowStages(), (SlowStages{{host.process.GetName(), expected_stage}}));
    host.process.SetSlowness({});
    world_.RunFor(10s);
    EXPECT_EQ(GetSlowStages(), SlowStages());
    EXPECT_EQ(log_state_.GetHistoryRunCount(), run_count + 1);
    EXPECT_LT(longest_commit_, 500ms);
  }

  void TearDown() override { StopLoad(); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RoleMoverTest, testing::Range<uint64_t>(1, 6));

TEST_P(RoleMoverTest, EachDelayedAppenderHandsOverOnce) {
  for (const Duration delay : {100ms, 60ms, 20ms, 20ms}) {
    ExpectOneHandover({.send_delay = delay}, proto::SLOW_STAGE_NETWORK);
  }
}

TEST_P(RoleMoverTest, AppenderWithPacketLossHandsOver) {
  ExpectOneHandover({.loss_probability = 0.03}, proto::SLOW_STAGE_NETWORK);
}

TEST_P(RoleMoverTest, ThrottledAppenderHandsOver) {
  ExpectOneHandover({.cpu_share = 1.0 / 7}, proto::SLOW_STAGE_CPU);
}

TEST_P(RoleMoverTest, SlowStandbyIsReportedAndMovesNothing) {
  Host& host = GetFollower();
  host.process.SetSlowness({.send_delay = 60ms});
  world_.RunFor(10s);
  EXPECT_EQ(GetSlowStages(), (SlowStages{{host.process.GetName(), proto::SLOW_STAGE_NETWORK}}));
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 1);
}

TEST_P(RoleMoverTest, SharedSlowdownsAndPausesMoveNothing) {
  for (const MachineSlowness& slowness :
       {MachineSlowness{.send_delay = 20ms}, {}, {.loss_probability = 0.03}, {}}) {
    for (Host& host : hosts_) host.process.SetSlowness(slowness);
    for (int step = 0; step < 5; ++step) {
      world_.RunFor(3s);
      EXPECT_EQ(GetSlowStages(), SlowStages());
    }
  }
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 1);
}

TEST_P(RoleMoverTest, SlownessThatFollowsTheRoleTriesEachHostOnce) {
  for (int step = 0; step < 600; ++step) {
    for (Host& host : hosts_) {
      host.process.SetSlowness({.send_delay = &host == &GetAppender() ? 30ms : 0ms});
    }
    world_.RunFor(100ms);
  }
  EXPECT_EQ(log_state_.GetHistoryRunCount(), hosts_.size());
}

TEST_P(RoleMoverTest, CommitsContinueIfTheSuccessorCannotAppend) {
  Host& slow_host = GetAppender();
  for (Host& host : hosts_) host.log.SetReachable(&host == &slow_host);
  slow_host.process.SetSlowness({.send_delay = 20ms});
  const size_t slow_count = CountInserts(1s);
  world_.RunFor(20s);
  EXPECT_GT(CountInserts(20s), 18 * slow_count);
  EXPECT_EQ(&GetAppender(), &slow_host);
}

}  // namespace
}  // namespace waybill
