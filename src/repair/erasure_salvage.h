#pragma once

#include <functional>
#include <set>

#include "repair/quarantine_restore.h"
#include "replica/replica_set.h"

namespace waybill {

// Keeps the events erased that the erasures of lost_ids cover, if a replica of this node still has
// those in memory. They lack the shipment ids there, so it writes a retraction for each such event
// that the replica stores. Calls on_progress after each part.
Task<Status> SalvageLostErasures(NodeContext& context, const ReplicaSet& replicas,
                                 std::set<PartId> lost_ids, RowWriter write_rows,
                                 std::function<void()> on_progress);

}  // namespace waybill
