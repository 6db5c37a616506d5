// On a file system that discards freed blocks, removing a large file at once stalls every sync on
// the disk (journal/disk-traffic.md).
#pragma once

#include <memory>
#include <string>

#include "common/bytes.h"
#include "runtime/runtime.h"

namespace waybill {

// FreeSpaceGradually then frees up to 500 MiB/s.
inline constexpr uint64_t kFreeStepBytes = 1 * kMiB;

struct RemovalResult {
  Status status;
  std::shared_ptr<UnlinkedFile> file;
};

// Blocks.
RemovalResult UnlinkFileIfPresent(FileSystem& file_system, const std::string& path);
Task<> FreeSpaceGradually(Runtime& runtime, std::shared_ptr<UnlinkedFile> file,
                          uint64_t step_bytes);

}  // namespace waybill
