#include "simulation/cluster/disk_inspector.h"

#include <absl/strings/numbers.h>

#include "index/index_catalog.h"
#include "manifest/manifest.h"
#include "part/part_merger.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

struct SplitPath {
  explicit SplitPath(std::string_view path) {
    const size_t separator = path.rfind('/');
    file_name = path.substr(separator + 1);
    path = path.substr(0, separator);
    directory_name = path.substr(path.rfind('/') + 1);
  }

  std::optional<PartId> ParsePartId() const {
    return directory_name == kPartsDirectoryName ? ParsePartFileName(file_name) : std::nullopt;
  }
  std::optional<uint64_t> ParseSegmentGeneration() const {
    return directory_name == kSegmentsDirectoryName ? ParseSegmentFileName(file_name)
                                                    : std::nullopt;
  }
  std::optional<ReplicaId> ParseJournalReplicaId() const {
    ReplicaId id = 0;
    const bool is_journal =
        directory_name == kManifestsDirectoryName && absl::SimpleAtoi(std::string(file_name), &id);
    return is_journal ? std::optional(id) : std::nullopt;
  }

  std::string_view directory_name;
  std::string_view file_name;
};

// A node notices a damaged or missing catalog only when it starts, so its runs may still be in use.
bool IsCurrentIndexFile(const SimulatedDisk& disk, const std::string& path) {
  if (!path.starts_with(GetDataPath(kIndexesDirectoryName))) return false;
  const std::string_view name = SplitPath(path).file_name;
  const auto catalog = DecodeCatalog(
      disk.GetCachedContents(JoinPath(path.substr(0, path.rfind('/')), kCatalogFileName)));
  return name == kCatalogFileName || !catalog.ok() ||
         std::ranges::any_of(catalog->runs, [&](const CatalogRun& run) {
           return name == FormatRunFileName(run.number);
         });
}

}  // namespace

std::string GetDataPath(std::string_view directory_name) {
  return JoinPath(kDataDirectory, directory_name);
}

std::string GetPartFilePath(PartId id) {
  return JoinPath(GetDataPath(kPartsDirectoryName), FormatPartFileName(id));
}

std::optional<PartId> ParsePartFilePath(std::string_view path) {
  return SplitPath(path).ParsePartId();
}

bool IsSegmentPath(std::string_view path) {
  return SplitPath(path).ParseSegmentGeneration().has_value();
}

std::vector<PartId> ListPartsInFile(std::string_view path, std::string_view bytes) {
  if (const auto id = ParsePartFilePath(path)) return {*id};
  std::vector<PartId> ids;
  if (const auto generation = SplitPath(path).ParseSegmentGeneration()) {
    const auto records = ScanSegment(bytes, *generation);
    for (const SegmentRecord& record : records.value()) ids.push_back(record.part_id);
  }
  return ids;
}

std::optional<std::string> DecodePartRows(std::string_view bytes) {
  const auto part = Part::OpenFromMemory(std::string(bytes));
  if (!part.ok()) return std::nullopt;
  const VisiblePart visible_part{*part, (*part)->GetInfo().hash_range};
  std::string rows;
  const auto add_row = [&](RowView row) {
    rows += row.GetBytes();
    return true;
  };
  PartId failed_part;
  if (!ScanParts({&visible_part, 1}, {}, std::nullopt, add_row, failed_part).ok()) {
    return std::nullopt;
  }
  return rows;
}

DurableParts FindDurableParts(const SimulatedDisk& disk) {
  DurableParts parts;
  const auto files = disk.GetDurableFiles();
  for (const auto& [path, bytes] : files) {
    const SplitPath split_path(path);
    if (const auto id = split_path.ParsePartId()) parts.emplace(*id, bytes);
    // A start adopts a staged segment whose unreadable original has moved to the quarantine.
    const bool is_replacement =
        split_path.directory_name == kStagingDirectoryName &&
        !files.contains(JoinPath(GetDataPath(kSegmentsDirectoryName), split_path.file_name));
    const auto generation = is_replacement ? ParseSegmentFileName(split_path.file_name)
                                           : split_path.ParseSegmentGeneration();
    if (!generation) continue;
    const auto records = ScanSegment(bytes, *generation);
    if (!records.ok()) continue;
    for (const SegmentRecord& record : *records) {
      if (record.is_intact) parts.emplace(record.part_id, record.payload);
    }
  }
  return parts;
}

DurableParts FindQuarantinedParts(const SimulatedDisk& disk) {
  DurableParts parts;
  for (const auto& [path, bytes] : disk.GetDurableFiles()) {
    const SplitPath split_path(path);
    if (split_path.directory_name != kQuarantineDirectoryName) continue;
    const std::string_view name = split_path.file_name;
    if (const auto id = ParsePartId(name.substr(0, name.rfind('-')))) parts.emplace(*id, bytes);
  }
  return parts;
}

DurableParts FindPartsQuarantinedByIoError(const SimulatedDisk& disk) {
  DurableParts parts;
  const auto files = disk.GetDurableFiles();
  for (const auto& [path, bytes] : files) {
    const SplitPath split_path(path);
    if (split_path.directory_name != kQuarantineDirectoryName) continue;
    const auto entry_id = RemoveSuffix(split_path.file_name, ".data");
    if (!entry_id) continue;
    const auto record = FindQuarantineRecord(files, *entry_id);
    if (record && NamesIoError(*record)) parts.emplace(FromProto(record->part_id()), bytes);
  }
  return parts;
}

std::optional<proto::QuarantineRecord> FindQuarantineRecord(
    const std::map<std::string, std::string_view>& files, std::string_view entry_id) {
  const auto file =
      files.find(JoinPath(GetDataPath(kQuarantineDirectoryName), entry_id) + ".record");
  if (file == files.end()) return std::nullopt;
  ByteReader reader(file->second);
  proto::QuarantineRecord record;
  if (!ReadMetadataRecord(MetadataMagic::kQuarantine, reader, record).ok()) return std::nullopt;
  return record;
}

bool NamesIoError(const proto::QuarantineRecord& record) {
  return record.detail().find(SimulatedDisk::kIoErrorMessage) != std::string::npos;
}

std::multimap<PartId, InspectedCopy> FindReadableCopies(const SimulatedDisk& disk) {
  std::multimap<PartId, InspectedCopy> copies;
  for (const auto& [path, bytes] : disk.GetDurableFiles()) {
    if (disk.HasUnreadableByte(path)) continue;
    const SplitPath split_path(path);
    if (const auto id = split_path.ParsePartId()) copies.emplace(*id, InspectedCopy{path, bytes});
    const auto generation = split_path.ParseSegmentGeneration();
    if (!generation) continue;
    const auto records = ScanSegment(bytes, *generation);
    if (!records.ok()) continue;
    for (const SegmentRecord& record : *records) {
      if (record.is_intact) copies.emplace(record.part_id, InspectedCopy{path, record.payload});
    }
  }
  return copies;
}

StoredFiles ListStoredFiles(const SimulatedDisk& disk) {
  StoredFiles files;
  for (const auto& [path, bytes] : disk.TakeSnapshot().files) {
    const SplitPath split_path(path);
    if (const auto id = split_path.ParsePartId()) {
      files.part_ids.push_back(*id);
    } else if (split_path.ParseSegmentGeneration()) {
      ++files.segment_count;
    } else if (split_path.directory_name == kQuarantineDirectoryName) {
      ++files.quarantined_count;
    } else if (const auto replica_id = split_path.ParseJournalReplicaId()) {
      files.journal_replica_ids.insert(*replica_id);
    } else if (split_path.file_name != kIdentityFileName &&
               split_path.file_name != kTopologyFileName && !IsCurrentIndexFile(disk, path)) {
      files.temporary_paths.push_back(path);
    }
  }
  return files;
}

}  // namespace waybill
