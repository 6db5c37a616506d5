// Restores of another cluster's backup that attach its parts, beside resends of its events and
// faults.
#include "backup/backup_locks.h"
#include "manifest/log_record.h"
#include "part/part_writer.h"
#include "part/row_order.h"
#include "simulation/recovery_tests/operation_fixture.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr const char* kRoot = "/mount";
constexpr const char* kPath = "/mount/backups";
constexpr const char* kBackupName = "20260305T131800.250Z";
constexpr ClusterId kSourceClusterId = 0x50c;
constexpr int kDayCount = 24;
constexpr int kPartsPerDay = 3;
constexpr int kRowsPerPart = 20;

class AttachTest : public OperationFixture {
 protected:
  AttachTest() : OperationFixture([](Scenario& scenario) { scenario.node.backup = {kRoot}; }) {
    EXPECT_EQ(shared_disk_.CreateDirectories(kRoot), OkStatus());
    for (Server* node : cluster_.GetNodes()) node->process.GetDisk().Mount(kRoot, &shared_disk_);
    WriteBackup();
    log_store_.SetObserver([this](const LogAppend& append) { CountAttachedParts(append.record); });
  }
  ~AttachTest() override { log_store_.SetObserver(nullptr); }

  // The parts of one day overlap each other, but not the fixture's load.
  std::string EncodeNextPart(int day, uint16_t format_version) {
    std::vector<RowView> rows;
    for (int index = 0; index < kRowsPerPart; ++index) {
      std::string row;
      AppendRow(
          {.shipment_id = fmt::format("B{}", sent_rows_.size()),
           .time_us = kSimulatedEpochUs - (kDayCount + 1 - day) * kMicrosecondsPerDay + index},
          row);
      rows.emplace_back(sent_rows_.insert(row).first->data());
      backup_rows_[day].push_back(std::move(row));
    }
    std::ranges::sort(rows);
    const std::vector<uint64_t> versions(rows.size(),
                                         format_version < 3 ? 9 : ComputeClockOrder(0));
    return EncodePart({kSourceClusterId,
                       {1, sent_rows_.size()},
                       {},
                       PartFormat::MakeForTesting(format_version),
                       9},
                      rows, versions);
  }

  void WriteBackup() {
    constexpr uint16_t kFormat = kMaxReadableFormats.metadata;
    const BackupDirectory directory =
        BackupDirectory::OpenOrCreate(shared_disk_, kPath, kSourceClusterId, kFormat, 1).value();
    ASSERT_EQ(BeginBackup(directory, kBackupName), OkStatus());
    proto::BackupManifest manifest;
    ToProto(HashRange(), manifest.mutable_hash_range());
    manifest.set_cutoff_us(kNoCutoff);
    manifest.set_row_count(kRowCount);
    for (int index = 0; index < kDayCount * kPartsPerDay; ++index) {
      const auto format_version = world_.GetRandom().DrawChoice<uint16_t>({1, 2, 3, 3});
      const std::string bytes = EncodeNextPart(index / kPartsPerDay, format_version);
      const PartInfo info = Part::OpenFromMemory(bytes).value()->GetInfo();
      ToProto(MakeEntry(info), manifest.add_entries());
      const std::string subdirectory =
          directory.GetPath(BackupDirectory::GetPartSubdirectory(info));
      ASSERT_EQ(shared_disk_.CreateDirectories(subdirectory), OkStatus());
      const auto file = shared_disk_.OpenFile(directory.GetPartPath({info}), OpenMode::kWrite);
      ASSERT_EQ((*file)->WriteAt(0, bytes), OkStatus());
    }
    proto::BackupDescriptor descriptor;
    descriptor.set_cluster_id(kSourceClusterId);
    descriptor.set_has_complete_offsets(true);
    proto::BackupManifestReference& reference = *descriptor.add_manifests();
    *reference.mutable_hash_range() = manifest.hash_range();
    reference.set_checksum(PublishManifest(directory, kBackupName, manifest, kFormat, 2).value());
    AddToTotals(manifest, *descriptor.mutable_totals());
    ASSERT_EQ(PublishDescriptor(directory, kBackupName, EncodeBackupRecord(descriptor, kFormat), 3),
              OkStatus());
    ASSERT_EQ(EndBackup(directory, kBackupName), OkStatus());
  }

  // Requires each event of the backup exactly once, and returns the counts of the restore.
  proto::BackupCounts RunRestore() {
    proto::OperationSpec spec;
    spec.set_kind(proto::OPERATION_KIND_RESTORE);
    spec.set_directory(kPath);
    EXPECT_EQ(world_.RunTask(RunOperation(spec), 30min), OkStatus());
    resends_.CancelTasks();
    EXPECT_TRUE(world_.RunUntil([&] { return faults_.IsEmpty(); }));
    for (const auto& rows : backup_rows_) acknowledged_rows_.insert(rows.begin(), rows.end());
    proto::BackupCounts counts;
    for (const auto status = world_.RunTask(FetchStatus());
         const auto& entry : status.operations()) {
      if (entry.operation().spec().kind() == spec.kind())
        counts = entry.operation().backup().counts();
    }
    EXPECT_EQ(counts.inserted_count() + counts.duplicate_count(), kRowCount);
    ExpectAllEvents();
    return counts;
  }

  void CountAttachedParts(const std::string& bytes) {
    const proto::LogRecord record = DecodeRecord(bytes).value();
    for (const auto& effect : record.shards()) {
      for (const proto::ManifestEntry& added : effect.edit().added()) {
        if (added.level() > 0 && added.first_insert_version() == effect.edit().version()) {
          attached_days_.insert(GetDay(added.time_range().first()));
          attached_row_count_ += added.row_count();
        }
      }
    }
  }

  // Sends an event of the day that the restore is about to reach, so that the two commits race.
  Task<> ResendEvents() {
    for (Random& random = world_.GetRandom();;) {
      co_await SleepFor(cluster_.GetClientClock(), random.DrawDuration({0ms, 30ms}));
      if (attached_days_.empty()) continue;
      const int64_t first_day = GetDay(kSimulatedEpochUs) - kDayCount - 1;
      const int64_t day = *attached_days_.rbegin() - first_day + random.DrawInteger(0, 1);
      const std::string row =
          random.DrawElement(backup_rows_[std::min<size_t>(day, kDayCount - 1)]);
      co_await SimulatedCluster::CallNode<WriteResult>(
          DrawRunningNode(), [row](NodeProgram& program) { return program.WriteRows(row); });
    }
  }

  // The replica that is copying a part of the backup, or null.
  Server* FindAttacher() {
    for (Server* node : ListReplicas(0)) {
      const auto files = node->process.GetDisk().ListDirectory("/data/staging");
      for (const DirectoryEntry& file : files.value_or(std::vector<DirectoryEntry>())) {
        if (file.name.ends_with(kPartialSuffix)) return node;
      }
    }
    return nullptr;
  }

  void SetCoordinatorLinksCut(Server& node, bool is_cut) {
    for (Server* coordinator : cluster_.GetCoordinators()) {
      SimulatedNetwork::SetLinkCut(node.process.GetNetworkHost(),
                                   coordinator->process.GetNetworkHost(), is_cut);
    }
  }

  // Holds back the first attach after its replica has found the range vacant, until a resend of its
  // rows has committed. Only the coordinator can then notice the overlap.
  Task<> ResendDuringFirstCommit() {
    Clock& clock = cluster_.GetClientClock();
    Server* attacher = nullptr;
    while ((attacher = FindAttacher()) == nullptr) co_await SleepFor(clock, 50us);
    SetCoordinatorLinksCut(*attacher, true);
    co_await SleepFor(clock, 1s);
    EXPECT_EQ(attached_row_count_, 0);
    std::string rows;
    for (const auto& day_rows : backup_rows_) {
      for (const std::string& row : day_rows) rows += row;
    }
    for (std::optional<WriteResult> result; !result || !result->error.ok();) {
      result = co_await SimulatedCluster::CallNode<WriteResult>(
          GetRackPeer(*attacher), [rows](NodeProgram& program) { return program.WriteRows(rows); });
    }
    SetCoordinatorLinksCut(*attacher, false);
  }

  Task<> CrashServers() {
    for (int count = 0; count < 6; ++count) {
      Random& random = world_.GetRandom();
      co_await SleepFor(cluster_.GetClientClock(), random.DrawDuration({10ms, 800ms}));
      Server& server = cluster_.GetServers()[random.DrawIndex(cluster_.GetServers().size())];
      world_.ScheduleAfter({}, [&server] {
        if (server.IsRunning()) server.process.LosePower();
      });
    }
  }

  Task<> SplitAndMergeShards() {
    co_await SleepFor(cluster_.GetClientClock(), world_.GetRandom().DrawDuration({0ms, 800ms}));
    EXPECT_EQ(co_await SplitShard(0), OkStatus());
    EXPECT_EQ(co_await MergeFirstShards(), OkStatus());
  }

  static constexpr int kRowCount = kDayCount * kPartsPerDay * kRowsPerPart;

  SimulatedDisk& shared_disk_ = world_.AddProcess("file server").GetDisk();
  std::array<std::vector<std::string>, kDayCount> backup_rows_;
  std::set<int64_t> attached_days_;
  uint64_t attached_row_count_ = 0;
  TaskScope resends_;
  TaskScope faults_;
};

TEST_P(AttachTest, AttachesEveryPartBesideWritesOfOtherTimes) {
  EXPECT_EQ(RunRestore().inserted_count(), kRowCount);
  EXPECT_EQ(attached_row_count_, kRowCount);
}

TEST_P(AttachTest, StoresEachEventOnceBesideResends) {
  for (int count = 0; count < 2; ++count) resends_.Spawn(ResendEvents());
  RunRestore();
  EXPECT_GT(attached_row_count_, 0);
}

TEST_P(AttachTest, DelayedCommitLosesBesideResends) {
  StopLoad();
  faults_.Spawn(ResendDuringFirstCommit());
  RunRestore();
}

TEST_P(AttachTest, StoresEachEventOnceDespiteCrashesAndASplit) {
  faults_.Spawn(CrashServers());
  faults_.Spawn(SplitAndMergeShards());
  EXPECT_EQ(RunRestore().inserted_count(), kRowCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AttachTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace waybill
