// Forks and regressions of the log.
#include <gmock/gmock.h>

#include "coordinator/log/log_follower.h"
#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

class HistoryTest : public CoordinatorFixture {
 protected:
  // Leaves the nodes and the coordinators ahead of backup_.
  void SetUp() override {
    StartCluster();
    CommitInserts(2);
    backup_ = store_.GetContents();
    backup_shards_ = shards_;
    CommitInserts(10);
    world_.RunFor(1s);
    store_.SetObserver(nullptr);
  }

  void RestartFromBackup() {
    for (Host& host : hosts_) CrashCoordinator(host);
    store_.RestoreContents(backup_);
    StartAllCoordinators();
  }

  // Writes past the nodes' position, as a node that saw none of the lost records.
  void ForkLog() {
    std::swap(shards_, backup_shards_);
    CommitInserts(20);
    std::swap(shards_, backup_shards_);
  }

  void ExpectFrozen(const Status& first_error) {
    world_.RunFor(100ms);  // The freeze is logged in the background.
    const LogHead head = store_.GetContents().head;
    for (const Status& error :
         {first_error, CallAny(kCommitMethod, MakeInsert(shards_[0])).status(),
          CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_PERIODIC)).status()}) {
      EXPECT_TRUE(IsRetryable(error) && IsFrozenError(error)) << error;
    }
    // Also for a node whose own position is valid.
    EXPECT_TRUE(IsFrozenError(CallAny(kCommitMethod, MakeInsert(backup_shards_[1])).status()));
    EXPECT_THAT(CallAny(kClusterStatusMethod, {}).value().freeze_reason(),
                testing::HasSubstr("frozen"));
    EXPECT_EQ(store_.GetContents().head, head);
  }

  LogContents backup_;
  std::vector<ShardView> backup_shards_;
};

TEST_F(HistoryTest, AppenderNoticesARegressedHead) {
  store_.RestoreContents(backup_);
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(shards_[0])).status());
}

TEST_F(HistoryTest, FollowerNoticesAnErasedLogWhenItTakesOver) {
  CrashCoordinator(GetAppender());
  store_.RestoreContents({});
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(shards_[0])).status());
  EXPECT_EQ(store_.GetContents().head, LogHead{});
}

TEST_F(HistoryTest, PositionBeyondTheHeadFreezes) {
  RestartFromBackup();
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(shards_[0])).status());
}

TEST_F(HistoryTest, PositionFromAnotherHistoryFreezes) {
  RestartFromBackup();
  ForkLog();
  world_.RunFor(1s);
  ExpectFrozen(CallHost(hosts_[2], kSyncMethod, MakeSync(proto::SYNC_MODE_REACH_INDEX)).status());
}

TEST_F(HistoryTest, LostTopologyOfASyncWithoutPositionsFreezes) {
  RegisterNode(2);
  RestartFromBackup();
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  request.clear_cursors();
  request.add_cursors()->set_shard_id(1);
  ExpectFrozen(CallAny(kSyncMethod, request).status());
}

TEST_F(HistoryTest, LostTopologyFreezesAfterTheLogHasPassedItsVersion) {
  const auto backup_topology = topology_;
  RegisterNode(2);
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_PERIODIC);
  request.clear_cursors();
  *request.mutable_topology_position() = topology_->GetMessage().position();
  RestartFromBackup();
  topology_ = backup_topology;
  ForkLog();
  RegisterNode(3);
  ASSERT_GT(topology_->GetVersion(), request.topology_version());
  ExpectFrozen(CallAny(kSyncMethod, request).status());
}

TEST_F(HistoryTest, SyncOfOneShardDoesNotConfirmAnother) {
  RestartFromBackup();
  for (const NodeId node_id : {1, 2}) {
    proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE, node_id);
    request.clear_cursors();
    request.add_cursors()->set_shard_id(2);
    ASSERT_EQ(CallAny(kSyncMethod, request).status(), OkStatus());
  }
  proto::SyncRequest request;
  request.add_cursors()->set_shard_id(1);
  EXPECT_EQ(CallAny(kSyncMethod, request).value().updates(0).version(), 0);
}

TEST_F(HistoryTest, RegistrationIsAWitnessToo) {
  RestartFromBackup();
  proto::RegisterRequest request = MakeRegisterRequest(*topology_, "node-1");
  request.set_cluster_id(kTestClusterId);
  *request.add_cursors() = shards_[0].MakeCursor();
  ExpectFrozen(CallAny(kRegisterMethod, request).status());
}

class ForkedFollowerTest : public HistoryTest, public testing::WithParamInterface<size_t> {};

TEST_P(ForkedFollowerTest, NeverAppliesRecordsOfAnotherHistory) {
  hosts_[1].process.Pause();
  CrashCoordinator(hosts_[0]);
  CrashCoordinator(hosts_[2]);
  store_.RestoreContents(backup_);
  StartCoordinator(hosts_[0]);
  shards_ = backup_shards_;
  CommitInserts(GetParam());
  hosts_[1].process.Resume();
  world_.RunFor(3s);
  ExpectFrozen(CallHost(hosts_[1], kSyncMethod, MakeSync(proto::SYNC_MODE_REACH_INDEX)).status());
}

// 200 inserts trim the log, so that the follower restores a checkpoint.
INSTANTIATE_TEST_SUITE_P(InsertCounts, ForkedFollowerTest, testing::Values(20, 200));

TEST_F(HistoryTest, FreezeByANodeOutlivesTheCoordinators) {
  RestartFromBackup();
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(shards_[0])).status());
  backup_ = store_.GetContents();
  RestartFromBackup();
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(backup_shards_[0])).status());
}

TEST_F(HistoryTest, FreezeByACoordinatorOutlivesIt) {
  store_.RestoreContents(backup_);
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(backup_shards_[0])).status());
  backup_ = store_.GetContents();
  RestartFromBackup();
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(backup_shards_[0])).status());
}

TEST_F(HistoryTest, IntactLogRefusesRecoveryRecords) {
  const proto::InspectLogResponse log = CallAny(kInspectLogMethod, {}).value();
  EXPECT_FALSE(log.needs_recovery());
  proto::LogRecord record;
  record.set_format_version(1);
  record.set_index(GetFirstIndex(2));
  proto::AppendRecoveryRecordRequest request;
  *request.mutable_expected_head() = log.head();
  request.set_record(record.SerializeAsString());
  EXPECT_EQ(CallAny(kAppendRecoveryRecordMethod, request).status().code(),
            StatusCode::kInvalidArgument);
  *record.mutable_initial_topology() = topology_->GetMessage();
  request.set_record(record.SerializeAsString());
  EXPECT_EQ(CallAny(kAppendRecoveryRecordMethod, request).status().code(),
            StatusCode::kFailedPrecondition);
  CommitInserts(1);
}

TEST_F(HistoryTest, RestoringTheLatestDataEndsTheFreeze) {
  const LogContents latest = store_.GetContents();
  store_.RestoreContents(backup_);
  ExpectFrozen(CallAny(kCommitMethod, MakeInsert(shards_[0])).status());
  backup_ = latest;
  RestartFromBackup();
  CommitInserts(1);
  EXPECT_EQ(shards_[0].manifest.GetEntries().size(), 13);
}

TEST_F(HistoryTest, TokenBeyondTheHeadDoesNotFreeze) {
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_REACH_INDEX);
  request.set_min_index(UINT64_MAX);
  EXPECT_TRUE(CallAny(kSyncMethod, request).value().is_current());
  EXPECT_EQ(CallAny(kClusterStatusMethod, {}).value().freeze_reason(), "");
}

TEST_F(HistoryTest, NodeWithoutRunsGetsAllOfThem) {
  constexpr int kTakeoverCount = 1030;
  for (int count = 0; count < kTakeoverCount; ++count) {
    for (Host& host : hosts_) CrashCoordinator(host);
    StartAllCoordinators();
    CommitInserts(1);
  }
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  request.set_history_id(0);
  const auto runs = CallAny(kSyncMethod, request).value().history();
  ASSERT_GT(runs.size(), kTakeoverCount);
  request.set_history_id(runs[runs.size() - 2].history_id());
  EXPECT_EQ(CallAny(kSyncMethod, request).value().history_size(), 1024);
}

TEST_F(HistoryTest, NodeOfAnotherClusterDoesNotFreeze) {
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  request.mutable_cursors(0)->mutable_position()->set_history_id(99);
  RpcClient foreign_rpc(node_process_.GetRuntime());
  foreign_rpc.SetCluster(kTestClusterId + 1, kMinClusterVersion);
  const auto response = world_.RunTask(foreign_rpc.Call(kSyncMethod, {"first:1"}, request, 1s));
  EXPECT_EQ(response.status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(CallAny(kClusterStatusMethod, {}).value().freeze_reason(), "");
}

TEST_F(HistoryTest, CorruptCheckpointStopsTheCoordinator) {
  CommitInserts(100);
  backup_ = store_.GetContents();
  backup_.pages.at("shard/1/0")[20] ^= 1;
  RestartFromBackup();
  for (const Host& host : hosts_) EXPECT_EQ(host.fatal_error.code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace waybill
