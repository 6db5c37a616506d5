// Finds out whether the cluster stores given rows, without inserting them.
#pragma once

#include <string>

#include "query/snapshot_provider.h"
#include "router/router.h"

namespace waybill {

// Answers from the local replica.
Task<StatusOr<proto::FindRowsResponse>> FindLocalRows(WorkerPool& workers,
                                                      SnapshotProvider& replicas,
                                                      proto::FindRowsRequest request);

// rows is a concatenation of well-formed rows, for any shards.
Task<StatusOr<uint64_t>> CountMissingRows(Router& router, std::string rows);

}  // namespace waybill
