// A restore stores the erasures of its directory, while clients write events that they cover.
#include "backup/backup_locks.h"
#include "backup/recorded_erasures.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

constexpr const char* kRoot = "/mount";
constexpr const char* kPath = "/mount/backups";
constexpr const char* kBackupName = "20260305T131800.250Z";
constexpr ClusterId kSourceClusterId = 0x50c;
constexpr int kErasureCount = 2000;

class RestoredErasureTest : public OperationFixture {
 protected:
  RestoredErasureTest()
      : OperationFixture([](Scenario& scenario) { scenario.node.backup = {kRoot}; }) {
    EXPECT_EQ(shared_disk_.CreateDirectories(kRoot), OkStatus());
    for (Server* node : cluster_.GetNodes()) node->process.GetDisk().Mount(kRoot, &shared_disk_);
    WriteBackup();
  }

  // It has no part, and the directory has an erasure or a retraction for each of unsent_rows_.
  void WriteBackup() {
    std::string erasure_rows;
    for (int index = 0; index < kErasureCount; ++index) {
      const std::string shipment_id = fmt::format("E{}", index);
      std::string& row = unsent_rows_.emplace_back();
      AppendRow({.shipment_id = shipment_id, .time_us = kSimulatedEpochUs}, row);
      const Erasure erasure{.shipment_id = shipment_id, .time_range = {.last = kSimulatedEpochUs}};
      AppendErasureRow(index % 2 == 0 ? erasure : Erasure::MakeRetraction(RowView(row.data())),
                       erasure_rows);
    }
    constexpr uint16_t kFormat = kMaxReadableFormats.metadata;
    const BackupDirectory directory =
        BackupDirectory::OpenOrCreate(shared_disk_, kPath, kSourceClusterId, kFormat, 1).value();
    ASSERT_EQ(BeginBackup(directory, kBackupName), OkStatus());
    ASSERT_EQ(RecordForeignErasures(directory, kBackupName, erasure_rows, kFormat, 2), OkStatus());
    proto::BackupManifest manifest;
    ToProto(HashRange(), manifest.mutable_hash_range());
    proto::BackupDescriptor descriptor;
    descriptor.set_cluster_id(kSourceClusterId);
    descriptor.set_has_complete_offsets(true);
    proto::BackupManifestReference& reference = *descriptor.add_manifests();
    *reference.mutable_hash_range() = manifest.hash_range();
    reference.set_checksum(PublishManifest(directory, kBackupName, manifest, kFormat, 3).value());
    ASSERT_EQ(PublishDescriptor(directory, kBackupName, EncodeBackupRecord(descriptor, kFormat), 4),
              OkStatus());
    ASSERT_EQ(EndBackup(directory, kBackupName), OkStatus());
  }

  // Each event that counts as inserted must stay.
  Task<> WriteCoveredEvents() {
    for (Random& random = world_.GetRandom(); !unsent_rows_.empty();) {
      co_await SleepFor(cluster_.GetClientClock(), random.DrawDuration({0ms, 20ms}));
      if (unsent_rows_.empty()) break;
      std::swap(unsent_rows_[random.DrawIndex(unsent_rows_.size())], unsent_rows_.back());
      const std::string row = std::move(unsent_rows_.back());
      unsent_rows_.pop_back();
      sent_rows_.insert(row);
      const std::optional<WriteResult> result = co_await SimulatedCluster::CallNode<WriteResult>(
          DrawRunningNode(), [row](NodeProgram& program) { return program.WriteRows(row); });
      if (!result) continue;
      if (result->inserted_count > 0) inserted_rows_.insert(row);
      erased_count_ += result->erased_count;
    }
  }

  SimulatedDisk& shared_disk_ = world_.AddProcess("file server").GetDisk();
  std::vector<std::string> unsent_rows_;
  std::set<std::string> inserted_rows_;
  uint64_t erased_count_ = 0;
  TaskScope writers_;
};

TEST_P(RestoredErasureTest, RemovesNoAcknowledgedEvent) {
  for (int count = 0; count < 8; ++count) writers_.Spawn(WriteCoveredEvents());
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_RESTORE);
  spec.set_directory(kPath);
  EXPECT_EQ(world_.RunTask(RunOperation(spec), 30min), OkStatus());
  writers_.CancelTasks();
  RunFor(1s);  // Until the token of the fixture's reads covers those events.
  acknowledged_rows_.insert(inserted_rows_.begin(), inserted_rows_.end());
  EXPECT_FALSE(inserted_rows_.empty());
  EXPECT_GT(erased_count_, 0);
  ExpectAllEvents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoredErasureTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace waybill
