// The log loses the commits that no node remembers, so no position shows the loss.
#include "manifest/log_record.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/recovery_fixture.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr int kRoundCount = 3;
// Above the staleness bound, so that a bounded read must have every acknowledged event.
constexpr Duration kOutageDuration = 1500ms;

class UndecidedPartsTest : public RecoveryFixture {
 protected:
  UndecidedPartsTest() { StopLoad(); }

  // Acknowledges writes, cuts the power of servers, and leaves the log unavailable at the last
  // record that any node has seen. The nodes run again afterwards.
  void LoseUnwitnessedRecords(const std::vector<Server*>& servers) {
    std::map<LogIndex, LogContents> copies;
    log_store_.SetObserver([&](const LogAppend&) {
      copies[log_store_.GetContents().head.index] = log_store_.GetContents();
    });
    // A node's start syncs its journals, which gives it a position among the copies.
    Server& witness = *ListReplicas(0)[0];
    witness.process.LosePower();
    WaitUntilReady();
    {
      TaskScope writers;
      for (int index = 0; index < 3; ++index) writers.Spawn(RunWrites());
      RunFor(world_.GetRandom().DrawDuration({300ms, 1500ms}));
      before_outage_();
      RunFor(world_.GetRandom().DrawDuration({50ms, 200ms}));
      log_store_.SetAvailable(false);
      for (Server* server : servers) StopServer(*server);
    }
    for (Server* node : cluster_.GetNodes()) StartServer(*node);
    RunFor(kOutageDuration);
    log_store_.SetObserver(nullptr);

    LogIndex last_index = min_surviving_index_;
    for (const proto::LogEvidence& evidence : CollectEvidence({})) {
      last_index = std::max({last_index, evidence.highest_version(), evidence.incarnation(),
                             evidence.topology().version()});
      for (const auto& position : evidence.positions()) {
        last_index = std::max(last_index, position.index());
      }
    }
    CountLostInserts(last_index);
    lost_head_index_ = log_store_.GetContents().head.index;
    log_store_.RestoreContents(copies.at(last_index));
    ForgetToken();
  }

  std::vector<proto::LogEvidence> CollectEvidence(const proto::LogEvidenceRequest& request) {
    RpcClient rpc(cluster_.GetClientRuntime());
    std::vector<proto::LogEvidence> answers;
    for (const Server* node : cluster_.GetNodes()) {
      auto answer = world_.RunTask(rpc.Call(kLogEvidenceMethod, {node->GetAddress()}, request, 5s));
      EXPECT_EQ(answer.status(), OkStatus());
      answers.push_back(std::move(answer).value_or(proto::LogEvidence()));
    }
    return answers;
  }

  // Reads while the shards resume, and until each kind of read has succeeded. With
  // should_interrupt, a node loses its power again meanwhile.
  void ExpectCompleteReads(bool should_interrupt) {
    success_counts_.clear();
    TaskScope readers;
    for (const auto consistency : {proto::CONSISTENCY_STRONG, proto::CONSISTENCY_BOUNDED}) {
      for (int index = 0; index < 3; ++index) readers.Spawn(RunReads(consistency));
    }
    log_store_.SetAvailable(true);
    if (should_interrupt) {
      const LogIndex end_index =
          log_store_.GetContents().head.index + world_.GetRandom().DrawIndex(20);
      std::ignore =
          world_.RunUntil([&] { return log_store_.GetContents().head.index > end_index; }, 5s);
      DrawRunningNode().process.LosePower();
    }
    EXPECT_TRUE(world_.RunUntil([&] { return success_counts_.size() == 2; }, 15s));
    RunFor(100ms);
  }

  void FinishTest() {
    EXPECT_GT(lost_insert_count_, 0) << "no round has lost a commit";
    ExpectAllEvents();
    EXPECT_EQ(GetEpoch(log_store_.GetContents().head.index), 1);
  }

  std::function<void()> before_outage_ = [] {};
  LogIndex min_surviving_index_ = 0;
  LogIndex lost_head_index_ = 0;
  int lost_insert_count_ = 0;

 private:
  void CountLostInserts(LogIndex last_index) {
    const auto& records = log_store_.GetContents().records;
    for (auto next = records.upper_bound(last_index); next != records.end(); ++next) {
      const proto::LogRecord record = DecodeRecord(next->second).value();
      for (const auto& effect : record.shards()) lost_insert_count_ += effect.edit().has_head();
    }
  }

  Task<> RunWrites() {
    while (true) {
      co_await WriteEvents(DrawRunningNode());
      co_await SleepFor(cluster_.GetClientClock(), world_.GetRandom().DrawDuration({1ms, 30ms}));
    }
  }

  // Without a token, which would show the loss.
  Task<> RunReads(proto::Consistency consistency) {
    proto::ReadOptions options;
    options.set_consistency(consistency);
    while (true) {
      const auto count = co_await SimulatedCluster::CallNode<StatusOr<uint64_t>>(
          DrawRunningNode(),
          [options](NodeProgram& program) { return program.CountEvents(options); });
      if (count && count->ok()) {
        EXPECT_GE(**count, acknowledged_rows_.size()) << "a read lacks an acknowledged event";
        ++success_counts_[consistency];
      }
      co_await SleepFor(cluster_.GetClientClock(), world_.GetRandom().DrawDuration({1ms, 10ms}));
    }
  }

  std::map<proto::Consistency, int> success_counts_;
};

TEST_P(UndecidedPartsTest, OldLogAfterThePowerLossOfASite) {
  std::vector<Server*> servers = cluster_.GetNodes();
  std::ranges::copy(cluster_.GetCoordinators(), std::back_inserter(servers));
  for (int round = 0; round < kRoundCount || (lost_insert_count_ == 0 && round < 20); ++round) {
    LoseUnwitnessedRecords(servers);
    // In the second round one replica of each shard, which may be a holder, stays absent.
    if (round == 1) {
      for (Server* node : SelectOneReplicaPerShard()) StopServer(*node);
    }
    for (Server* coordinator : cluster_.GetCoordinators()) StartServer(*coordinator);
    ExpectCompleteReads(/*should_interrupt=*/round == 2);
    for (Server* node : cluster_.GetNodes()) StartServer(*node);
    WaitUntilReady();
  }
  FinishTest();
}

// No journal shows the merges, whose outputs a restart quarantines.
TEST_P(UndecidedPartsTest, OldLogAfterMergesBesideFullJournals) {
  const auto set_full_path_prefix = [this](const std::string& prefix) {
    for (Server* node : cluster_.GetNodes()) {
      node->process.GetDisk().GetOptions().full_path_prefix = prefix;
    }
  };
  before_outage_ = [&] {
    set_full_path_prefix(JoinPath(kDataDirectory, kManifestsDirectoryName));
    RunFor(6s);
  };
  std::vector<Server*> servers = cluster_.GetNodes();
  std::ranges::copy(cluster_.GetCoordinators(), std::back_inserter(servers));
  LoseUnwitnessedRecords(servers);
  set_full_path_prefix("");
  for (Server* coordinator : cluster_.GetCoordinators()) StartServer(*coordinator);
  ExpectCompleteReads(/*should_interrupt=*/false);
  WaitUntilReady();
  // The last check passes the index of the newest token, which is refused above the log's head.
  ASSERT_TRUE(
      world_.RunUntil([&] { return log_store_.GetContents().head.index > lost_head_index_; }));
  FinishTest();
}

// Two etcd members resume, and the coordinators that take over have not seen the lost records.
TEST_P(UndecidedPartsTest, SuspectLogUnderRunningCoordinators) {
  for (int round = 0; round < kRoundCount || (lost_insert_count_ == 0 && round < 20); ++round) {
    const std::string address =
        DecodeRecord(log_store_.GetContents().records.rbegin()->second)->appender_address();
    Server& appender =
        **std::ranges::find(cluster_.GetCoordinators(), address, &Server::GetAddress);
    before_outage_ = [&] {
      for (Server* server : cluster_.GetCoordinators())
        server->log->SetReachable(server == &appender);
      RunFor(10ms);  // For the reads in flight.
      min_surviving_index_ = log_store_.GetContents().head.index;
    };
    std::vector<Server*> servers = cluster_.GetNodes();
    servers.push_back(&appender);
    LoseUnwitnessedRecords(servers);

    proto::LogEvidenceRequest request;
    request.set_should_suspect_log(true);
    EXPECT_TRUE(std::ranges::all_of(CollectEvidence(request), &proto::LogEvidence::is_log_suspect));
    if (round == 1) {  // The promise is durable.
      for (Server* node : cluster_.GetNodes()) node->process.LosePower();
    }
    for (Server* server : cluster_.GetCoordinators()) server->log->SetReachable(true);
    ExpectCompleteReads(/*should_interrupt=*/round == 2);
    StartServer(appender);
    WaitUntilReady();
    RunFor(1s);
  }
  FinishTest();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UndecidedPartsTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace waybill
