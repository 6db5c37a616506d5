#pragma once

#include <optional>

#include "common/range.h"
#include "coordinator/node_tracker.h"

namespace waybill {

// For SyncResponse::median_wall_time_us. Returns nothing unless the reports determine the median of
// all registered nodes to within a minute.
std::optional<int64_t> ComputeMedianWallTime(const NodeTracker& tracker, const Topology& topology,
                                             const Clock& clock);
// For SyncResponse::provisional_wall_time_us. Returns nothing unless most reporting nodes
// agree with clock.
std::optional<int64_t> ComputeProvisionalWallTime(const NodeTracker& tracker,
                                                  const Topology& topology, const Clock& clock);

// response is a SyncResponse or a RegisterResponse.
void FillWallTime(const NodeTracker& tracker, const Topology& topology, const Clock& clock,
                  auto& response) {
  if (const auto median_us = ComputeMedianWallTime(tracker, topology, clock)) {
    response.set_median_wall_time_us(*median_us);
  } else if (const auto provisional_us = ComputeProvisionalWallTime(tracker, topology, clock)) {
    response.set_provisional_wall_time_us(*provisional_us);
  } else {
    response.set_has_conflicting_clocks(true);
  }
}

}  // namespace waybill
