#pragma once

#include <map>
#include <string>
#include <vector>

#include "replica/replica_set.h"
#include "router/router.h"

namespace waybill {

// Returns, by entry id, the parts of entries that are live or pending, or may be, and that no
// replica is known to hold. Fails with kFailedPrecondition if a recovery may need any of the node's
// entries.
Task<StatusOr<std::map<std::string, PartId>>> FindNeededParts(
    Runtime& runtime, const ReplicaSet& replicas, Router& router,
    const std::vector<QuarantineEntry>& entries);

}  // namespace waybill
