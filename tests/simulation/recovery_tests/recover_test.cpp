// Losses of the coordinators' log, on whole simulated clusters.
#include "manifest/log_record.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/recovery_fixture.h"
#include "storage/layout.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class RecoverTest : public RecoveryFixture {
 protected:
  // Lets the cluster acknowledge writes that the returned copy lacks.
  LogContents TakeOldCopy() {
    LogContents contents = log_store_.GetContents();
    RunFor(1500ms);
    return contents;
  }

  void ExpectRecovery(uint64_t epoch = 2) {
    const StatusOr<RecoverResult> result = Recover();
    ASSERT_EQ(result.status(), OkStatus());
    EXPECT_EQ(result->epoch, epoch);
  }

  std::vector<std::set<PartId>> ListKeptParts() {
    std::vector<std::set<PartId>> ids;
    for (Server* node : cluster_.GetNodes()) {
      DurableParts parts = FindDurableParts(node->process.GetDisk());
      parts.merge(FindQuarantinedParts(node->process.GetDisk()));
      ids.emplace_back();
      for (const auto& [id, bytes] : parts) ids.back().insert(id);
    }
    return ids;
  }

  std::set<PartId> ListPendingParts() {
    RpcClient rpc(world_.AddProcess("inspector").GetRuntime());
    const std::string address = cluster_.GetCoordinatorAddresses().front();
    const auto log =
        world_.RunTask(rpc.Call(kInspectLogMethod, {address}, proto::InspectLogRequest(), 5s));
    std::set<PartId> ids;
    for (const auto& entry : log.value().pending_parts()) ids.insert(FromProto(entry.id()));
    return ids;
  }

  std::set<PartId> ListUnavailableParts() {
    const proto::ClusterStatusResponse status = GetStatus(DrawRunningNode());
    std::set<PartId> ids;
    for (const proto::NodeStatus& node : status.nodes()) {
      for (const proto::ReplicaReport& report : node.reports()) {
        for (const proto::PartId& id : report.unavailable_parts()) ids.insert(FromProto(id));
      }
    }
    return ids;
  }

  // Ends after the log is complete, and before replica has restored its quarantine.
  void InterruptAfterUpload(Server& replica) {
    RestartOnLog({});
    std::optional<StatusOr<RecoverResult>> result;
    TaskScope scope;
    scope.Spawn(World::StoreResult(StartRecovery(MakeRecoverOptions()), result));
    ASSERT_TRUE(world_.RunUntil([&] {
      const auto& records = log_store_.GetContents().records;
      return !records.empty() && DecodeRecord(records.rbegin()->second)->freeze_reason().empty();
    }));
    StopServer(replica);
  }
};

TEST_P(RecoverTest, LastRecordOfAnInterruptedRunArrivesDuringTheSurvey) {
  std::vector<LogContents> copies;
  log_store_.SetObserver([&](const LogAppend&) { copies.push_back(log_store_.GetContents()); });
  Server& replica = *ListReplicas(0)[0];
  InterruptAfterUpload(replica);
  log_store_.SetObserver(nullptr);
  RestartOnLog(copies.at(copies.size() - 2));
  RecoverOptions options = MakeRecoverOptions();
  options.on_progress = [&](const std::string& line) {
    if (line != "surveying the nodes") return;
    log_store_.RestoreContents(copies.back());
    world_.ScheduleAfter(2 * options.grace_period, [&] { StartServer(replica); });
  };
  EXPECT_EQ(world_.RunTask(StartRecovery(options)).status().code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(GetEpoch(log_store_.GetContents().head.index), 2);
  ExpectAllEvents();
}

TEST_P(RecoverTest, RefusesAnIntactLog) {
  EXPECT_EQ(Recover().status().code(), StatusCode::kAlreadyExists);
  RecoverOptions options = MakeRecoverOptions();
  options.allows_data_loss = true;
  EXPECT_EQ(world_.RunTask(StartRecovery(options)).status().code(), StatusCode::kAlreadyExists);
  for (const Server* node : cluster_.GetNodes()) EXPECT_EQ(node->process.GetCrashCount(), 0);
  ExpectAllEvents();
}

TEST_P(RecoverTest, ErasedLogUnderRunningProcesses) {
  log_store_.RestoreContents({});
  RunFor(3s);
  EXPECT_THAT(GetStatus(DrawRunningNode()).freeze_reason(), HasSubstr("waybill recover"));
  EXPECT_EQ(CountEvents(DrawRunningNode(), proto::CONSISTENCY_BOUNDED).status(), OkStatus());
  RecoverOptions options = MakeRecoverOptions();
  options.seed_addresses.clear();
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  ExpectAllEvents();
  for (const Server* server : cluster_.GetCoordinators()) {
    EXPECT_EQ(server->process.GetCrashCount(), 0);
  }
  EXPECT_EQ(Recover().status().code(), StatusCode::kAlreadyExists);
}

TEST_P(RecoverTest, ErasedLogAfterAPowerLoss) {
  RestartOnLog({});
  const std::vector<std::set<PartId>> kept_parts = ListKeptParts();
  RunFor(3s);
  const proto::ClusterStatusResponse status = GetStatus(DrawRunningNode());
  EXPECT_THAT(status.coordinator_error(), HasSubstr("waybill recover"));
  EXPECT_EQ(status.nodes_size(), cluster_.GetNodes().size());
  EXPECT_EQ(ListKeptParts(), kept_parts);
  RecoverOptions options = MakeRecoverOptions();
  options.seed_addresses.resize(1);
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  ExpectAllEvents();
}

TEST_P(RecoverTest, OldLogUnderRunningProcesses) {
  log_store_.RestoreContents(TakeOldCopy());
  RunFor(1s);
  ExpectRecovery();
  ExpectAllEvents();
}

TEST_P(RecoverTest, OldLogAfterARestart) {
  LogContents old_copy = TakeOldCopy();
  for (Server& server : cluster_.GetServers()) server.process.Crash();
  log_store_.RestoreContents(std::move(old_copy));
  ExpectRecovery();
  ExpectAllEvents();
}

// The power loss may drop every journal edit that contradicts the old copy.
TEST_P(RecoverTest, OldLogAfterAPowerLossIsForced) {
  LogContents old_copy = TakeOldCopy();
  StopLoad();
  RestartOnLog(std::move(old_copy));
  RunFor(3s);
  RecoverOptions options = MakeRecoverOptions();
  options.should_force = true;
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  ExpectAllEvents();
}

TEST_P(RecoverTest, SecondLossStartsAThirdEpoch) {
  const LogContents first_epoch = TakeOldCopy();
  RestartOnLog({});
  ExpectRecovery(2);
  RunFor(world_.GetRandom().DrawDuration({0s, 2s}));
  log_store_.RestoreContents(first_epoch);
  ExpectRecovery(3);
  RestartOnLog(log_store_.GetContents());
  ExpectAllEvents();
}

TEST_P(RecoverTest, AbsentReplicasReturnLater) {
  const std::vector<Server*> absent_nodes = SelectOneReplicaPerShard();
  const bool is_partitioned = world_.GetRandom().DrawBool(0.5);
  log_store_.RestoreContents({});
  for (Server* node : absent_nodes) {
    is_partitioned ? world_.IsolateProcess(node->process) : StopServer(*node);
  }
  RecoverOptions options = MakeRecoverOptions();
  options.allows_absent_nodes = false;  // The other replicas have run since before the loss.
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  EXPECT_EQ(GetEpoch(log_store_.GetContents().head.index), 2);
  RunFor(2s);
  world_.HealAllLinks();
  for (Server* node : absent_nodes) StartServer(*node);
  RunFor(3s);
  ExpectAllEvents();
  const proto::ClusterStatusResponse status = GetStatus(DrawRunningNode());
  for (const proto::Process& process : status.topology().processes()) {
    EXPECT_EQ(GetEpoch(process.incarnation()), 2) << process.name();
  }
}

// The first replica misses the last writes, and the second one is the only other holder.
TEST_P(RecoverTest, ReplicasThatPredateTheForkKeepTheLostWrites) {
  const std::vector<Server*> replicas = ListReplicas(0);
  const std::string journal_directory = JoinPath(kDataDirectory, kManifestsDirectoryName);
  const DiskSnapshot old_disk = replicas[1]->process.GetDisk().TakeSnapshot();
  StopServer(*replicas[0]);
  LogContents old_copy = TakeOldCopy();
  RunFor(2s);
  StopLoad();
  RunFor(2s);
  for (Server& server : cluster_.GetServers()) StopServer(server, CrashKind::kProcess);
  // As after a power loss that drops the journal's unsynced edits.
  DiskSnapshot disk = replicas[1]->process.GetDisk().TakeSnapshot();
  for (const auto& [path, bytes] : old_disk.files) {
    if (path.starts_with(journal_directory)) disk.files[path] = bytes;
  }
  replicas[1]->process.GetDisk().RestoreSnapshot(disk);
  log_store_.RestoreContents(std::move(old_copy));

  for (Server* server : cluster_.GetCoordinators()) StartServer(*server);
  StartServer(*replicas[0]);
  StartServer(*replicas[1]);
  RunFor(3s);
  for (int index = 0; index < 5; ++index) world_.RunTask(WriteEvents(*replicas[0]));
  RunFor(3s);
  ASSERT_EQ(GetStatus(*replicas[0]).freeze_reason(), "");

  // The witness freezes the log, and is then lost for good.
  for (Server* server : cluster_.GetNodes()) StartServer(*server);
  RunFor(2s);
  StopServer(*replicas[2]);
  RestartOnLog(log_store_.GetContents());
  RunFor(1s);
  EXPECT_THAT(GetStatus(*replicas[0]).freeze_reason(), HasSubstr("waybill recover"));
  ExpectRecovery();
  ExpectAllEvents();
}

TEST_P(RecoverTest, EmptiedReplicaIsNotIntact) {
  const std::vector<Server*> replicas = ListReplicas(0);
  log_store_.RestoreContents({});
  StopServer(*replicas[0]);
  StopServer(*replicas[1]);
  replicas[1]->process.GetDisk().Wipe();
  StartServer(*replicas[1]);
  const Status refusal = Recover().status();
  EXPECT_EQ(refusal.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(GetMessage(refusal), HasSubstr(replicas[0]->GetName() + " did not answer"));
  EXPECT_THAT(GetMessage(refusal), HasSubstr(replicas[1]->GetName() + " was emptied"));
  EXPECT_EQ(log_store_.GetContents().head, LogHead{});
  EXPECT_EQ(replicas[2]->process.GetCrashCount(), 0);

  StartServer(*replicas[0]);
  ExpectRecovery();
  ExpectAllEvents();
}

TEST_P(RecoverTest, ReplicaThatNeverCaughtUpIsNotIntact) {
  const std::vector<Server*> replicas = ListReplicas(0);
  for (Server* server : replicas) StopServer(*server);
  replicas[1]->process.GetDisk().Wipe();
  StartServer(*replicas[1]);
  RunFor(3s);
  RestartOnLog({});
  StartServer(*replicas[2]);
  EXPECT_THAT(GetMessage(Recover().status()), HasSubstr(replicas[1]->GetName() + " was emptied"));

  StartServer(*replicas[0]);
  ExpectRecovery();
  ExpectAllEvents();
}

TEST_P(RecoverTest, OneIntactReplicaNeedsAnOverride) {
  StopLoad();
  RunFor(3s);
  const std::vector<Server*> replicas = ListReplicas(0);
  log_store_.RestoreContents({});
  for (Server* server : {replicas[0], replicas[1]}) {
    server->process.Crash();
    server->process.GetDisk().Wipe();
  }
  RecoverOptions options = MakeRecoverOptions();
  EXPECT_EQ(Recover().status().code(), StatusCode::kFailedPrecondition);
  options.allows_data_loss = true;
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  ExpectAllEvents();
}

// Nothing on the two answering disks shows that there were later writes.
TEST_P(RecoverTest, LateReplicaInsertsWhatAnOldDiskLacked) {
  const std::vector<Server*> replicas = ListReplicas(0);
  StopServer(*replicas[0]);
  const DiskSnapshot old_disk = replicas[1]->process.GetDisk().TakeSnapshot();
  RunFor(2s);
  StopLoad();
  StopServer(*replicas[1]);
  StopServer(*replicas[2]);
  replicas[1]->process.GetDisk().RestoreSnapshot(old_disk);
  RestartOnLog({});
  StartServer(*replicas[0]);
  StartServer(*replicas[1]);
  RecoverOptions options = MakeRecoverOptions();
  options.allows_absent_nodes = false;
  const Status refusal = world_.RunTask(StartRecovery(options)).status();
  EXPECT_EQ(refusal.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(std::string(GetMessage(refusal)),
              testing::HasSubstr(replicas[2]->GetName() + " did not answer, and"));
  ExpectRecovery();
  StartServer(*replicas[2]);
  RunFor(10s);
  ExpectAllEvents();
}

TEST_P(RecoverTest, FailsIfTheOnlyCopiesAreRemovedAfterTheSurvey) {
  const std::vector<Server*> replicas = ListReplicas(0);
  StopServer(*replicas[0]);
  RunFor(2s);
  StopLoad();
  log_store_.RestoreContents({});
  StopServer(*replicas[2]);
  RunFor(400ms);
  StopServer(*replicas[1], CrashKind::kProcess);
  StartServer(*replicas[0]);
  StartServer(*replicas[1]);
  RecoverOptions options = MakeRecoverOptions();
  options.on_progress = [&](const std::string& line) {
    if (!line.starts_with("writing the manifests")) return;
    replicas[1]->process.GetDisk().EraseDirectory(GetDataPath(kSegmentsDirectoryName));
  };
  const Status status = world_.RunTask(StartRecovery(options)).status();
  // In some seeds every part has a file of its own.
  if (!status.ok()) {
    EXPECT_THAT(GetMessage(status), HasSubstr("no running replica has an intact copy"));
    StartServer(*replicas[2]);
    RunFor(10s);
  }
  RunFor(1s);  // A coordinator that does not append lags behind the log.
  // An erased part that never committed has no other copy, and looks like an acknowledged one.
  const std::set<PartId> pending_ids = ListPendingParts();
  // Neither has a listed part that replicas[2] had merged. The duplicate check of the pending parts
  // needs its rows, so those stay pending even with a copy.
  std::set<PartId> lost_ids = ListUnavailableParts();
  for (const PartId id : pending_ids) lost_ids.erase(id);
  if (lost_ids.empty()) lost_ids = pending_ids;
  if (!lost_ids.empty()) {
    ASSERT_FALSE(status.ok());
    for (const std::set<PartId>& ids : ListKeptParts()) {
      for (const PartId id : lost_ids) EXPECT_FALSE(ids.contains(id));
    }
    options = MakeRecoverOptions();
    options.allows_data_loss = true;
    ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  }
  ExpectAllEvents();
}

// After a power loss, no journal lists the last inserts, so no manifest of the new epoch does.
TEST_P(RecoverTest, LossOfEveryCopyAfterAnInterruptionIsReported) {
  InterruptAfterUpload(*cluster_.GetNodes().front());
  for (Server* node : cluster_.GetNodes()) {
    StopServer(*node);
    node->process.GetDisk().EraseDirectory(GetDataPath(kSegmentsDirectoryName));
    StartServer(*node);
  }
  RunFor(world_.GetRandom().DrawDuration({0s, 10s}));
  const Status status = Recover().status();
  if (status.ok() || absl::IsAlreadyExists(status)) return ExpectAllEvents();
  EXPECT_THAT(GetMessage(status), HasSubstr("no running replica has an intact copy"));
  EXPECT_FALSE(CountEvents(DrawRunningNode(), proto::CONSISTENCY_STRONG).ok());
}

TEST_P(RecoverTest, RepeatedRunReportsTheLostPartsOfTheLastEpoch) {
  StopLoad();
  RunFor(3s);
  RestartOnLog({});
  ExpectRecovery();
  for (Server* node : cluster_.GetNodes()) StopServer(*node);
  for (Server* node : cluster_.GetNodes()) {
    for (const std::string_view name : {kSegmentsDirectoryName, kPartsDirectoryName}) {
      node->process.GetDisk().EraseDirectory(GetDataPath(name));
    }
    StartServer(*node);
  }
  RunFor(world_.GetRandom().DrawDuration({0s, 10s}));
  EXPECT_THAT(GetMessage(Recover().status()), HasSubstr("no running replica has an intact copy"));
}

TEST_P(RecoverTest, ReplicaLostDuringTheRestoreNeedsForce) {
  Server& lost_node = *ListReplicas(0).back();
  InterruptAfterUpload(lost_node);
  lost_node.process.GetDisk().Wipe();
  StartServer(lost_node);
  const Status timeout = Recover().status();
  EXPECT_EQ(timeout.code(), StatusCode::kDeadlineExceeded);
  EXPECT_THAT(GetMessage(timeout), HasSubstr("on " + lost_node.GetName()));
  EXPECT_FALSE(CountEvents(lost_node, proto::CONSISTENCY_STALE).ok());
  const auto request_write = [&](RpcClient& rpc, const std::string& address) {
    proto::WriteRequest request;
    *request.mutable_hash_range() = topology_.shards(0).hash_range();
    return world_.RunTask(rpc.Call(kWriteMethod, {address}, request, 5s)).status();
  };
  RpcClient rpc(world_.AddProcess("purger").GetRuntime());
  proto::PurgeQuarantineRequest purge;
  purge.set_is_all(true);
  const std::string address = MakeRecoverOptions().seed_addresses.front();
  EXPECT_THAT(GetMessage(request_write(rpc, address)), HasSubstr("is restoring"));
  EXPECT_EQ(world_.RunTask(rpc.Call(kPurgeQuarantineMethod, {address}, purge, 5s)).status().code(),
            StatusCode::kFailedPrecondition);

  RecoverOptions options = MakeRecoverOptions();
  options.should_force = true;
  EXPECT_EQ(world_.RunTask(StartRecovery(options)).value().epoch, 3);
  ExpectAllEvents();
}

TEST_P(RecoverTest, ReadsContinueWithoutCoordinators) {
  if (world_.GetRandom().DrawBool(0.5)) {
    log_store_.SetAvailable(false);
  } else {
    for (Server* server : cluster_.GetCoordinators()) StopServer(*server);
  }
  RunFor(5s);
  for (Server* node : cluster_.GetNodes()) {
    EXPECT_EQ(CountEvents(*node, proto::CONSISTENCY_BOUNDED).status(), OkStatus());
  }
  EXPECT_TRUE(IsRetryable(CountEvents(DrawRunningNode(), proto::CONSISTENCY_STRONG).status()));
  const proto::ClusterStatusResponse status = GetStatus(DrawRunningNode());
  EXPECT_NE(status.coordinator_error(), "");
  EXPECT_EQ(std::ranges::count(status.nodes(), true, &proto::NodeStatus::is_up),
            cluster_.GetNodes().size());
  EXPECT_GT(status.shards(0).row_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoverTest, testing::Range<uint64_t>(1, 13));
// In OldLogAfterARestart, the coordinators took the whole grace period to start.
INSTANTIATE_TEST_SUITE_P(Regressions, RecoverTest, testing::Values(30, 72));

class InterruptedRecoverTest : public RecoverTest {
 protected:
  void InjectFault() {
    Random& random = world_.GetRandom();
    Server& server = cluster_.GetServers()[random.DrawIndex(cluster_.GetServers().size())];
    const int64_t choice = random.DrawInteger(0, 9);
    if (choice < 3) {
      server.process.LosePower();
    } else if (choice < 6) {
      DrawRunningNode().process.ArmCrash(random.DrawIndex(200), CrashKind::kPowerLoss);
    } else if (choice < 7) {
      RestartOnLog(log_store_.GetContents());
    } else if (choice < 8) {
      RestartOnLog({});
    }
  }
};

// Each attempt ends at a random time, or a random number of log records after its start.
TEST_P(InterruptedRecoverTest, NextRunFinishes) {
  Random& random = world_.GetRandom();
  log_store_.GetOptions().stale_read_probability = random.DrawChoice({0.0, 0.3});
  log_store_.GetOptions().append_timeout_probability = random.DrawChoice({0.0, 0.03});
  log_store_.RestoreContents(random.DrawBool(0.5) ? LogContents() : TakeOldCopy());
  for (int attempt = 0; attempt < 4; ++attempt) {
    std::optional<StatusOr<RecoverResult>> result;
    TaskScope scope;
    scope.Spawn(World::StoreResult(StartRecovery(MakeRecoverOptions()), result));
    size_t append_count = 0;
    log_store_.SetObserver([&](const LogAppend&) { ++append_count; });
    const size_t last_count = random.DrawInteger(1, random.DrawChoice<int64_t>({6, 60}));
    std::ignore = world_.RunUntil([&] { return append_count >= last_count; },
                                  random.DrawDuration({0ms, 1500ms}));
    log_store_.SetObserver(nullptr);
    InjectFault();
    if (random.DrawBool(0.3)) RunFor(random.DrawDuration({0ms, 1s}));
  }
  log_store_.GetOptions().append_timeout_probability = 0;
  const Status status = Recover().status();
  ASSERT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
  for (Server* node : cluster_.GetNodes()) node->process.DisarmCrash();
  ExpectAllEvents();
  EXPECT_GE(GetEpoch(log_store_.GetContents().head.index), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedRecoverTest, testing::Range<uint64_t>(1, 201));

}  // namespace
}  // namespace waybill
