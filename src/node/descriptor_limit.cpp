#include "node/descriptor_limit.h"

#include <algorithm>

#include "common/log.h"

namespace waybill {

void FitToDescriptorLimit(uint64_t descriptor_limit, NodeOptions& options) {
  constexpr uint64_t kMaxReservedCount = 4096;
  const uint64_t share = (descriptor_limit - std::min(descriptor_limit / 2, kMaxReservedCount)) / 2;
  size_t& file_count = options.store.cache.open_file_count;
  size_t& connection_count = options.max_http_connection_count;
  if (share >= std::max(file_count, connection_count)) return;
  file_count = std::min<uint64_t>(file_count, share);
  connection_count = std::min<uint64_t>(connection_count, share);
  LogWarning("RLIMIT_NOFILE lowers the limits of open part files and HTTP connections",
             {{"descriptor_limit", descriptor_limit},
              {"part_files", file_count},
              {"connections", connection_count}});
}

}  // namespace waybill
