#include "backup/part_upload.h"

#include <algorithm>
#include <optional>

#include "backup/backup_locks.h"
#include "common/log.h"
#include "storage/staged_download.h"

namespace waybill {
namespace {

constexpr uint64_t kChunkBytes = 512 * kKiB;

// Blocking. Its staged file has a name of its own, because several nodes may copy one part at once.
class StagedPart {
 public:
  StagedPart(BackupDirectory directory, std::string backup_name, const PartInfo& info,
             uint64_t nonce)
      : directory_(std::move(directory)),
        backup_name_(std::move(backup_name)),
        info_(info),
        staging_(directory_.GetFileSystem(), nullptr,
                 directory_.GetPath(BackupDirectory::kStagingName), directory_.GetClusterId(),
                 BackupDirectory::MakeStagingPrefix(backup_name_, nonce)),
        download_(staging_, {directory_.GetClusterId(), info}, /*is_resumable=*/true) {}
  ~StagedPart() {
    if (download_.IsOpen()) download_.DiscardFile();
    staging_.DiscardFile(info_.id);
  }

  Status OpenFile(std::string_view index) {
    RETURN_IF_ERROR(CheckBackupLock(directory_, backup_name_));
    return download_.Open(index);
  }

  Status AppendChunk(std::string_view chunk) { return download_.AppendChunk(chunk); }

  Status PublishFile() {
    RETURN_IF_ERROR(download_.Finish());
    FileSystem& file_system = directory_.GetFileSystem();
    RETURN_IF_ERROR(file_system.CreateDirectories(
        directory_.GetPath(BackupDirectory::GetPartSubdirectory(info_))));
    return PublishStagedFile(directory_, backup_name_, staging_.GetPath(info_.id),
                             directory_.GetPartPath(info_));
  }

 private:
  const BackupDirectory directory_;
  const std::string backup_name_;
  const PartInfo info_;
  const StagingArea staging_;
  StagedDownload download_;
};

// Verifies a part's file in the backup directory, a chunk at a time. Blocking.
class PartFileVerifier {
 public:
  PartFileVerifier(const BackupDirectory& directory, const PartInfo& info)
      : part_(directory.OpenPart(info)) {}

  Status VerifyIndex() {
    ASSIGN_OR_RETURN(const std::string index, part_->ReadEncodedIndex(OpenMode::kReadDirect));
    ASSIGN_OR_RETURN(verifier_,
                     PartStreamVerifier::Create(index, {part_->GetClusterId(), part_->GetInfo()}));
    return OkStatus();
  }

  Status VerifyNextChunk(uint64_t size) {
    const uint64_t offset = verifier_->GetVerifiedSize();
    ASSIGN_OR_RETURN(
        const std::string chunk,
        part_->ReadEncodedBytes(offset + unverified_bytes_.size(), size, OpenMode::kReadDirect));
    unverified_bytes_ += chunk;
    RETURN_IF_ERROR(verifier_->VerifyBytes(unverified_bytes_));
    unverified_bytes_.erase(0, verifier_->GetVerifiedSize() - offset);
    return OkStatus();
  }

 private:
  const std::shared_ptr<const Part> part_;
  std::optional<PartStreamVerifier> verifier_;
  std::string unverified_bytes_;
};

Status ReportSourceError(const BackupTaskContext& context, PartId id, const Status& error) {
  context.replicas.ReportReadError(id, error);
  return MakeError(StatusCode::kUnavailable, "cannot read the replica's copy of part {}: {}", id,
                   error);
}

// Passes the result of read(part) to write(*staged, bytes).
template <typename Read, typename Write>
Task<Status> CopyBytes(const BackupTaskContext& context, const std::shared_ptr<const Part>& part,
                       const std::shared_ptr<StagedPart>& staged, Read read, Write write) {
  const PartId id = part->GetInfo().id;
  StatusOr<std::string> bytes = co_await RunOnWorker(
      context.node.runtime.workers, Lane::kBackground, [part, read] { return read(*part); });
  if (!bytes.ok()) co_return ReportSourceError(context, id, bytes.status());
  const Status status = co_await context.worker.RunJob(
      [staged, write, bytes = *std::move(bytes)] { return std::invoke(write, *staged, bytes); });
  co_return absl::IsDataLoss(status) ? ReportSourceError(context, id, status) : status;
}

}  // namespace

Task<StatusOr<bool>> HasIntactPart(const BackupTaskContext& context, PartInfo info) {
  const auto verifier = context.worker.MakeShared<PartFileVerifier>(context.directory, info);
  Status status = co_await context.worker.RunJob([verifier] { return verifier->VerifyIndex(); });
  for (uint64_t offset = 0; status.ok() && offset < info.byte_count; offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, info.byte_count - offset);
    co_await context.AcquireBytes(size);
    status = co_await context.worker.RunJob(
        [verifier, size] { return verifier->VerifyNextChunk(size); });
    if (status.ok()) continue;
    LogWarning("cannot reuse a part of an earlier backup",
               {{"path", context.directory.GetPartPath(info)}, {"error", status}});
  }
  if (IsRetryable(status)) co_return status;
  co_return status.ok();
}

Task<Status> UploadPart(const BackupTaskContext& context, std::shared_ptr<const Part> part,
                        std::function<void(uint64_t)> on_chunk) {
  const PartInfo& info = part->GetInfo();
  const auto staged = context.worker.MakeShared<StagedPart>(context.directory, context.name, info,
                                                            context.node.runtime.random());
  const auto read_index = [](const Part& source) {
    return source.ReadEncodedIndex(OpenMode::kReadDirect);
  };
  CO_RETURN_IF_ERROR(co_await CopyBytes(context, part, staged, read_index, &StagedPart::OpenFile));
  for (uint64_t offset = 0; offset < info.byte_count; offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, info.byte_count - offset);
    co_await context.AcquireBytes(size);
    const auto read_chunk = [offset, size](const Part& source) {
      return source.ReadEncodedBytes(offset, size, OpenMode::kReadDirect);
    };
    CO_RETURN_IF_ERROR(
        co_await CopyBytes(context, part, staged, read_chunk, &StagedPart::AppendChunk));
    on_chunk(size);
  }
  co_return co_await context.worker.RunJob([staged] { return staged->PublishFile(); });
}

}  // namespace waybill
