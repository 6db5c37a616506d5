#include "runtime/loop_admission.h"

#include <algorithm>

namespace waybill {

bool LoopAdmission::HoldTicket(AdmissionQueue::Ticket ticket) {
  if (!ticket) return false;
  tickets_.push_back(std::move(ticket));
  if (tickets_.size() > 1) return true;
  const TimePoint start_time = clock_.GetTime();
  timer_ = clock_.StartTimer(start_time, [this, start_time] { EndIteration(start_time); });
  return true;
}

// A loop that always has a request to start never blocks. After a long iteration it therefore
// pauses, for the other threads and processes on a commit's path.
void LoopAdmission::EndIteration(TimePoint start_time) {
  const TimePoint now = clock_.GetTime();
  Duration pause = get_pause_ ? get_pause_() : 0s;
  if (queue_.GetWaiterCount() > 0) {
    const Duration excess = now - start_time - Clock::kStarvationDelay;
    pause = std::max(pause, std::min<Duration>(2 * excess, 100ms));
  }
  if (pause <= 0s) return tickets_.clear();
  timer_ = clock_.StartTimer(now + pause, [this] { tickets_.clear(); });
}

}  // namespace waybill
