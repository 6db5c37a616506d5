#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "runtime/clock.h"

namespace waybill {

// A node's wall time, corrected by the median of all nodes' clocks, so that a minority of wrong
// clocks changes no answer. Without a coordinator, the last median advances with the monotonic
// clock.
class ClusterClock {
 public:
  explicit ClusterClock(const Clock& clock) : clock_(clock) {}

  // Takes the median of a SyncResponse or RegisterResponse, if it has one.
  void ApplyResponse(const auto& response) {
    if (!response.has_median_wall_time_us()) return;
    median_time_us_ = response.median_wall_time_us();
    update_time_ = clock_.GetTime();
  }

  int64_t GetWallTimeUs() const {
    if (!median_time_us_) return clock_.GetWallTimeUs();
    return *median_time_us_ + (clock_.GetTime() - update_time_) / 1us;
  }

 private:
  const Clock& clock_;
  std::optional<int64_t> median_time_us_;
  TimePoint update_time_;
};

}  // namespace waybill
