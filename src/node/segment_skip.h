#pragma once

#include <string>

#include "router/router.h"
#include "runtime/runtime.h"

namespace waybill {

// For a node whose store has failed to open. Marks the segments with a damaged inode as skipped,
// once another replica of each shard holds every row from before the node's registration.
// Without that, the node would report the only copy of a part as absent. Returns whether there are
// such segments, and fails if the other replicas do not confirm those rows in time.
Task<StatusOr<bool>> SkipDamagedSegments(Runtime& runtime, Router& router,
                                         std::string data_directory, NodeId node_id,
                                         LogIndex incarnation);

}  // namespace waybill
