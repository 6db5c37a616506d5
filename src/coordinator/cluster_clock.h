#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include "common/range.h"
#include "runtime/clock.h"

namespace waybill {

// A node's wall time, corrected by the median of all nodes' clocks, so that a minority of wrong
// clocks changes no answer. Without a coordinator, the last median advances with the monotonic
// clock.
class ClusterClock {
 public:
  explicit ClusterClock(const Clock& clock) : clock_(clock) {}

  // See SyncResponse::median_wall_times.
  void SetMedianTimes(TimeRange times) {
    if (times.IsEmpty()) return;
    median_times_ = times;
    update_time_ = clock_.GetTime();
  }

  int64_t GetWallTimeUs() const {
    if (!median_times_) return clock_.GetWallTimeUs();
    const int64_t age_us = (clock_.GetTime() - update_time_) / 1us;
    return std::clamp(clock_.GetWallTimeUs(), median_times_->first + age_us,
                      median_times_->last + age_us);
  }

 private:
  const Clock& clock_;
  std::optional<TimeRange> median_times_;
  TimePoint update_time_;
};

}  // namespace waybill
