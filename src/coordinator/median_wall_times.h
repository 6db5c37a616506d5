#pragma once

#include <optional>

#include "common/range.h"
#include "coordinator/node_tracker.h"

namespace waybill {

// For SyncResponse::median_wall_times. Returns nothing unless most registered nodes have reported.
std::optional<TimeRange> ComputeMedianWallTimes(const NodeTracker& tracker,
                                                const Topology& topology, TimePoint now);

}  // namespace waybill
