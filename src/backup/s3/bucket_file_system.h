#pragma once

#include "backup/s3/s3_client.h"
#include "runtime/file_system.h"

namespace waybill {

// Presents objects as files with paths "s3://BUCKET/KEY". Every directory exists, and is durable.
// It opens files only to read them or with kTruncate, and a rename copies and then deletes.
class BucketFileSystem final : public FileSystem {
 public:
  explicit BucketFileSystem(S3Client& client) : client_(client) {}

  // Lists the entries of the directory path from first_name to last_name, and maybe others. An
  // empty name is no bound.
  StatusOr<std::vector<DirectoryEntry>> ListRange(const std::string& path,
                                                  std::string_view first_name,
                                                  std::string_view last_name);

  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status RenameFile(const std::string& source_path, const std::string& target_path) override;
  // A missing file is not an error.
  Status RemoveFile(const std::string& path) override;
  StatusOr<std::vector<DirectoryEntry>> ListDirectory(const std::string& path) override {
    return ListRange(path, "", "");
  }

  Status CreateDirectories(const std::string& /*path*/) override { return OkStatus(); }
  Status RemoveDirectory(const std::string& /*path*/) override { return OkStatus(); }
  Status SyncDirectory(const std::string& /*path*/) override { return OkStatus(); }

  StatusOr<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override;
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override;
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override;

 private:
  S3Client& client_;
};

}  // namespace waybill
