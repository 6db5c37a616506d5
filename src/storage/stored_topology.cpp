// The file has two slots of equal size, and the first valid one counts. The other lets a node whose
// disk is full store a release or a cutoff, by overwriting blocks that are already allocated.
#include "storage/stored_topology.h"

#include "common/log.h"
#include "part/part_format.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

constexpr size_t kSlotCount = 2;

struct ValidSlot {
  proto::StoredTopology contents;
  size_t offset = 0;
  size_t size = 0;
};

StatusOr<ValidSlot> ReadValidSlot(File& file) {
  // An earlier run may have crashed between an overwrite and its sync.
  RETURN_IF_ERROR(file.SyncData());
  ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(file));
  ValidSlot slot{.size = bytes.size() / kSlotCount};
  Status first_error;
  for (size_t index = 0; index < kSlotCount; ++index) {
    slot.offset = index * slot.size;
    ByteReader reader(std::string_view(bytes).substr(slot.offset, slot.size));
    Status status = ReadMetadataRecord(MetadataMagic::kTopology, reader, slot.contents);
    if (status.ok()) return slot;
    if (!IsDamage(status)) return status;
    first_error.Update(status);
  }
  return first_error;
}

Status OverwriteSpareSlot(FileSystem& file_system, const std::string& data_directory,
                          std::string_view record) {
  // The replacement may have failed after its rename.
  RETURN_IF_ERROR(file_system.SyncDirectory(data_directory));
  const std::string path = JoinPath(data_directory, kTopologyFileName);
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kUpdate));
  ASSIGN_OR_RETURN(const ValidSlot slot, ReadValidSlot(*file));
  if (record.size() > slot.size) {
    return MakeError(StatusCode::kResourceExhausted, "the record has {} bytes, but a slot has {}",
                     record.size(), slot.size);
  }
  RETURN_IF_ERROR(file->WriteAt(slot.size - slot.offset, record));
  RETURN_IF_ERROR(file->SyncData());
  // Otherwise damage to the new record would bring back the old one.
  RETURN_IF_ERROR(file->WriteAt(slot.offset, std::string(sizeof(MetadataMagic), '\0')));
  return file->SyncData();
}

}  // namespace

StatusOr<proto::StoredTopology> ReadStoredTopology(FileSystem& file_system,
                                                   const std::string& data_directory) {
  const std::string path = JoinPath(data_directory, kTopologyFileName);
  auto slot = RetryAfterIoError([&]() -> StatusOr<ValidSlot> {
    ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kRead));
    return ReadValidSlot(*file);
  });
  if (slot.ok()) return std::move(slot->contents);
  if (absl::IsNotFound(slot.status())) return proto::StoredTopology();
  if (!IsDamage(slot.status())) return AddContext(slot.status(), path);
  LogWarning("ignoring the stored topology", {{"path", path}, {"error", slot.status()}});
  return proto::StoredTopology();
}

Status WriteStoredTopology(FileSystem& file_system, const std::string& data_directory,
                           const proto::StoredTopology& stored) {
  std::string record;
  AppendMetadataRecord(MetadataMagic::kTopology,
                       GetFormatNumbers(stored.topology().cluster_version()).metadata, stored,
                       record);
  std::string bytes = record;
  bytes.resize(kSlotCount * RoundUpToBlock(record.size() + kDiskBlockSize));
  Status status = ReplaceFileDurably(file_system, data_directory, kTopologyFileName, bytes);
  if (!absl::IsResourceExhausted(status)) return status;
  const Status overwrite_status = OverwriteSpareSlot(file_system, data_directory, record);
  if (overwrite_status.ok()) return OkStatus();
  return MakeError(status.code(), "{}; overwriting failed too: {}", status, overwrite_status);
}

}  // namespace waybill
