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

  // response is a RegisterResponse, or the SyncResponse to a periodic request. A provisional time
  // never replaces a median.
  void ApplyResponse(const auto& response) {
    if (response.has_median_wall_time_us()) {
      has_median_ = true;
      SetTime(response.median_wall_time_us());
    } else if (has_median_) {
      return;
    } else if (response.has_provisional_wall_time_us()) {
      SetTime(response.provisional_wall_time_us());
    }
    has_conflict_ = response.has_conflicting_clocks();
  }

  int64_t GetWallTimeUs() const {
    if (!time_us_) return clock_.GetWallTimeUs();
    return *time_us_ + (clock_.GetTime() - update_time_) / 1us;
  }

  // Whether GetWallTimeUs is only a guess: it has had no median, and the known clocks disagree.
  bool HasConflict() const { return has_conflict_; }

 private:
  void SetTime(int64_t time_us) {
    time_us_ = time_us;
    update_time_ = clock_.GetTime();
  }

  const Clock& clock_;
  std::optional<int64_t> time_us_;
  TimePoint update_time_;
  bool has_median_ = false;
  bool has_conflict_ = false;
};

}  // namespace waybill
