#include "storage/store_recovery.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/log.h"
#include "storage/damaged_segments.h"
#include "storage/layout.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

// Segments are read and rewritten in requests of this size, one at a time. With whole segments in
// its queue, a disk would delay the syncs of every process that shares it.
constexpr uint64_t kRequestBytes = 128 * kKiB;

StatusOr<std::string> ReadSegmentFile(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kReadDirect));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string bytes(size, '\0');
  for (uint64_t offset = 0; offset < size; offset += kRequestBytes) {
    const auto chunk = std::span(bytes).subspan(offset, std::min(kRequestBytes, size - offset));
    RETURN_IF_ERROR(file->ReadAt(offset, chunk, ReadMode::kBlocking));
  }
  return bytes;
}

// For the last write, a sync alone is not enough: after an earlier run's failed sync, a cache may
// return bytes that it no longer considers dirty. A torn write of identical bytes changes nothing.
Status PersistRecords(FileSystem& file_system, const std::string& path, std::string_view bytes,
                      uint64_t generation, std::span<const SegmentRecord> records) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kUpdateDirect));
  const uint64_t end_offset =
      records.back().offset + GetSegmentRecordSize(records.back().payload.size());
  for (uint64_t offset = FindSyncedOffset(bytes, generation, records); offset < end_offset;
       offset += kRequestBytes) {
    std::string chunk(bytes.substr(offset, std::min(kRequestBytes, end_offset - offset)));
    chunk.resize(RoundUpToBlock(chunk.size()));
    const Status status = file->WriteAt(offset, chunk);
    // Only a copy-on-write file system needs space for an overwrite. It links new blocks into a
    // file only after they were written, so there the sync suffices.
    if (absl::IsResourceExhausted(status)) break;
    RETURN_IF_ERROR(status);
  }
  return file->SyncData();
}

class StoreScanner {
 public:
  StoreScanner(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
               uint16_t format_version, const Quarantine& quarantine, int64_t wall_time_us,
               bool replaces_unreadable_files, RecoveredStore& store)
      : file_system_(file_system),
        quarantine_(quarantine),
        wall_time_us_(wall_time_us),
        replaces_unreadable_files_(replaces_unreadable_files),
        staging_directory_(JoinPath(data_directory, kStagingDirectoryName)),
        parts_directory_(JoinPath(data_directory, kPartsDirectoryName)),
        segments_directory_(JoinPath(data_directory, kSegmentsDirectoryName)),
        cluster_id_(cluster_id),
        segment_header_(EncodeSegmentHeader({cluster_id, format_version})),
        store_(store) {}

  Status ListPartFiles() {
    ASSIGN_OR_RETURN(const auto entries, file_system_.ListDirectoryWithErrors(parts_directory_));
    for (const DirectoryEntry& entry : entries) {
      const auto id = ParseAnyPartFileName(entry.name);
      if (id && !entry.is_directory && !ParsePartFileName(entry.name)) {
        store_.relocated_ids.insert(*id);
      }
    }
    for (const DirectoryEntry& entry : entries) {
      const auto id = ParseAnyPartFileName(entry.name);
      if (id && !entry.is_directory && entry.name == GetFileName(*id)) {
        store_.file_sizes.emplace(*id, entry.status.ok() ? entry.size : kUnknownFileSize);
      } else if (!id || entry.status.ok()) {
        RejectUnknownEntry(parts_directory_, entry);
      }
    }
    return OkStatus();
  }

  // After a crash in ReplaceSegment, a staged segment may be the only one with its records.
  Status FinishSegmentReplacements() {
    ASSIGN_OR_RETURN(const auto staged_entries,
                     file_system_.ListDirectoryWithErrors(staging_directory_));
    ASSIGN_OR_RETURN(const auto segments,
                     file_system_.ListDirectoryWithErrors(segments_directory_));
    for (const DirectoryEntry& entry : staged_entries) {
      if (ParseSegmentFileName(entry.name) && !entry.is_directory && entry.status.ok() &&
          std::ranges::count(segments, entry.name, &DirectoryEntry::name) == 0) {
        RETURN_IF_ERROR(PublishReplacement(entry.name));
      }
    }
    return OkStatus();
  }

  Status ScanSegments() {
    ASSIGN_OR_RETURN(const auto entries, file_system_.ListDirectoryWithErrors(segments_directory_));
    for (const DirectoryEntry& entry : entries) {
      if (const auto name = RemoveSuffix(entry.name, kSkipMarkerSuffix);
          name && ParseSegmentFileName(*name)) {
        RETURN_IF_ERROR(RemoveUnusedMarker(entries, *name));
        continue;
      }
      if (IsSkippedSegment(file_system_, segments_directory_, entries, entry.name)) {
        LogWarning("skipping a segment with a damaged inode; repair the file system",
                   {{"path", JoinPath(segments_directory_, entry.name)}});
        continue;
      }
      // It may have acknowledged records, and cannot be moved to the quarantine either.
      if (!entry.status.ok()) {
        return replaces_unreadable_files_ ? entry.status
                                          : absl::UnavailableError(entry.status.message());
      }
      const auto generation = ParseSegmentFileName(entry.name);
      if (generation && !entry.is_directory) {
        const std::string path = JoinPath(segments_directory_, entry.name);
        RETURN_IF_ERROR(AddContext(ReadSegment(entry, *generation), "cannot recover " + path));
      } else {
        RejectUnknownEntry(segments_directory_, entry);
      }
    }
    return OkStatus();
  }

 private:
  std::string GetFileName(PartId id) const {
    return store_.relocated_ids.contains(id) ? FormatRelocatedPartFileName(id)
                                             : FormatPartFileName(id);
  }

  Status RemoveUnusedMarker(const std::vector<DirectoryEntry>& entries, std::string_view name) {
    if (IsSkippedSegment(file_system_, segments_directory_, entries, name)) return OkStatus();
    return RemoveFileIfPresent(file_system_,
                               JoinPath(segments_directory_, name).append(kSkipMarkerSuffix));
  }

  void RejectUnknownEntry(const std::string& directory, const DirectoryEntry& entry) {
    const std::string path = JoinPath(directory, entry.name);
    if (entry.is_directory) {
      LogWarning("ignoring an unexpected directory", {{"path", path}});
      return;
    }
    store_.rejected_files.push_back({.cause = {.detail = "unrecognized file name: " + path},
                                     .directory = directory,
                                     .file_name = entry.name});
  }

  // The peers supply the parts whose records are lost.
  Status ReplaceSegment(const std::string& name, std::string_view bytes, const Status& error) {
    if (!replaces_unreadable_files_) return absl::UnavailableError(error.message());
    LogWarning("replacing a segment with its readable blocks", {{"error", error}});
    const std::string staged_path = JoinPath(staging_directory_, name);
    RETURN_IF_ERROR(WriteAndSyncFile(file_system_, staged_path, bytes));
    RETURN_IF_ERROR(file_system_.SyncDirectory(staging_directory_));
    const QuarantineRecord record{.cause = MakeCause(0, error), .time_us = wall_time_us_};
    RETURN_IF_ERROR(quarantine_.AddFile(segments_directory_, name, record).status());
    return PublishReplacement(name);
  }

  Status PublishReplacement(const std::string& name) {
    RETURN_IF_ERROR(file_system_.RenameFile(JoinPath(staging_directory_, name),
                                            JoinPath(segments_directory_, name)));
    return file_system_.SyncDirectory(segments_directory_);
  }

  Status ReadSegment(const DirectoryEntry& entry, uint64_t generation) {
    const std::string path = JoinPath(segments_directory_, entry.name);
    ASSIGN_OR_RETURN(auto handle, file_system_.OpenFile(path, OpenMode::kPath));
    auto contents = RetryAfterIoError([&] { return ReadSegmentFile(file_system_, path); });
    Status io_error;
    if (absl::IsInternal(contents.status())) {
      io_error = contents.status();
      contents = ReadReadableBlocks(file_system_, path, entry.size, io_error);
    }
    ASSIGN_OR_RETURN(const std::string bytes, std::move(contents));
    ASSIGN_OR_RETURN(const auto records, ScanSegment(bytes, generation));
    RecoveredSegment segment{
        .generation = generation, .handle = std::move(handle), .size = bytes.size()};
    for (const SegmentRecord& record : records) {
      segment.part_ids.push_back(record.part_id);
      const StatusOr<std::shared_ptr<const Part>> part = OpenRecord(record);
      if (part.ok()) {
        RETURN_IF_ERROR(AddPart(*part, record.offset, segment));
        continue;
      }
      const bool is_foreign = absl::IsFailedPrecondition(part.status());
      if (!is_foreign && !absl::IsDataLoss(part.status())) return part.status();
      RejectRecord(record.part_id, record.payload,
                   is_foreign ? QuarantineReason::kForeign : QuarantineReason::kCorrupt,
                   GetMessage(part.status()), segment);
    }
    RejectDamagedHeaders(bytes, records, segment);
    if (io_error.ok() && !segment.parts.empty()) {
      io_error = PersistRecords(file_system_, path, bytes, generation, records);
    }
    if (absl::IsInternal(io_error)) {
      RETURN_IF_ERROR(ReplaceSegment(entry.name, bytes, io_error));
      ASSIGN_OR_RETURN(segment.handle, file_system_.OpenFile(path, OpenMode::kPath));
    } else {
      RETURN_IF_ERROR(io_error);
    }
    segment.is_reusable =
        io_error.ok() && segment.rejected_records.empty() && bytes.starts_with(segment_header_);
    store_.segments.push_back(std::move(segment));
    return OkStatus();
  }

  void RejectDamagedHeaders(std::string_view bytes, std::span<const SegmentRecord> scanned_records,
                            RecoveredSegment& segment) const {
    constexpr std::string_view kDetail = "the record's header is damaged";
    std::vector<SegmentRecord> ambiguous_records;
    for (const SegmentRecord& record :
         FindDamagedHeaders(bytes, segment.generation, scanned_records, &ambiguous_records)) {
      const auto part = Part::OpenFromMemory(std::string(record.payload));
      const PartId id = part.ok() ? (*part)->GetInfo().id : record.part_id;
      segment.part_ids.push_back(id);
      RejectRecord(id, record.payload, QuarantineReason::kCorrupt, kDetail, segment);
    }
    for (const SegmentRecord& record : ambiguous_records) {
      if (record.cluster_id != cluster_id_) continue;
      segment.ambiguous_records.push_back(MakeQuarantineRequest(
          record.part_id, record.payload, QuarantineReason::kCorrupt, kDetail, segment.generation));
    }
  }

  StatusOr<std::shared_ptr<const Part>> OpenRecord(const SegmentRecord& record) const {
    if (record.cluster_id != cluster_id_) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "the record belongs to cluster {:016x}, not {:016x}", record.cluster_id,
                       cluster_id_);
    }
    if (!record.is_intact) return absl::DataLossError("the record's payload is torn or corrupt");
    ASSIGN_OR_RETURN(auto part, Part::OpenFromMemory(std::string(record.payload)));
    if (part->GetInfo().id != record.part_id) {
      return MakeError(StatusCode::kDataLoss, "the record holds part {}", part->GetInfo().id);
    }
    return part;
  }

  Status AddPart(const std::shared_ptr<const Part>& part, uint64_t offset,
                 RecoveredSegment& segment) {
    const PartId id = part->GetInfo().id;
    const auto [earlier, is_first] = record_parts_.emplace(id, part->GetInfo());
    if (!is_first && earlier->second != part->GetInfo()) {
      RejectRecord(id, part->GetMemoryBytes(), QuarantineReason::kUnknown,
                   "another record has the same part id and different bytes", segment);
      return OkStatus();
    }
    if (!is_first) return OkStatus();
    ASSIGN_OR_RETURN(const bool has_file, KeepFileIfEqual(*part));
    if (!has_file) segment.parts.push_back({part, offset});
    return OkStatus();
  }

  // Using the file releases the record, so the file is first compared with it.
  StatusOr<bool> KeepFileIfEqual(const Part& part) {
    const PartId id = part.GetInfo().id;
    const auto file = store_.file_sizes.find(id);
    if (file == store_.file_sizes.end()) return false;
    const std::string name = GetFileName(id);
    Status error =
        absl::DataLossError("the file differs from an intact segment record of the same part");
    if (file->second == part.GetMemoryBytes().size()) {
      const auto bytes = RetryAfterIoError(
          [&] { return ReadFileContents(file_system_, JoinPath(parts_directory_, name)); });
      if (bytes.ok() && *bytes == part.GetMemoryBytes()) return true;
      if (IsFileAccessError(bytes.status())) {
        error = bytes.status();
      } else if (!absl::IsDataLoss(bytes.status())) {
        RETURN_IF_ERROR(bytes.status());
      }
    }
    store_.file_sizes.erase(file);
    store_.rejected_files.push_back({.part_id = id,
                                     .cause = MakeCause(0, error),
                                     .directory = parts_directory_,
                                     .file_name = name});
    return false;
  }

  static QuarantineRequest MakeQuarantineRequest(PartId id, std::string_view payload,
                                                 QuarantineReason reason, std::string_view detail,
                                                 uint64_t generation) {
    const std::string segment_name = FormatSegmentFileName(generation);
    return {.part_id = id,
            .cause = {.reason = reason, .detail = fmt::format("{}: {}", segment_name, detail)},
            .bytes = std::make_shared<const std::string>(payload)};
  }

  static void RejectRecord(PartId id, std::string_view payload, QuarantineReason reason,
                           std::string_view detail, RecoveredSegment& segment) {
    segment.rejected_records.push_back(
        MakeQuarantineRequest(id, payload, reason, detail, segment.generation));
  }

  FileSystem& file_system_;
  const Quarantine& quarantine_;
  const int64_t wall_time_us_;
  const bool replaces_unreadable_files_;
  const std::string staging_directory_;
  const std::string parts_directory_;
  const std::string segments_directory_;
  const ClusterId cluster_id_;
  const std::string segment_header_;
  RecoveredStore& store_;
  absl::btree_map<PartId, PartInfo> record_parts_;
};

Status RemoveStagedFiles(FileSystem& file_system, const std::string& directory,
                         RecoveredStore& store) {
  ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectoryWithErrors(directory));
  for (const DirectoryEntry& entry : entries) {
    if (!entry.status.ok()) LogWarning("ignoring a staged file", {{"error", entry.status}});
    if (entry.is_directory || !entry.status.ok()) continue;
    if (const auto id = ParsePartFileName(RemoveSuffix(entry.name, kPartialSuffix).value_or(""))) {
      store.partial_files.emplace(*id, entry.size);
    } else {
      RETURN_IF_ERROR(file_system.RemoveFile(JoinPath(directory, entry.name)));
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<RecoveredStore> RecoverStore(FileSystem& file_system, const std::string& data_directory,
                                      ClusterId cluster_id, FormatVersions formats,
                                      int64_t wall_time_us, bool replaces_unreadable_files) {
  RecoveredStore store;
  // The target directories of renames come before their sources.
  for (const std::string_view name : {kQuarantineDirectoryName, kPartsDirectoryName,
                                      kSegmentsDirectoryName, kStagingDirectoryName}) {
    const std::string directory = JoinPath(data_directory, name);
    RETURN_IF_ERROR(file_system.CreateDirectories(directory));
    RETURN_IF_ERROR(store.guard->AddPath(file_system, directory));
    RETURN_IF_ERROR(file_system.SyncDirectory(directory));
  }
  RETURN_IF_ERROR(file_system.SyncDirectory(data_directory));

  const Quarantine quarantine(file_system, data_directory, cluster_id, formats);
  RETURN_IF_ERROR(quarantine.RemoveTemporaryFiles());
  StoreScanner scanner(file_system, data_directory, cluster_id, formats.segment, quarantine,
                       wall_time_us, replaces_unreadable_files, store);
  RETURN_IF_ERROR(scanner.ListPartFiles());
  RETURN_IF_ERROR(scanner.FinishSegmentReplacements());
  RETURN_IF_ERROR(scanner.ScanSegments());
  ASSIGN_OR_RETURN(store.quarantine_entries, quarantine.ListEntries());
  RETURN_IF_ERROR(
      RemoveStagedFiles(file_system, JoinPath(data_directory, kStagingDirectoryName), store));
  return store;
}

StatusOr<std::set<PartId>> ListStoredPartIds(FileSystem& file_system,
                                             const std::string& data_directory) {
  std::set<PartId> ids;
  for (const std::string_view name : {kPartsDirectoryName, kSegmentsDirectoryName}) {
    const std::string directory = JoinPath(data_directory, name);
    ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectoryWithErrors(directory));
    for (const DirectoryEntry& entry : entries) {
      const std::string path = JoinPath(directory, entry.name);
      if (const auto id = ParseAnyPartFileName(entry.name)) ids.insert(*id);
      const auto generation = ParseSegmentFileName(entry.name);
      if (!generation || IsSkippedSegment(file_system, directory, entries, entry.name)) continue;
      ASSIGN_OR_RETURN(const std::string bytes, ReadSegmentFile(file_system, path));
      ASSIGN_OR_RETURN(const auto records, ScanSegment(bytes, *generation));
      for (const SegmentRecord& record : records) ids.insert(record.part_id);
    }
  }
  return ids;
}

}  // namespace waybill
