#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/range.h"
#include "coordinator/node_tracker.h"

namespace waybill {

bool IsRegisteredNode(const proto::Process& process);
// The present time on the clock of each node with a recent heartbeat.
std::vector<int64_t> ListReportedTimes(const NodeTracker& tracker, const Topology& topology,
                                       const Clock& clock);
// Returns nothing unless times determine the median of node_count clocks to within a minute.
// own_time_us decides between the two middle values.
std::optional<int64_t> ComputeMedianWallTime(std::vector<int64_t> times, size_t node_count,
                                             int64_t own_time_us);
// Whether times is not empty, and each is within a minute of own_time_us. A majority of times would
// not do, because it may be a minority of all clocks.
bool AreClocksConsistent(const std::vector<int64_t>& times, int64_t own_time_us);

// response is a SyncResponse or a RegisterResponse.
void FillWallTime(const NodeTracker& tracker, const Topology& topology, const Clock& clock,
                  auto& response) {
  const std::vector<int64_t> times = ListReportedTimes(tracker, topology, clock);
  const size_t node_count =
      std::ranges::count_if(topology.GetMessage().processes(), IsRegisteredNode);
  const int64_t own_time_us = clock.GetWallTimeUs();
  if (const auto median_us = ComputeMedianWallTime(times, node_count, own_time_us)) {
    response.set_median_wall_time_us(*median_us);
  } else if (AreClocksConsistent(times, own_time_us)) {
    response.set_provisional_wall_time_us(own_time_us);
  } else {
    response.set_has_conflicting_clocks(true);
  }
}

}  // namespace waybill
