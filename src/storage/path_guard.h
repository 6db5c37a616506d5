#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace waybill {

// Notices that a directory or a file was removed, renamed, replaced or mounted over. Thread-safe.
class PathGuard {
 public:
  // Blocks.
  Status AddPath(FileSystem& file_system, const std::string& path);
  // Fails as File::CheckPath does.
  Status CheckPaths() const;

 private:
  mutable std::mutex mutex_;
  // An open handle keeps the file system from reusing the inode number.
  std::vector<std::unique_ptr<File>> handles_;
};

// A job that changes a data directory checks the directory's guard first, so that it does not write
// into whatever has replaced the directory.
using SharedPathGuard = std::shared_ptr<const PathGuard>;

// How often a node checks the paths that no write has checked.
inline constexpr Duration kPathCheckInterval = 500ms;

// Returns the kAborted error that names the first changed path.
Task<Status> WaitForChangedPath(Runtime& runtime, SharedPathGuard guard);

}  // namespace waybill
