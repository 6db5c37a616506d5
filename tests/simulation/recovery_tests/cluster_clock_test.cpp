// The cluster's time across pauses, on whole simulated clusters with one wrong wall clock.
#include "simulation/cluster/retention_client.h"
#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

constexpr Duration kMaxClockError = 1s;
constexpr Duration kCheckInterval = 2ms;
constexpr Duration kRetentionDuration = 1h;

class ClusterClockPauseTest : public RecoveryFixture {
 protected:
  ClusterClockPauseTest() {
    StopLoad();
    for (Server& server : cluster_.GetServers()) server.process.SetWallClockError({});
    cluster_.GetNodes().back()->process.SetWallClockError(GetParam() % 2 == 0 ? 24h : -24h);
    RunFor(2s);
    EXPECT_EQ(world_.RunTask(retention_.SetDuration(kRetentionDuration)), OkStatus());
    checks_.Spawn(CheckClocks());
  }

  // Below and above RemoteClock::kMaxSampleInterval, and above the default horizon of latest.
  static Duration GetPauseDuration() {
    return GetParam() == 1 ? 6min : GetParam() % 3 == 0 ? 15s : 5s;
  }

  int64_t GetTrueTimeUs() { return cluster_.GetClientClock().GetWallTimeUs(); }

  static ClusterClock& GetClusterClock(Server& node) {
    return GetNodeRouter(*node.node).GetClusterClock();
  }

  // Each pause starts at another phase of the heartbeats.
  void PauseServers(const std::vector<Server*>& servers) {
    for (Server* server : servers) {
      RunFor(world_.GetRandom().DrawDuration({1ms, 50ms}));
      server->process.Pause();
    }
  }

  void ResumeServers(const std::vector<Server*>& servers) {
    for (Server* server : servers) server->process.Resume();
    RunFor(4s);
  }

  StatusOr<int64_t> WaitForMajorityTime(Server& node) {
    return world_.RunTask(GetClusterClock(node).WaitForTimeUs(ClockEvidence::kMajority));
  }

  // All but the first node, which is a majority.
  std::vector<Server*> ListOtherNodes() const {
    return {std::next(cluster_.GetNodes().begin()), cluster_.GetNodes().end()};
  }

 private:
  Task<> CheckClocks() {
    for (;; co_await SleepFor(cluster_.GetClientClock(), kCheckInterval)) {
      for (Server* node : cluster_.GetNodes()) {
        if (node->process.IsPaused()) continue;
        const Duration error = (GetClusterClock(*node).GetWallTimeUs() - GetTrueTimeUs()) * 1us;
        const int64_t max_cutoff_us = GetTrueTimeUs() - kRetentionDuration / 1us;
        // Without a median, the estimate drifts with the monotonic clock.
        if (std::chrono::abs(error) > kMaxClockError + GetPauseDuration() / 100 ||
            node->node->GetCutoff() > max_cutoff_us) {
          ADD_FAILURE() << "wrong cluster time on " << node->GetName()
                        << ": error_ms=" << error / 1ms << " cutoff_us=" << node->node->GetCutoff()
                        << " max_cutoff_us=" << max_cutoff_us;
          co_return;
        }
      }
    }
  }

  RetentionClient retention_{world_, cluster_};
  TaskScope checks_;
};

TEST_P(ClusterClockPauseTest, ReplyThatWaitedInAPausedNodeMovesNoTime) {
  PauseServers(cluster_.GetNodes());
  RunFor(GetPauseDuration());
  ResumeServers(cluster_.GetNodes());
}

TEST_P(ClusterClockPauseTest, HeartbeatsThatAPausedCoordinatorForwardsMoveNoTime) {
  for (Server* coordinator : cluster_.GetCoordinators()) {
    PauseServers({coordinator});
    RunFor(GetPauseDuration() / 2);
    ResumeServers({coordinator});
  }
}

// No later heartbeat supersedes those in the coordinators' sockets.
TEST_P(ClusterClockPauseTest, OldHeartbeatsOfSilentNodesMoveNoTime) {
  PauseServers(cluster_.GetCoordinators());
  RunFor(300ms);
  PauseServers(ListOtherNodes());
  RunFor(GetPauseDuration());
  ResumeServers(cluster_.GetCoordinators());
  ResumeServers(ListOtherNodes());
}

TEST_P(ClusterClockPauseTest, MajorityTimeNeedsRecentReportsOfMostNodes) {
  Server& node = *cluster_.GetNodes().front();
  EXPECT_EQ(WaitForMajorityTime(node).status(), OkStatus());
  PauseServers(ListOtherNodes());
  RunFor(15s);
  EXPECT_TRUE(absl::IsUnavailable(WaitForMajorityTime(node).status()));
  EXPECT_FALSE(GetClusterClock(node).HasConflict());
  ResumeServers(ListOtherNodes());
  EXPECT_EQ(WaitForMajorityTime(node).status(), OkStatus());
}

// Pauses that also stop the monotonic clocks, and outlast the horizon of latest.
class StoppedClockTest : public RecoveryFixture {
 protected:
  StoppedClockTest() {
    StopLoad();
    for (Server& server : cluster_.GetServers()) server.process.SetWallClockError({});
    RunFor(2s);
  }

  void PauseServers(const std::vector<Server*>& servers) {
    RunFor(world_.GetRandom().DrawDuration({1ms, 200ms}));
    for (Server* server : servers) server->process.Pause();
    RunFor(kPauseDuration);
  }

  // Its wall clock has stopped too, so that no local reading shows the pause.
  static void ResumeWithoutCorrection(Server& server) {
    server.process.SetWallClockError(-kPauseDuration);
    server.process.ResumeWithStoppedClock();
  }

  // Writes an event of the present time, and one that latest must not return yet.
  void WriteCurrentEvent(Server& gateway) {
    const int64_t now_us = cluster_.GetClientClock().GetWallTimeUs();
    AppendRow({.shipment_id = kShipmentId, .time_us = now_us}, expected_row_);
    std::string rows = expected_row_;
    AppendRow({.shipment_id = kShipmentId, .time_us = now_us + 7min / 1us}, rows);
    std::optional<WriteResult> result;
    for (int count = 0; count < 20 && !(result && result->error.ok()); ++count) {
      result = world_.RunTask(SimulatedCluster::CallNode<WriteResult>(
          gateway, [rows](NodeProgram& program) { return program.WriteRows(rows); }));
    }
    ASSERT_TRUE(result && result->error.ok());
    token_index_ = result->token_index;
  }

  StatusOr<std::string> ReadLatestRows(Server& gateway) {
    proto::LatestRequest request;
    request.add_shipment_ids(kShipmentId);
    if (GetParam() % 2 == 0) {
      request.mutable_options()->set_token_index(token_index_);
    } else {
      request.mutable_options()->set_consistency(proto::CONSISTENCY_STRONG);
    }
    return world_.RunTask(StartRead(GetNodeRouter(*gateway.node), request));
  }

  // Starts at once, and repeats only a read that fails.
  void ExpectCurrentEvent(Server& gateway) {
    StatusOr<std::string> rows;
    for (int count = 0; count < 20 && !rows.ok(); ++count) rows = ReadLatestRows(gateway);
    ASSERT_EQ(rows.status(), OkStatus());
    EXPECT_TRUE(*rows == expected_row_) << "latest has used a wrong cluster time";
  }

  static constexpr Duration kPauseDuration = 6min;
  static constexpr char kShipmentId[] = "current";
  std::string expected_row_;

 private:
  static Task<StatusOr<std::string>> StartRead(Router& router, proto::LatestRequest request) {
    CO_RETURN_IF_ERROR(co_await router.SetDefaultLatestRange(request));
    co_return co_await router.ReadLatestRows(std::move(request));
  }

  LogIndex token_index_ = 0;
};

TEST_P(StoppedClockTest, LatestThroughAResumedNodeHasACurrentEvent) {
  Server& node = DrawRunningNode();
  PauseServers({&node});
  WriteCurrentEvent(*cluster_.GetNodes()[cluster_.GetNodes().front() == &node ? 1 : 0]);
  ResumeWithoutCorrection(node);
  ExpectCurrentEvent(node);
}

// The node gets its manifest from a coordinator that it has never used, and that has no median.
TEST_P(StoppedClockTest, ManifestWithoutATimeAnswersNoLatestRequest) {
  const size_t shard_index = Topology(topology_).GetShardIndex(HashShipmentId(kShipmentId));
  const std::vector<Server*> replicas = ListReplicas(int(shard_index));
  Server& node = *replicas[0];
  for (Server* other : cluster_.GetNodes()) {
    if (other == &node) continue;
    SimulatedNetwork::SetLinkCut(other->process.GetNetworkHost(), node.process.GetNetworkHost(),
                                 true);
  }
  const std::string appender_address = GetStatus(*replicas[1]).header().rpc_address();
  const auto process =
      std::ranges::find(topology_.processes(), appender_address, &proto::Process::rpc_address);
  Server& appender = **std::ranges::find(cluster_.GetCoordinators(), process->name(),
                                         [](Server* server) { return server->process.GetName(); });
  PauseServers({&node});
  WriteCurrentEvent(*replicas[1]);
  for (Server* other : cluster_.GetNodes()) {
    if (other != &node) other->process.Pause();
  }
  StopServer(appender, CrashKind::kProcess);
  RunFor(3s);
  ResumeWithoutCorrection(node);
  for (int count = 0; count < 10; ++count) {
    const StatusOr<std::string> rows = ReadLatestRows(node);
    EXPECT_TRUE(!rows.ok() || *rows == expected_row_) << "latest has used a wrong cluster time";
  }
}

TEST_P(StoppedClockTest, ResumedCoordinatorsSetNoClockBack) {
  PauseServers(cluster_.GetCoordinators());
  for (Server* server : cluster_.GetCoordinators()) ResumeWithoutCorrection(*server);
  for (int count = 0; count < 1000; ++count) {
    RunFor(kCheckInterval);
    for (Server* node : cluster_.GetNodes()) {
      const int64_t lag_us = cluster_.GetClientClock().GetWallTimeUs() -
                             GetNodeRouter(*node->node).GetClusterClock().GetWallTimeUs();
      ASSERT_LT(lag_us, kMaxClockDifference / 1us)
          << "wrong cluster time on " << node->process.GetName();
    }
  }
}

TEST_P(StoppedClockTest, LatestHasACurrentEventAfterAPauseOfAllProcesses) {
  std::vector<Server*> servers;
  for (Server& server : cluster_.GetServers()) servers.push_back(&server);
  PauseServers(servers);
  for (Server* server : servers) server->process.ResumeWithStoppedClock();
  WriteCurrentEvent(DrawRunningNode());
  ExpectCurrentEvent(DrawRunningNode());
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoppedClockTest, testing::Range<uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, ClusterClockPauseTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace waybill
