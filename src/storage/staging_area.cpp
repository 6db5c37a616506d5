#include "storage/staging_area.h"

#include "common/log.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {

StagingArea::StagingArea(FileSystem& file_system, std::shared_ptr<PartCache> cache,
                         const std::string& directory, ClusterId cluster_id,
                         std::string_view name_prefix)
    : file_system_(&file_system),
      cache_(std::move(cache)),
      path_prefix_(JoinPath(directory, name_prefix)),
      cluster_id_(cluster_id) {}

std::string StagingArea::GetPath(PartId id) const { return path_prefix_ + FormatPartFileName(id); }

StatusOr<std::unique_ptr<File>> StagingArea::CreateFile(PartId id) const {
  return file_system_->OpenFile(GetPath(id), OpenMode::kTruncate);
}

void StagingArea::DiscardFile(PartId id) const { RemoveFile(GetPath(id)); }

std::string StagingArea::GetPartialPath(PartId id) const {
  return GetPath(id).append(kPartialSuffix);
}

StatusOr<std::unique_ptr<File>> StagingArea::OpenPartialFile(PartId id, OpenMode mode) const {
  return file_system_->OpenFile(GetPartialPath(id), mode);
}

Status StagingArea::CompletePartialFile(PartId id) const {
  return file_system_->RenameFile(GetPartialPath(id), GetPath(id));
}

void StagingArea::DiscardPartialFile(PartId id) const { RemoveFile(GetPartialPath(id)); }

void StagingArea::RemoveFile(const std::string& path) const {
  if (const Status status = RemoveFileIfPresent(*file_system_, path); !status.ok()) {
    LogWarning("a staged file remains until the next start", {{"error", status}});
  }
}

std::shared_ptr<const Part> StagingArea::OpenPart(const PartInfo& info) const {
  return Part::OpenFromFile(*file_system_, cache_, GetPath(info.id), cluster_id_, info);
}

}  // namespace waybill
