#include "storage/quarantine.h"

#include <algorithm>
#include <array>

#include "common/hash.h"
#include "manifest/proto_conversion.h"
#include "proto/storage.pb.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"

namespace waybill {
namespace {

constexpr std::string_view kDataSuffix = ".data";
constexpr std::string_view kRecordSuffix = ".record";
constexpr size_t kHashChunkBytes = 1 * kMiB;

uint64_t HashBytes(std::string_view bytes) {
  uint64_t hash = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += kHashChunkBytes) {
    hash = ComputeChecksum(bytes.substr(offset, kHashChunkBytes), hash);
  }
  return hash;
}

// Equals HashBytes of the file's contents.
StatusOr<uint64_t> HashFile(const File& file, uint64_t size) {
  uint64_t hash = 0;
  std::string chunk;
  for (uint64_t offset = 0; offset < size; offset += kHashChunkBytes) {
    chunk.resize(std::min(kHashChunkBytes, size - offset));
    RETURN_IF_ERROR(file.ReadAt(offset, chunk, ReadMode::kBlocking));
    hash = ComputeChecksum(chunk, hash);
  }
  return hash;
}

bool IsMissingOrDamaged(const Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

// Indexed by QuarantineReason.
constexpr std::array<std::string_view, 4> kReasonNames = {"corrupt", "unknown", "uncommitted",
                                                          "foreign"};
static_assert(proto::QuarantineRecord::CORRUPT == int(QuarantineReason::kCorrupt) &&
              proto::QuarantineRecord::UNKNOWN == int(QuarantineReason::kUnknown) &&
              proto::QuarantineRecord::UNCOMMITTED == int(QuarantineReason::kUncommitted) &&
              proto::QuarantineRecord::FOREIGN == int(QuarantineReason::kForeign));

std::string EncodeRecord(const QuarantineRecord& record, ClusterId cluster_id,
                         uint16_t format_version) {
  proto::QuarantineRecord message;
  message.set_cluster_id(cluster_id);
  ToProto(record.part_id, message.mutable_part_id());
  message.set_shard_id(record.cause.shard_id);
  message.set_reason(proto::QuarantineRecord::Reason(record.cause.reason));
  message.set_detail(record.cause.detail);
  message.set_time_us(record.time_us);
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kQuarantine, format_version, message, bytes);
  return bytes;
}

StatusOr<QuarantineRecord> DecodeRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  proto::QuarantineRecord message;
  RETURN_IF_ERROR(ReadMetadataRecord(MetadataMagic::kQuarantine, reader, message));
  const QuarantineReason reason = proto::QuarantineRecord::Reason_IsValid(message.reason())
                                      ? QuarantineReason(message.reason())
                                      : QuarantineReason::kUnknown;
  return QuarantineRecord{FromProto(message.part_id()),
                          {message.shard_id(), reason, message.detail()},
                          message.time_us()};
}

}  // namespace

std::string_view GetQuarantineReasonName(QuarantineReason reason) {
  return kReasonNames.at(size_t(reason));
}

Quarantine::Quarantine(FileSystem& file_system, const std::string& data_directory,
                       ClusterId cluster_id, FormatVersions formats)
    : file_system_(&file_system),
      directory_(JoinPath(data_directory, kQuarantineDirectoryName)),
      cluster_id_(cluster_id),
      format_version_(formats.metadata) {}

StatusOr<QuarantineEntry> Quarantine::AddBytes(std::string_view bytes,
                                               const QuarantineRecord& record) const {
  ASSIGN_OR_RETURN(QuarantineEntry entry, PrepareEntry(HashBytes(bytes), bytes.size(), record));
  RETURN_IF_ERROR(
      ReplaceFileDurably(*file_system_, directory_, entry.id + std::string(kDataSuffix), bytes));
  return entry;
}

StatusOr<QuarantineEntry> Quarantine::AddFile(const std::string& directory, const std::string& name,
                                              const QuarantineRecord& record) const {
  const std::string source_path = JoinPath(directory, name);
  ASSIGN_OR_RETURN(const auto file, file_system_->OpenFile(source_path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  // An unreadable file must also leave its directory, or its part could never be replaced.
  uint64_t hash = HashFile(*file, size).value_or(ComputeChecksum(GetValueBytes(record.time_us)));
  if (record.part_id == PartId{}) hash = ComputeChecksum(name, hash);

  ASSIGN_OR_RETURN(QuarantineEntry entry, PrepareEntry(hash, size, record));
  RETURN_IF_ERROR(file_system_->RenameFile(source_path, entry.path));
  RETURN_IF_ERROR(MarkSyncResult(file_system_->SyncDirectory(directory_)));
  RETURN_IF_ERROR(MarkSyncResult(file_system_->SyncDirectory(directory)));
  return entry;
}

StatusOr<std::vector<QuarantineEntry>> Quarantine::ListEntries() const {
  ASSIGN_OR_RETURN(const auto files, file_system_->ListDirectory(directory_));
  std::vector<QuarantineEntry> entries;
  for (const DirectoryEntry& file : files) {
    const auto id = RemoveSuffix(file.name, kDataSuffix);
    if (!id) continue;
    StatusOr<QuarantineRecord> record = ReadRecord(*id);
    if (IsMissingOrDamaged(record.status())) {
      record =
          QuarantineRecord{.part_id = ParsePartId(id->substr(0, id->rfind('-'))).value_or(PartId{}),
                           .cause = {.detail = std::string(GetMessage(record.status()))}};
    }
    RETURN_IF_ERROR(record.status());
    entries.push_back({std::string(*id), GetPath(*id, kDataSuffix), file.size, *std::move(record)});
  }
  return entries;
}

std::string Quarantine::GetPath(std::string_view entry_id, std::string_view suffix) const {
  return JoinPath(directory_, entry_id).append(suffix);
}

StatusOr<QuarantineRecord> Quarantine::ReadRecord(std::string_view entry_id) const {
  const std::string path = GetPath(entry_id, kRecordSuffix);
  ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(*file_system_, path));
  StatusOr<QuarantineRecord> record = DecodeRecord(bytes);
  RETURN_IF_ERROR(AddContext(record.status(), path));
  return record;
}

StatusOr<QuarantineEntry> Quarantine::PrepareEntry(uint64_t content_hash, uint64_t byte_count,
                                                   const QuarantineRecord& record) const {
  const std::string id = fmt::format("{}-{:016x}", record.part_id, content_hash);
  StatusOr<QuarantineRecord> stored_record = ReadRecord(id);
  if (IsMissingOrDamaged(stored_record.status())) {
    RETURN_IF_ERROR(ReplaceFileDurably(*file_system_, directory_, id + std::string(kRecordSuffix),
                                       EncodeRecord(record, cluster_id_, format_version_)));
    stored_record = record;
  }
  RETURN_IF_ERROR(stored_record.status());
  return QuarantineEntry{id, GetPath(id, kDataSuffix), byte_count, *std::move(stored_record)};
}

}  // namespace waybill
