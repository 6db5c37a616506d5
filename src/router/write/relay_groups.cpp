#include "router/write/relay_groups.h"

#include <algorithm>

#include "coordinator_client/relay_calls.h"

namespace waybill {
namespace {

// Each group costs two messages for each batch, so groups grow before they multiply.
constexpr size_t kPreferredGroupCount = 6;
// At the standard load, a relay then forwards about 70 MB/s.
constexpr size_t kMaxGroupShardCount = 40;

size_t DivideRoundingUp(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

size_t CountRelayGroups(const Topology& topology, const RelayOptions& options) {
  const size_t shard_count = topology.GetMessage().shards_size();
  if (shard_count < options.min_shard_count || !topology.HasFeature(kRelayFeature)) return 0;
  return std::max(
      std::min(DivideRoundingUp(shard_count, options.group_shard_count), kPreferredGroupCount),
      DivideRoundingUp(shard_count, kMaxGroupShardCount));
}

Range<size_t> GetGroupShardIndexes(size_t group_index, size_t group_count, size_t shard_count) {
  return {group_index * shard_count / group_count,
          (group_index + 1) * shard_count / group_count - 1};
}

}  // namespace waybill
