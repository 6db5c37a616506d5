#include "recovery/copy_scanner.h"

#include <memory>
#include <set>

#include "part/part.h"
#include "storage/decided_entries.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/quarantine_contents.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

constexpr uint64_t kMaxBatchBytes = 64 * kMiB;
constexpr size_t kMaxBatchPartCount = 512;

std::vector<DirectoryEntry> ListFiles(FileSystem& file_system, const std::string& directory) {
  auto files = file_system.ListDirectoryWithErrors(directory);
  return files.ok() ? *std::move(files) : std::vector<DirectoryEntry>();
}

std::optional<PartInfo> DescribePayload(std::string_view payload) {
  const auto part = Part::OpenFromMemory(std::string(payload));
  return part.ok() ? std::optional((*part)->GetInfo()) : std::nullopt;
}

}  // namespace

std::vector<PartInfo> TakeScanBatch(std::span<const PartInfo>& parts) {
  std::vector<PartInfo> batch;
  for (uint64_t byte_count = 0;
       !parts.empty() && byte_count < kMaxBatchBytes && batch.size() < kMaxBatchPartCount;
       parts = parts.subspan(1)) {
    byte_count += batch.emplace_back(parts.front()).byte_count;
  }
  return batch;
}

bool CopyScanner::IsIntactFile(const std::string& path, const PartInfo& part) const {
  return Part::OpenFromFile(file_system_, std::make_shared<PartCache>(PartCacheLimits{}), path,
                            cluster_id_, part)
      ->VerifyChecksums(OpenMode::kReadDirect)
      .ok();
}

std::vector<QuarantineEntry> CopyScanner::ListQuarantineEntries() const {
  const Quarantine quarantine(file_system_, data_directory_, cluster_id_, FormatVersions());
  return quarantine.ListEntries().value_or(std::vector<QuarantineEntry>());
}

void CopyScanner::VisitSegmentRecords(RecordVisitor visit_record) const {
  const std::string directory = JoinPath(data_directory_, kSegmentsDirectoryName);
  for (const DirectoryEntry& file : ListFiles(file_system_, directory)) {
    const std::optional<uint64_t> generation = ParseSegmentFileName(file.name);
    if (!generation || !file.status.ok()) continue;
    const std::string path = JoinPath(directory, file.name);
    StatusOr<std::string> bytes = ReadFileContents(file_system_, path);
    if (Status read_error; !bytes.ok()) {
      bytes = ReadReadableBlocks(file_system_, path, file.size, read_error);
    }
    if (!bytes.ok()) continue;
    const auto records = ScanSegment(*bytes, *generation);
    if (!records.ok()) continue;
    for (const SegmentRecord& record : *records) {
      if (record.cluster_id == cluster_id_) visit_record(record.part_id, record.payload);
    }
    for (const SegmentRecord& record : FindDamagedHeaders(*bytes, *generation, *records)) {
      const std::optional<PartInfo> part = DescribePayload(record.payload);
      visit_record(part ? part->id : record.part_id, record.payload);
    }
  }
}

std::map<PartId, IntactCopy> CopyScanner::FindIntactCopies(std::span<const PartInfo> parts) const {
  std::map<PartId, IntactCopy> copies;
  std::map<PartId, PartInfo> remaining_parts;
  const std::string directory = JoinPath(data_directory_, kPartsDirectoryName);
  for (const PartInfo& part : parts) {
    for (const auto& name : {FormatPartFileName(part.id), FormatRelocatedPartFileName(part.id)}) {
      const std::string path = JoinPath(directory, name);
      if (!copies.contains(part.id) && IsIntactFile(path, part)) copies[part.id] = {{path}, true};
    }
    if (!copies.contains(part.id)) remaining_parts.emplace(part.id, part);
  }
  if (remaining_parts.empty()) return copies;

  // The quarantine comes last, because a running node may move a part there meanwhile.
  VisitSegmentRecords([&](PartId id, std::string_view payload) {
    const auto part = remaining_parts.find(id);
    if (part == remaining_parts.end() || DescribePayload(payload) != part->second) return;
    copies[id].copy.bytes = payload;
    remaining_parts.erase(part);
  });
  for (const QuarantineEntry& entry : ListQuarantineEntries()) {
    std::set<PartId> ids = {entry.record.part_id};
    if (Status read_error; entry.record.part_id == PartId{} && !remaining_parts.empty()) {
      ids = ListContainedParts(file_system_, entry, read_error).value_or(ids);
    }
    for (const PartId id : ids) {
      const auto expected = remaining_parts.find(id);
      if (expected == remaining_parts.end()) continue;
      const auto part =
          OpenQuarantinedCopy(file_system_, std::make_shared<PartCache>(PartCacheLimits{}), entry,
                              {cluster_id_, expected->second}, OpenMode::kReadDirect);
      if (!part.ok()) continue;
      const std::string_view bytes = (*part)->GetMemoryBytes();
      copies[id].copy = {bytes.empty() ? entry.path : "", std::string(bytes)};
      remaining_parts.erase(expected);
    }
  }
  return copies;
}

std::map<PartId, std::optional<PartInfo>> CopyScanner::DescribeParts(
    PartFilter is_selected, uint64_t quarantine_epoch, bool should_skip_decided) const {
  std::map<PartId, std::optional<PartInfo>> parts;
  const auto describe_file = [&](PartId id, const std::string& path) {
    const StatusOr<PartDescription> description = Part::DescribeFile(file_system_, path);
    if (!description.ok()) {
      parts.try_emplace(id);
    } else if (description->cluster_id == cluster_id_ && description->info.id == id) {
      parts[id] = description->info;
    }
  };
  const std::string directory = JoinPath(data_directory_, kPartsDirectoryName);
  for (const DirectoryEntry& file : ListFiles(file_system_, directory)) {
    const std::optional<PartId> id = ParseAnyPartFileName(file.name);
    if (id && is_selected(*id)) describe_file(*id, JoinPath(directory, file.name));
  }
  VisitSegmentRecords([&](PartId id, std::string_view payload) {
    if (is_selected(id) && !parts[id]) parts[id] = DescribePayload(payload);
  });
  for (const QuarantineEntry& entry : ListQuarantineEntries()) {
    const PartId id = entry.record.part_id;
    if (should_skip_decided && IsDecidedEntry(entry)) continue;
    if (entry.record.cause.reason == QuarantineReason::kUnknown &&
        GetEpoch(id.incarnation) >= quarantine_epoch && is_selected(id)) {
      describe_file(id, entry.path);
    }
  }
  parts.erase(PartId{});
  return parts;
}

}  // namespace waybill
