#include "recovery/copy_verifier.h"

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "manifest/manifest.h"
#include "part/part.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/quarantine_contents.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

class CopyVerifier {
 public:
  CopyVerifier(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id)
      : file_system_(file_system), data_directory_(data_directory), cluster_id_(cluster_id) {}

  proto::VerifyCopiesResponse VerifyParts(const proto::VerifyCopiesRequest& request) {
    const std::string directory = JoinPath(data_directory_, kPartsDirectoryName);
    for (const proto::ManifestEntry& entry : request.parts()) {
      const PartInfo part = FromProto(entry).part;
      if (IsIntactFile(JoinPath(directory, FormatPartFileName(part.id)), part) ||
          IsIntactFile(JoinPath(directory, FormatRelocatedPartFileName(part.id)), part)) {
        ToProto(part.id, response_.add_file_ids());
      } else {
        remaining_parts_.emplace(part.id, part);
      }
    }
    if (!remaining_parts_.empty()) SearchQuarantine().IgnoreError();
    if (!remaining_parts_.empty()) SearchSegments().IgnoreError();
    return response_;
  }

 private:
  bool IsIntactFile(const std::string& path, const PartInfo& part) const {
    return Part::OpenFromFile(file_system_, std::make_shared<PartCache>(PartCacheLimits{}), path,
                              cluster_id_, part)
        ->VerifyChecksums(OpenMode::kReadDirect)
        .ok();
  }

  void AddOtherCopy(PartId id) {
    ToProto(id, response_.add_other_ids());
    remaining_parts_.erase(id);
  }

  Status SearchQuarantine() {
    const Quarantine quarantine(file_system_, data_directory_, cluster_id_, FormatVersions());
    ASSIGN_OR_RETURN(const auto entries, quarantine.ListEntries());
    for (const QuarantineEntry& entry : entries) {
      std::set<PartId> ids = {entry.record.part_id};
      if (Status read_error; entry.record.part_id == PartId{}) {
        ids = ListContainedParts(file_system_, entry, read_error).value_or(ids);
      }
      for (const PartId id : ids) {
        const auto part = remaining_parts_.find(id);
        if (part != remaining_parts_.end() &&
            OpenQuarantinedCopy(file_system_, std::make_shared<PartCache>(PartCacheLimits{}), entry,
                                {cluster_id_, part->second}, OpenMode::kReadDirect)
                .ok()) {
          AddOtherCopy(id);
        }
      }
    }
    return OkStatus();
  }

  Status SearchSegments() {
    const std::string directory = JoinPath(data_directory_, kSegmentsDirectoryName);
    ASSIGN_OR_RETURN(const auto files, file_system_.ListDirectoryWithErrors(directory));
    for (const DirectoryEntry& file : files) {
      if (const auto generation = ParseSegmentFileName(file.name)) {
        SearchSegment(JoinPath(directory, file.name), *generation).IgnoreError();
      }
    }
    return OkStatus();
  }

  Status SearchSegment(const std::string& path, uint64_t generation) {
    ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(file_system_, path));
    ASSIGN_OR_RETURN(const auto records, ScanSegment(bytes, generation));
    for (const SegmentRecord& record : records) {
      const auto expected = remaining_parts_.find(record.part_id);
      if (!record.is_intact || expected == remaining_parts_.end()) continue;
      const auto part = Part::OpenFromMemory(std::string(record.payload));
      if (part.ok() && (*part)->GetInfo() == expected->second) AddOtherCopy(record.part_id);
    }
    return OkStatus();
  }

  FileSystem& file_system_;
  const std::string& data_directory_;
  const ClusterId cluster_id_;
  std::map<PartId, PartInfo> remaining_parts_;
  proto::VerifyCopiesResponse response_;
};

}  // namespace

proto::VerifyCopiesResponse VerifyCopies(FileSystem& file_system, const std::string& data_directory,
                                         ClusterId cluster_id,
                                         const proto::VerifyCopiesRequest& request) {
  return CopyVerifier(file_system, data_directory, cluster_id).VerifyParts(request);
}

}  // namespace waybill
