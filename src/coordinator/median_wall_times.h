#pragma once

#include <optional>

#include "coordinator/node_tracker.h"

namespace waybill {

// At most one member is set. See the fields of SyncResponse.
struct ClusterTime {
  std::optional<int64_t> median_us;
  std::optional<int64_t> provisional_us;
};

ClusterTime ComputeClusterTime(const NodeTracker& tracker, const Topology& topology,
                               const Clock& clock);

// response is a SyncResponse or a RegisterResponse.
void FillWallTime(const NodeTracker& tracker, const Topology& topology, const Clock& clock,
                  auto& response) {
  *response.mutable_reply_time() = tracker.GetCoordinatorTime();
  const ClusterTime time = ComputeClusterTime(tracker, topology, clock);
  if (time.median_us) {
    response.set_median_wall_time_us(*time.median_us);
  } else if (time.provisional_us) {
    response.set_provisional_wall_time_us(*time.provisional_us);
  } else {
    response.set_has_conflicting_clocks(true);
  }
}

}  // namespace waybill
