#pragma once

#include <optional>

#include "common/range.h"
#include "coordinator/node_tracker.h"

namespace waybill {

// For SyncResponse::median_wall_time_us. Returns nothing unless most registered nodes have
// reported.
std::optional<int64_t> ComputeMedianWallTime(const NodeTracker& tracker, const Topology& topology,
                                             const Clock& clock);

}  // namespace waybill
