#include "gateway/connection_throttle.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

constexpr Duration kControlInterval = 100ms;
// A write passes about ten event loops, and a client may time out after two seconds.
constexpr Duration kMaxLoopDelay = 50ms;
constexpr double kDecayFactor = 0.9;
constexpr double kMinAbandonedCount = 16;
// So that a node whose loop lags for another reason still admits connections.
constexpr Duration kMaxAdmissionInterval = 1s;
constexpr size_t kMaxSlotCount = 4096;
constexpr Duration kAdmissionTimeout = 5s;

}  // namespace

void ConnectionThrottle::RecordAbandonedConnection() {
  ++abandoned_count_;
  if (!std::exchange(is_controller_running_, true)) tasks_.Spawn(ControlAdmissions());
}

bool ConnectionThrottle::TryAdmitConnection() {
  if (!is_throttling_) return true;
  if (free_slot_count_ == 0) return false;
  --free_slot_count_;
  return true;
}

Task<bool> ConnectionThrottle::WaitForAdmission() {
  const Future<bool> is_admitted;
  waiters_.push_back({clock_.GetTime() + kAdmissionTimeout, is_admitted});
  co_return co_await is_admitted.TakeValue();
}

Task<> ConnectionThrottle::ControlAdmissions() {
  size_t slot_count = 0;
  TimePoint admission_time = clock_.GetTime();
  while (abandoned_count_ >= 1 || !waiters_.empty()) {
    const TimePoint deadline = clock_.GetTime() + kControlInterval;
    co_await SleepUntil(clock_, deadline);
    const TimePoint now = clock_.GetTime();
    const bool is_lagging = now - deadline > kMaxLoopDelay;
    is_throttling_ |= is_lagging && abandoned_count_ >= kMinAbandonedCount;
    abandoned_count_ *= kDecayFactor;
    if (is_lagging) {
      slot_count = now - admission_time >= kMaxAdmissionInterval ? 1 : 0;
    } else {
      slot_count = std::min(slot_count + slot_count / 4 + 1, kMaxSlotCount);
    }
    if (slot_count > 0) admission_time = now;
    free_slot_count_ = slot_count;
    ResumeWaiters();
  }
  is_throttling_ = is_controller_running_ = false;
}

void ConnectionThrottle::ResumeWaiters() {
  for (; !waiters_.empty() && waiters_.front().deadline <= clock_.GetTime(); waiters_.pop_front()) {
    waiters_.front().is_admitted.SetValue(false);
  }
  for (; !waiters_.empty() && TryAdmitConnection(); waiters_.pop_back()) {
    waiters_.back().is_admitted.SetValue(true);
  }
}

}  // namespace waybill
