// Divides the shards into groups, each of which has a relay. Like a writer, a relay is only a
// preference: any node relays for any shard, and several may at once. See journal/relays.md.
#pragma once

#include <cstddef>

#include "common/range.h"
#include "manifest/topology.h"

namespace waybill {

struct RelayOptions {
  // A cluster with fewer shards has no relays, which would save it few messages for two more hops.
  size_t min_shard_count = 8;
  // The size of the groups, until there are six.
  size_t group_shard_count = 8;
};

// 0 if the gateways write directly.
size_t CountRelayGroups(const Topology& topology, const RelayOptions& options);

// Returns indexes into the topology's shards.
Range<size_t> GetGroupShardIndexes(size_t group_index, size_t group_count, size_t shard_count);

}  // namespace waybill
