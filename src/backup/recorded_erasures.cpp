#include "backup/recorded_erasures.h"

#include <absl/container/flat_hash_set.h>

#include "backup/backup_locks.h"
#include "part/part_merger.h"
#include "proto/changes.pb.h"
#include "storage/file_operations.h"

namespace waybill {
namespace {

constexpr std::string_view kSubdirectory = BackupDirectory::kErasuresName;
// The first hash, the last hash and the checksum.
constexpr std::string_view kNamePattern =
    "################-################-################.erasures";
constexpr size_t kHexWordSize = 16;
constexpr size_t kMaxFileBytes = 16 * kMiB;

using ErasureVisitor = absl::FunctionRef<void(RowView)>;

Status VisitFile(const BackupDirectory& directory, const std::string& file_name,
                 ErasureVisitor visitor) {
  const std::string path = directory.GetPath(kSubdirectory, file_name);
  proto::RecordedErasures message;
  const Status status = ReadRecordFile(directory.GetFileSystem(), path, message).status();
  if (absl::IsDataLoss(status)) {
    return MakeError(StatusCode::kDataLoss,
                     "{}; a restore could return the events that it has erased; replace the file "
                     "from a copy, or else remove it",
                     status);
  }
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseRows(message.rows()));
  std::ranges::for_each(rows, visitor);
  return OkStatus();
}

// Returns an error for each file that may have erasures within hash_range, and cannot be read.
std::vector<Status> VisitRecordedErasures(const BackupDirectory& directory, HashRange hash_range,
                                          ErasureVisitor visitor) {
  const auto files = directory.ListFiles(kSubdirectory);
  if (!files.ok()) return {files.status()};
  std::vector<Status> errors;
  for (const DirectoryEntry& file : *files) {
    if (!MatchesPattern(file.name, kNamePattern)) continue;
    const auto parse_hash = [&file](size_t offset) {
      return ParseHex64(file.name.substr(offset, kHexWordSize)).value_or(0);
    };
    if (!hash_range.Overlaps({parse_hash(0), parse_hash(kHexWordSize + 1)})) continue;
    Status status = VisitFile(directory, file.name, [&](RowView row) {
      if (hash_range.Contains(row.GetHash())) visitor(row);
    });
    if (!status.ok()) errors.push_back(std::move(status));
  }
  return errors;
}

// Omits the rows of kind kReorder, which the backup has applied to its parts.
Status VisitPartErasures(const BackupDirectory& directory, const BackupEntry& entry,
                         HashRange hash_range, ErasureVisitor visitor) {
  if (!HasErasureRows(entry.entry.part)) return OkStatus();
  const VisiblePart part{directory.OpenPart(entry.GetFile()), entry.entry.visible_range};
  const auto visit_row = [&](RowView row) {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (erasure && erasure->kind != Erasure::Kind::kReorder) visitor(row);
    return true;
  };
  PartId failed_part;
  return ScanParts({&part, 1}, hash_range, std::nullopt, visit_row, failed_part);
}

Status PublishErasures(const BackupDirectory& directory, std::string_view name, std::string rows,
                       uint16_t format_version, uint64_t nonce) {
  HashRange hull = HashRange::MakeEmpty();
  for (const RowView row : SplitRows(rows)) hull.Include(row.GetHash());
  proto::RecordedErasures message;
  message.set_rows(std::move(rows));
  const std::string bytes = EncodeBackupRecord(message, format_version);
  const std::string file_name = fmt::format("{:016x}-{:016x}-{:016x}.erasures", hull.first,
                                            hull.last, ComputeChecksum(bytes));
  return PublishRecord(directory, name, directory.GetPath(kSubdirectory, file_name), bytes, nonce);
}

}  // namespace

Status RecordErasures(const BackupDirectory& directory, std::string_view name,
                      std::span<const BackupEntry> entries, uint16_t format_version,
                      uint64_t nonce) {
  HashRange hash_range = HashRange::MakeEmpty();
  for (const BackupEntry& entry : entries) {
    if (HasErasureRows(entry.entry.part)) hash_range.Include(entry.entry.visible_range);
  }
  if (hash_range.IsEmpty()) return OkStatus();
  FileSystem& file_system = directory.GetFileSystem();
  RETURN_IF_ERROR(file_system.CreateDirectories(directory.GetPath(kSubdirectory)));

  // The erasures of a damaged file are recorded again, if the cluster still has them.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> recorded_keys;
  const auto add_key = [&recorded_keys](RowView row) {
    return recorded_keys.emplace(row.GetHash(), row.ComputeDigest()).second;
  };
  VisitRecordedErasures(directory, hash_range, add_key);
  std::vector<std::string> files;
  const auto add_row = [&](RowView row) {
    if (!add_key(row)) return;
    if (files.empty() || files.back().size() >= kMaxFileBytes) files.emplace_back();
    files.back() += row.GetBytes();
  };
  for (const BackupEntry& entry : entries) {
    RETURN_IF_ERROR(VisitPartErasures(directory, entry, hash_range, add_row));
  }
  for (std::string& rows : files) {
    RETURN_IF_ERROR(PublishErasures(directory, name, std::move(rows), format_version, nonce));
  }
  // Also without a new file: the writer of an earlier one may have crashed before this step.
  return file_system.SyncDirectory(directory.GetPath(kSubdirectory));
}

StatusOr<std::string> LoadErasures(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupDescriptor& descriptor,
                                   HashRange hash_range) {
  std::string rows;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> keys;
  const auto add_row = [&](RowView row) {
    if (keys.emplace(row.GetHash(), row.ComputeDigest()).second) rows += row.GetBytes();
  };
  const std::vector<Status> errors = VisitRecordedErasures(directory, hash_range, add_row);
  if (!errors.empty()) return errors.front();
  // A copy of the directory may lack those files. BackupReader reports the damaged ones of these.
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    if (!hash_range.Overlaps(FromProto(reference.hash_range()))) continue;
    const StatusOr<proto::BackupManifest> manifest = directory.ReadManifest(name, reference);
    if (IsRetryable(manifest.status())) return manifest.status();
    if (!manifest.ok()) continue;
    for (int index = 0; index < manifest->entries_size(); ++index) {
      Status status = VisitPartErasures(directory, GetEntry(*manifest, index), hash_range, add_row);
      if (IsRetryable(status)) return status;
    }
  }
  return rows;
}

std::vector<Status> VerifyRecordedErasures(const BackupDirectory& directory) {
  return VisitRecordedErasures(directory, {}, [](RowView) {});
}

}  // namespace waybill
