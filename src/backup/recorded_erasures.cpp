#include "backup/recorded_erasures.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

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
// With a file of this suffix, the operator accepts the loss of a record.
constexpr std::string_view kLossMarkerSuffix = ".lost";
// Marks a record of a cluster that does not own the directory.
constexpr std::string_view kForeignMarkerSuffix = ".foreign";
// Marks such a record once the owner has begun a backup after it.
constexpr std::string_view kDisputeMarkerSuffix = ".disputed";
constexpr size_t kHexWordSize = 16;
constexpr size_t kMaxFileBytes = 16 * kMiB;
// With another seed, the owner's record of the same rows cannot inherit the markers.
constexpr uint64_t kForeignChecksumSeed = 1;

enum class Recorder : uint8_t { kOwner, kForeignCluster };

using ErasureVisitor = absl::FunctionRef<void(RowView)>;
using RecordVisitor = absl::FunctionRef<void(const std::string& file_name, RowView)>;
using RecordPublisher = absl::FunctionRef<Status(const std::string& path, std::string_view bytes)>;

Status VisitFile(const BackupDirectory& directory, const std::string& file_name,
                 ErasureVisitor visitor) {
  const std::string path = directory.GetPath(kSubdirectory, file_name);
  proto::RecordedErasures message;
  Status status = ReadRecordFile(directory.GetFileSystem(), path, message).status();
  if (absl::IsNotFound(status)) status = MakeCorruptionError("erasure record {} is missing", path);
  if (IsDamage(status) || absl::IsFailedPrecondition(status)) {
    return MakeError(StatusCode::kDataLoss,
                     "{}; a restore could return the events that it has erased; replace the file "
                     "from a copy, or else accept that by creating {}{}",
                     status, path, kLossMarkerSuffix);
  }
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseRows(message.rows()));
  std::ranges::for_each(rows, visitor);
  return OkStatus();
}

// Each list includes the earlier ones. Release 4.0 writes none.
StatusOr<proto::ErasureRecordList> ReadLatestRecordList(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListBackups());
  for (const std::string& name : std::views::reverse(names)) {
    const StatusOr<proto::BackupDescriptor> descriptor = directory.ReadDescriptor(name);
    if (IsAccessError(descriptor.status())) return descriptor.status();
    if (descriptor.ok() && descriptor->has_erasure_records()) return descriptor->erasure_records();
  }
  return proto::ErasureRecordList();
}

struct UnconfirmedRecord {
  std::string path;
  bool is_disputed = false;
};

// The foreign records that list lacks. A backup that lists one has checked that it covers none of
// its own events, which says nothing about those that only an earlier backup has.
StatusOr<std::vector<UnconfirmedRecord>> ListUnconfirmedRecords(
    const BackupDirectory& directory, const proto::ErasureRecordList& list) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kSubdirectory));
  std::set<std::string> names;
  for (const DirectoryEntry& file : files) names.insert(file.name);
  const auto has_marker = [&names](std::string name, std::string_view suffix) {
    return names.contains(name.append(suffix));
  };
  std::set<std::string> foreign_names = names;
  std::erase_if(foreign_names,
                [&](const std::string& name) { return !has_marker(name, kForeignMarkerSuffix); });
  std::vector<UnconfirmedRecord> records;
  for (const std::string& name : list.names()) foreign_names.erase(name);
  records.reserve(foreign_names.size());
  for (const std::string& name : foreign_names) {
    records.push_back(
        {directory.GetPath(kSubdirectory, name), has_marker(name, kDisputeMarkerSuffix)});
  }
  return records;
}

bool MayHaveHashes(const std::string& file_name, HashRange hash_range) {
  const auto parse_hash = [&file_name](size_t offset) {
    return ParseHex64(file_name.substr(offset, kHexWordSize)).value_or(0);
  };
  return hash_range.Overlaps({parse_hash(0), parse_hash(kHexWordSize + 1)});
}

// Returns an error for each record that may have erasures within hash_range, and cannot be read,
// unless its loss is in lost_names or the operator has accepted it.
std::vector<Status> VisitRecordedErasures(
    const BackupDirectory& directory, HashRange hash_range,
    const google::protobuf::RepeatedPtrField<std::string>& lost_names, RecordVisitor visitor) {
  const StatusOr<std::vector<std::string>> file_names = ListErasureRecords(directory);
  if (!file_names.ok()) return {file_names.status()};
  const auto is_loss_accepted = [&](const std::string& file_name) {
    const std::string path = directory.GetPath(kSubdirectory, file_name).append(kLossMarkerSuffix);
    return std::ranges::find(lost_names, file_name) != lost_names.end() ||
           directory.GetFileSystem().OpenFile(path, OpenMode::kRead).ok();
  };
  std::vector<Status> errors;
  for (const std::string& file_name : *file_names) {
    if (!MayHaveHashes(file_name, hash_range)) continue;
    Status status = VisitFile(directory, file_name, [&](RowView row) {
      if (hash_range.Contains(row.GetHash())) visitor(file_name, row);
    });
    if (status.ok() || (IsDamage(status) && is_loss_accepted(file_name))) continue;
    errors.push_back(std::move(status));
    if (IsAccessError(errors.back())) break;
  }
  return errors;
}

// Omits the rows of kind kReorder, which a backup applies to its parts.
// Stops once visitor returns false.
Status VisitPartErasures(const VisiblePart& part, HashRange hash_range,
                         absl::FunctionRef<bool(RowView)> visitor) {
  if (!HasErasureRows(part.part->GetInfo())) return OkStatus();
  const auto visit_row = [&](RowView row) {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    return !erasure || erasure->kind == Erasure::Kind::kReorder || visitor(row);
  };
  PartId failed_part;
  return ScanParts({&part, 1}, hash_range, std::nullopt, visit_row, failed_part);
}

VisiblePart OpenEntry(const BackupDirectory& directory, const BackupEntry& entry) {
  return {directory.OpenPart(entry.GetFile()), entry.entry.visible_range};
}

HashRange ComputeHull(std::string_view rows) {
  HashRange hull = HashRange::MakeEmpty();
  for (const RowView row : SplitRows(rows)) hull.Include(row.GetHash());
  return hull;
}

// Publishes those of the concatenated rows that no intact record has. Visits the recorded erasures
// within hash_range, which contains rows, that are not among them.
Status RecordNewErasures(const BackupDirectory& directory, HashRange hash_range,
                         std::string_view rows, uint16_t format_version, Recorder recorder,
                         RecordPublisher publish, ErasureVisitor visit_other) {
  const auto get_key = [](RowView row) { return std::pair(row.GetHash(), row.ComputeDigest()); };
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, bool> is_recorded;
  for (const RowView row : SplitRows(rows)) is_recorded.emplace(get_key(row), false);
  // The owner relies on no foreign record, which an operator may undo.
  absl::flat_hash_set<std::string> ignored_names;
  if (recorder == Recorder::kOwner && !rows.empty()) {
    ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kSubdirectory));
    for (const DirectoryEntry& file : files) {
      if (!file.name.ends_with(kForeignMarkerSuffix)) continue;
      ignored_names.insert(file.name.substr(0, file.name.size() - kForeignMarkerSuffix.size()));
    }
  }
  const auto mark_row = [&](const std::string& file_name, RowView row) {
    const auto found = is_recorded.find(get_key(row));
    if (found == is_recorded.end()) return visit_other(row);
    found->second |= !ignored_names.contains(file_name);
  };
  // The erasures of a damaged file are recorded again, if the cluster still has them.
  for (const Status& error : VisitRecordedErasures(directory, hash_range, {}, mark_row)) {
    if (IsAccessError(error)) return error;
  }
  if (rows.empty()) return OkStatus();
  FileSystem& file_system = directory.GetFileSystem();
  RETURN_IF_ERROR(file_system.CreateDirectories(directory.GetPath(kSubdirectory)));
  std::vector<proto::RecordedErasures> records;
  for (const RowView row : SplitRows(rows)) {
    if (std::exchange(is_recorded[get_key(row)], true)) continue;
    if (records.empty() || records.back().rows().size() >= kMaxFileBytes) records.emplace_back();
    records.back().mutable_rows()->append(row.GetBytes());
  }
  for (const proto::RecordedErasures& record : records) {
    const HashRange hull = ComputeHull(record.rows());
    const std::string bytes = EncodeBackupRecord(record, format_version);
    const uint64_t seed = recorder == Recorder::kOwner ? 0 : kForeignChecksumSeed;
    const std::string file_name = fmt::format("{:016x}-{:016x}-{:016x}.erasures", hull.first,
                                              hull.last, ComputeChecksum(bytes, seed));
    RETURN_IF_ERROR(publish(directory.GetPath(kSubdirectory, file_name), bytes));
  }
  // Also without a new file: the writer of an earlier one may have crashed before this step.
  return file_system.SyncDirectory(directory.GetPath(kSubdirectory));
}

}  // namespace

StatusOr<ErasureSlice> ReadErasureSlice(std::span<const VisiblePart> parts, HashRange hash_range,
                                        size_t max_byte_count) {
  for (ErasureSlice slice{.hash_range = hash_range};; slice.rows.clear()) {
    HashRange& range = slice.hash_range;
    const auto fits = [&] {
      return slice.rows.size() <= max_byte_count || range.first == range.last;
    };
    const auto add_row = [&](RowView row) {
      slice.rows += row.GetBytes();
      return fits();
    };
    for (const VisiblePart& part : parts) {
      if (fits()) RETURN_IF_ERROR(VisitPartErasures(part, range, add_row));
    }
    if (fits()) return slice;
    range.last = std::midpoint(range.first, range.last);
  }
}

HashRange GetNextSliceRange(HashRange slice_range, HashRange whole_range) {
  if (slice_range.last >= whole_range.last) return HashRange::MakeEmpty();
  const uint64_t first = slice_range.last + 1;
  const uint64_t width = slice_range.last - slice_range.first;
  // A slice that one shipment has narrowed widens again.
  return {first,
          (whole_range.last - first) / 2 <= width ? whole_range.last : first + 2 * width + 1};
}

StatusOr<ErasureSlice> RecordErasures(const BackupDirectory& directory, std::string_view name,
                                      HashRange hash_range, std::span<const BackupEntry> entries,
                                      uint16_t format_version, uint64_t nonce) {
  std::vector<VisiblePart> parts;
  for (const BackupEntry& entry : entries) {
    if (HasErasureRows(entry.entry.part)) parts.push_back(OpenEntry(directory, entry));
  }
  ASSIGN_OR_RETURN(const ErasureSlice slice, ReadErasureSlice(parts, hash_range));
  const auto publish = [&](const std::string& path, std::string_view bytes) {
    return PublishRecord(directory, name, path, bytes, nonce);
  };
  const int64_t cutoff_us = entries.empty() ? kNoCutoff : entries.front().cutoff_us;
  std::string other_rows;
  const auto add_other = [&](RowView row) {
    if (ParseErasureRow(row).value_or(Erasure()).time_range.last >= cutoff_us) {
      other_rows += row.GetBytes();
    }
  };
  RETURN_IF_ERROR(RecordNewErasures(directory, slice.hash_range, slice.rows, format_version,
                                    Recorder::kOwner, publish, add_other));
  return ErasureSlice{slice.hash_range, std::move(other_rows)};
}

Status RecordForeignErasures(const BackupDirectory& directory, std::string_view name,
                             std::string_view rows, uint16_t format_version, uint64_t nonce) {
  FileSystem& file_system = directory.GetFileSystem();
  file_system.RestrictModes(directory.GetPath());
  const auto publish = [&](const std::string& path, std::string_view bytes) -> Status {
    RETURN_IF_ERROR(
        file_system.CreateDirectories(directory.GetPath(BackupDirectory::kStagingName)));
    ASSIGN_OR_RETURN(const auto file, StageRecord(directory, name, path, bytes, nonce));
    RETURN_IF_ERROR(
        WriteAndSyncFile(file_system, std::string(path).append(kForeignMarkerSuffix), ""));
    RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath(kSubdirectory)));
    return file->PublishFile();
  };
  const Status status = RecordNewErasures(directory, ComputeHull(rows), rows, format_version,
                                          Recorder::kForeignCluster, publish, [](RowView) {});
  // A backup or a deletion of the owner has discarded the staged file.
  return absl::IsNotFound(status) ? absl::UnavailableError(status.message()) : status;
}

Status DisputeForeignRecords(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(std::vector<UnconfirmedRecord> records, ListUnconfirmedRecords(directory, {}));
  std::erase_if(records, [](const UnconfirmedRecord& record) { return record.is_disputed; });
  if (records.empty()) return OkStatus();
  FileSystem& file_system = directory.GetFileSystem();
  for (UnconfirmedRecord& record : records) {
    RETURN_IF_ERROR(WriteAndSyncFile(file_system, record.path.append(kDisputeMarkerSuffix), ""));
  }
  return file_system.SyncDirectory(directory.GetPath(kSubdirectory));
}

StatusOr<std::vector<std::string>> ListCheckedRecords(const BackupDirectory& directory,
                                                      std::string_view name) {
  ASSIGN_OR_RETURN(std::vector<std::string> file_names, ListErasureRecords(directory));
  ASSIGN_OR_RETURN(const auto records, ListUnconfirmedRecords(directory, {}));
  if (std::ranges::all_of(records, &UnconfirmedRecord::is_disputed)) return file_names;
  // In this order, because a repeated commit takes a disputed record for a checked one.
  RETURN_IF_ERROR(EndBackup(directory, name));
  RETURN_IF_ERROR(DisputeForeignRecords(directory));
  return MakeError(StatusCode::kFailedPrecondition,
                   "a restored cluster has recorded its erasures in {} during this backup; "
                   "repeat the backup",
                   directory.GetPath());
}

Status CheckNoRecordIsDisputed(const BackupDirectory& directory,
                               const proto::BackupDescriptor& descriptor,
                               bool is_restored_into_owner) {
  ASSIGN_OR_RETURN(std::vector<UnconfirmedRecord> records,
                   ListUnconfirmedRecords(directory, descriptor.erasure_records()));
  if (!is_restored_into_owner) {
    std::erase_if(records, [](const UnconfirmedRecord& record) { return !record.is_disputed; });
  }
  if (records.empty()) return OkStatus();
  return MakeError(
      StatusCode::kFailedPrecondition,
      "a restored cluster has recorded its erasures in {} (record_count={}), but cluster {:016x}, "
      "which owns the directory, has been in use since, so a restore could omit events that it "
      "has never erased; to restore them, append .lost to the name of each record that has a {} "
      "file, such as {}; to omit them, remove the {} files",
      directory.GetPath(), records.size(), directory.GetClusterId(), kForeignMarkerSuffix,
      records.front().path, kForeignMarkerSuffix);
}

StatusOr<std::vector<std::string>> ListErasureRecords(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const proto::ErasureRecordList list, ReadLatestRecordList(directory));
  std::set<std::string> names(list.names().begin(), list.names().end());
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kSubdirectory));
  for (const DirectoryEntry& file : files) names.insert(file.name);
  std::erase_if(names, [](const std::string& name) { return !MatchesPattern(name, kNamePattern); });
  return std::vector(names.begin(), names.end());
}

StatusOr<bool> HasIntactErasureRecord(const BackupDirectory& directory,
                                      const std::string& file_name) {
  Status status = VisitFile(directory, file_name, [](RowView) {});
  if (status.ok() || IsDamage(status)) return status.ok();
  return status;
}

StatusOr<std::vector<HashRange>> ListLoadSlices(const BackupDirectory& directory,
                                                HashRange hash_range, size_t max_byte_count) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kSubdirectory));
  uint64_t byte_count = 0;
  for (const DirectoryEntry& file : files) {
    if (MatchesPattern(file.name, kNamePattern) && MayHaveHashes(file.name, hash_range))
      byte_count += file.size;
  }
  const uint64_t width = (hash_range.last - hash_range.first) / (byte_count / max_byte_count + 1);
  std::vector<HashRange> slices;
  for (uint64_t first = hash_range.first;; first += width + 1) {
    slices.push_back({first, first + std::min(width, hash_range.last - first)});
    if (slices.back().last == hash_range.last) return slices;
  }
}

StatusOr<std::string> LoadErasures(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupDescriptor& descriptor,
                                   HashRange hash_range) {
  std::string rows;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> keys;
  const auto add_row = [&](RowView row) {
    if (keys.emplace(row.GetHash(), row.ComputeDigest()).second) rows += row.GetBytes();
    return true;
  };
  const std::vector<Status> errors =
      VisitRecordedErasures(directory, hash_range, descriptor.erasure_records().lost_names(),
                            [&](const std::string&, RowView row) { add_row(row); });
  if (!errors.empty()) return errors.front();
  // These stand in for the lost records. BackupReader reports the damaged ones.
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    if (!hash_range.Overlaps(FromProto(reference.hash_range()))) continue;
    const StatusOr<proto::BackupManifest> manifest = directory.ReadManifest(name, reference);
    if (IsAccessError(manifest.status())) return manifest.status();
    if (!manifest.ok()) continue;
    for (int index = 0; index < manifest->entries_size(); ++index) {
      Status status =
          VisitPartErasures(OpenEntry(directory, GetEntry(*manifest, index)), hash_range, add_row);
      if (IsAccessError(status)) return status;
    }
  }
  return rows;
}

std::vector<Status> VerifyRecordedErasures(const BackupDirectory& directory,
                                           const proto::BackupDescriptor& descriptor) {
  return VisitRecordedErasures(directory, {}, descriptor.erasure_records().lost_names(),
                               [](const std::string&, RowView) {});
}

}  // namespace waybill
