#pragma once

#include "replica/replica_set.h"
#include "router/router.h"

namespace waybill {

// Replaces a quarantined part that has erased rows with one that has only its other rows. After an
// error that is not retryable, the entry may keep such bytes until an operator purges it.
Task<Status> RemoveErasedRows(NodeContext& context, const ReplicaSet& replicas, Router& router,
                              QuarantineEntry entry);

}  // namespace waybill
