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

// ComputeClusterTime visits every node, and every node asks for it, so a median is reused briefly.
class ClusterTimeSource {
 public:
  ClusterTimeSource(const NodeTracker& tracker, const Clock& clock)
      : tracker_(tracker), clock_(clock) {}

  // response is a SyncResponse or a RegisterResponse.
  void FillWallTime(const Topology& topology, auto& response) {
    *response.mutable_reply_time() = tracker_.GetCoordinatorTime();
    const ClusterTime time = GetTime(topology, response.reply_time().clock_id());
    if (time.median_us) {
      response.set_median_wall_time_us(*time.median_us);
    } else if (time.provisional_us) {
      response.set_provisional_wall_time_us(*time.provisional_us);
    } else {
      response.set_has_conflicting_clocks(true);
    }
  }

 private:
  ClusterTime GetTime(const Topology& topology, uint64_t clock_id);

  const NodeTracker& tracker_;
  const Clock& clock_;
  // These four describe the last computation.
  std::optional<int64_t> median_us_;
  TimePoint time_;
  uint64_t clock_id_ = 0;
  LogIndex topology_version_ = 0;
};

}  // namespace waybill
