#pragma once

#include <cstddef>

#include "common/bytes.h"

namespace waybill {

struct PartCacheLimits {
  size_t byte_count = 64 * kMiB;
  size_t open_file_count = 4096;
};

// Bounds the indexes, filters and open files of a node's file-backed parts. Thread-safe.
class PartCache {
 public:
  explicit PartCache(PartCacheLimits limits);
};

}  // namespace waybill
