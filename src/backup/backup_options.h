#pragma once

#include <string>

#include "common/bytes.h"

namespace waybill {

struct BackupOptions {
  // The node reads and writes backups only below this directory. Empty: nowhere.
  std::string root;
  // A copy follows the live manifest until it lacks no more than this, and then pins the rest.
  uint64_t max_pinned_bytes = 256 * kMiB;
};

}  // namespace waybill
