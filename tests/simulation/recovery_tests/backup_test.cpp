// Backups and restores under load, while processes crash and shards are split, merged and moved.
#include <optional>

#include "backup/backup_locks.h"
#include "backup/backup_reader.h"
#include "coordinator/backup/backup_task_client.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kRoot = "/mount";
constexpr const char* kPath = "/mount/backups";

using RowSet = std::set<std::string>;

class BackupTest : public OperationFixture {
 protected:
  explicit BackupTest(uint64_t max_pinned_bytes = GetParam() % 2 == 0 ? 0 : 256 * kMiB)
      : OperationFixture(
            [&](Scenario& scenario) { scenario.node.backup = {kRoot, max_pinned_bytes}; }) {
    EXPECT_EQ(shared_disk_.CreateDirectories(kRoot), OkStatus());
    for (Server* node : cluster_.GetNodes()) node->process.GetDisk().Mount(kRoot, &shared_disk_);
  }

  Task<Status> StartOperation(proto::OperationKind kind) {
    proto::OperationSpec spec;
    spec.set_kind(kind);
    spec.set_directory(kPath);
    return RunOperation(spec);
  }
  Status RunBackup() { return world_.RunTask(StartOperation(proto::OPERATION_KIND_BACKUP), 30min); }

  void LimitTransfers(uint64_t bytes_per_second) {
    proto::UpdateSettingsRequest request;
    request.mutable_changes()->set_max_transfer_bytes_per_second(bytes_per_second);
    while (!world_.RunTask(coordinators_.Call(kUpdateSettingsMethod, request)).ok()) RunFor(50ms);
  }

  Task<> CrashServers(int crash_count) {
    for (Random& random = world_.GetRandom(); crash_count > 0; --crash_count) {
      co_await SleepFor(cluster_.GetClientClock(), random.DrawDuration({10ms, 1500ms}));
      Server& server = cluster_.GetServers()[random.DrawIndex(cluster_.GetServers().size())];
      world_.ScheduleAfter({}, [&server] {
        if (server.IsRunning()) server.process.LosePower();
      });
    }
  }

  Task<> ChangeTopology() {
    co_await SleepFor(cluster_.GetClientClock(), world_.GetRandom().DrawDuration({0ms, 1500ms}));
    EXPECT_EQ(co_await SplitShard(0), OkStatus());
    EXPECT_EQ(co_await SplitShard(1), OkStatus());
    EXPECT_EQ(co_await MergeFirstShards(), OkStatus());
    EXPECT_EQ(co_await ReplaceNode(*ListReplicas(0).back()), OkStatus());
  }

  void StartFaults() {
    faults_.Spawn(CrashServers(8));
    faults_.Spawn(ChangeTopology());
  }
  void WaitForFaults() {
    LimitTransfers(400 * kMiB);
    EXPECT_TRUE(world_.RunUntil([&] { return faults_.IsEmpty(); }));
  }

  // Of the latest backup.
  RowSet ReadBackupRows() {
    const BackupDirectory directory = BackupDirectory::Open(shared_disk_, kPath).value();
    const std::string name = directory.ListBackups().value().back();
    const proto::BackupDescriptor descriptor = directory.ReadDescriptor(name).value();
    BackupReader reader(directory, name, descriptor, {}, {});
    RowSet rows;
    for (RestoreBatch batch; !batch.is_last;) {
      batch = reader.ReadBatch({.byte_count = kMiB}).value();
      for (const RowView row : SplitRows(batch.rows.bytes)) {
        EXPECT_TRUE(rows.emplace(row.GetBytes()).second) << "a duplicate event";
      }
    }
    EXPECT_EQ(rows.size(), descriptor.totals().row_count());
    return rows;
  }

  proto::Operation FindLastOperation(proto::OperationKind kind) {
    proto::Operation operation;
    for (const auto status = world_.RunTask(FetchStatus());
         const auto& entry : status.operations()) {
      if (entry.operation().spec().kind() == kind) operation = entry.operation();
    }
    return operation;
  }

  SimulatedProcess& file_server_ = world_.AddProcess("file server");
  SimulatedDisk& shared_disk_ = file_server_.GetDisk();
  TaskScope faults_;
};

TEST_P(BackupTest, HasEveryEarlierEventDespiteFaults) {
  RunFor(3s);
  LimitTransfers(16 * kKiB);
  const RowSet expected_rows = acknowledged_rows_;
  StartFaults();
  ASSERT_EQ(RunBackup(), OkStatus());
  file_server_.LosePower(UnsyncedData::kDropped);
  const RowSet rows = ReadBackupRows();
  EXPECT_TRUE(std::ranges::includes(rows, expected_rows)) << "an event is lost";
  EXPECT_TRUE(std::ranges::includes(sent_rows_, rows)) << "an event was never sent";
  EXPECT_THAT(ListLocks(BackupDirectory::Open(shared_disk_, kPath).value()).value(), IsEmpty());
  WaitForFaults();
  ExpectAllEvents();
}

TEST_P(BackupTest, RestoreResumesAndCountsEachEventOnce) {
  ASSERT_EQ(RunBackup(), OkStatus());
  const uint64_t row_count = ReadBackupRows().size();
  LimitTransfers(4 * kKiB);
  StartFaults();
  ASSERT_EQ(world_.RunTask(StartOperation(proto::OPERATION_KIND_RESTORE), 30min), OkStatus());
  const auto counts = FindLastOperation(proto::OPERATION_KIND_RESTORE).backup().counts();
  EXPECT_EQ(counts.duplicate_count(), row_count);
  EXPECT_EQ(counts.inserted_count(), 0);
  WaitForFaults();
  ExpectAllEvents();
}

TEST_P(BackupTest, WriterTellsARestoreWhetherClientsAreWriting) {
  proto::WriteRequest request;
  ToProto(HashRange(), request.mutable_hash_range());
  request.set_rows(*acknowledged_rows_.begin());
  request.set_is_background(true);
  const auto has_client_writes = [&] {
    StatusOr<proto::WriteResponse> response;
    while (!(response = CallNode(kWriteMethod, *ListReplicas(0)[1], request)).ok()) RunFor(50ms);
    return response->has_client_writes();
  };
  EXPECT_TRUE(has_client_writes());
  StopLoad();
  RunFor(5s);
  EXPECT_FALSE(has_client_writes());
  EXPECT_FALSE(has_client_writes());
}

TEST_P(BackupTest, FailsIfOneNodeLacksTheMount) {
  for (Server* node : ListReplicas(0)) {
    SimulatedDisk& disk = node->process.GetDisk();
    disk.Mount(kRoot, nullptr);
    ASSERT_EQ(disk.CreateDirectories(kRoot), OkStatus());
    EXPECT_THAT(RunBackup().ToString(), HasSubstr("same file system"));
    disk.Mount(kRoot, &shared_disk_);
  }
  EXPECT_THAT(BackupDirectory::Open(shared_disk_, kPath)->ListBackups().value(), IsEmpty());
  EXPECT_EQ(RunBackup(), OkStatus());
}

TEST_P(BackupTest, FailedWriteOrSyncStopsNoNodeAndLeavesNoDamagedBackup) {
  ASSERT_EQ(RunBackup(), OkStatus());
  int failure_count = 0;
  for (uint64_t step = GetParam() % 3; step < 30; step += 3) {
    shared_disk_.FailMutation(step, absl::InternalError("failure of the file server"));
    const Status status = RunBackup();
    if (!status.ok()) {
      ++failure_count;
      EXPECT_THAT(status.ToString(), HasSubstr("failure of the file server"));
    }
    EXPECT_FALSE(ReadBackupRows().empty());
  }
  EXPECT_GT(failure_count, 5);
  for (const Server* node : cluster_.GetNodes()) EXPECT_EQ(node->process.GetCrashCount(), 0);
}

TEST_P(BackupTest, DamagedReplicaDoesNotReachTheBackup) {
  StopLoad();
  RunFor(15s);
  SimulatedDisk& disk = ListReplicas(0).back()->process.GetDisk();
  for (const auto& [path, bytes] : disk.TakeSnapshot().files) {
    if (path.ends_with(".part")) disk.CorruptByte(path, 0);
  }
  ASSERT_EQ(RunBackup(), OkStatus());
  EXPECT_TRUE(std::ranges::includes(ReadBackupRows(), acknowledged_rows_));
}

TEST_P(BackupTest, CancellationIsReportedOnlyIfTheDirectoryLacksTheBackup) {
  std::optional<Status> result;
  TaskScope backup;
  backup.Spawn(World::StoreResult(StartOperation(proto::OPERATION_KIND_BACKUP), result));
  // The node that has published the descriptor cannot report that before the cancellation.
  ASSERT_TRUE(world_.RunUntil([&] {
    const auto files = shared_disk_.ListDirectory(std::string(kPath) + "/backups");
    return files.ok() && !files->empty();
  }));
  for (Server* node : cluster_.GetNodes()) node->process.Pause();
  proto::CancelOperationRequest request;
  request.set_operation_id(FindLastOperation(proto::OPERATION_KIND_BACKUP).id());
  const auto response = world_.RunTask(coordinators_.Call(kCancelOperationMethod, request));
  for (Server* node : cluster_.GetNodes()) node->process.Resume();
  ASSERT_EQ(response.value().status().operation().state(), proto::OPERATION_STATE_CANCELLING);
  ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(*result, OkStatus());
  EXPECT_EQ(FindLastOperation(proto::OPERATION_KIND_BACKUP).backup().totals().row_count(),
            ReadBackupRows().size());
}

using ProgressingBackupTest = BackupTest;

TEST_P(ProgressingBackupTest, SurvivesAnyNumberOfCrashesWhileItProgresses) {
  constexpr int kDayCount = 200;
  constexpr int kFailureCount = BackupTaskClient::kMaxAttemptCount + 2;
  StopLoad();
  for (int day = 1; day <= kDayCount; ++day) {
    proto::WriteRequest request;
    ToProto(HashRange(), request.mutable_hash_range());
    for (int count = 0; count < 100; ++count) {
      const std::string shipment_id = fmt::format("{:x}", cluster_.GetClientRuntime().random());
      AppendRow({.shipment_id = shipment_id, .time_us = day * kMicrosecondsPerDay},
                *request.mutable_rows());
    }
    while (!CallNode(kWriteMethod, *ListReplicas(0)[0], request).ok()) RunFor(50ms);
  }
  RunFor(30s);
  LimitTransfers(4 * kKiB);
  std::optional<Status> result;
  faults_.Spawn(World::StoreResult(StartOperation(proto::OPERATION_KIND_BACKUP), result));
  const auto count_parts = [this] {
    return FindLastOperation(proto::OPERATION_KIND_BACKUP).backup().counts().copied_part_count();
  };
  for (int failure_count = 0; failure_count < kFailureCount; ++failure_count) {
    for (const uint64_t count = count_parts(); !result && count_parts() == count;) RunFor(100ms);
    ASSERT_EQ(result, std::nullopt) << "after " << failure_count << " failures";
    for (Server* node : ListReplicas(0)) StopServer(*node);
    RunFor(3s);
    for (Server* node : ListReplicas(0)) StartServer(*node);
  }
  LimitTransfers(400 * kMiB);
  ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }, 10min));
  EXPECT_EQ(result, OkStatus());
}

class UnpinnedBackupTest : public BackupTest {
 protected:
  UnpinnedBackupTest() : BackupTest(/*max_pinned_bytes=*/0) {}

  // Of the files of the shard's last replica, which runs the backup.
  std::set<std::string> ListLivePaths() {
    proto::ListPartsRequest request;
    request.set_shard_id(topology_.shards(0).id());
    std::set<std::string> paths;
    for (const auto list = CallNode(kListPartsMethod, *ListReplicas(0).back(), request).value();
         const proto::ListedPart& part : list.parts()) {
      if (part.entry().level() > 0 && !part.is_missing()) paths.insert(part.path());
    }
    return paths;
  }
};

TEST_P(UnpinnedBackupTest, PinsOnlyThePartsInTransitAndConverges) {
  constexpr size_t kPartsInTransit = 4;
  RunFor(40s);
  LimitTransfers(kKiB);
  const RowSet expected_rows = acknowledged_rows_;
  std::optional<Status> result;
  faults_.Spawn(World::StoreResult(StartOperation(proto::OPERATION_KIND_BACKUP), result));
  RunFor(1s);
  const std::set<std::string> initial_paths = ListLivePaths();
  RunFor(30s);
  const std::set<std::string> live_paths = ListLivePaths();
  RunFor(3s);
  ASSERT_EQ(result, std::nullopt);
  const SimulatedDisk& disk = ListReplicas(0).back()->process.GetDisk();
  const auto is_pinned = [&](const std::string& path) {
    return !live_paths.contains(path) && !disk.GetCachedContents(path).empty();
  };
  EXPECT_LE(std::ranges::count_if(initial_paths, is_pinned), kPartsInTransit);

  LimitTransfers(16 * kKiB);
  ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
  ASSERT_EQ(result, OkStatus());
  EXPECT_TRUE(std::ranges::includes(ReadBackupRows(), expected_rows));
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupTest, testing::Range<uint64_t>(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, ProgressingBackupTest, testing::Values(uint64_t{1}));
INSTANTIATE_TEST_SUITE_P(Seeds, UnpinnedBackupTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace waybill
