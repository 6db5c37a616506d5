// Removes the expired rows that no live replica's reconciler finds.
#pragma once

#include "replica/state/shard_state.h"

namespace waybill {

// Deletes the part if its hashes belong to live replicas on the node, and it is below the cutoff of
// each. Returns whether it did.
bool DeletePartIfExpired(NodeContext& context, const PartInfo& part);

// The same for each part of a retired replica. It keeps its parts until its successors have written
// their journals, which on a full disk needs this space.
void DeleteExpiredParts(NodeContext& context, ShardState& retired);

// Replaces the used segment files some time after each advance of the cutoff. Never returns.
Task<> RunSegmentCleanup(NodeContext& context, Signal& topology_changed);

}  // namespace waybill
