#include "backup/backup_catalog.h"

#include <algorithm>
#include <map>
#include <set>

#include "backup/backup_locks.h"

namespace waybill {
namespace {

using FileNamesByBackup = std::map<std::string, std::vector<std::string>>;

StatusOr<FileNamesByBackup> ListManifestFiles(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(BackupDirectory::kManifestsName));
  FileNamesByBackup file_names;
  for (const DirectoryEntry& file : files) {
    const std::string name(BackupDirectory::GetManifestOwner(file.name));
    if (!name.empty()) file_names[name].push_back(file.name);
  }
  return file_names;
}

// Several attempts may have written manifests for a range, or for the ranges that it was cut into.
// Each has the events from before the backup, so the widest will do.
LoadedBackup RebuildDescriptor(const BackupDirectory& directory, const std::string& name,
                               const std::vector<std::string>& file_names) {
  LoadedBackup backup;
  backup.descriptor.set_cluster_id(directory.GetClusterId());
  std::vector<proto::BackupManifestReference> references;
  for (const std::string& file_name : file_names) {
    const auto reference = directory.ReadManifestReference(file_name);
    if (reference.ok()) {
      references.push_back(*reference);
    } else if (!absl::IsNotFound(reference.status())) {  // Otherwise removed since the listing.
      backup.file_errors.push_back(reference.status());
    }
  }
  std::ranges::stable_sort(references, {}, [](const auto& reference) {
    return std::pair(reference.hash_range().first(), ~reference.hash_range().last());
  });
  auto& selected = *backup.descriptor.mutable_manifests();
  for (const proto::BackupManifestReference& reference : references) {
    if (!selected.empty() &&
        reference.hash_range().first() <= selected.rbegin()->hash_range().last()) {
      continue;
    }
    if (const auto manifest = directory.ReadManifest(name, reference); manifest.ok()) {
      AddToTotals(*manifest, *backup.descriptor.mutable_totals());
      *selected.Add() = reference;
    } else {
      backup.file_errors.push_back(manifest.status());
    }
  }
  return backup;
}

}  // namespace

StatusOr<std::vector<std::string>> ListRestorableBackups(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> published_names, directory.ListBackups());
  std::set<std::string> names(published_names.begin(), published_names.end());
  ASSIGN_OR_RETURN(const FileNamesByBackup manifest_files, ListManifestFiles(directory));
  for (const std::string& name : published_names) {
    if (manifest_files.contains(name)) continue;
    // A bucket has completed the descriptor of a cancelled backup after a deletion.
    ASSIGN_OR_RETURN(const bool has_lock, HasBackupLock(directory, name));
    if (has_lock) names.erase(name);
  }
  for (const auto& [name, file_names] : manifest_files) {
    if (names.contains(name)) continue;
    ASSIGN_OR_RETURN(const bool has_lock, HasBackupLock(directory, name));
    if (has_lock) continue;
    const LoadedBackup backup = RebuildDescriptor(directory, name, file_names);
    if (CheckCoverage(backup.descriptor).ok() || !backup.file_errors.empty()) names.insert(name);
  }
  return std::vector(names.begin(), names.end());
}

StatusOr<std::string> FindBackup(const BackupDirectory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const FileNamesByBackup manifest_files, ListManifestFiles(directory));
  if (manifest_files.contains(name) && !HasBackupLock(directory, name).value_or(true)) return name;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ListRestorableBackups(directory));
  if (names.empty()) {
    return MakeError(StatusCode::kNotFound, "{} has no complete backup", directory.GetPath());
  }
  if (name.empty()) return names.back();
  if (std::ranges::binary_search(names, name)) return name;
  return MakeError(StatusCode::kNotFound, "{} has no backup named {:?}; the latest is {}",
                   directory.GetPath(), name, names.back());
}

StatusOr<LoadedBackup> LoadBackup(const BackupDirectory& directory, const std::string& name) {
  LoadedBackup backup;
  if (auto descriptor = directory.ReadDescriptor(name); descriptor.ok()) {
    backup.descriptor = *std::move(descriptor);
  } else {
    if (IsAccessError(descriptor.status()) || absl::IsUnimplemented(descriptor.status()))
      return descriptor.status();
    ASSIGN_OR_RETURN(FileNamesByBackup manifest_files, ListManifestFiles(directory));
    backup = RebuildDescriptor(directory, name, manifest_files[name]);
    // Otherwise two attempts at a restore could number the manifests differently.
    const auto access_error = std::ranges::find_if(backup.file_errors, IsAccessError);
    if (access_error != backup.file_errors.end()) return *access_error;
    if (backup.descriptor.manifests().empty()) return descriptor.status();
    backup.file_errors.push_back(descriptor.status());
    if (const Status status = CheckCoverage(backup.descriptor); !status.ok()) {
      backup.file_errors.push_back(
          AddContext(status, "a manifest is lost, and its events are not counted"));
    }
  }
  Status identity_status = directory.CheckIdentity();
  if (IsAccessError(identity_status)) return identity_status;
  if (!identity_status.ok()) backup.file_errors.push_back(std::move(identity_status));
  return backup;
}

}  // namespace waybill
