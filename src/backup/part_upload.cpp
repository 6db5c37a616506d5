#include "backup/part_upload.h"

#include "storage/staged_download.h"

namespace waybill {
namespace {

constexpr uint64_t kChunkBytes = 512 * kKiB;

// Blocking. Its staged file has a name of its own, because several nodes may copy one part at once.
class StagedPart {
 public:
  StagedPart(BackupDirectory directory, const PartInfo& info, std::string_view name_prefix)
      : directory_(std::move(directory)),
        info_(info),
        staging_(directory_.GetFileSystem(), nullptr,
                 directory_.GetPath(BackupDirectory::kStagingName), directory_.GetClusterId(),
                 name_prefix),
        download_(staging_, {directory_.GetClusterId(), info}, /*is_resumable=*/true) {}
  ~StagedPart() {
    if (download_.IsOpen()) download_.DiscardFile();
  }

  StagedDownload& GetDownload() { return download_; }

  Status PublishFile() {
    RETURN_IF_ERROR(download_.Finish());
    FileSystem& file_system = directory_.GetFileSystem();
    RETURN_IF_ERROR(file_system.CreateDirectories(
        directory_.GetPath(BackupDirectory::GetPartSubdirectory(info_))));
    return file_system.RenameFile(staging_.GetPath(info_.id), directory_.GetPartPath(info_));
  }

 private:
  const BackupDirectory directory_;
  const PartInfo info_;
  const StagingArea staging_;
  StagedDownload download_;
};

Status ReportSourceError(const BackupTaskContext& context, PartId id, const Status& error) {
  context.replicas.ReportReadError(id, error);
  return MakeError(StatusCode::kUnavailable, "cannot read the replica's copy of part {}: {}", id,
                   error);
}

// Passes the result of read(part) to write(download, bytes).
template <typename Read, typename Write>
Task<Status> CopyBytes(const BackupTaskContext& context, const std::shared_ptr<const Part>& part,
                       const std::shared_ptr<StagedPart>& staged, Read read, Write write) {
  const PartId id = part->GetInfo().id;
  StatusOr<std::string> bytes = co_await RunOnWorker(context.node.runtime.workers, Lane::kTransfer,
                                                     [part, read] { return read(*part); });
  if (!bytes.ok()) co_return ReportSourceError(context, id, bytes.status());
  const Status status = co_await context.worker.RunJob([staged, write, bytes = *std::move(bytes)] {
    return std::invoke(write, staged->GetDownload(), bytes);
  });
  co_return absl::IsDataLoss(status) ? ReportSourceError(context, id, status) : status;
}

}  // namespace

Task<Status> UploadPart(const BackupTaskContext& context, std::shared_ptr<const Part> part,
                        std::function<void(uint64_t)> on_chunk) {
  const PartInfo& info = part->GetInfo();
  const auto staged = context.worker.MakeShared<StagedPart>(
      context.directory, info,
      BackupDirectory::MakeStagingPrefix(context.name, context.node.runtime.random()));
  const auto read_index = [](const Part& source) {
    return source.ReadEncodedIndex(OpenMode::kReadDirect);
  };
  CO_RETURN_IF_ERROR(co_await CopyBytes(context, part, staged, read_index, &StagedDownload::Open));
  for (uint64_t offset = 0; offset < info.byte_count; offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, info.byte_count - offset);
    co_await context.AcquireBytes(size);
    const auto read_chunk = [offset, size](const Part& source) {
      return source.ReadEncodedBytes(offset, size, OpenMode::kReadDirect);
    };
    CO_RETURN_IF_ERROR(
        co_await CopyBytes(context, part, staged, read_chunk, &StagedDownload::AppendChunk));
    on_chunk(size);
  }
  co_return co_await context.worker.RunJob([staged] { return staged->PublishFile(); });
}

}  // namespace waybill
