#include "storage/staging_area.h"

#include <mutex>

#include "common/log.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {

struct StagingArea::SyncFailure {
  std::mutex mutex;
  Status status;
};

class StagingArea::ObservedFile final : public File {
 public:
  ObservedFile(std::unique_ptr<File> file, std::shared_ptr<SyncFailure> sync_failure)
      : file_(std::move(file)), sync_failure_(std::move(sync_failure)) {}

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const override {
    return file_->ReadAt(offset, output, mode);
  }
  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    return file_->WriteAt(offset, bytes);
  }
  StatusOr<uint64_t> GetSize() const override { return file_->GetSize(); }
  Status CheckPath() const override { return file_->CheckPath(); }

  Status SyncData() override {
    Status status = file_->SyncData();
    if (const Status marked = MarkSyncResult(status); IsSyncFailure(marked)) {
      const std::scoped_lock lock(sync_failure_->mutex);
      sync_failure_->status.Update(marked);
    }
    return status;
  }

 private:
  const std::unique_ptr<File> file_;
  const std::shared_ptr<SyncFailure> sync_failure_;
};

StagingArea::StagingArea(FileSystem& file_system, std::shared_ptr<PartCache> cache,
                         const std::string& directory, ClusterId cluster_id,
                         std::string_view name_prefix)
    : file_system_(&file_system),
      cache_(std::move(cache)),
      path_prefix_(JoinPath(directory, name_prefix)),
      cluster_id_(cluster_id),
      sync_failure_(std::make_shared<SyncFailure>()) {}

std::string StagingArea::GetPath(PartId id) const { return path_prefix_ + FormatPartFileName(id); }

StatusOr<std::unique_ptr<File>> StagingArea::CreateFile(PartId id) const {
  return OpenObservedFile(GetPath(id), OpenMode::kTruncate);
}

void StagingArea::DiscardFile(PartId id) const { RemoveFile(GetPath(id)); }

std::string StagingArea::GetPartialPath(PartId id) const {
  return GetPath(id).append(kPartialSuffix);
}

StatusOr<std::unique_ptr<File>> StagingArea::OpenPartialFile(PartId id, OpenMode mode) const {
  return OpenObservedFile(GetPartialPath(id), mode);
}

Status StagingArea::CompletePartialFile(PartId id) const {
  return file_system_->RenameFile(GetPartialPath(id), GetPath(id));
}

void StagingArea::DiscardPartialFile(PartId id) const { RemoveFile(GetPartialPath(id)); }

Status StagingArea::GetSyncFailure() const {
  const std::scoped_lock lock(sync_failure_->mutex);
  return sync_failure_->status;
}

StatusOr<std::unique_ptr<File>> StagingArea::OpenObservedFile(const std::string& path,
                                                              OpenMode mode) const {
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system_->OpenFile(path, mode));
  return std::make_unique<ObservedFile>(std::move(file), sync_failure_);
}

void StagingArea::RemoveFile(const std::string& path) const {
  if (const Status status = RemoveFileIfPresent(*file_system_, path); !status.ok()) {
    LogWarning("a staged file remains until the next start", {{"error", status}});
  }
}

std::shared_ptr<const Part> StagingArea::OpenPart(const PartInfo& info) const {
  return Part::OpenFromFile(*file_system_, cache_, GetPath(info.id), cluster_id_, info);
}

}  // namespace waybill
