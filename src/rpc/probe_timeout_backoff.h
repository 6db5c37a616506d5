#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace waybill::internal {

// Extends the probe timeout while probes keep being answered after it. Three faults in a row are
// still detected within the configured timeout. See journal/starvation.md.
class ProbeTimeoutBackoff {
 public:
  static constexpr Duration kMaxTimeout = 2s;

  // Returns whether the reply counted as a new one. Those to probes that were outstanding together
  // count once, because one fault may delay them all.
  bool RecordLateReply(TimePoint probe_time, TimePoint now) {
    if (probe_time >= expiry_time_) max_latency_ = {};
    max_latency_ = std::max(max_latency_, now - probe_time);
    if (probe_time < last_reply_time_) return false;
    const Duration remaining_time = std::max(expiry_time_, probe_time) - probe_time;
    expiry_time_ = now + std::min(remaining_time + kTimePerReply, kActivationTime + kMaxActiveTime);
    last_reply_time_ = now;
    return true;
  }

  bool HasRecentLateReply(TimePoint now) const { return now < last_reply_time_ + kMaxActiveTime; }

  // Zero unless late replies are frequent.
  Duration GetMinTimeout(TimePoint now) const {
    if (now + kActivationTime >= expiry_time_) return {};
    return std::min(2 * max_latency_, kMaxTimeout);
  }

 private:
  // A leaky bucket, whose level is the time until expiry_time_.
  static constexpr Duration kTimePerReply = 1s;
  static constexpr Duration kActivationTime = 2 * kTimePerReply;
  static constexpr Duration kMaxActiveTime = 3s;

  TimePoint expiry_time_ = TimePoint::min();
  TimePoint last_reply_time_ = TimePoint::min();
  Duration max_latency_{};
};

}  // namespace waybill::internal
