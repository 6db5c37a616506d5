#include "backup/directory_policy.h"

#include <filesystem>

#include "backup/backup_directory.h"
#include "manifest/backup_features.h"
#include "storage/layout.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

struct DirectoryMarker {
  std::string_view file_name;
  std::string_view description;
};

// A file that identifies each kind of directory that must not contain a backup.
constexpr DirectoryMarker kMarkers[] = {
    {kIdentityFileName, "the data directory of a node"},
    {"member/snap/db", "the data directory of an etcd member"},
    {BackupDirectory::kIdentityName, "the backup directory"},
};

bool IsWithin(const fs::path& path, const fs::path& ancestor) {
  return std::ranges::mismatch(ancestor, path).in1 == ancestor.end();
}

Status MakeNestingError(const std::string& directory, std::string_view description,
                        const std::string& ancestor) {
  return MakeError(StatusCode::kInvalidArgument, "{} is within {}, {}", directory, description,
                   ancestor);
}

}  // namespace

StatusOr<std::string> ResolveBackupDirectory(FileSystem& file_system, const DirectoryPolicy& policy,
                                             const std::string& directory) {
  if (IsBucketLocation(directory)) return NormalizeBucketLocation(directory);
  if (policy.root.empty()) {
    return absl::FailedPreconditionError(
        "no backup root is configured; start every node with --backup-root");
  }
  if (!directory.starts_with('/')) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not an absolute path", directory);
  }
  ASSIGN_OR_RETURN(const std::string root, file_system.ResolvePath(policy.root));
  ASSIGN_OR_RETURN(std::string path, file_system.ResolvePath(directory));
  if (!IsWithin(path, root)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is outside the backup root, {}", path, root);
  }
  if (const Status status = file_system.GetCapacityBytes(root).status(); !status.ok()) {
    return AddContext(status, "the backup root is unusable");
  }
  ASSIGN_OR_RETURN(const std::string data_path, file_system.ResolvePath(policy.data_directory));
  if (IsWithin(path, data_path)) return MakeNestingError(path, kMarkers[0].description, data_path);

  for (fs::path ancestor = path;; ancestor = ancestor.parent_path()) {
    for (const auto& [file_name, description] : kMarkers) {
      if (ancestor == path && file_name == BackupDirectory::kIdentityName) continue;
      if (file_system.OpenFile(ancestor / file_name, OpenMode::kRead).ok()) {
        return MakeNestingError(path, description, ancestor);
      }
    }
    if (ancestor == root) return path;
  }
}

}  // namespace waybill
