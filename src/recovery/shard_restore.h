// A replica's part in a recovery.
#pragma once

#include "repair/quarantine_restore.h"
#include "replica/shard_state.h"

namespace waybill {

// Inserts the rows within the hash range of shard from every quarantine entry, retrying until that
// succeeds, and then makes shard report it.
Task<> RestoreShardQuarantine(NodeContext& context, ShardState& shard, RowWriter write_rows);

}  // namespace waybill
