#include "storage/quarantine_contents.h"

#include <algorithm>
#include <utility>

#include "storage/file_operations.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

// Several times the size of a segment that its largest record has extended.
constexpr uint64_t kMaxSegmentBytes = 64 * kMiB;

// A segment is normally quarantined under the part id zero, and its header may be damaged then.
bool MayBeSegment(FileSystem& file_system, const QuarantineEntry& entry, const File& file) {
  if (entry.record.part_id == PartId{}) return !Part::DescribeFile(file_system, entry.path).ok();
  std::string header(kSegmentHeaderBytes, '\0');
  return file.ReadAt(0, header, ReadMode::kBlocking).ok() && HasSegmentHeader(header);
}

}  // namespace

StatusOr<QuarantinedSegment> ReadQuarantinedSegment(FileSystem& file_system,
                                                    const QuarantineEntry& entry) {
  QuarantinedSegment segment;
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(entry.path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  if (size < kSegmentHeaderBytes || size > kMaxSegmentBytes ||
      !MayBeSegment(file_system, entry, *file)) {
    return segment;
  }
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadReadableBlocks(file_system, entry.path, size, segment.read_error));
  ASSIGN_OR_RETURN(const auto records, ScanAllGenerations(bytes));
  segment.is_segment =
      HasSegmentHeader(bytes) || std::ranges::any_of(records, [](const SegmentRecord& record) {
        return record.cluster_id != 0;
      });
  if (!segment.is_segment) return segment;
  for (const SegmentRecord& record : records) {
    segment.records.push_back({record.cluster_id, record.part_id, std::string(record.payload)});
  }
  return segment;
}

StatusOr<std::set<PartId>> ListContainedParts(FileSystem& file_system, const QuarantineEntry& entry,
                                              Status& read_error) {
  const StatusOr<PartDescription> description = Part::DescribeFile(file_system, entry.path);
  if (description.ok()) return std::set{description->info.id};
  if (!absl::IsDataLoss(description.status())) read_error.Update(description.status());
  ASSIGN_OR_RETURN(const QuarantinedSegment segment, ReadQuarantinedSegment(file_system, entry));
  read_error.Update(segment.read_error);
  std::set<PartId> ids;
  for (const QuarantinedRecord& record : segment.records) ids.insert(record.part_id);
  ids.erase(PartId{});
  return ids;
}

StatusOr<std::shared_ptr<const Part>> OpenQuarantinedCopy(FileSystem& file_system,
                                                          std::shared_ptr<PartCache> cache,
                                                          const QuarantineEntry& entry,
                                                          const PartDescription& expected,
                                                          OpenMode open_mode) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(entry.path, OpenMode::kRead));
  const bool has_writer = file->HasWriter();
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  Status status = MakeError(StatusCode::kDataLoss, "{} has no intact copy of part {}", entry.path,
                            expected.info.id);
  if (size == expected.info.byte_count) {
    auto part = Part::OpenFromFile(file_system, std::move(cache), entry.path, expected.cluster_id,
                                   expected.info);
    status = part->VerifyChecksums(open_mode);
    if (status.ok()) return part;
  } else if (entry.record.part_id == PartId{}) {
    ASSIGN_OR_RETURN(QuarantinedSegment segment, ReadQuarantinedSegment(file_system, entry));
    for (QuarantinedRecord& record : segment.records) {
      if (record.part_id != expected.info.id || record.cluster_id != expected.cluster_id) continue;
      auto part = Part::OpenFromMemory(std::move(record.payload));
      if (part.ok() && (*part)->GetInfo() == expected.info) return part;
    }
    RETURN_IF_ERROR(segment.read_error);
  }
  const bool may_grow = has_writer || size < expected.info.byte_count;
  return may_grow && absl::IsDataLoss(status) ? absl::UnavailableError(status.message()) : status;
}

}  // namespace waybill
