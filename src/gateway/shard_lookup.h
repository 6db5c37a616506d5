#pragma once

#include "router/router.h"

namespace waybill {

// Checks a shard id that an operator gave. Fails with kNotFound, naming the successors of a
// replaced shard, or with kUnavailable if this node has yet to learn of the shard.
Task<Status> CheckShardExists(Router& router, ShardId shard_id);

}  // namespace waybill
