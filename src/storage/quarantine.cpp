#include "storage/quarantine.h"

#include <algorithm>
#include <array>

#include "common/hash.h"
#include "manifest/proto_conversion.h"
#include "storage/decided_entries.h"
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

// Equals HashBytes of the file's contents. Sets size before it reads them.
StatusOr<uint64_t> HashFile(FileSystem& file_system, const std::string& path, uint64_t& size) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(size, file->GetSize());
  uint64_t hash = 0;
  std::string chunk;
  for (uint64_t offset = 0; offset < size; offset += kHashChunkBytes) {
    chunk.resize(std::min(kHashChunkBytes, size - offset));
    RETURN_IF_ERROR(file->ReadAt(offset, chunk, ReadMode::kBlocking));
    hash = ComputeChecksum(chunk, hash);
  }
  return hash;
}

bool IsRecordUnusable(const Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status) || IsFileAccessError(status);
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
  ToProto(record, &message);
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

QuarantineCause MakeCause(ShardId shard_id, const Status& error) {
  if (absl::IsDataLoss(error)) {
    return {shard_id, QuarantineReason::kCorrupt, std::string(GetMessage(error))};
  }
  return {shard_id, QuarantineReason::kUnknown, fmt::format("unreadable: {}", error)};
}

void ToProto(const QuarantineRecord& record, proto::QuarantineRecord* message) {
  ToProto(record.part_id, message->mutable_part_id());
  message->set_shard_id(record.cause.shard_id);
  message->set_reason(proto::QuarantineRecord::Reason(record.cause.reason));
  message->set_detail(record.cause.detail);
  message->set_time_us(record.time_us);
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
  if (const Status status = CheckInode(*file_system_, source_path); !status.ok()) {
    return absl::FailedPreconditionError(status.message());
  }
  // An entry must not change at a power loss. A file that cannot be synced is still moved.
  if (const auto file = file_system_->OpenFile(source_path, OpenMode::kRead); file.ok()) {
    (*file)->SyncData().IgnoreError();
  }
  uint64_t size = 0;
  const StatusOr<uint64_t> content_hash = HashFile(*file_system_, source_path, size);
  // An unreadable file must also leave its directory, or its part could never be replaced.
  if (!absl::IsDataLoss(content_hash.status()) && !IsFileAccessError(content_hash.status())) {
    RETURN_IF_ERROR(content_hash.status());
  }
  uint64_t hash = content_hash.value_or(ComputeChecksum(GetValueBytes(record.time_us)));
  if (record.part_id == PartId{}) hash = ComputeChecksum(name, hash);

  ASSIGN_OR_RETURN(QuarantineEntry entry, PrepareEntry(hash, size, record));
  RETURN_IF_ERROR(file_system_->RenameFile(source_path, entry.path));
  RETURN_IF_ERROR(MarkSyncResult(file_system_->SyncDirectory(directory_)));
  RETURN_IF_ERROR(MarkSyncResult(file_system_->SyncDirectory(directory)));
  return entry;
}

StatusOr<std::vector<QuarantineEntry>> Quarantine::ListEntries(std::string_view after_id,
                                                               size_t max_count) const {
  ASSIGN_OR_RETURN(const auto files, file_system_->ListDirectoryWithErrors(directory_));
  // The listing is in the order of the file names.
  const std::string after_name = after_id.empty() ? "" : std::string(after_id).append(kDataSuffix);
  std::vector<QuarantineEntry> entries;
  for (const DirectoryEntry& file : files) {
    const auto id = RemoveSuffix(file.name, kDataSuffix);
    if (!id || file.name <= after_name) continue;
    if (entries.size() == max_count) break;
    ASSIGN_OR_RETURN(entries.emplace_back(), ReadEntry(*id, file.size));
  }
  return entries;
}

StatusOr<QuarantineEntry> Quarantine::FindEntry(std::string_view entry_id) const {
  ASSIGN_OR_RETURN(const auto files, file_system_->ListDirectoryWithErrors(directory_));
  for (const DirectoryEntry& file : files) {
    if (RemoveSuffix(file.name, kDataSuffix) == entry_id) return ReadEntry(entry_id, file.size);
  }
  return MakeError(StatusCode::kNotFound, "{} has no entry {:?}", directory_, entry_id);
}

Status Quarantine::RemoveTemporaryFiles() const {
  ASSIGN_OR_RETURN(const auto files, file_system_->ListDirectoryWithErrors(directory_));
  const std::string suffix = std::string(kDataSuffix).append(kTemporarySuffix);
  for (const DirectoryEntry& file : files) {
    const auto id = RemoveSuffix(file.name, suffix);
    // A file without a record is an operator's unfinished copy.
    if (!id || !file.status.ok() || absl::IsNotFound(ReadRecord(*id).status())) continue;
    RETURN_IF_ERROR(RemoveFileIfPresent(*file_system_, JoinPath(directory_, file.name)));
    RETURN_IF_ERROR(MarkSyncResult(file_system_->SyncDirectory(directory_)));
  }
  return OkStatus();
}

Status Quarantine::RemoveEntries(const std::vector<QuarantineEntry>& entries) const {
  // A data file that outlived its record would count as imported.
  for (const std::string_view suffix : {kDataSuffix, kRecordSuffix}) {
    for (const QuarantineEntry& entry : entries) {
      RETURN_IF_ERROR(RemoveFileIfPresent(*file_system_, GetPath(entry.id, suffix)));
    }
    RETURN_IF_ERROR(MarkSyncResult(file_system_->SyncDirectory(directory_)));
  }
  return OkStatus();
}

StatusOr<QuarantineEntry> Quarantine::ReadEntry(std::string_view entry_id,
                                                uint64_t byte_count) const {
  StatusOr<QuarantineRecord> record = ReadRecord(entry_id);
  const bool is_imported =
      absl::IsNotFound(record.status()) || (record.ok() && record->cause.detail == kImportedDetail);
  if (IsRecordUnusable(record.status())) {
    const auto part_id = ParsePartId(entry_id.substr(0, entry_id.rfind('-')));
    record = QuarantineRecord{.part_id = part_id.value_or(PartId{}),
                              .cause = {.detail = std::string(GetMessage(record.status()))}};
  }
  RETURN_IF_ERROR(record.status());
  return QuarantineEntry{std::string(entry_id), GetPath(entry_id, kDataSuffix), byte_count,
                         *std::move(record), is_imported};
}

std::string Quarantine::GetPath(std::string_view entry_id, std::string_view suffix) const {
  return JoinPath(directory_, entry_id).append(suffix);
}

StatusOr<QuarantineRecord> Quarantine::ReadRecord(std::string_view entry_id) const {
  const std::string path = GetPath(entry_id, kRecordSuffix);
  ASSIGN_OR_RETURN(const std::string bytes,
                   RetryAfterIoError([&] { return ReadFileContents(*file_system_, path); }));
  StatusOr<QuarantineRecord> record = DecodeRecord(bytes);
  RETURN_IF_ERROR(AddContext(record.status(), path));
  return record;
}

StatusOr<QuarantineEntry> Quarantine::PrepareEntry(uint64_t content_hash, uint64_t byte_count,
                                                   const QuarantineRecord& record) const {
  const std::string id = fmt::format("{}-{:016x}", record.part_id, content_hash);
  StatusOr<QuarantineRecord> stored_record = ReadRecord(id);
  if (IsRecordUnusable(stored_record.status())) {
    RETURN_IF_ERROR(ReplaceFileDurably(*file_system_, directory_, id + std::string(kRecordSuffix),
                                       EncodeRecord(record, cluster_id_, format_version_)));
    stored_record = record;
  }
  RETURN_IF_ERROR(stored_record.status());
  return QuarantineEntry{id, GetPath(id, kDataSuffix), byte_count, *std::move(stored_record)};
}

}  // namespace waybill
