#include "backup/backup_locks.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include "storage/file_operations.h"

namespace waybill {
namespace {

constexpr std::string_view kLocksName = BackupDirectory::kLocksName;
constexpr std::string_view kStagingName = BackupDirectory::kStagingName;
constexpr std::string_view kBackupLockSuffix = "-backup";
constexpr std::string_view kDeletionLockSuffix = "-deletion";

std::string GetBackupLockName(std::string_view name) {
  return fmt::format("{}{}", name, kBackupLockSuffix);
}

std::string GetDeletionLockName(uint64_t nonce) {
  return fmt::format("{:016x}{}", nonce, kDeletionLockSuffix);
}

bool IsLockName(std::string_view file_name) {
  return file_name.ends_with(kBackupLockSuffix) || file_name.ends_with(kDeletionLockSuffix);
}

// The backup that a lock or a staged file belongs to, or nothing.
std::string_view GetOwnerName(std::string_view file_name) {
  const std::string_view name = file_name.substr(0, file_name.find('-'));
  return CheckBackupName(name).ok() ? name : "";
}

Status CreateLock(const BackupDirectory& directory, std::string_view lock_name) {
  FileSystem& file_system = directory.GetFileSystem();
  const std::string locks_path = directory.GetPath(kLocksName);
  RETURN_IF_ERROR(file_system.CreateDirectories(locks_path));
  RETURN_IF_ERROR(WriteAndSyncFile(file_system, directory.GetPath(kLocksName, lock_name), ""));
  return file_system.SyncDirectory(locks_path);
}

Status CheckLock(const BackupDirectory& directory, std::string_view lock_name) {
  const std::string path = directory.GetPath(kLocksName, lock_name);
  Status status = directory.GetFileSystem().OpenFile(path, OpenMode::kRead).status();
  if (!absl::IsNotFound(status)) return status;
  return MakeError(StatusCode::kNotFound, "the lock file {} is missing", path);
}

Status RemoveFiles(const BackupDirectory& directory, std::string_view subdirectory,
                   absl::FunctionRef<bool(std::string_view)> is_selected) {
  FileSystem& file_system = directory.GetFileSystem();
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(subdirectory));
  for (const DirectoryEntry& file : files) {
    if (!is_selected(file.name)) continue;
    RETURN_IF_ERROR(RemoveFileIfPresent(file_system, directory.GetPath(subdirectory, file.name)));
  }
  return files.empty() ? OkStatus() : file_system.SyncDirectory(directory.GetPath(subdirectory));
}

// In this order: PublishDescriptor stages its file before it checks its lock.
Status RemoveLocksAndStagedFiles(const BackupDirectory& directory,
                                 absl::FunctionRef<bool(std::string_view)> is_selected) {
  RETURN_IF_ERROR(RemoveFiles(directory, kLocksName, is_selected));
  return RemoveFiles(directory, kStagingName, is_selected);
}

Status CheckHasNoOtherLock(const BackupDirectory& directory, std::string_view own_name) {
  ASSIGN_OR_RETURN(const std::vector<std::string> lock_names, ListLocks(directory));
  for (const std::string& lock_name : lock_names) {
    if (lock_name == own_name) continue;
    return MakeError(StatusCode::kUnavailable,
                     "{} is locked by a running {} ({}); if that has ended, run `waybill backup "
                     "prune --force`",
                     directory.GetPath(),
                     lock_name.ends_with(kBackupLockSuffix) ? "backup" : "deletion", lock_name);
  }
  return OkStatus();
}

}  // namespace

StatusOr<std::vector<std::string>> ListLocks(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kLocksName));
  std::vector<std::string> names;
  for (const DirectoryEntry& file : files) {
    if (IsLockName(file.name)) names.push_back(file.name);
  }
  return names;
}

Status BeginBackup(const BackupDirectory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListBackups());
  if (!names.empty() && names.back() >= name) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "{} has the backup {}, which is not older than the new one, {}; check the "
                     "clocks of the coordinators",
                     directory.GetPath(), names.back(), name);
  }
  RETURN_IF_ERROR(RemoveLocksAndStagedFiles(directory, [&](std::string_view file_name) {
    return !GetOwnerName(file_name).empty() && GetOwnerName(file_name) < name;
  }));
  RETURN_IF_ERROR(CreateLock(directory, GetBackupLockName(name)));
  return CheckHasNoOtherLock(directory, GetBackupLockName(name));
}

Status CheckBackupLock(const BackupDirectory& directory, std::string_view name) {
  return CheckLock(directory, GetBackupLockName(name));
}

// A deletion that begins after the check removes the staged file, or else sees the descriptor.
Status PublishDescriptor(const BackupDirectory& directory, const std::string& name,
                         std::string_view bytes, uint64_t nonce) {
  FileSystem& file_system = directory.GetFileSystem();
  const std::string staged_path = directory.GetPath(
      kStagingName, BackupDirectory::MakeStagingPrefix(name, nonce) + "descriptor");
  Status status = WriteAndSyncFile(file_system, staged_path, bytes);
  if (status.ok()) status = CheckBackupLock(directory, name);
  if (status.ok()) status = file_system.RenameFile(staged_path, directory.GetDescriptorPath(name));
  // An earlier or concurrent attempt may have published the backup, and removed the lock.
  if (!status.ok() && !directory.ReadDescriptor(name).ok()) return status;
  return file_system.SyncDirectory(directory.GetPath(BackupDirectory::kDescriptorsName));
}

Status EndBackup(const BackupDirectory& directory, std::string_view name) {
  return RemoveLocksAndStagedFiles(directory, [&](std::string_view file_name) {
    return !GetOwnerName(file_name).empty() && GetOwnerName(file_name) <= name;
  });
}

Status BeginDeletion(const BackupDirectory& directory, uint64_t nonce, bool should_break_locks) {
  const std::string lock_name = GetDeletionLockName(nonce);
  absl::Cleanup release_lock = [&] { EndDeletion(directory, nonce).IgnoreError(); };
  RETURN_IF_ERROR(CreateLock(directory, lock_name));
  if (should_break_locks) {
    RETURN_IF_ERROR(RemoveFiles(directory, kLocksName, [&](std::string_view file_name) {
      return file_name != lock_name && IsLockName(file_name);
    }));
  }
  RETURN_IF_ERROR(CheckHasNoOtherLock(directory, lock_name));
  RETURN_IF_ERROR(RemoveFiles(directory, kStagingName, [](std::string_view file_name) {
    return !GetOwnerName(file_name).empty();
  }));
  std::move(release_lock).Cancel();
  return OkStatus();
}

Status CheckDeletionLock(const BackupDirectory& directory, uint64_t nonce) {
  return CheckLock(directory, GetDeletionLockName(nonce));
}

Status EndDeletion(const BackupDirectory& directory, uint64_t nonce) {
  return RemoveFiles(directory, kLocksName, [&](std::string_view file_name) {
    return file_name == GetDeletionLockName(nonce);
  });
}

}  // namespace waybill
