#pragma once

#include <algorithm>
#include <random>

#include "runtime/clock.h"

namespace waybill {

// The delays of a retry loop. They start at min_delay and double up to max_delay.
class Backoff {
 public:
  constexpr Backoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  Duration GetNextDelay() {
    const Duration delay = delay_;
    delay_ = std::min(2 * delay, max_delay_);
    return delay;
  }

  // Shortens the delay by a random fraction below max_jitter, which is in (0, 1], so that callers
  // that failed together do not retry together.
  Duration GetNextDelay(std::mt19937_64& random, double max_jitter) {
    const Duration delay = GetNextDelay();
    return delay - Duration(random() % uint64_t(double(delay.count()) * max_jitter));
  }

  void Reset() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace waybill
