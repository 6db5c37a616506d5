// Finds out whether the cluster stores or has erased given rows, without inserting them.
#pragma once

#include <string>
#include <vector>

#include "replica/replica_set.h"
#include "router/router.h"

namespace waybill {

// Answers from the local replica. An erased row is not missing.
Task<StatusOr<proto::FindRowsResponse>> FindLocalRows(WorkerPool& workers, ReplicaSet& replicas,
                                                      proto::FindRowsRequest request);

// For both, rows is a concatenation of well-formed rows, for any shards.
Task<StatusOr<uint64_t>> CountMissingRows(Router& router, std::string rows);
// Returns their indexes, ascending.
Task<StatusOr<std::vector<size_t>>> FindErasedRows(Router& router, std::string rows);

}  // namespace waybill
