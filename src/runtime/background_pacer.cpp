#include "runtime/background_pacer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>

namespace waybill {
namespace {

// From 0.5 to 1.5, by a multiplicative hash of now. The nodes of a machine see the same delay, and
// with equal pauses their steps converge into bursts.
double ComputeJitterFactor(TimePoint now) {
  const uint64_t hash = uint64_t(now.time_since_epoch().count()) * 0x9e3779b97f4a7c15;
  return 0.5 + std::ldexp(double(hash), -64);
}

}  // namespace

Task<bool> BackgroundPacer::WaitForStart(TimePoint deadline) {
  const auto waiter = waiters_.emplace(waiters_.end());
  const absl::Cleanup remove_waiter = [this, waiter] {
    waiters_.erase(waiter);
    if (!waiters_.empty()) waiters_.front().NotifyAll();
  };
  while (true) {
    const TimePoint now = clock_.GetTime();
    const TimePoint start_time = waiter == waiters_.begin() ? pause_end_time_ : TimePoint::max();
    if (now >= start_time) co_return true;
    if (now >= deadline) co_return false;
    const TimePoint wake_time = std::min(start_time, deadline);
    co_await (wake_time == TimePoint::max() ? waiter->Wait()
                                            : waiter->WaitUntil(clock_, wake_time));
  }
}

void BackgroundPacer::AddCpuTime(Duration cpu_time) {
  const Duration delay = clock_.GetSchedulingDelay();
  if (delay <= options_.target_delay || !has_recent_writes_()) return;
  const double pause_ratio =
      std::min(std::pow(double(delay.count()) / double(options_.target_delay.count()), 4) - 1,
               options_.max_pause_ratio);
  const TimePoint now = clock_.GetTime();
  const auto pause =
      std::chrono::duration_cast<Duration>(cpu_time * pause_ratio * ComputeJitterFactor(now));
  pause_end_time_ = std::max(pause_end_time_, now) + std::min(pause, options_.max_pause);
}

}  // namespace waybill
