// Failures of coordinators and of the log. Every duration is simulated, and so deterministic.
#include <gmock/gmock.h>

#include "rpc/rpc_server.h"
#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

class FailoverTest : public CoordinatorFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  FailoverTest() : CoordinatorFixture(GetParam()) {}

  void SetUp() override {
    StartCluster(4);
    StartLoad();
    world_.RunFor(world_.GetRandom().DrawDuration({200ms, 400ms}));
  }
  void TearDown() override { RecordProperty("longest_commit_ms", int(longest_commit_ / 1ms)); }
};

TEST_P(FailoverTest, KilledAppenderIsReplacedOnceAndStaysAFollower) {
  Host& host = GetAppender();
  CrashCoordinator(host);
  world_.RunFor(2s);
  StartCoordinator(host);
  world_.RunFor(2s);
  StopLoad();
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 2);
  EXPECT_LT(longest_commit_, 50ms);
}

TEST_P(FailoverTest, PausedAppenderIsReplacedOnceAndStaysAFollower) {
  Host& host = GetAppender();
  host.process.Pause();
  world_.RunFor(world_.GetRandom().DrawDuration({400ms, 3s}));
  host.process.Resume();
  world_.RunFor(2s);
  StopLoad();
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 2);
  EXPECT_LT(longest_commit_, 250ms);
}

// An idle follower becomes the writer, and only then calls the appender of the same rack.
TEST_P(FailoverTest, FailuresOfAWriterAndOfTheAppenderAreDetectedTogether) {
  SimulatedProcess& writer = world_.AddProcess("writer");
  RpcServer writer_server(writer.GetRuntime());
  ASSERT_EQ(writer_server.Listen("writer:1"), OkStatus());
  Runtime& runtime = world_.AddProcess("follower").GetRuntime();
  RpcClient rpc(runtime);
  CoordinatorClient client(runtime, rpc, {hosts_[0].address, hosts_[1].address, hosts_[2].address});
  const proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  ASSERT_EQ(world_.RunTask(client.Call(kSyncMethod, request)).status(), OkStatus());

  writer.Pause();
  GetAppender().process.Pause();
  const Duration start_time = world_.GetElapsedTime();
  EXPECT_FALSE(world_.RunTask(rpc.Call(kWriteMethod, {"writer:1"}, {}, 10s)).ok());
  EXPECT_EQ(world_.RunTask(client.Call(kSyncMethod, request)).status(), OkStatus());
  RecordProperty("failover_ms", int((world_.GetElapsedTime() - start_time) / 1ms));
  EXPECT_LT(world_.GetElapsedTime() - start_time, 250ms);
  StopLoad();
}

TEST_P(FailoverTest, NewAppenderMayFailAtOnce) {
  CrashCoordinator(GetAppender());
  world_.RunFor(100ms);
  GetAppender().process.Pause();
  world_.RunFor(1s);
  StopLoad();
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 3);
  EXPECT_LT(longest_commit_, 400ms);
}

TEST_P(FailoverTest, FollowerFailuresDoNotDisturbTheAppender) {
  Host& host = GetFollower();
  host.process.Pause();
  world_.RunFor(2s);
  host.process.Resume();
  world_.RunFor(500ms);
  CrashCoordinator(host);
  StartCoordinator(host);
  world_.RunFor(1s);
  StopLoad();
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 1);
  EXPECT_LT(longest_commit_, 20ms);
}

TEST_P(FailoverTest, FollowerThatMissedTrimmedRecordsTakesOverFromTheCheckpoint) {
  hosts_[1].process.Pause();
  const LogIndex paused_index = log_state_.GetIndex();
  world_.RunFor(2s);
  EXPECT_GT(store_.GetContents().records.begin()->first, paused_index + 1);
  EXPECT_LT(store_.GetContents().records.size(), 4 * options_.checkpoint_interval_records);
  CrashCoordinator(hosts_[0]);
  CrashCoordinator(hosts_[2]);
  hosts_[1].process.Resume();
  world_.RunFor(1s);
  StopLoad();
  EXPECT_EQ(&GetAppender(), &hosts_[1]);
}

TEST_P(FailoverTest, AppenderThatCannotReachTheLogIsReplaced) {
  Host& host = GetAppender();
  host.log.SetReachable(false);
  world_.RunFor(2s);
  host.log.SetReachable(true);
  world_.RunFor(2s);
  StopLoad();
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 2);
  EXPECT_LT(longest_commit_, 750ms);
}

TEST_P(FailoverTest, SlowLogAnswersRequestsAndDoesNotDelayALaterTakeover) {
  const LogOptions fast_options = store_.GetOptions();
  store_.GetOptions().latency = {200ms, 240ms};
  world_.RunFor(5s);
  const size_t run_count = log_state_.GetHistoryRunCount();
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).status(), OkStatus());
  }
  EXPECT_EQ(log_state_.GetHistoryRunCount(), run_count);

  store_.GetOptions() = fast_options;
  world_.RunFor(2s);
  longest_commit_ = {};
  GetAppender().log.SetReachable(false);
  world_.RunFor(2s);
  StopLoad();
  EXPECT_LT(longest_commit_, 750ms);
}

TEST_P(FailoverTest, CoordinatorsThatCannotReachEachOtherDoNotDuel) {
  World::CutLink(hosts_[0].process, hosts_[1].process);
  for (int index = 0; index < 200; ++index) {
    CallHost(hosts_[index % 2], kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).IgnoreError();
  }
  StopLoad();
  EXPECT_LE(log_state_.GetHistoryRunCount(), 1 + world_.GetElapsedTime() / 1s);
}

TEST_P(FailoverTest, ThirdCoordinatorRelaysAcrossAFailedLink) {
  World::CutLink(hosts_[0].process, hosts_[1].process);
  for (int index = 0; index < 200; ++index) {
    CallHost(hosts_[index % 2], kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).IgnoreError();
    world_.RunFor(30ms);
  }
  for (const Host& host : hosts_) {
    EXPECT_EQ(CallHost(host, kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).status(),
              OkStatus());
  }
  StopLoad();
  EXPECT_LE(log_state_.GetHistoryRunCount(), 2);
}

TEST_P(FailoverTest, UnknownOutcomeIsSettledByTheSameAppender) {
  for (const TimedOutWrite outcome : {TimedOutWrite::kAppliedAtOnce, TimedOutWrite::kAppliedLater,
                                      TimedOutWrite::kNeverApplied}) {
    GetAppender().log.TimeOutNextAppend(outcome);
    world_.RunFor(3s);
  }
  StopLoad();
  EXPECT_EQ(world_.GetCounters().at("log.append_timeout"), 3);
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 1);
}

TEST_P(FailoverTest, OutageGivesQuickErrorsAndStatusFromMemory) {
  StartHeartbeats(1);
  store_.SetAvailable(false);
  world_.RunFor(5s);
  const Duration start_time = world_.GetElapsedTime();
  const Status error = CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).status();
  EXPECT_TRUE(IsRetryable(error));
  EXPECT_THAT(error.ToString(), testing::HasSubstr("cannot reach etcd"));
  EXPECT_LT(world_.GetElapsedTime() - start_time, 300ms);
  EXPECT_TRUE(CallAny(kClusterStatusMethod, {}).value().nodes(0).is_up());
  store_.SetAvailable(true);
  world_.RunFor(2s);
  StopLoad();
  EXPECT_LE(log_state_.GetHistoryRunCount(), 2);
}

TEST_P(FailoverTest, StatusAfterATakeoverWaitsForHeartbeats) {
  StartHeartbeats(1);
  StartHeartbeats(2);
  world_.RunFor(100ms);
  CrashCoordinator(GetAppender());
  const proto::ClusterStatusResponse status = CallAny(kClusterStatusMethod, {}).value();
  EXPECT_TRUE(status.nodes(0).is_up() && status.nodes(1).is_up());
  EXPECT_EQ(status.nodes(0).reports_size(), 1);
  EXPECT_FALSE(status.nodes(2).is_up());
}

TEST_P(FailoverTest, RandomFaultsLoseNoCommitAndFreezeNothing) {
  Random& random = world_.GetRandom();
  store_.GetOptions().stale_read_probability = random.DrawChoice({0.1, 0.5, 0.9});
  store_.GetOptions().append_timeout_probability = 0.01;
  store_.GetOptions().max_records_per_read = random.DrawChoice({1, 8, 64});
  StartHeartbeats(1);
  for (int step = 0; step < 60; ++step) {
    Host& host = random.DrawBool(0.5) ? GetAppender() : hosts_[random.DrawIndex(3)];
    if (step % 4 == 0)
      World::CutLink(host.process, random.DrawBool(0.5) ? node_process_ : GetFollower().process);
    if (step % 5 == 0) host.log.SetReachable(false);
    if (random.DrawBool(0.4)) {
      CrashCoordinator(host);
    } else if (random.DrawBool(0.5)) {
      host.process.Pause();
    }
    world_.RunFor(random.DrawDuration({1ms, 1s}));
    if (host.process.IsPaused()) host.process.Resume();
    if (host.coordinator == nullptr) StartCoordinator(host);
    host.log.SetReachable(true);
    if (step % 4 == 2) world_.HealAllLinks();
  }
  StopLoad();
  EXPECT_GT(log_state_.GetHistoryRunCount(), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace waybill
