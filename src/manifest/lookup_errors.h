// The kNotFound errors for a shard id or a node name that an operator gave.
#pragma once

#include "common/status.h"
#include "manifest/topology.h"

namespace waybill {

// Names the successors of a shard that a split or merge has replaced.
Status MakeMissingShardError(const proto::Topology& topology, ShardId shard_id);

// Says so if the node has been forgotten.
Status MakeMissingNodeError(const Topology& topology, std::string_view name);

}  // namespace waybill
