#include "backup/backup_deletion.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "backup/backup_locks.h"
#include "common/hash.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

bool IsManifestFileName(std::string_view name) {
  return name.ends_with(BackupDirectory::kManifestSuffix);
}

class Deletion {
 public:
  Deletion(const BackupDirectory& directory, const DeletionOptions& options)
      : directory_(directory), file_system_(directory.GetFileSystem()), options_(options) {}

  StatusOr<DeletionResult> Run() && {
    RETURN_IF_ERROR(SelectBackups());
    for (const std::string& name : result_.deleted_names) {
      RETURN_IF_ERROR(file_system_.RemoveFile(directory_.GetDescriptorPath(name)));
    }
    // Also after an earlier deletion that crashed: a descriptor must not return without its parts.
    const Status status =
        file_system_.SyncDirectory(directory_.GetPath(BackupDirectory::kDescriptorsName));
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);

    RETURN_IF_ERROR(RemoveUnreferencedFiles(BackupDirectory::kManifestsName, IsManifestFileName));
    ASSIGN_OR_RETURN(const auto entries, directory_.ListFiles(BackupDirectory::kPartsName));
    for (const DirectoryEntry& entry : entries) {
      if (!entry.is_directory) continue;
      RETURN_IF_ERROR(RemoveUnreferencedFiles(JoinPath(BackupDirectory::kPartsName, entry.name),
                                              BackupDirectory::IsPartFileName));
    }
    return std::move(result_);
  }

 private:
  Status SelectBackups() {
    for (const std::string& name : options_.names) {
      RETURN_IF_ERROR(CheckBackupName(name));
      RETURN_IF_ERROR(directory_.FindBackup(name).status());
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> names, directory_.ListBackups());
    for (size_t index = 0; index < names.size(); ++index) {
      const std::string& name = names[index];
      if (std::ranges::count(options_.names, name) > 0 ||
          names.size() - index > options_.kept_count.value_or(names.size())) {
        result_.deleted_names.push_back(name);
      } else if (const Status status = AddReferences(name); !status.ok()) {
        return AddContext(status, fmt::format("nothing was deleted, because the parts that backup "
                                              "{} needs are unknown",
                                              name));
      }
    }
    return OkStatus();
  }

  Status AddReferences(const std::string& name) {
    ASSIGN_OR_RETURN(const proto::BackupDescriptor descriptor, directory_.ReadDescriptor(name));
    for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
      path_hashes_.insert(ComputeChecksum(directory_.GetManifestPath(name, reference)));
      ASSIGN_OR_RETURN(const auto manifest, directory_.ReadManifest(name, reference));
      for (const proto::ManifestEntry& entry : manifest.entries()) {
        path_hashes_.insert(ComputeChecksum(directory_.GetPartPath(FromProto(entry).part)));
      }
    }
    return OkStatus();
  }

  Status RemoveUnreferencedFiles(std::string_view subdirectory,
                                 bool (*is_candidate)(std::string_view)) {
    ASSIGN_OR_RETURN(const auto files, directory_.ListFiles(subdirectory));
    for (const DirectoryEntry& file : files) {
      const std::string path = directory_.GetPath(subdirectory, file.name);
      if (!is_candidate(file.name) || path_hashes_.contains(ComputeChecksum(path))) continue;
      // An operator may have broken the lock, and started a backup that reuses the file.
      RETURN_IF_ERROR(CheckDeletionLock(directory_, options_.nonce));
      RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, path));
      ++result_.removed_file_count;
      result_.removed_byte_count += file.size;
    }
    return OkStatus();
  }

  const BackupDirectory& directory_;
  FileSystem& file_system_;
  const DeletionOptions& options_;
  // Of the referenced files, of which there may be millions. A collision only keeps a file.
  absl::flat_hash_set<uint64_t> path_hashes_;
  DeletionResult result_;
};

}  // namespace

StatusOr<DeletionResult> DeleteBackups(const BackupDirectory& directory,
                                       const DeletionOptions& options) {
  RETURN_IF_ERROR(BeginDeletion(directory, options.nonce, options.should_break_locks));
  StatusOr<DeletionResult> result = Deletion(directory, options).Run();
  const Status status = EndDeletion(directory, options.nonce);
  if (result.ok()) RETURN_IF_ERROR(status);
  return result;
}

}  // namespace waybill
