#pragma once

#include "proto/used_offsets.pb.h"
#include "replica/node_context.h"

namespace waybill {

// Adds a backup's record to the cluster's, as a restore must before it inserts a row. See
// manifest/used_offsets.h.
Task<Status> ImportUsedOffsets(NodeContext& node, const proto::UsedOffsets& used);

}  // namespace waybill
