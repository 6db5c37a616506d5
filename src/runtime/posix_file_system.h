#pragma once

#include "runtime/file_modes.h"
#include "runtime/file_system.h"

namespace waybill {

// The production FileSystem. It has no state, and its files and locks may outlive it.
class PosixFileSystem final : public FileSystem {
 public:
  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status RenameFile(const std::string& source_path, const std::string& target_path) override;
  Status RemoveFile(const std::string& path) override;
  StatusOr<std::unique_ptr<UnlinkedFile>> UnlinkFile(const std::string& path) override;

  StatusOr<std::string> ResolvePath(const std::string& path) override;
  Status CreateDirectories(const std::string& path) override;
  Status RemoveDirectory(const std::string& path) override;
  void RestrictModes(const std::string& path) override {
    if (!IsModeRestricted(path)) RestrictTreeModes(path);
  }
  StatusOr<std::vector<DirectoryEntry>> ListDirectory(const std::string& path) override;
  StatusOr<std::vector<DirectoryEntry>> ListDirectoryWithErrors(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  StatusOr<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override;
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override;
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override;
};

}  // namespace waybill
