#include "unit/backup/backup_fixture.h"

#include "backup/backup_locks.h"
#include "backup/backup_verification.h"
#include "part/part_writer.h"
#include "storage/file_operations.h"

namespace waybill {

BackupFixture::RowList BackupFixture::MakeRows(std::string_view prefix, int row_count) {
  RowList rows(row_count);
  for (int index = 0; index < row_count; ++index) {
    AppendRow({.shipment_id = fmt::format("{}{}", prefix, index), .time_us = index}, rows[index]);
  }
  std::ranges::sort(rows, {}, [](const std::string& row) { return RowView(row.data()); });
  return rows;
}

ManifestEntry BackupFixture::StorePart(const RowList& rows) {
  std::vector<RowView> views;
  for (const std::string& row : rows) views.emplace_back(row.data());
  const std::string bytes =
      EncodePart({kClusterId, {1, ++part_count_}, HashRange(), PartFormat()}, views);
  const PartInfo info = Part::OpenFromMemory(bytes).value()->GetInfo();
  EXPECT_EQ(disk_.CreateDirectories(directory_.GetPath(BackupDirectory::GetPartSubdirectory(info))),
            OkStatus());
  EXPECT_EQ(WriteAndSyncFile(disk_, directory_.GetPartPath({info}), bytes), OkStatus());
  return MakeEntry(info);
}

proto::BackupDescriptor BackupFixture::WriteManifests(const std::string& name,
                                                      const std::vector<ManifestEntry>& entries,
                                                      int64_t cutoff_us) {
  proto::BackupDescriptor descriptor;
  descriptor.set_cluster_id(kClusterId);
  for (const HashRange hash_range : {kLowerHalf, kUpperHalf}) {
    proto::BackupManifest manifest;
    ToProto(hash_range, manifest.mutable_hash_range());
    manifest.set_cutoff_us(cutoff_us);
    for (ManifestEntry entry : entries) {
      entry.visible_range = entry.visible_range.Intersect(hash_range);
      if (!entry.visible_range.IsEmpty()) ToProto(entry, manifest.add_entries());
    }
    proto::BackupManifestReference& reference = *descriptor.add_manifests();
    *reference.mutable_hash_range() = manifest.hash_range();
    reference.set_checksum(PublishManifest(directory_, name, manifest, 1, 2).value());
  }
  return descriptor;
}

Status BackupFixture::PublishBackup(const std::string& name,
                                    const proto::BackupDescriptor& descriptor) {
  return PublishDescriptor(directory_, name, EncodeBackupRecord(descriptor, 1), 3);
}

void BackupFixture::WriteBackup(const std::string& name,
                                const std::vector<ManifestEntry>& entries) {
  ASSERT_EQ(BeginBackup(directory_, name), OkStatus());
  ASSERT_EQ(PublishBackup(name, WriteManifests(name, entries)), OkStatus());
  ASSERT_EQ(EndBackup(directory_, name), OkStatus());
}

std::vector<Status> BackupFixture::ListErrors(const std::string& name) {
  const StatusOr<BackupVerification> verification = world_.RunTask(
      VerifyBackup(process_.GetRuntime().workers, directory_, name, [](const auto&) {}));
  return verification.ok() ? verification->errors : std::vector{verification.status()};
}

}  // namespace waybill
