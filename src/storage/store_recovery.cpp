#include "storage/store_recovery.h"

#include <spdlog/spdlog.h>

#include "storage/layout.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

// A sync alone is not enough: after an earlier run's failed sync, a cache may return bytes that it
// no longer considers dirty. A torn write of identical bytes changes nothing.
Status PersistRecords(File& file, std::string_view bytes, const SegmentRecord& last_record) {
  const size_t end_offset = last_record.payload.data() + last_record.payload.size() - bytes.data();
  RETURN_IF_ERROR(file.WriteAt(0, bytes.substr(0, end_offset)));
  return file.SyncData();
}

class StoreScanner {
 public:
  StoreScanner(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
               RecoveredStore& store)
      : file_system_(file_system),
        parts_directory_(JoinPath(data_directory, kPartsDirectoryName)),
        segments_directory_(JoinPath(data_directory, kSegmentsDirectoryName)),
        cluster_id_(cluster_id),
        store_(store) {}

  Status ListPartFiles() {
    ASSIGN_OR_RETURN(const auto entries, file_system_.ListDirectory(parts_directory_));
    for (const DirectoryEntry& entry : entries) {
      const auto id = ParsePartFileName(entry.name);
      if (id && !entry.is_directory) {
        store_.file_sizes.emplace(*id, entry.size);
      } else {
        RejectUnknownEntry(parts_directory_, entry);
      }
    }
    return OkStatus();
  }

  Status ScanSegments() {
    ASSIGN_OR_RETURN(const auto entries, file_system_.ListDirectory(segments_directory_));
    for (const DirectoryEntry& entry : entries) {
      const auto generation = ParseSegmentFileName(entry.name);
      if (generation && !entry.is_directory) {
        const std::string path = JoinPath(segments_directory_, entry.name);
        RETURN_IF_ERROR(AddContext(ReadSegment(path, *generation), "cannot recover " + path));
      } else {
        RejectUnknownEntry(segments_directory_, entry);
      }
    }
    return OkStatus();
  }

 private:
  void RejectUnknownEntry(const std::string& directory, const DirectoryEntry& entry) {
    const std::string path = JoinPath(directory, entry.name);
    if (entry.is_directory) {
      spdlog::warn("ignoring the unexpected directory {:?}", path);
      return;
    }
    store_.rejected_files.push_back({.cause = {.detail = "unrecognized file name: " + path},
                                     .directory = directory,
                                     .file_name = entry.name});
  }

  Status ReadSegment(const std::string& path, uint64_t generation) {
    ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kWrite));
    ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(*file));
    ASSIGN_OR_RETURN(const auto records, ScanSegment(bytes, generation));
    RecoveredSegment segment{.generation = generation, .size = bytes.size()};
    for (const SegmentRecord& record : records) {
      const StatusOr<std::shared_ptr<const Part>> part = OpenRecord(record);
      if (part.ok()) {
        RETURN_IF_ERROR(AddPart(*part, segment));
        continue;
      }
      const bool is_foreign = absl::IsFailedPrecondition(part.status());
      if (!is_foreign && !absl::IsDataLoss(part.status())) return part.status();
      RejectRecord(record.part_id, record.payload,
                   is_foreign ? QuarantineReason::kForeign : QuarantineReason::kCorrupt,
                   GetMessage(part.status()), segment);
    }
    if (!segment.parts.empty()) RETURN_IF_ERROR(PersistRecords(*file, bytes, records.back()));
    store_.segments.push_back(std::move(segment));
    return OkStatus();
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

  Status AddPart(const std::shared_ptr<const Part>& part, RecoveredSegment& segment) {
    const PartId id = part->GetInfo().id;
    const auto [earlier, is_first] = record_parts_.emplace(id, part->GetInfo());
    if (!is_first && earlier->second != part->GetInfo()) {
      RejectRecord(id, part->GetMemoryBytes(), QuarantineReason::kUnknown,
                   "another record has the same part id and different bytes", segment);
      return OkStatus();
    }
    segment.part_ids.push_back(id);
    if (!is_first) return OkStatus();
    ASSIGN_OR_RETURN(const bool has_file, KeepFileIfEqual(*part));
    if (!has_file) segment.parts.push_back(part);
    return OkStatus();
  }

  // Using the file releases the record, so the file is first compared with it.
  StatusOr<bool> KeepFileIfEqual(const Part& part) {
    const PartId id = part.GetInfo().id;
    const auto file = store_.file_sizes.find(id);
    if (file == store_.file_sizes.end()) return false;
    const std::string name = FormatPartFileName(id);
    if (file->second == part.GetMemoryBytes().size()) {
      ASSIGN_OR_RETURN(const std::string bytes,
                       ReadFileContents(file_system_, JoinPath(parts_directory_, name)));
      if (bytes == part.GetMemoryBytes()) return true;
    }
    store_.file_sizes.erase(file);
    store_.rejected_files.push_back(
        {.part_id = id,
         .cause = {.reason = QuarantineReason::kCorrupt,
                   .detail = "the file differs from an intact segment record of the same part"},
         .directory = parts_directory_,
         .file_name = name});
    return false;
  }

  static void RejectRecord(PartId id, std::string_view payload, QuarantineReason reason,
                           std::string_view detail, RecoveredSegment& segment) {
    const std::string segment_name = FormatSegmentFileName(segment.generation);
    segment.rejected_records.push_back(
        {.part_id = id,
         .cause = {.reason = reason, .detail = fmt::format("{}: {}", segment_name, detail)},
         .bytes = std::make_shared<const std::string>(payload)});
  }

  FileSystem& file_system_;
  const std::string parts_directory_;
  const std::string segments_directory_;
  const ClusterId cluster_id_;
  RecoveredStore& store_;
  absl::btree_map<PartId, PartInfo> record_parts_;
};

Status RemoveStagedFiles(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectory(directory));
  for (const DirectoryEntry& entry : entries) {
    if (entry.is_directory) continue;
    RETURN_IF_ERROR(file_system.RemoveFile(JoinPath(directory, entry.name)));
  }
  return OkStatus();
}

}  // namespace

StatusOr<RecoveredStore> RecoverStore(FileSystem& file_system, const std::string& data_directory,
                                      ClusterId cluster_id, FormatVersions formats) {
  // The target directories of renames come before their sources.
  for (const std::string_view name : {kQuarantineDirectoryName, kPartsDirectoryName,
                                      kSegmentsDirectoryName, kStagingDirectoryName}) {
    const std::string directory = JoinPath(data_directory, name);
    RETURN_IF_ERROR(file_system.CreateDirectories(directory));
    RETURN_IF_ERROR(file_system.SyncDirectory(directory));
  }
  RETURN_IF_ERROR(file_system.SyncDirectory(data_directory));

  RecoveredStore store;
  StoreScanner scanner(file_system, data_directory, cluster_id, store);
  RETURN_IF_ERROR(scanner.ListPartFiles());
  RETURN_IF_ERROR(scanner.ScanSegments());
  ASSIGN_OR_RETURN(store.quarantine_entries,
                   Quarantine(file_system, data_directory, cluster_id, formats).ListEntries());
  RETURN_IF_ERROR(RemoveStagedFiles(file_system, JoinPath(data_directory, kStagingDirectoryName)));
  return store;
}

}  // namespace waybill
