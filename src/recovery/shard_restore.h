// A node's part in a recovery: it inserts the rows of the parts that the new manifests lack.
#pragma once

#include <functional>

#include "coordinator_client/coordinator_client.h"
#include "repair/quarantine_restore.h"
#include "replica/state/shard_state.h"

namespace waybill {

// Inserts the rows within the hash range of shard from every quarantine entry and pending part,
// retrying until that succeeds, and then makes shard report it. An entry that stays unreadable does
// not delay the report.
Task<> RestoreShardQuarantine(NodeContext& context, ShardState& shard,
                              CoordinatorClient& coordinators, RowWriter write_rows);

// The same for a node that a recovery did not wait for, and for the shards that it has no replica
// of. Once is_ready holds and a shard serves, it inserts the rows of every entry from an earlier
// epoch. It keeps no state, so each run of the node repeats it until the entries are purged.
Task<> RestoreEarlierEpochs(NodeContext& context, std::function<bool()> is_ready,
                            RowWriter write_rows);

}  // namespace waybill
