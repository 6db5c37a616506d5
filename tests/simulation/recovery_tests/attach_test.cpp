// Restores of another cluster's backup that attach its parts, beside resends of its events and
// faults.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include "backup/backup_locks.h"
#include "manifest/log_record.h"
#include "part/part_writer.h"
#include "part/row_order.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/operation_fixture.h"
#include "storage/layout.h"
#include "storage/manifest_journal.h"

namespace waybill {
namespace {

constexpr const char* kRoot = "/mount";
constexpr const char* kPath = "/mount/backups";
constexpr const char* kStaging = "/data/staging";
constexpr const char* kBackupName = "20260305T131800.250Z";
constexpr ClusterId kSourceClusterId = 0x50c;
constexpr int kDayCount = 24;
constexpr int kPartsPerDay = 3;
constexpr int kRowsPerPart = 20;

class AttachTest : public OperationFixture {
 protected:
  explicit AttachTest(const std::function<void(Scenario&)>& adjust_scenario = nullptr,
                      bool should_plant_duplicates = false)
      : OperationFixture([&](Scenario& scenario) {
          scenario.node.backup = {kRoot};
          if (adjust_scenario) adjust_scenario(scenario);
        }) {
    has_planted_duplicates_ = should_plant_duplicates;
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
    // Nothing compares the parts of one backup with each other.
    if (has_planted_duplicates_ && backup_rows_[day].size() > kRowsPerPart) {
      rows.back() = RowView(sent_rows_.find(backup_rows_[day].front())->data());
      backup_rows_[day].pop_back();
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

  void WaitForRestore() {
    proto::OperationSpec spec;
    spec.set_kind(proto::OPERATION_KIND_RESTORE);
    spec.set_directory(kPath);
    EXPECT_EQ(world_.RunTask(RunOperation(spec), 30min), OkStatus());
    resends_.CancelTasks();
    EXPECT_TRUE(world_.RunUntil([&] { return faults_.IsEmpty(); }));
    for (const auto& rows : backup_rows_) acknowledged_rows_.insert(rows.begin(), rows.end());
  }

  // Requires each event of the backup exactly once, and returns the counts of the restore.
  proto::BackupCounts RunRestore() {
    WaitForRestore();
    proto::BackupCounts counts;
    for (const auto status = world_.RunTask(FetchStatus());
         const auto& entry : status.operations()) {
      if (entry.operation().spec().kind() == proto::OPERATION_KIND_RESTORE)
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
        if (added.level() == 0) attach_run_length_ = 0;
        if (added.level() > 0 && added.first_insert_version() == effect.edit().version()) {
          attached_days_.insert(GetDay(added.time_range().first()));
          attached_row_count_ += added.row_count();
          max_attach_run_length_ = std::max(max_attach_run_length_, ++attach_run_length_);
          attaches_[FormatPartId(FromProto(added.id()))] = {effect.edit().version(),
                                                            GetDay(added.time_range().first()),
                                                            !effect.edit().removed().empty()};
        }
      }
    }
  }

  // Sends an event of the day that the restore is about to reach, so that the two commits race.
  Task<> ResendEvents() {
    for (Random& random = world_.GetRandom();;) {
      co_await SleepFor(cluster_.GetClientClock(), random.DrawDuration({0ms, 30ms}));
      if (attached_days_.empty()) continue;
      const int64_t day = *attached_days_.rbegin() - GetFirstDay() + random.DrawInteger(0, 1);
      const std::string row =
          random.DrawElement(backup_rows_[std::min<size_t>(day, kDayCount - 1)]);
      co_await SimulatedCluster::CallNode<WriteResult>(
          DrawRunningNode(), [row](NodeProgram& program) { return program.WriteRows(row); });
    }
  }

  static int64_t GetFirstDay() { return GetDay(kSimulatedEpochUs) - kDayCount - 1; }

  // Keeps the first replica, which writes after each attach, from fetching one part at a time. If
  // that part is attached in one record with a merge, it sends the part's day again.
  Task<> ResendRowsThatTheWriterLacks() {
    Clock& clock = cluster_.GetClientClock();
    Server& writer = *ListReplicas(0).front();
    std::string& full_path_prefix = writer.process.GetDisk().GetOptions().full_path_prefix;
    const absl::Cleanup free_space = [&] { full_path_prefix.clear(); };
    for (;; full_path_prefix.clear()) {
      co_await SleepFor(clock, 100us);
      Server* const attacher = FindAttacher();
      if (attacher == nullptr || attacher == &writer) continue;
      const std::string name = attacher->process.GetDisk().ListDirectory(kStaging)->back().name;
      const std::string id = name.substr(0, name.find('.'));
      full_path_prefix = JoinPath(kStaging, id);
      const TimePoint deadline = clock.GetTime() + 4s;
      while (!attaches_.contains(id) && clock.GetTime() < deadline) co_await SleepFor(clock, 1ms);
      if (!attaches_.contains(id) || !attaches_[id].is_beside_merge) continue;
      const std::string rows = absl::StrJoin(backup_rows_[attaches_[id].day - GetFirstDay()], "");
      ++lacking_resend_count_;
      co_await SimulatedCluster::CallNode<WriteResult>(
          writer, [rows](NodeProgram& program) { return program.WriteRows(rows); });
    }
  }

  // The replica that is copying a part of the backup, or null.
  Server* FindAttacher() {
    for (Server* node : ListReplicas(0)) {
      const auto files = node->process.GetDisk().ListDirectory(kStaging);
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

  struct Attach {
    LogIndex version = 0;
    int64_t day = 0;
    bool is_beside_merge = false;
  };

  std::map<std::string, Attach> attaches_;  // By part id.
  int lacking_resend_count_ = 0;
  SimulatedDisk& shared_disk_ = world_.AddProcess("file server").GetDisk();
  std::array<std::vector<std::string>, kDayCount> backup_rows_;
  std::set<int64_t> attached_days_;
  uint64_t attached_row_count_ = 0;
  int attach_run_length_ = 0;  // The attaches since the last insert.
  int max_attach_run_length_ = 0;
  TaskScope resends_;
  TaskScope faults_;
};

TEST_P(AttachTest, AttachesEveryPartBesideWritesOfOtherTimes) {
  EXPECT_EQ(RunRestore().inserted_count(), kRowCount);
  EXPECT_EQ(attached_row_count_, kRowCount);
  for (Server* node : cluster_.GetNodes()) {
    EXPECT_THAT(FindQuarantinedParts(node->process.GetDisk()), testing::IsEmpty());
  }
}

TEST_P(AttachTest, StoresEachEventOnceBesideResends) {
  for (int count = 0; count < 2; ++count) resends_.Spawn(ResendEvents());
  RunRestore();
  EXPECT_GT(attached_row_count_, 0);
}

TEST_P(AttachTest, DelayedCommitLosesBesideResends) {
  StopLoad();
  faults_.Spawn(ResendDuringFirstCommit());
  const proto::BackupCounts counts = RunRestore();
  EXPECT_EQ(counts.inserted_count(), 0) << "the restore counts a client's events as its own";
}

TEST_P(AttachTest, StoresEachEventOnceDespiteCrashesAndASplit) {
  faults_.Spawn(CrashServers());
  faults_.Spawn(SplitAndMergeShards());
  EXPECT_EQ(RunRestore().inserted_count(), kRowCount);
}

// Most records have a merge.
class AttachBesideMergesTest : public AttachTest {
 public:
  // A seed has about four resends of a lacking part, but may have none.
  static void TearDownTestSuite() { EXPECT_GT(std::exchange(total_resend_count_, 0), 0); }

 protected:
  AttachBesideMergesTest()
      : AttachTest([](Scenario& scenario) {
          scenario.coordinator.min_append_interval = 400ms;
          scenario.node.replica.merge.idle_merge_delay = 100ms;
          scenario.node.replica.merge.target_part_bytes = 128 * kMiB;
          scenario.node.replica.merge.min_day_row_count = 8;
          scenario.node.replica.merge.insert_merge_delay = 100ms;
          scenario.node.replica.merge.fan_in = 2;
        }) {}

  static inline int total_resend_count_ = 0;
};

TEST_P(AttachBesideMergesTest, WriterWaitsForAnAttachedPartThatItLacks) {
  resends_.Spawn(ResendRowsThatTheWriterLacks());
  RunRestore();
  total_resend_count_ += lacking_resend_count_;
}

class SlowCommitAttachTest : public AttachTest {
 protected:
  SlowCommitAttachTest()
      : AttachTest([](Scenario& scenario) { scenario.coordinator.min_append_interval = 40ms; }) {}
};

TEST_P(SlowCommitAttachTest, InsertsCommitBetweenAttaches) {
  RunRestore();
  EXPECT_EQ(attached_row_count_, kRowCount);
  EXPECT_LE(max_attach_run_length_, 6);
}

// A merge would sync the journals, and remove the duplicates that it meets.
void DisableTierMerges(Scenario& scenario) {
  scenario.node.replica.merge.fan_in = 1000;
  scenario.node.replica.merge.idle_merge_delay = 1h;
}

class UnmergedAttachTest : public AttachTest {
 protected:
  UnmergedAttachTest() : AttachTest(DisableTierMerges) {}
};

// Otherwise the two other replicas could confirm a log that has lost the commit.
TEST_P(UnmergedAttachTest, TwoJournalsHaveEveryAttachOfAFinishedRestore) {
  StopLoad();
  RunFor(5s);
  WaitForRestore();
  LogIndex last_version = 0;
  for (const auto& [id, attach] : attaches_) last_version = std::max(last_version, attach.version);
  ASSERT_GT(last_version, 0);
  int witness_count = 0;
  for (Server* node : ListReplicas(0)) {
    StopServer(*node);
    const auto journals = ReadManifestJournals(node->process.GetDisk(), "/data").value();
    witness_count += journals.at(0).manifest.GetVersion() >= last_version;
  }
  EXPECT_GE(witness_count, 2) << "an attach is not durable";
}

// No merge or rewrite changes which rows share a part.
class ResumedAttachTest : public AttachTest {
 protected:
  ResumedAttachTest()
      : AttachTest([](Scenario& scenario) {
          DisableTierMerges(scenario);
          scenario.node.replica.merge.target_part_bytes = 128 * kMiB;
        }) {}

  Task<> CrashNodesAfter(uint64_t attached_part_count) {
    while (attached_row_count_ < attached_part_count * kRowsPerPart) {
      co_await SleepFor(cluster_.GetClientClock(), 50us);
    }
    for (Server* node : ListReplicas(0)) {
      world_.ScheduleAfter({}, [node] { node->process.LosePower(); });
    }
  }
};

// The crash interrupts a day, before or after a checkpoint.
TEST_P(ResumedAttachTest, AttachesTheRestOfTheDay) {
  StopLoad();
  faults_.Spawn(CrashNodesAfter(1 + 4 * kPartsPerDay * (GetParam() - 1)));
  EXPECT_EQ(RunRestore().inserted_count(), kRowCount);
  EXPECT_EQ(attached_row_count_, kRowCount);
}

class PlantedDuplicatesTest : public AttachTest {
 protected:
  PlantedDuplicatesTest() : AttachTest(DisableTierMerges, /*should_plant_duplicates=*/true) {}
};

TEST_P(PlantedDuplicatesTest, RestartedReplicaRemovesTheSecondCopies) {
  StopLoad();
  WaitForRestore();
  ListReplicas(0)[GetParam() % 3]->process.Crash();
  RunFor(20s);
  ExpectAllEvents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AttachTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, AttachBesideMergesTest, testing::Range<uint64_t>(1, 33));
INSTANTIATE_TEST_SUITE_P(Seeds, SlowCommitAttachTest, testing::Range<uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, UnmergedAttachTest, testing::Range<uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, ResumedAttachTest, testing::Range<uint64_t>(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, PlantedDuplicatesTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
