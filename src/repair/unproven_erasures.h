// The sender's share of the rule in replica/write/conditional_erasures.h.
#pragma once

#include "repair/order_restorer.h"
#include "replica/replica_set.h"

namespace waybill {

// Returns a writer that passes its rows to write_rows. For erasures that may never have committed:
// - Beside a replica of release 4.0, which would store them unconditionally, the local replica
//   evaluates their condition first.
// - An omitted one is sent again with a higher order version if the quarantine has a covered event
//   that the same process wrote after it. Release 4.0 commits such an event behind the erasure.
RowWriter AddErasureChecks(NodeContext& context, ReplicaSet& replicas, RowWriter write_rows);

}  // namespace waybill
