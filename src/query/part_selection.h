#pragma once

#include <functional>

#include "query/query_execution.h"
#include "query/snapshot_provider.h"

namespace waybill {

// Returns the match of each hash in runs, which is absent if runs is null.
using IndexProber = std::function<Task<StatusOr<std::vector<KeyMatch>>>(
    IndexRuns runs, std::vector<uint64_t> hashes)>;

// Sets the parts of input, their version, and the shipments to read, as narrowly as the indexes
// allow. filter is valid.
Task<Status> SelectQueryParts(SnapshotProvider& snapshots, IndexProber probe,
                              const proto::Filter& filter, QueryInput& input);

}  // namespace waybill
