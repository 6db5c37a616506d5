#pragma once

#include <set>
#include <vector>

#include "gateway/router.h"
#include "replica/replica_set.h"

namespace waybill {

// Returns the parts of entries that are live, or may be, and that no replica is known to hold.
// Fails with kFailedPrecondition if a recovery may need any of the node's entries.
Task<StatusOr<std::set<PartId>>> FindNeededParts(const ReplicaSet& replicas, Router& router,
                                                 const std::vector<QuarantineEntry>& entries);

}  // namespace waybill
