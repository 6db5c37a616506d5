// Finds and loads the backups of a directory, including those whose descriptor is damaged or lost.
// Every function blocks.
#pragma once

#include <string>
#include <vector>

#include "backup/backup_directory.h"

namespace waybill {

struct LoadedBackup {
  // If it was rebuilt from the readable manifests, its hash ranges may have gaps.
  proto::BackupDescriptor descriptor;
  // One for each damaged or missing file that loading has met.
  std::vector<Status> file_errors;
};

// The backups that have a descriptor, and those that have no lock and a manifest for every hash,
// or an unreadable one that may fill the gap. Oldest first.
StatusOr<std::vector<std::string>> ListRestorableBackups(const BackupDirectory& directory);

// Returns name if it has a descriptor, or a manifest and no lock. An empty name selects the latest
// restorable backup. Fails with kNotFound otherwise.
StatusOr<std::string> FindBackup(const BackupDirectory& directory, const std::string& name);

// Fails if neither the descriptor nor any manifest is readable.
StatusOr<LoadedBackup> LoadBackup(const BackupDirectory& directory, const std::string& name);

}  // namespace waybill
