#include "backup/directory_storage.h"

#include <algorithm>

#include "backup/backup_directory.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// Small syncs keep a large copy from stalling the write path's syncs on the same disk.
constexpr uint64_t kSyncIntervalBytes = 4 * kMiB;
constexpr std::string_view kRemovedFileName = "removed";

class StagedDirectoryFile final : public StagedFile {
 public:
  StagedDirectoryFile(FileSystem& file_system, std::unique_ptr<File> file, std::string staged_path,
                      std::string target_path)
      : file_system_(file_system),
        file_(std::move(file)),
        staged_path_(std::move(staged_path)),
        target_path_(std::move(target_path)) {}
  ~StagedDirectoryFile() override {
    file_.reset();
    if (!is_published_) file_system_.RemoveFile(staged_path_).IgnoreError();
  }

  Status AppendBytes(std::string_view bytes) override {
    buffer_ += bytes;
    const size_t size = buffer_.size() - buffer_.size() % kDiskBlockSize;
    if (size == 0) return OkStatus();
    RETURN_IF_ERROR(file_->WriteAt(written_size_, {buffer_.data(), size}));
    buffer_.erase(0, size);
    written_size_ += size;
    if (written_size_ - synced_size_ < kSyncIntervalBytes) return OkStatus();
    synced_size_ = written_size_;
    return file_->SyncData();
  }

  Status FinishWriting() override {
    // A direct write cannot end within a disk block. The file may have been discarded meanwhile.
    ASSIGN_OR_RETURN(file_, file_system_.OpenFile(staged_path_, OpenMode::kUpdate));
    RETURN_IF_ERROR(file_->WriteAt(written_size_, buffer_));
    return std::exchange(file_, nullptr)->SyncData();
  }

  Status PublishFile() override {
    RETURN_IF_ERROR(file_system_.RenameFile(staged_path_, target_path_));
    is_published_ = true;
    return OkStatus();
  }

 private:
  FileSystem& file_system_;
  std::unique_ptr<File> file_;
  const std::string staged_path_;
  const std::string target_path_;
  std::string buffer_;  // The bytes after written_size_.
  uint64_t written_size_ = 0;
  uint64_t synced_size_ = 0;
  bool is_published_ = false;
};

class DirectoryStorage final : public BackupStorage {
 public:
  explicit DirectoryStorage(FileSystem& file_system) : file_system_(file_system) {}

  FileSystem& GetFileSystem() override { return file_system_; }

  StatusOr<FileSizes> GetFileSizes(std::span<const std::string> paths) override {
    FileSizes sizes;
    for (const std::string& path : paths) {
      const auto file = file_system_.OpenFile(path, OpenMode::kRead);
      sizes.push_back(file.ok() ? (*file)->GetSize() : file.status());
    }
    return sizes;
  }

  Status CreateFileOnce(const std::string& directory, std::string_view name, std::string_view bytes,
                        uint64_t nonce) override {
    const std::string temporary_path =
        fmt::format("{}/{}.{:016x}{}", directory, name, nonce, kTemporarySuffix);
    Status status = WriteAndSyncFile(file_system_, temporary_path, bytes);
    if (status.ok()) status = RenameWithoutReplacing(temporary_path, directory, name);
    status.Update(RemoveFileIfPresent(file_system_, temporary_path));
    return status;
  }

  StatusOr<std::unique_ptr<StagedFile>> StageFile(const std::string& staged_path,
                                                  const std::string& target_path) override {
    ASSIGN_OR_RETURN(auto file, file_system_.OpenFile(staged_path, OpenMode::kWriteDirect));
    return std::make_unique<StagedDirectoryFile>(file_system_, std::move(file), staged_path,
                                                 target_path);
  }

  Status DiscardStagedFiles(const std::string& root, NamePredicate is_selected) override {
    const std::string path = JoinPath(root, BackupDirectory::kStagingName);
    ASSIGN_OR_RETURN(const auto files, ListFilesIfPresent(file_system_, path));
    for (const DirectoryEntry& file : files) {
      if (!is_selected(file.name)) continue;
      RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, JoinPath(path, file.name)));
    }
    return files.empty() ? OkStatus() : file_system_.SyncDirectory(path);
  }

  Status CreateLockFile(const std::string& lock_path) override {
    return WriteAndSyncFile(file_system_, lock_path, "");
  }

  // The lock is a directory, into which a file is renamed first, so no pause can separate the check
  // from the removal. On a full file system it is an empty file, which is only checked.
  Status CreateRemovalLock(const std::string& lock_path) override {
    Status status = file_system_.CreateDirectories(lock_path);
    if (!absl::IsResourceExhausted(status)) return status;
    return file_system_.OpenFile(lock_path, OpenMode::kWrite).status();
  }

  StatusOr<bool> RemoveFilesUnderLock(const std::string& lock_path,
                                      std::span<const std::string> paths) override {
    const std::string removed_path = JoinPath(lock_path, kRemovedFileName);
    for (const std::string& path : paths) {
      Status status = file_system_.RenameFile(path, removed_path);
      if (status.ok()) {
        RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, removed_path));
        continue;
      }
      ASSIGN_OR_RETURN(const std::optional<DirectoryEntry> lock, FindEntry(lock_path));
      if (!lock) return false;
      if (!lock->is_directory) {
        RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, path));
      } else if (!absl::IsNotFound(status)) {
        return status;
      }
    }
    return true;
  }

  Status RemoveRemovalLock(const std::string& lock_path) override {
    ASSIGN_OR_RETURN(const std::optional<DirectoryEntry> lock, FindEntry(lock_path));
    if (!lock) return OkStatus();
    if (!lock->is_directory) return RemoveFileIfPresent(file_system_, lock_path);
    RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, JoinPath(lock_path, kRemovedFileName)));
    const Status status = file_system_.RemoveDirectory(lock_path);
    return absl::IsNotFound(status) ? OkStatus() : status;
  }

 private:
  StatusOr<std::optional<DirectoryEntry>> FindEntry(const std::string& path) {
    const size_t separator_index = path.rfind('/');
    ASSIGN_OR_RETURN(const auto entries,
                     ListFilesIfPresent(file_system_, path.substr(0, separator_index)));
    const auto entry =
        std::ranges::find(entries, path.substr(separator_index + 1), &DirectoryEntry::name);
    return entry == entries.end() ? std::nullopt : std::optional(*entry);
  }

  // Many shared file systems have no atomic way to name a file but a rename, which replaces. Of two
  // callers, the one that writes its temporary file later removes the other's, unless that has been
  // renamed, which it then sees.
  Status RenameWithoutReplacing(const std::string& temporary_path, const std::string& directory,
                                std::string_view name) {
    const std::string pattern = fmt::format("{}.################{}", name, kTemporarySuffix);
    ASSIGN_OR_RETURN(const auto entries, file_system_.ListDirectory(directory));
    for (const DirectoryEntry& entry : entries) {
      if (!MatchesPattern(entry.name, pattern) || temporary_path.ends_with(entry.name)) continue;
      RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, JoinPath(directory, entry.name)));
    }
    const std::string path = JoinPath(directory, name);
    Status status = file_system_.OpenFile(path, OpenMode::kRead).status();
    if (!absl::IsNotFound(status)) return status;
    status = file_system_.RenameFile(temporary_path, path);
    if (!absl::IsNotFound(status)) return status;
    return MakeError(StatusCode::kUnavailable, "another node is initializing {}", directory);
  }

  FileSystem& file_system_;
};

}  // namespace

std::shared_ptr<BackupStorage> MakeDirectoryStorage(FileSystem& file_system) {
  return std::make_shared<DirectoryStorage>(file_system);
}

}  // namespace waybill
