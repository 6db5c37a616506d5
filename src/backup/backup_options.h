#pragma once

#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/status.h"

namespace waybill {

class BackupStorage;

struct BackupOptions {
  // The node reads and writes backups only below this directory. Empty: nowhere.
  std::string root;
  // A copy follows the live manifest until it lacks no more than this, and then pins the rest.
  uint64_t max_pinned_bytes = 256 * kMiB;
  // For s3:// locations; may be null. A copy of it outlives the jobs of the node.
  std::shared_ptr<BackupStorage> buckets;
  // Fails if more bytes in that directory could exhaust the node's memory. Blocks. May be null.
  Status (*check_headroom)(const std::string& path) = nullptr;
};

}  // namespace waybill
