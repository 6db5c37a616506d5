// Blocking file operations that the storage classes share.
#pragma once

#include <string>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/file_system.h"

namespace waybill {

// The delay before a failed background operation is retried.
inline constexpr Duration kStorageRetryDelay = 1s;
// A file is replaced because it cannot be read only after its reads have failed for this long.
inline constexpr Duration kUnreadableFileTimeout = 5s;

// Marks the result of a sync, so that callers can distinguish its failure from a failed write. A
// lack of space is not marked: it fails only the operation, whose file is then discarded.
Status MarkSyncResult(Status status);
bool IsSyncFailure(const Status& status);

StatusOr<std::string> ReadFileContents(const File& file);
StatusOr<std::string> ReadFileContents(FileSystem& file_system, const std::string& path);

// Returns the first size bytes of path. An unreadable block becomes zeros, and updates read_error.
StatusOr<std::string> ReadReadableBlocks(FileSystem& file_system, const std::string& path,
                                         uint64_t size, Status& read_error);
// Fails with kInternal if the file's inode is damaged. Such a file cannot be moved or replaced.
Status CheckInode(FileSystem& file_system, const std::string& path);

// Calls operation, which returns a StatusOr, up to three times while it fails with an I/O error.
template <typename Operation>
auto RetryAfterIoError(Operation operation) {
  constexpr int kMaxAttempts = 3;
  auto result = operation();
  for (int attempt = 1; attempt < kMaxAttempts && absl::IsInternal(result.status()); ++attempt) {
    result = operation();
  }
  return result;
}

// Replaces the contents of path and syncs the file, but not its directory.
Status WriteAndSyncFile(FileSystem& file_system, const std::string& path, std::string_view bytes);

// Creates or replaces the file name in directory, atomically and durably.
Status ReplaceFileDurably(FileSystem& file_system, const std::string& directory,
                          std::string_view name, std::string_view bytes);
// The same, for a file that several writers may replace at once, each through its own
// temporary_path.
Status ReplaceFileDurably(FileSystem& file_system, const std::string& directory,
                          std::string_view name, std::string_view bytes,
                          const std::string& temporary_path);

Status RemoveFileIfPresent(FileSystem& file_system, const std::string& path);

}  // namespace waybill
