#include "backup/part_upload.h"

#include <algorithm>
#include <optional>

#include "backup/backup_locks.h"
#include "backup/encoded_part_reader.h"
#include "common/log.h"
#include "manifest/backup_features.h"
#include "part/part_stream.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr uint64_t kChunkBytes = 512 * kKiB;
constexpr uint64_t kHeadroomCheckIntervalBytes = 8 * kChunkBytes;

// Verifies the consecutive chunks of a part.
class ChunkVerifier {
 public:
  Status LoadIndex(std::string_view index, const PartDescription& expected) {
    ASSIGN_OR_RETURN(verifier_, PartStreamVerifier::Create(index, expected));
    return OkStatus();
  }

  // Returns the bytes that have become verified, which are valid until the next call.
  StatusOr<std::string_view> VerifyChunk(std::string_view chunk) {
    const uint64_t offset = verifier_->GetVerifiedSize();
    buffer_.erase(0, returned_size_);
    buffer_ += chunk;
    RETURN_IF_ERROR(verifier_->VerifyBytes(buffer_));
    returned_size_ = verifier_->GetVerifiedSize() - offset;
    return std::string_view(buffer_).substr(0, returned_size_);
  }

  uint64_t GetVerifiedSize() const { return verifier_->GetVerifiedSize(); }

 private:
  std::optional<PartStreamVerifier> verifier_;
  std::string buffer_;
  size_t returned_size_ = 0;  // At the front of buffer_.
};

// Blocking. Its staged file has a name of its own, because several nodes may copy one part at once.
class StagedPart {
 public:
  StagedPart(BackupDirectory directory, std::string backup_name, const BackupPart& part,
             uint64_t nonce)
      : directory_(std::move(directory)),
        backup_name_(std::move(backup_name)),
        info_(part.info),
        target_path_(directory_.GetPartPath(part)),
        staged_name_(fmt::format("{}{}{}", BackupDirectory::MakeStagingPrefix(backup_name_, nonce),
                                 FormatPartFileName(info_.id), kPartialSuffix)) {}

  Status OpenFile(std::string_view index) {
    RETURN_IF_ERROR(CheckBackupLock(directory_, backup_name_));
    RETURN_IF_ERROR(verifier_.LoadIndex(index, {directory_.GetClusterId(), info_}));
    ASSIGN_OR_RETURN(
        file_, directory_.GetStorage().StageFile(
                   directory_.GetPath(BackupDirectory::kStagingName, staged_name_), target_path_));
    return OkStatus();
  }

  Status AppendChunk(std::string_view chunk) {
    ASSIGN_OR_RETURN(const std::string_view bytes, verifier_.VerifyChunk(chunk));
    return file_->AppendBytes(bytes);
  }

  Status PublishFile() {
    WAYBILL_CHECK(verifier_.GetVerifiedSize() == info_.byte_count);
    RETURN_IF_ERROR(file_->FinishWriting());
    RETURN_IF_ERROR(directory_.GetFileSystem().CreateDirectories(
        directory_.GetPath(BackupDirectory::GetPartSubdirectory(info_))));
    return PublishStagedFile(directory_, backup_name_, *file_);
  }

 private:
  const BackupDirectory directory_;
  const std::string backup_name_;
  const PartInfo info_;
  const std::string target_path_;
  const std::string staged_name_;
  ChunkVerifier verifier_;
  std::unique_ptr<StagedFile> file_;
};

// Verifies a part's file in the backup directory, a chunk at a time. Blocking.
class PartFileVerifier {
 public:
  PartFileVerifier(const BackupDirectory& directory, const BackupPart& part)
      : reader_(directory, part), description_{directory.GetClusterId(), part.info} {}

  Status VerifyIndex() {
    ASSIGN_OR_RETURN(const std::string index, reader_.ReadIndex());
    return verifier_.LoadIndex(index, description_);
  }

  Status VerifyNextChunk(uint64_t size) {
    ASSIGN_OR_RETURN(const std::string chunk, reader_.ReadNextChunk(size));
    return verifier_.VerifyChunk(chunk).status();
  }

 private:
  EncodedPartReader reader_;
  const PartDescription description_;
  ChunkVerifier verifier_;
};

Status ReportSourceError(const BackupTaskContext& context, PartId id, const Status& error) {
  context.replicas.ReportReadError(id, error);
  return MakeError(StatusCode::kUnavailable, "cannot read the replica's copy of part {}: {}", id,
                   error);
}

Task<Status> CheckHeadroom(const BackupTaskContext& context) {
  const std::string path = context.directory.GetPath();
  if (context.options.check_headroom == nullptr || IsBucketLocation(path)) co_return OkStatus();
  co_return co_await context.worker.RunJob(
      [check = context.options.check_headroom, path] { return check(path); });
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

Task<StatusOr<bool>> HasIntactPart(const BackupTaskContext& context, BackupPart file) {
  const PartInfo& info = file.info;
  const auto verifier = context.worker.MakeShared<PartFileVerifier>(context.directory, file);
  Status status = co_await context.worker.RunJob([verifier] { return verifier->VerifyIndex(); });
  for (uint64_t offset = 0; status.ok() && offset < info.byte_count; offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, info.byte_count - offset);
    co_await context.AcquireBytes(size);
    status = co_await context.worker.RunJob(
        [verifier, size] { return verifier->VerifyNextChunk(size); });
    if (status.ok()) continue;
    LogWarning("cannot reuse a part of an earlier backup",
               {{"path", context.directory.GetPartPath(file)}, {"error", status}});
  }
  // A refusal may concern only this file. Otherwise the upload fails with it.
  if (IsRetryable(status)) co_return status;
  co_return status.ok();
}

Task<Status> UploadPart(const BackupTaskContext& context, std::shared_ptr<const Part> part,
                        uint64_t generation, std::function<void(uint64_t)> on_chunk) {
  const PartInfo& info = part->GetInfo();
  const auto staged = context.worker.MakeShared<StagedPart>(
      context.directory, context.name, BackupPart{info, generation}, context.node.runtime.random());
  const auto read_index = [](const Part& source) {
    return source.ReadEncodedIndex(OpenMode::kReadDirect);
  };
  CO_RETURN_IF_ERROR(co_await CopyBytes(context, part, staged, read_index, &StagedPart::OpenFile));
  for (uint64_t offset = 0; offset < info.byte_count; offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, info.byte_count - offset);
    if (offset % kHeadroomCheckIntervalBytes == 0)
      CO_RETURN_IF_ERROR(co_await CheckHeadroom(context));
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
