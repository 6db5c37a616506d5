// Requests to healthy coordinators.
#include <gmock/gmock.h>

#include "manifest/topology_delta.h"
#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class CoordinatorTest : public CoordinatorFixture {
 protected:
  template <typename Response>
  using Results = std::deque<std::optional<StatusOr<Response>>>;

  template <typename Request, typename Response>
  void StartCall(Method<Request, Response> method, const Request& request,
                 Results<Response>& results) {
    tasks_.Spawn(World::StoreResult(rpc_.Call(method, {GetAppender().address}, request, 10s),
                                    results.emplace_back()));
  }
};

TEST_F(CoordinatorTest, NeverInitializesByItself) {
  StartAllCoordinators();
  CrashCoordinator(hosts_[2]);
  for (const Status& status :
       {CallAny(kRegisterMethod, {}).status(), CallAny(kCommitMethod, {}).status(),
        CallAny(kSyncMethod, {}).status(), CallAny(kClusterStatusMethod, {}).status()}) {
    EXPECT_TRUE(IsRetryable(status));
    EXPECT_THAT(status.ToString(), HasSubstr("not initialized"));
  }
  EXPECT_EQ(CallAny(kInitMethod, MakeInitRequest(1, 2)).status().code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(store_.GetContents().head, LogHead{});
}

TEST_F(CoordinatorTest, RefusesOptionsThatTheLogCannotHold) {
  const google::protobuf::LogSilencer silencer;
  for (const auto& [name, address] : {std::pair("", "a:1"), {"a", ""}, {"\xff", "a:1"}}) {
    Coordinator coordinator(hosts_[0].process.GetRuntime(), hosts_[0].log,
                            {.name = name, .listen_address = "a:1", .advertised_address = address},
                            nullptr);
    EXPECT_EQ(coordinator.Start().code(), StatusCode::kInvalidArgument);
  }
}

TEST_F(CoordinatorTest, OneOfConcurrentInitsWins) {
  StartAllCoordinators();
  Results<proto::InitResponse> results;
  proto::InitRequest request = MakeInitRequest(1, 3);
  for (const Host& host : hosts_) {
    request.set_cluster_id(request.cluster_id() + 1);
    tasks_.Spawn(World::StoreResult(rpc_.Call(kInitMethod, {host.address}, request, 10s),
                                    results.emplace_back()));
  }
  world_.RunFor(2s);
  request.set_cluster_id(log_state_.GetTopology()->GetClusterId());
  for (size_t index = 0; index < hosts_.size(); ++index) {
    EXPECT_EQ(results[index]->status().code(),
              &hosts_[index] == &GetAppender() ? StatusCode::kOk : StatusCode::kFailedPrecondition);
    EXPECT_EQ(CallHost(hosts_[index], kInitMethod, request).status(), OkStatus());
  }
}

TEST_F(CoordinatorTest, AllCoordinatorsRegisterAndServeThroughOneAppender) {
  StartCluster();
  for (const Host& host : hosts_) {
    EXPECT_EQ(log_state_.GetTopology()->FindProcessByName(host.process.GetName())->rpc_address(),
              host.address);
    const auto response = CallHost(host, kCommitMethod, MakeInsert(shards_[0])).value();
    EXPECT_EQ(response.outcome(), proto::COMMIT_OUTCOME_COMMITTED);
    EXPECT_EQ(response.header().rpc_address(), GetAppender().address);
    shards_[0].ApplyUpdate(response.update());
  }
  EXPECT_EQ(log_state_.GetHistoryRunCount(), 1);
  EXPECT_FALSE(world_.GetCounters().contains("log.guard_failure"));
}

TEST_F(CoordinatorTest, WaitingRequestsShareAnAppend) {
  StartCluster(20);
  LogIndex previous_index = log_state_.GetIndex();
  Results<proto::CommitResponse> commits;
  for (const ShardView& shard : shards_) StartCall(kCommitMethod, MakeInsert(shard), commits);
  world_.RunFor(1s);
  for (const auto& result : commits) {
    EXPECT_EQ(result->value().outcome(), proto::COMMIT_OUTCOME_COMMITTED);
  }
  EXPECT_LE(log_state_.GetIndex() - previous_index, 3);

  previous_index = log_state_.GetIndex();
  Results<proto::SyncResponse> syncs;
  for (int index = 0; index < 10; ++index) {
    StartCall(kSyncMethod, MakeSync(proto::SYNC_MODE_PERIODIC), syncs);
    world_.RunFor(4ms);
  }
  world_.RunFor(1s);
  for (const auto& result : syncs) EXPECT_TRUE(result->value().is_current());
  EXPECT_EQ(log_state_.GetIndex() - previous_index, 1);
}

TEST_F(CoordinatorTest, AppendsKeepTheirMinimumInterval) {
  options_.min_append_interval = 20ms;
  StartCluster(4);
  StartLoad();
  const LogIndex previous_index = log_state_.GetIndex();
  world_.RunFor(2s);
  EXPECT_NEAR(double(log_state_.GetIndex() - previous_index), 100, 2);
  StopLoad();
}

TEST_F(CoordinatorTest, CommitDoesNotWaitForTheAppendInFlight) {
  StartCluster();
  store_.GetOptions().latency = {50ms, 50ms};
  CommitInserts(1);
  Results<proto::CommitResponse> results;
  for (const ShardView& shard : shards_) {
    StartCall(kCommitMethod, MakeInsert(shard), results);
    world_.RunFor(10ms);
  }
  world_.RunFor(70ms);
  EXPECT_FALSE(results[0].has_value());
  world_.RunFor(30ms);
  for (const auto& result : results) {
    EXPECT_EQ(result.value().value().outcome(), proto::COMMIT_OUTCOME_COMMITTED);
  }
}

TEST_F(CoordinatorTest, CursorAtAnUnconfirmedRecordIsNoFork) {
  StartCluster();
  store_.GetOptions().latency = {50ms, 50ms};
  CommitInserts(1);
  Results<proto::CommitResponse> commits;
  StartCall(kCommitMethod, MakeInsert(shards_[0]), commits);
  world_.RunFor(60ms);
  // As if a standby had read the record, and told the node.
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  *request.mutable_cursors(1)->mutable_position() = log_state_.GetPosition();
  EXPECT_TRUE(CallHost(GetAppender(), kSyncMethod, request).value().is_current());
  EXPECT_EQ(log_state_.GetFreezeReason(), "");
}

TEST_F(CoordinatorTest, SyncCarriesOnlyTheChangesOfTheTopology) {
  StartCluster();
  const SharedTopology base = log_state_.GetTopology();
  RegisterNode(2);
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  request.set_topology_version(base->GetVersion());
  const proto::SyncResponse response = CallAny(kSyncMethod, request).value();
  ASSERT_TRUE(response.is_topology_delta());
  EXPECT_EQ(response.topology().processes_size(), 1);
  EXPECT_EQ(response.topology().shards_size(), 0);
  proto::Topology expected = log_state_.GetTopology()->GetMessage();
  *expected.mutable_position() = log_state_.GetPositionAt(expected.version());
  EXPECT_EQ(ApplyTopologyDelta(base->GetMessage(), response.topology()).DebugString(),
            expected.DebugString());

  request.set_topology_version(0);
  EXPECT_FALSE(CallAny(kSyncMethod, request)->is_topology_delta());
}

TEST_F(CoordinatorTest, RestoresACheckpointThatTakesSeveralWorkerJobs) {
  StartCluster(6);
  for (ShardView& shard : shards_) AddParts(shard, 3000);
  const LogIndex index = log_state_.GetIndex();
  while (log_state_.GetCheckpoint().index() < index) CommitInserts(10);
  ASSERT_GT(store_.GetContents().pages.size(), 1500);
  for (Host& host : hosts_) CrashCoordinator(host);
  StartAllCoordinators();
  for (const NodeId id : {1, 2}) {
    ASSERT_TRUE(CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE, id)).ok());
  }
  for (const ShardView& shard : shards_) {
    proto::SyncRequest request;
    request.add_cursors()->set_shard_id(shard.id);
    const Manifest restored(CallAny(kSyncMethod, request).value().updates(0).snapshot());
    EXPECT_TRUE(restored.GetEntries() == shard.manifest.GetEntries());
  }
}

TEST_F(CoordinatorTest, RefusalAlsoNeedsAGuardedWrite) {
  StartCluster();
  const proto::CommitRequest request = MakeInsert(shards_[0]);
  CommitInserts(1);
  store_.SetAvailable(false);
  EXPECT_TRUE(IsRetryable(CallAny(kCommitMethod, request).status()));
  store_.SetAvailable(true);
  world_.RunFor(1s);
  const proto::CommitResponse response = CallAny(kCommitMethod, request).value();
  EXPECT_EQ(response.outcome(), proto::COMMIT_OUTCOME_CONFLICT);
  EXPECT_EQ(response.update().edits_size(), 1);
}

TEST_F(CoordinatorTest, FollowerAnswersReachIndexOnlyOnceItHasReachedIt) {
  StartCluster();
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_REACH_INDEX);
  GetFollower().log.SetReachable(false);
  CommitInserts(1);
  request.set_min_index(log_state_.GetIndex());
  proto::SyncResponse response = CallHost(GetFollower(), kSyncMethod, request).value();
  EXPECT_EQ(response.updates(0).edits_size(), 1);

  GetFollower().log.SetReachable(true);
  world_.RunFor(1s);
  GetAppender().process.Pause();
  response = CallHost(GetFollower(), kSyncMethod, request).value();
  EXPECT_FALSE(response.is_current());
  EXPECT_EQ(response.updates(0).edits_size(), 1);
  EXPECT_EQ(log_state_.GetIndex(), request.min_index());
}

TEST_F(CoordinatorTest, SupersededSenderReceivesTheTopology) {
  StartCluster();
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_REACH_INDEX);
  request.set_topology_version(CallAny(kSyncMethod, request)->header().topology_version());
  EXPECT_FALSE(CallAny(kSyncMethod, request)->has_topology());
  RegisterNode(1);
  request.set_topology_version(CallAny(kSyncMethod, request)->header().topology_version());
  EXPECT_GT(Topology(CallAny(kSyncMethod, request)->topology()).FindProcess(1)->incarnation(),
            request.sender().incarnation());
}

TEST_F(CoordinatorTest, SupersededCoordinatorExits) {
  StartCluster();
  for (const char* name : {"third", "first"}) {
    Host& original = *std::ranges::find(hosts_, std::string(name) + ":1", &Host::address);
    Host& replacement = hosts_.emplace_back(store_, world_.AddProcess(std::string(name) + "-new"));
    // A coordinator that answers keeps its name.
    original.process.Pause();
    StartCoordinator(replacement, name);
    world_.RunFor(3s);
    original.process.Resume();
    world_.RunFor(2s);
    EXPECT_THAT(original.fatal_error.ToString(), HasSubstr("superseded"));
    EXPECT_EQ(replacement.fatal_error, OkStatus());
    CommitInserts(1);
  }
}

TEST_F(CoordinatorTest, CoordinatorWithANodesNameExits) {
  StartCluster();
  Host& host = hosts_.emplace_back(store_, world_.AddProcess("fourth"));
  StartCoordinator(host, "node-1");
  world_.RunFor(1s);
  EXPECT_THAT(host.fatal_error.ToString(), HasSubstr("belongs to a node"));
}

TEST_F(CoordinatorTest, StatusHasLivenessTotalsAndTheHaltReason) {
  StartCluster();
  StartHeartbeats(1);
  CommitInserts(3);
  proto::RegisterRequest request = MakeRegisterRequest(*topology_, "node-2");
  request.mutable_process()->set_id(3);
  const Status refusal = CallAny(kRegisterMethod, request).status();
  EXPECT_EQ(refusal.code(), StatusCode::kFailedPrecondition);
  world_.RunFor(3s);

  const auto status = CallHost(GetFollower(), kClusterStatusMethod, {}).value();
  ASSERT_EQ(status.nodes_size(), 3);
  EXPECT_TRUE(status.nodes(0).is_up() && status.nodes(0).reports(0).is_caught_up());
  EXPECT_EQ(status.nodes(0).topology_version(), topology_->GetVersion());
  EXPECT_FALSE(status.nodes(1).is_up());
  EXPECT_EQ(status.nodes(1).halt_reason(), GetMessage(refusal));
  EXPECT_EQ(status.shards(0).part_count(), 3);
  EXPECT_EQ(status.shards(0).row_count(), 30);
  EXPECT_EQ(status.shards(1).writer_node_id(), topology_->FindShard(2)->replicas(0).node_id());
  RegisterNode(2);
  EXPECT_EQ(CallAny(kClusterStatusMethod, {})->nodes(1).halt_reason(), "");
}

TEST_F(CoordinatorTest, SnapshotsArePacedAndCommitsPassThem) {
  StartCluster();
  AddParts(shards_[1], 10'000);
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  request.mutable_cursors(1)->clear_version();
  Results<proto::SyncResponse> results;
  for (int index = 0; index < 30; ++index) StartCall(kSyncMethod, request, results);
  CommitInserts(2);
  EXPECT_FALSE(results[10].has_value());
  world_.RunFor(2s);
  EXPECT_EQ(results[10]->value().updates(1).snapshot().entries_size(), 10'000);
  EXPECT_EQ(results.back()->status().code(), StatusCode::kResourceExhausted);
}

TEST_F(CoordinatorTest, ClientDoesNotRepeatARefusedSnapshotRequestElsewhere) {
  StartCluster();
  AddParts(shards_[1], 20'000);
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  request.mutable_cursors(1)->clear_version();
  const uint64_t previous_count = client_.GetSentRequestCount();
  Results<proto::SyncResponse> results;
  for (int index = 0; index < 20; ++index) StartCall(kSyncMethod, request, results);
  EXPECT_EQ(CallAny(kSyncMethod, request).status().code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(client_.GetSentRequestCount(), previous_count + 1);
  world_.RunFor(2s);
}

TEST_F(CoordinatorTest, FortyLargeSnapshotsAreAllServedWithoutDelayingCommits) {
  StartCluster();
  AddParts(shards_[1], 20'000);
  proto::SyncRequest request = MakeSync(proto::SYNC_MODE_PERIODIC);
  request.mutable_cursors(1)->clear_version();
  const Duration start_time = world_.GetElapsedTime();
  size_t waiting_count = 40;
  longest_commit_ = {};
  for (int round = 0; round < 20 && waiting_count > 0; ++round) {
    Results<proto::SyncResponse> results;
    while (results.size() < waiting_count) StartCall(kSyncMethod, request, results);
    while (std::ranges::any_of(results, [](const auto& result) { return !result; }))
      CommitInserts(1);
    for (const auto& result : results) {
      if (result->ok()) {
        EXPECT_EQ((*result)->updates(1).snapshot().entries_size(), 20'000);
        --waiting_count;
      } else {
        EXPECT_EQ(result->status().code(), StatusCode::kResourceExhausted);
      }
    }
  }
  EXPECT_EQ(waiting_count, 0);
  // In simulated time: 400,000 entries a second, and no commit waits for a snapshot's turn.
  EXPECT_GE(world_.GetElapsedTime() - start_time, 1950ms);
  EXPECT_LT(longest_commit_, 50ms);
}

TEST_F(CoordinatorTest, RollingRestartKeepsTheLogConfirmed) {
  StartCluster();
  StartHeartbeats(1);
  for (Host& host : hosts_) {
    CrashCoordinator(host);
    world_.RunFor(2s);
    StartCoordinator(host);
    world_.RunFor(2s);
  }
  for (const Host& host : hosts_) {
    const auto response = CallHost(host, kSyncMethod, MakeSync(proto::SYNC_MODE_REACH_INDEX));
    EXPECT_NE(response.value().updates(0).version(), 0);
  }
}

TEST_F(CoordinatorTest, RestartedCoordinatorsServeDeltas) {
  StartCluster();
  AddParts(shards_[1], 20'000);
  CommitInserts(200);
  // Both cursors follow the start of the last checkpoint round; one is at the shard's last edit.
  const proto::SyncRequest request = MakeSync(proto::SYNC_MODE_IMMEDIATE);
  CommitInserts(3);
  ASSERT_GT(log_state_.GetCheckpoint().index(), 0);
  ASSERT_LE(log_state_.GetCheckpoint().index(), request.cursors(0).version());
  for (Host& host : hosts_) CrashCoordinator(host);
  StartAllCoordinators();
  // One replica does not confirm the log.
  EXPECT_EQ(CallAny(kSyncMethod, request).value().updates(0).version(), 0);
  ASSERT_TRUE(CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE, 2)).ok());
  const proto::SyncResponse response = CallAny(kSyncMethod, request).value();
  EXPECT_FALSE(response.updates(0).has_snapshot() || response.updates(1).has_snapshot());
  EXPECT_EQ(response.updates(0).edits_size(), 3);
}

TEST_F(CoordinatorTest, SnapshotsOfManyShardsAreSpreadOverResponses) {
  StartCluster(3);
  for (ShardView& shard : shards_) {
    AddParts(shard, 9000);
    shard = {shard.id};
  }
  proto::SyncResponse response = CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).value();
  EXPECT_EQ(response.updates(2).version(), 0);
  for (const int index : {0, 1}) shards_[index].ApplyUpdate(response.updates(index));
  response = CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).value();
  EXPECT_EQ(response.updates(2).snapshot().entries_size(), 9000);
}

TEST_F(CoordinatorTest, ClientFollowsTheResponseHeaderAndLearnsAddresses) {
  StartCluster();
  CoordinatorClient client(node_process_.GetRuntime(), rpc_, {GetFollower().address});
  const auto send_sync = [&] {
    return world_.RunTask(client.Call(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE))).status();
  };
  EXPECT_EQ(send_sync(), OkStatus());
  CrashCoordinator(GetFollower());
  EXPECT_EQ(send_sync(), OkStatus());
  CrashCoordinator(GetAppender());
  EXPECT_TRUE(IsRetryable(send_sync()));
  client.UpdateAddresses(log_state_.GetTopology()->GetMessage());
  EXPECT_EQ(send_sync(), OkStatus());
}

}  // namespace
}  // namespace waybill
