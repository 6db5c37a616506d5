#include "backup/backup_locks.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <set>

#include "common/hash.h"
#include "manifest/backup_features.h"
#include "storage/file_operations.h"

namespace waybill {
namespace {

constexpr std::string_view kLocksName = BackupDirectory::kLocksName;
constexpr std::string_view kStagingName = BackupDirectory::kStagingName;
constexpr std::string_view kBackupLockSuffix = "-backup";
// Replaces a backup's lock until its manifests are known to be published or are removed. Older
// releases take it for no lock, and remove it with the backup's other files.
constexpr std::string_view kReleaseMarkerSuffix = "-0000000000000000-released";
constexpr std::string_view kDeletionLockSuffix = "-deletion";
constexpr std::string_view kFinalizeMarkerName = "FINALIZED";
constexpr std::string_view kStagedRecordName = "record";

std::string GetBackupLockName(std::string_view name) {
  return fmt::format("{}{}", name, kBackupLockSuffix);
}

std::string GetDeletionLockName(uint64_t nonce) {
  return fmt::format("{:016x}{}", nonce, kDeletionLockSuffix);
}

// The backup that a lock or a staged file belongs to, or nothing.
std::string_view GetOwnerName(std::string_view file_name) {
  constexpr std::string_view kNoncePattern = "-################-";
  const std::string_view name = file_name.substr(0, file_name.find('-'));
  const std::string_view suffix = file_name.substr(name.size());
  const bool is_owned = suffix == kBackupLockSuffix ||
                        MatchesPattern(suffix.substr(0, kNoncePattern.size()), kNoncePattern);
  return is_owned && CheckBackupName(name).ok() ? name : "";
}

bool IsDeletionLockName(std::string_view file_name) {
  return MatchesPattern(file_name, fmt::format("################{}", kDeletionLockSuffix));
}

bool IsLockName(std::string_view file_name) {
  return (file_name.ends_with(kBackupLockSuffix) && !GetOwnerName(file_name).empty()) ||
         IsDeletionLockName(file_name);
}

Status RemoveFiles(const BackupDirectory& directory, std::string_view subdirectory,
                   absl::FunctionRef<bool(std::string_view)> is_selected) {
  FileSystem& file_system = directory.GetFileSystem();
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(subdirectory));
  for (const DirectoryEntry& file : files) {
    if (!is_selected(file.name)) continue;
    const std::string path = directory.GetPath(subdirectory, file.name);
    RETURN_IF_ERROR(IsDeletionLockName(file.name) ? directory.GetStorage().RemoveRemovalLock(path)
                                                  : RemoveFileIfPresent(file_system, path));
  }
  return files.empty() ? OkStatus() : file_system.SyncDirectory(directory.GetPath(subdirectory));
}

std::string GetReleaseMarkerPath(const BackupDirectory& directory, std::string_view name) {
  return directory.GetPath(kLocksName, fmt::format("{}{}", name, kReleaseMarkerSuffix));
}

StatusOr<bool> HasManifest(const BackupDirectory& directory, std::string_view name) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(BackupDirectory::kManifestsName));
  return std::ranges::any_of(files, [name](const DirectoryEntry& file) {
    return BackupDirectory::GetManifestOwner(file.name) == name;
  });
}

// With its manifests, an unpublished backup would look like one whose descriptor is lost.
Status FinishRelease(const BackupDirectory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const std::vector<std::string> published_names, directory.ListBackups());
  const bool is_published = std::ranges::count(published_names, name) > 0;
  // No abort stops a completion that a bucket has accepted, so the descriptor may appear later. The
  // manifests and the marker therefore stay for as long as that would be the latest backup.
  if (IsBucketLocation(directory.GetPath())) {
    ASSIGN_OR_RETURN(const bool has_manifest, HasManifest(directory, name));
    if (has_manifest && (published_names.empty() || published_names.back() < name)) {
      return OkStatus();
    }
    if (is_published && !has_manifest) {  // A deletion has preceded the descriptor.
      RETURN_IF_ERROR(
          RemoveFileIfPresent(directory.GetFileSystem(), directory.GetDescriptorPath(name)));
    }
  }
  if (!is_published) {
    RETURN_IF_ERROR(
        RemoveFiles(directory, BackupDirectory::kManifestsName, [&](std::string_view file_name) {
          return BackupDirectory::GetManifestOwner(file_name) == name;
        }));
  }
  return RemoveFileIfPresent(directory.GetFileSystem(), GetReleaseMarkerPath(directory, name));
}

// Removes the selected locks and then the selected staged files, the order on which
// PublishStagedFile depends. names are backups whose locks an older release may have removed.
Status ReleaseLocks(const BackupDirectory& directory, std::set<std::string> names,
                    absl::FunctionRef<bool(std::string_view)> is_selected) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kLocksName));
  for (const DirectoryEntry& file : files) {
    const std::string name(GetOwnerName(file.name));
    if (name.empty() || !is_selected(file.name)) continue;
    if (file.name.ends_with(kReleaseMarkerSuffix)) names.insert(name);
    if (!IsLockName(file.name)) continue;
    names.insert(name);
    const Status status = directory.GetFileSystem().RenameFile(
        directory.GetPath(kLocksName, file.name), GetReleaseMarkerPath(directory, name));
    // A full file system must not keep the lock, which would block `backup prune`.
    if (!absl::IsNotFound(status) && !absl::IsResourceExhausted(status)) RETURN_IF_ERROR(status);
  }
  RETURN_IF_ERROR(RemoveFiles(directory, kLocksName, [&](std::string_view file_name) {
    return is_selected(file_name) && !file_name.ends_with(kReleaseMarkerSuffix);
  }));
  RETURN_IF_ERROR(directory.GetStorage().DiscardStagedFiles(directory.GetPath(), is_selected));
  for (const std::string& name : names) RETURN_IF_ERROR(FinishRelease(directory, name));
  return OkStatus();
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

bool HasFinalizeMarker(const BackupDirectory& directory) {
  const std::string path = directory.GetPath(kFinalizeMarkerName);
  return directory.GetFileSystem().OpenFile(path, OpenMode::kRead).ok();
}

// A deletion whose lock is a plain file only checks it, so a paused one still removes a part after
// its lock is broken. Only part generations make that harmless, which cluster version 3 lacks.
Status CheckLocksCanBeBroken(const BackupDirectory& directory,
                             std::span<const DirectoryEntry> other_locks) {
  const auto file_lock = std::ranges::find_if(other_locks, [](const DirectoryEntry& lock) {
    return IsDeletionLockName(lock.name) && !lock.is_directory;
  });
  if (file_lock == other_locks.end() || IsBucketLocation(directory.GetPath())) return OkStatus();
  if (HasFinalizeMarker(directory)) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "the deletion with the lock {} began on a full file system, and the directory "
                   "has no backup from after `waybill upgrade finalize`, so it could still remove "
                   "a part of the next backup; make sure that its process has ended, and then "
                   "remove that file",
                   directory.GetPath(kLocksName, file_lock->name));
}

Status CheckIsLatest(const BackupDirectory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListBackups());
  if (names.empty() || names.back() < name) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} has the backup {}, which is not older than the new one, {}; check the "
                   "clocks, or remove a backup from the future with `waybill backup delete`",
                   directory.GetPath(), names.back(), name);
}

}  // namespace

StatusOr<std::unique_ptr<StagedFile>> StageRecord(const BackupDirectory& directory,
                                                  std::string_view name, const std::string& path,
                                                  std::string_view bytes, uint64_t nonce) {
  const std::string staged_path = directory.GetPath(
      kStagingName, BackupDirectory::MakeStagingPrefix(name, nonce).append(kStagedRecordName));
  ASSIGN_OR_RETURN(auto file, directory.GetStorage().StageFile(staged_path, path));
  RETURN_IF_ERROR(file->AppendBytes(bytes));
  RETURN_IF_ERROR(file->FinishWriting());
  return file;
}

Status PublishRecord(const BackupDirectory& directory, std::string_view name,
                     const std::string& path, std::string_view bytes, uint64_t nonce) {
  RETURN_IF_ERROR(CheckBackupLock(directory, name));
  ASSIGN_OR_RETURN(const auto file, StageRecord(directory, name, path, bytes, nonce));
  return PublishStagedFile(directory, name, *file);
}

StatusOr<std::vector<std::string>> ListLocks(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kLocksName));
  std::vector<std::string> names;
  for (const DirectoryEntry& file : files) {
    if (IsLockName(file.name)) names.push_back(file.name);
  }
  return names;
}

Status BeginBackup(const BackupDirectory& directory, const std::string& name) {
  RETURN_IF_ERROR(CheckIsLatest(directory, name));
  RETURN_IF_ERROR(ReleaseLocks(directory, {}, [&](std::string_view file_name) {
    return !GetOwnerName(file_name).empty() && GetOwnerName(file_name) < name;
  }));
  FileSystem& file_system = directory.GetFileSystem();
  const std::string lock_name = GetBackupLockName(name);
  // An earlier attempt may have created the file, with an owner that this node cannot write as.
  if (Status status =
          directory.GetStorage().CreateLockFile(directory.GetPath(kLocksName, lock_name));
      !status.ok() && (IsSyncFailure(status) || !CheckBackupLock(directory, name).ok())) {
    return status;
  }
  RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath(kLocksName)));
  // Other nodes may have finished the backup while this one was paused.
  if (Status status = CheckIsLatest(directory, name); !status.ok()) {
    if (absl::IsFailedPrecondition(status)) RETURN_IF_ERROR(EndBackup(directory, name));
    return status;
  }
  return CheckHasNoOtherLock(directory, lock_name);
}

Status CheckBackupLock(const BackupDirectory& directory, std::string_view name) {
  const std::string path = directory.GetPath(kLocksName, GetBackupLockName(name));
  Status status = directory.GetFileSystem().OpenFile(path, OpenMode::kRead).status();
  if (!absl::IsNotFound(status)) return status;
  return MakeError(StatusCode::kNotFound, "the lock file {} is missing", path);
}

StatusOr<bool> HasBackupLock(const BackupDirectory& directory, std::string_view name) {
  Status status = CheckBackupLock(directory, name);
  if (absl::IsNotFound(status)) {
    const std::string marker_path = GetReleaseMarkerPath(directory, name);
    status = directory.GetFileSystem().OpenFile(marker_path, OpenMode::kRead).status();
  }
  if (!status.ok() && !absl::IsNotFound(status)) return status;
  return status.ok();
}

Status PublishStagedFile(const BackupDirectory& directory, std::string_view name,
                         StagedFile& file) {
  RETURN_IF_ERROR(CheckBackupLock(directory, name));
  return file.PublishFile();
}

StatusOr<uint64_t> PublishManifest(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupManifest& manifest, uint16_t format_version,
                                   uint64_t nonce) {
  FileSystem& file_system = directory.GetFileSystem();
  // Also for the reused parts: their writer may have crashed before this step.
  std::set<std::string> subdirectories = {std::string(BackupDirectory::kPartsName)};
  for (const proto::ManifestEntry& entry : manifest.entries()) {
    subdirectories.insert(BackupDirectory::GetPartSubdirectory(FromProto(entry).part));
  }
  for (const std::string& subdirectory : subdirectories) {
    RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath(subdirectory)));
  }
  const std::string bytes = EncodeBackupRecord(manifest, format_version);
  proto::BackupManifestReference reference;
  *reference.mutable_hash_range() = manifest.hash_range();
  reference.set_checksum(ComputeChecksum(bytes));
  RETURN_IF_ERROR(
      PublishRecord(directory, name, directory.GetManifestPath(name, reference), bytes, nonce));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath(BackupDirectory::kManifestsName)));
  return reference.checksum();
}

Status PublishDescriptor(const BackupDirectory& directory, const std::string& name,
                         std::string_view bytes, uint64_t nonce) {
  ASSIGN_OR_RETURN(const std::vector<std::string> earlier_names, directory.ListBackups());
  Status status = PublishRecord(directory, name, directory.GetDescriptorPath(name), bytes, nonce);
  // An earlier or concurrent attempt may have published the backup, and removed the lock.
  if (!status.ok() && !directory.ReadDescriptor(name).ok()) return status;
  FileSystem& file_system = directory.GetFileSystem();
  status = file_system.SyncDirectory(directory.GetPath(BackupDirectory::kDescriptorsName));
  // The backup fails, so it must not stay listed, unless another attempt may have reported it.
  if (!status.ok() && std::ranges::count(earlier_names, name) == 0 &&
      CheckBackupLock(directory, name).ok()) {
    file_system.RemoveFile(directory.GetDescriptorPath(name)).IgnoreError();
  }
  return status;
}

Status EndBackup(const BackupDirectory& directory, std::string_view name) {
  return ReleaseLocks(directory, {std::string(name)}, [&](std::string_view file_name) {
    return !GetOwnerName(file_name).empty() && GetOwnerName(file_name) <= name;
  });
}

Status WriteFinalizeMarker(const BackupDirectory& directory) {
  if (IsBucketLocation(directory.GetPath()) || HasFinalizeMarker(directory)) return OkStatus();
  return WriteAndSyncFile(directory.GetFileSystem(), directory.GetPath(kFinalizeMarkerName), "");
}

Status BeginDeletion(const BackupDirectory& directory, uint64_t nonce, bool should_break_locks) {
  const std::string lock_name = GetDeletionLockName(nonce);
  absl::Cleanup release_lock = [&] { EndDeletion(directory, nonce).IgnoreError(); };
  RETURN_IF_ERROR(
      directory.GetStorage().CreateRemovalLock(directory.GetPath(kLocksName, lock_name)));
  if (should_break_locks) {
    ASSIGN_OR_RETURN(std::vector<DirectoryEntry> locks, directory.ListFiles(kLocksName));
    std::erase_if(locks, [&](const DirectoryEntry& lock) { return lock.name == lock_name; });
    RETURN_IF_ERROR(CheckLocksCanBeBroken(directory, locks));
    RETURN_IF_ERROR(ReleaseLocks(directory, {}, [&](std::string_view file_name) {
      return IsDeletionLockName(file_name)
                 ? std::ranges::count(locks, file_name, &DirectoryEntry::name) > 0
                 : !GetOwnerName(file_name).empty();
    }));
  }
  RETURN_IF_ERROR(CheckHasNoOtherLock(directory, lock_name));
  RETURN_IF_ERROR(directory.GetStorage().DiscardStagedFiles(
      directory.GetPath(), [&](std::string_view file_name) {
        return file_name == lock_name || !GetOwnerName(file_name).empty();
      }));
  std::move(release_lock).Cancel();
  return OkStatus();
}

Status CreateReleaseMarkers(const BackupDirectory& directory, std::span<const std::string> names) {
  FileSystem& file_system = directory.GetFileSystem();
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const bool has_marker, HasBackupLock(directory, name));
    if (has_marker) continue;
    const Status status = WriteAndSyncFile(file_system, GetReleaseMarkerPath(directory, name), "");
    // A deletion must be able to free a full file system.
    if (!absl::IsResourceExhausted(status)) RETURN_IF_ERROR(status);
  }
  return file_system.SyncDirectory(directory.GetPath(kLocksName));
}

Status RemoveReleaseMarkers(const BackupDirectory& directory, std::span<const std::string> names) {
  for (const std::string& name : names) {
    RETURN_IF_ERROR(
        RemoveFileIfPresent(directory.GetFileSystem(), GetReleaseMarkerPath(directory, name)));
  }
  return OkStatus();
}

Status RemoveFilesUnderLock(const BackupDirectory& directory, uint64_t nonce,
                            std::span<const std::string> paths) {
  const std::string lock_path = directory.GetPath(kLocksName, GetDeletionLockName(nonce));
  ASSIGN_OR_RETURN(const bool has_lock,
                   directory.GetStorage().RemoveFilesUnderLock(lock_path, paths));
  if (has_lock) return OkStatus();
  return MakeError(StatusCode::kNotFound, "the deletion has lost its lock, {}", lock_path);
}

Status EndDeletion(const BackupDirectory& directory, uint64_t nonce) {
  return RemoveFiles(directory, kLocksName, [&](std::string_view file_name) {
    return file_name == GetDeletionLockName(nonce);
  });
}

}  // namespace waybill
