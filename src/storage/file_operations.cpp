#include "storage/file_operations.h"

#include <absl/strings/cord.h>

#include <algorithm>

#include "storage/layout.h"

namespace waybill {
namespace {

constexpr absl::string_view kSyncFailurePayload = "waybill/sync_failure";

}  // namespace

Status MarkSyncResult(Status status) {
  if (!absl::IsResourceExhausted(status)) status.SetPayload(kSyncFailurePayload, absl::Cord());
  return status;
}

bool IsSyncFailure(const Status& status) {
  return status.GetPayload(kSyncFailurePayload).has_value();
}

StatusOr<std::string> ReadFileContents(const File& file) {
  ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file.ReadAt(0, bytes, ReadMode::kBlocking));
  return bytes;
}

StatusOr<std::string> ReadFileContents(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kRead));
  return ReadFileContents(*file);
}

StatusOr<std::string> ReadReadableBlocks(FileSystem& file_system, const std::string& path,
                                         uint64_t size, Status& read_error) {
  std::string bytes(size, '\0');
  const auto file = RetryAfterIoError([&] { return file_system.OpenFile(path, OpenMode::kRead); });
  read_error.Update(file.status());
  if (absl::IsInternal(file.status())) return bytes;
  RETURN_IF_ERROR(file.status());
  for (uint64_t offset = 0; offset < size; offset += kDiskBlockSize) {
    const auto block = RetryAfterIoError([&]() -> StatusOr<std::string> {
      std::string buffer(std::min(kDiskBlockSize, size - offset), '\0');
      RETURN_IF_ERROR((*file)->ReadAt(offset, buffer, ReadMode::kBlocking));
      return buffer;
    });
    read_error.Update(block.status());
    if (block.ok()) bytes.replace(offset, block->size(), *block);
  }
  return bytes;
}

Status CheckInode(FileSystem& file_system, const std::string& path) {
  const Status status =
      RetryAfterIoError([&] { return file_system.OpenFile(path, OpenMode::kPath); }).status();
  return absl::IsInternal(status) ? status : OkStatus();
}

Status WriteAndSyncFile(FileSystem& file_system, const std::string& path, std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kTruncate));
  RETURN_IF_ERROR(file->WriteAt(0, bytes));
  return MarkSyncResult(file->SyncData());
}

Status ReplaceFileDurably(FileSystem& file_system, const std::string& directory,
                          std::string_view name, std::string_view bytes) {
  return ReplaceFileDurably(file_system, directory, name, bytes,
                            JoinPath(directory, name).append(kTemporarySuffix));
}

Status ReplaceFileDurably(FileSystem& file_system, const std::string& directory,
                          std::string_view name, std::string_view bytes,
                          const std::string& temporary_path) {
  const std::string path = JoinPath(directory, name);
  Status status = WriteAndSyncFile(file_system, temporary_path, bytes);
  if (status.ok()) status = file_system.RenameFile(temporary_path, path);
  if (!status.ok()) {
    file_system.RemoveFile(temporary_path).IgnoreError();
    return status;
  }
  return MarkSyncResult(file_system.SyncDirectory(directory));
}

Status RemoveFileIfPresent(FileSystem& file_system, const std::string& path) {
  const Status status = file_system.RemoveFile(path);
  return absl::IsNotFound(status) ? OkStatus() : status;
}

}  // namespace waybill
