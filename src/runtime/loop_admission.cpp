#include "runtime/loop_admission.h"

#include "common/knob.h"

namespace waybill {

bool LoopAdmission::HoldTicket(AdmissionQueue::Ticket ticket) {
  if (!ticket) return false;
  tickets_.push_back(std::move(ticket));
  if (tickets_.size() > 1) return true;
  const TimePoint start_time = clock_.GetTime();
  timer_ = clock_.StartTimer(start_time, [this, start_time] {
    const TimePoint now = clock_.GetTime();
    auto pause = std::min<Duration>(2 * (now - start_time - Clock::kStarvationDelay), 100ms);
    if (queue_.GetWaiterCount() == 0 || !KNOB(OLD_PAUSE, 1)) pause = 0s;
    if (get_pause_) pause = std::max(pause, get_pause_());
    if (pause <= 0s) return tickets_.clear();
    timer_ = clock_.StartTimer(now + pause, [this] { tickets_.clear(); });
  });
  return true;
}

}  // namespace waybill
