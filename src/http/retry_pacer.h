#pragma once

#include <algorithm>

#include "common/bytes.h"
#include "runtime/clock.h"

namespace waybill {

// Spreads the retries of refused uploads over time. A body must be received even to refuse it, so
// with a fixed retry delay enough clients leave the event loop no time for admitted requests.
class RetryPacer {
 public:
  // Receiving this takes about a tenth of a core.
  static constexpr size_t kBytesPerSecond = 100 * kMiB;
  static constexpr Duration kMaxDelay = 4s;

  // Returns how much longer than usual the client of a refused request should wait.
  Duration ScheduleRetry(size_t request_size, TimePoint now) {
    const Duration delay = std::max(next_retry_time_, now) - now;
    const Duration transfer_time = Duration(1s) * int64_t(request_size) / int64_t(kBytesPerSecond);
    next_retry_time_ = now + std::min(delay + transfer_time, kMaxDelay);
    return delay;
  }

  // On a slow machine kBytesPerSecond is all that a node can receive. So overload refusals are also
  // paced to kMinBytesPerSecond plus twice the accepted bytes. The result is as for ScheduleRetry.
  Duration ScheduleOverloadRetry(size_t request_size, TimePoint now) {
    const Duration delay = std::max(next_overload_retry_time_, now - kBurstTime) - now;
    next_overload_retry_time_ = now + std::min(delay + GetRetryInterval(request_size), kMaxDelay);
    return std::max(delay, ScheduleRetry(request_size, now));
  }

  void RecordAcceptance(size_t request_size, TimePoint now) {
    if (next_overload_retry_time_ > now - kBurstTime) {
      next_overload_retry_time_ -= 2 * GetRetryInterval(request_size);
    }
  }

 private:
  static constexpr size_t kMinBytesPerSecond = 2 * kMiB;
  static constexpr Duration kMaxRetryInterval = 200ms;
  static constexpr Duration kBurstTime = 1s;

  static Duration GetRetryInterval(size_t request_size) {
    return std::min(Duration(1s) * int64_t(request_size) / int64_t(kMinBytesPerSecond),
                    kMaxRetryInterval);
  }

  TimePoint next_overload_retry_time_ = TimePoint::min();
  TimePoint next_retry_time_ = TimePoint::min();
};

}  // namespace waybill
