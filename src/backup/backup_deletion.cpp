#include "backup/backup_deletion.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "backup/backup_catalog.h"
#include "backup/backup_locks.h"
#include "backup/part_generations.h"
#include "common/hash.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

using ReferenceList = google::protobuf::RepeatedPtrField<proto::BackupManifestReference>;

bool IsManifestFileName(std::string_view name) {
  return !BackupDirectory::GetManifestOwner(name).empty();
}

class Deletion {
 public:
  Deletion(const BackupDirectory& directory, const DeletionOptions& options)
      : directory_(directory), file_system_(directory.GetFileSystem()), options_(options) {}

  StatusOr<DeletionResult> Run() && {
    RETURN_IF_ERROR(SelectBackups());
    RETURN_IF_ERROR(CheckKeptCount());
    std::vector<std::string> descriptor_paths;
    descriptor_paths.reserve(result_.deleted_names.size());
    for (const std::string& name : result_.deleted_names) {
      descriptor_paths.push_back(directory_.GetDescriptorPath(name));
    }
    RETURN_IF_ERROR(CreateReleaseMarkers(directory_, result_.deleted_names));
    RETURN_IF_ERROR(RemoveFilesUnderLock(directory_, options_.nonce, descriptor_paths));
    // Also after an earlier deletion that crashed: a backup must not return without its parts.
    RETURN_IF_ERROR(SyncSubdirectory(BackupDirectory::kDescriptorsName));
    RETURN_IF_ERROR(RemoveUnreferencedFiles(BackupDirectory::kManifestsName, IsManifestFileName));
    RETURN_IF_ERROR(SyncSubdirectory(BackupDirectory::kManifestsName));
    RETURN_IF_ERROR(RemoveReleaseMarkers(directory_, result_.deleted_names));

    RETURN_IF_ERROR(StartGeneration(directory_, options_.nonce));
    ASSIGN_OR_RETURN(const auto subdirectories, directory_.ListPartSubdirectories());
    for (const std::string& subdirectory : subdirectories) {
      RETURN_IF_ERROR(RemoveUnreferencedFiles(subdirectory, BackupDirectory::IsPartFileName));
    }
    return std::move(result_);
  }

 private:
  Status SyncSubdirectory(std::string_view subdirectory) {
    const Status status = file_system_.SyncDirectory(directory_.GetPath(subdirectory));
    return absl::IsNotFound(status) ? OkStatus() : status;
  }

  Status SelectBackups() {
    for (const std::string& name : options_.names) {
      RETURN_IF_ERROR(CheckBackupName(name));
      RETURN_IF_ERROR(FindBackup(directory_, name).status());
    }
    const std::set<std::string> deleted_names(options_.names.begin(), options_.names.end());
    result_.deleted_names.assign(deleted_names.begin(), deleted_names.end());
    ASSIGN_OR_RETURN(const std::vector<std::string> names, ListRestorableBackups(directory_));
    for (const std::string& name : names) {
      if (deleted_names.contains(name)) continue;
      if (const Status status = AddReferences(name); !status.ok()) {
        return AddContext(status, fmt::format("nothing was deleted, because the parts that backup "
                                              "{} needs are unknown",
                                              name));
      }
    }
    return OkStatus();
  }

  Status CheckKeptCount() const {
    if (options_.kept_count == 0 || options_.names.empty()) return OkStatus();
    ASSIGN_OR_RETURN(const auto surplus_names, ListSurplusBackups(directory_, options_.kept_count));
    if (std::ranges::includes(surplus_names, result_.deleted_names)) return OkStatus();
    return MakeError(
        StatusCode::kFailedPrecondition,
        "nothing was deleted, because another command has deleted one of the {} latest "
        "backups meanwhile; repeat the command",
        options_.kept_count);
  }

  Status AddReferences(const std::string& name) {
    ASSIGN_OR_RETURN(const auto references, ListManifestReferences(name));
    for (const proto::BackupManifestReference& reference : references) {
      path_hashes_.insert(ComputeChecksum(directory_.GetManifestPath(name, reference)));
      ASSIGN_OR_RETURN(const auto manifest, directory_.ReadManifest(name, reference));
      for (const BackupPart& part : ListParts(manifest)) {
        path_hashes_.insert(ComputeChecksum(directory_.GetPartPath(part)));
      }
    }
    return OkStatus();
  }

  StatusOr<ReferenceList> ListManifestReferences(const std::string& name) const {
    const auto descriptor = directory_.ReadDescriptor(name);
    if (descriptor.ok()) return descriptor->manifests();
    if (!absl::IsNotFound(descriptor.status()) && !absl::IsDataLoss(descriptor.status())) {
      return descriptor.status();
    }
    // A copy of the descriptor may be put back, and list any of the manifests.
    ReferenceList references;
    ASSIGN_OR_RETURN(const auto files, directory_.ListFiles(BackupDirectory::kManifestsName));
    for (const DirectoryEntry& file : files) {
      if (BackupDirectory::GetManifestOwner(file.name) != name) continue;
      ASSIGN_OR_RETURN(*references.Add(), directory_.ReadManifestReference(file.name));
    }
    ASSIGN_OR_RETURN(const LoadedBackup backup, LoadBackup(directory_, name));
    RETURN_IF_ERROR(CheckCoverage(backup.descriptor));
    return references;
  }

  Status RemoveUnreferencedFiles(std::string_view subdirectory,
                                 bool (*is_candidate)(std::string_view)) {
    ASSIGN_OR_RETURN(const auto files, directory_.ListFiles(subdirectory));
    std::vector<std::string> paths;
    for (const DirectoryEntry& file : files) {
      std::string path = directory_.GetPath(subdirectory, file.name);
      if (file.is_directory || !is_candidate(file.name) ||
          path_hashes_.contains(ComputeChecksum(path)))
        continue;
      paths.push_back(std::move(path));
      ++result_.removed_file_count;
      result_.removed_byte_count += file.size;
    }
    // If an operator has broken the lock, the listing may have the files of a later backup.
    return RemoveFilesUnderLock(directory_, options_.nonce, paths);
  }

  const BackupDirectory& directory_;
  FileSystem& file_system_;
  const DeletionOptions& options_;
  // Of the referenced files, of which there may be millions. A collision only keeps a file.
  absl::flat_hash_set<uint64_t> path_hashes_;
  DeletionResult result_;
};

Status CheckFilesPresent(const BackupDirectory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const LoadedBackup backup, LoadBackup(directory, name));
  if (!backup.file_errors.empty()) return backup.file_errors.front();
  for (const proto::BackupManifestReference& reference : backup.descriptor.manifests()) {
    ASSIGN_OR_RETURN(const auto manifest, directory.ReadManifest(name, reference));
    for (const auto& parts : BackupDirectory::GroupPartsForChecks(ListParts(manifest))) {
      RETURN_IF_ERROR(directory.CheckPartsArePresent(parts));
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<std::vector<std::string>> ListSurplusBackups(const BackupDirectory& directory,
                                                      size_t kept_count) {
  WAYBILL_CHECK(kept_count > 0);
  ASSIGN_OR_RETURN(std::vector<std::string> published_names, directory.ListBackups());
  ASSIGN_OR_RETURN(std::vector<std::string> names, ListRestorableBackups(directory));
  // The late descriptor of a cancelled backup must not count as a kept one.
  std::erase_if(published_names,
                [&](const std::string& name) { return !std::ranges::binary_search(names, name); });
  if (published_names.size() < kept_count) return std::vector<std::string>();
  const std::string latest_name = names.back();
  const std::string& first_kept_name = published_names[published_names.size() - kept_count];
  names.erase(std::ranges::lower_bound(names, first_kept_name), names.end());
  if (names.empty()) return names;
  if (const Status status = CheckFilesPresent(directory, latest_name); !status.ok()) {
    return AddContext(status, fmt::format("nothing was deleted, because the latest backup, {}, is "
                                          "incomplete; back up again or delete it",
                                          latest_name));
  }
  return names;
}

StatusOr<DeletionResult> DeleteBackups(const BackupDirectory& directory,
                                       const DeletionOptions& options) {
  FileSystem& file_system = directory.GetFileSystem();
  const std::string locks_path = directory.GetPath(BackupDirectory::kLocksName);
  // A copy may lack this subdirectory, and the nodes could not use one that belongs to this user.
  const absl::Cleanup remove_locks_directory =
      [&, is_absent = absl::IsNotFound(file_system.ListDirectory(locks_path).status())] {
        if (is_absent) file_system.RemoveDirectory(locks_path).IgnoreError();
      };
  RETURN_IF_ERROR(BeginDeletion(directory, options.nonce, options.should_break_locks));
  StatusOr<DeletionResult> result = Deletion(directory, options).Run();
  const Status status = EndDeletion(directory, options.nonce);
  if (result.ok()) RETURN_IF_ERROR(status);
  return result;
}

}  // namespace waybill
