#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

// Two shards, and a seventh node that is only a gateway.
void AdjustScenario(Scenario& scenario) {
  scenario.shard_count = 2;
  scenario.node_count = 6;
  scenario.spare_node_count = 1;
  scenario.coordinator.retained_edits_per_shard = CoordinatorOptions().retained_edits_per_shard;
  scenario.node.store = {};
  scenario.node.replica = {};
}

// All durations are simulated.
class StarvationTest : public RecoveryFixture {
 protected:
  StarvationTest() : RecoveryFixture(AdjustScenario) {
    log_store_.GetOptions().timeout = 4800ms;  // The longest of the etcd client.
  }

  // Gives each of servers 5 ms at a time, after a scheduling delay of up to max_delay.
  void StarveServers(std::vector<Server*> servers, Duration max_delay) {
    std::erase_if(servers,
                  [&](Server* server) { return server == &gateway_ || !server->IsRunning(); });
    for (Server* server : servers) tasks_.Spawn(StarveProcess(server->process, max_delay));
  }

  void SetLogLatency(Duration max_round_trip) {
    log_store_.GetOptions().latency = {max_round_trip / 4, max_round_trip / 2};
  }

  void KillAppenderRack() {
    const std::string rack = cluster_.GetCoordinators().front()->rack;
    for (Server& server : cluster_.GetServers()) {
      if (server.rack == rack && &server != &gateway_) StopServer(server, CrashKind::kProcess);
    }
  }

  // Requires that most writes succeed once the timeouts have adapted, and that none is lost.
  void ExpectProgress() {
    for (int index = 0; index < 4; ++index) writers_.Spawn(WriteContinuously());
    RunFor(10s);
    success_count_ = failure_count_ = 0;
    RunFor(20s);
    EXPECT_GE(success_count_, 20);
    EXPECT_LE(failure_count_, success_count_ / 10);

    writers_.CancelTasks();
    is_starved_ = false;
    SetLogLatency(2ms);
    RunFor(5s);
    ExpectAllEvents();
  }

  Server& gateway_ = *cluster_.GetNodes().back();

 private:
  Task<> StarveProcess(SimulatedProcess& process, Duration max_delay) {
    while (is_starved_) {
      process.Pause();
      co_await SleepFor(clock_, world_.GetRandom().DrawDuration({max_delay / 4, max_delay}));
      process.Resume();
      co_await SleepFor(clock_, 5ms);
    }
  }

  Task<> WriteContinuously() {
    while (true) {
      const bool is_acknowledged = co_await WriteEvents(gateway_);
      ++(is_acknowledged ? success_count_ : failure_count_);
      co_await SleepFor(clock_, 50ms);
    }
  }

  Clock& clock_ = cluster_.GetClientClock();
  bool is_starved_ = true;
  int success_count_ = 0;
  int failure_count_ = 0;
  TaskScope tasks_;
  TaskScope writers_;
};

TEST_P(StarvationTest, SlowReplicasAcknowledgeWrites) {
  StarveServers(cluster_.GetNodes(), 500ms);
  ExpectProgress();
}

TEST_P(StarvationTest, SlowCoordinatorsCommitWithoutARack) {
  KillAppenderRack();
  StarveServers(cluster_.GetCoordinators(), 400ms);
  ExpectProgress();
}

TEST_P(StarvationTest, SlowLogCommitsWithoutARack) {
  KillAppenderRack();
  SetLogLatency(500ms);
  ExpectProgress();
}

TEST_P(StarvationTest, SlowLogAndSlowServersCommitWithoutARack) {
  KillAppenderRack();
  SetLogLatency(600ms);
  StarveServers(cluster_.GetNodes(), 300ms);
  StarveServers(cluster_.GetCoordinators(), 300ms);
  ExpectProgress();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StarvationTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
