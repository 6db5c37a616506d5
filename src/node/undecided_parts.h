// A replica's share in confirming its shard. See LogConfirmation.
#pragma once

#include <functional>

#include "repair/quarantine_restore.h"
#include "replica/state/shard_state.h"

namespace waybill {

// Whenever shard is unconfirmed, inserts the rows of its undecided parts, and then calls
// request_sync until the shard is confirmed. Runs as long as the replica.
Task<> ReinsertUndecidedParts(NodeContext& context, ShardState& shard, RowWriter write_rows,
                              std::function<void()> request_sync);

}  // namespace waybill
