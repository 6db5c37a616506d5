// Compares machines that are not slow, but whose hosts withhold different amounts of CPU time. See
// journal/role-placement.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "runtime/clock.h"

namespace waybill {

// A moving mean of how late the operating system wakes the event loop for a timer. It excludes the
// loop's own work, so a role does not raise it. A commit meets this delay about ten times.
class WakeUpDelay {
 public:
  explicit WakeUpDelay(int64_t window_size) : window_size_(window_size) {}

  // Call it when a timer for deadline has fired.
  void AddSample(const Clock& clock, TimePoint deadline) {
    const Duration delay = clock.GetWakeUpTime() - deadline;
    if (delay < Duration()) return;  // The loop was busy at deadline.
    sample_count_ = std::min(sample_count_ + 1, window_size_);
    mean_ += (std::min(delay, kMaxSample) - mean_) / sample_count_;
  }
  // Zero until there are window_size samples, and positive from then on.
  uint64_t GetMeanUs() const { return sample_count_ < window_size_ ? 0 : mean_ / 1us + 1; }

 private:
  // A few long pauses do not predict the next ones.
  static constexpr Duration kMaxSample = 1ms;

  const int64_t window_size_;
  int64_t sample_count_ = 0;
  Duration mean_{};
};

struct MachineDelay {
  std::string_view address;  // HOST:PORT
  uint64_t mean_us = 0;      // As WakeUpDelay::GetMeanUs returns it.
};

// Whether the role should move from holder to candidate, which stalls its commits briefly.
bool ShouldMoveRole(MachineDelay holder, MachineDelay candidate);
// Whether the role may move for another reason, without ShouldMoveRole soon undoing that.
bool MayMoveRole(MachineDelay holder, MachineDelay candidate);

}  // namespace waybill
