// The operations in which a directory and a bucket differ. All other backup code serves both.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/file_system.h"

namespace waybill {

// Whether the storage has not answered, or has refused access, as with an expired token. That is no
// evidence of a missing or damaged file.
inline bool IsAccessError(const Status& status) {
  return IsRetryable(status) || absl::IsUnknown(status);
}

// A file that is written sequentially, and is invisible until PublishFile. Destruction discards an
// unpublished one. Blocking. After an error, only destruction is valid.
class StagedFile {
 public:
  virtual ~StagedFile() = default;

  virtual Status AppendBytes(std::string_view bytes) = 0;
  // Makes the contents durable.
  virtual Status FinishWriting() = 0;
  // Creates or replaces the target atomically, unless the staged file has been discarded. The
  // caller syncs the target's directory.
  virtual Status PublishFile() = 0;
};

// Thread-safe and blocking.
class BackupStorage {
 public:
  using NamePredicate = absl::FunctionRef<bool(std::string_view name)>;
  // A missing file is kNotFound.
  using FileSizes = std::vector<StatusOr<uint64_t>>;

  virtual ~BackupStorage() = default;

  // For reads, listings and empty markers.
  virtual FileSystem& GetFileSystem() = 0;
  // paths are sorted.
  virtual StatusOr<FileSizes> GetFileSizes(std::span<const std::string> paths) = 0;

  // Does nothing if the file exists. Fails with kUnavailable if a concurrent call has interfered.
  virtual Status CreateFileOnce(const std::string& directory, std::string_view name,
                                std::string_view bytes, uint64_t nonce) = 0;

  // staged_path is unique, and in the staging/ of the backup directory that has target_path.
  virtual StatusOr<std::unique_ptr<StagedFile>> StageFile(const std::string& staged_path,
                                                          const std::string& target_path) = 0;
  // Discards at least the selected staged files of the backup directory root. The writer of any
  // other that it discards gets a retryable error.
  virtual Status DiscardStagedFiles(const std::string& root, NamePredicate is_selected) = 0;

  // Nothing that it has begun creates the file later. DiscardStagedFiles selects an unfinished one
  // by its file name.
  virtual Status CreateLockFile(const std::string& lock_path) = 0;
  // The same, for RemoveFilesUnderLock.
  virtual Status CreateRemovalLock(const std::string& lock_path) = 0;
  // Removes those of paths that exist. Returns false, and stops, if the lock is gone.
  virtual StatusOr<bool> RemoveFilesUnderLock(const std::string& lock_path,
                                              std::span<const std::string> paths) = 0;
  // A missing lock is not an error.
  virtual Status RemoveRemovalLock(const std::string& lock_path) = 0;
};

// Selects the storage of a location. The arguments outlive every BackupDirectory and Part of it.
class StorageSelector {
 public:
  StorageSelector(FileSystem& file_system, std::shared_ptr<BackupStorage> buckets = nullptr)
      : file_system_(&file_system), buckets_(std::move(buckets)) {}

  StatusOr<std::shared_ptr<BackupStorage>> SelectStorage(std::string_view location) const;

 private:
  FileSystem* file_system_;
  std::shared_ptr<BackupStorage> buckets_;  // Null if no endpoint is configured.
};

}  // namespace waybill
