#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "event/row.h"
#include "router/replica_reader.h"

namespace waybill {

using DigestSet = absl::flat_hash_set<uint64_t>;

// Returns the digests of the rows that are stored with an order version above their element of
// order_versions. It is a strong read.
Task<StatusOr<DigestSet>> FindRowsAboveOrder(ReplicaReader& reader, const SharedTopology& topology,
                                             std::span<const RowView> rows,
                                             std::span<const uint64_t> order_versions);

}  // namespace waybill
