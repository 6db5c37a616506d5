// A replica's part in a recovery.
#pragma once

#include "repair/quarantine_restore.h"
#include "replica/shard_state.h"

namespace waybill {

// Inserts the rows of every quarantine entry that may belong to shard, retrying until that
// succeeds, and then makes shard report it. Every recovered part must have been accounted for.
Task<> RestoreShardQuarantine(NodeContext& context, ShardState& shard, RowWriter write_rows);

}  // namespace waybill
