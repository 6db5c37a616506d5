// Which paths a node may use as a backup directory.
#pragma once

#include <string>

#include "runtime/file_system.h"

namespace waybill {

struct DirectoryPolicy {
  std::string root;  // Empty: the node refuses every directory.
  std::string data_directory;
};

// Returns directory, an absolute path, without symbolic links. Fails unless the result is within
// policy.root, which must exist, and outside every data directory and other backup directory.
// A location in a bucket is limited only by the node's credentials. Blocks, and changes nothing.
StatusOr<std::string> ResolveBackupDirectory(FileSystem& file_system, const DirectoryPolicy& policy,
                                             const std::string& directory);

}  // namespace waybill
