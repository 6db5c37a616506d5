#include "backup/initial_cutoff.h"

#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr std::string_view kStagingName = BackupDirectory::kStagingName;
// It ends like a staged record, which EndBackup removes even if it keeps the staged parts.
constexpr std::string_view kFileSuffix = "-cutoff-record";

}  // namespace

Status RecordInitialCutoff(const BackupDirectory& directory, const std::string& name,
                           int64_t cutoff_us) {
  ASSIGN_OR_RETURN(const auto recorded_cutoff_us, ReadInitialCutoff(directory, name));
  if (recorded_cutoff_us) return OkStatus();
  FileSystem& file_system = directory.GetFileSystem();
  const std::string path = directory.GetPath(
      kStagingName, fmt::format("{}-{:016x}{}", name, uint64_t(cutoff_us), kFileSuffix));
  // A node with another user id may have created the file meanwhile.
  if (Status status = WriteAndSyncFile(file_system, path, "");
      !status.ok() && !file_system.OpenFile(path, OpenMode::kRead).ok()) {
    return status;
  }
  return file_system.SyncDirectory(directory.GetPath(kStagingName));
}

StatusOr<std::optional<int64_t>> ReadInitialCutoff(const BackupDirectory& directory,
                                                   const std::string& name) {
  ASSIGN_OR_RETURN(const auto files, directory.ListFiles(kStagingName));
  const std::string prefix = name + "-";
  std::optional<int64_t> min_cutoff_us;
  for (const DirectoryEntry& file : files) {
    const auto stem = RemoveSuffix(file.name, kFileSuffix);
    if (!stem || !stem->starts_with(prefix)) continue;
    const auto value = ParseHex64(stem->substr(prefix.size()));
    if (value && (!min_cutoff_us || int64_t(*value) < *min_cutoff_us)) {
      min_cutoff_us = int64_t(*value);
    }
  }
  return min_cutoff_us;
}

}  // namespace waybill
