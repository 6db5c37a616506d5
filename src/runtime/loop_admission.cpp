#include "runtime/loop_admission.h"

namespace waybill {
namespace {

constexpr size_t kStartsPerIteration = 8;
// A gateway then still has time for another replica.
constexpr Duration kMaxDelay = 500ms;

}  // namespace

LoopAdmission::LoopAdmission(Clock& clock)
    : clock_(clock), queue_(clock, "the event loop", kStartsPerIteration, kMaxDelay, 8192) {}

Task<Status> LoopAdmission::WaitForStart(AdmissionRequest request) {
  CO_ASSIGN_OR_RETURN(AdmissionQueue::Ticket ticket, co_await queue_.Acquire(request));
  HoldTicket(std::move(ticket));
  co_return OkStatus();
}

// A loop that always has a lookup to start never blocks. After a long iteration it therefore
// pauses, for the other threads and processes on a commit's path.
bool LoopAdmission::HoldTicket(AdmissionQueue::Ticket ticket) {
  if (!ticket) return false;
  tickets_.push_back(std::move(ticket));
  if (tickets_.size() > 1) return true;
  const TimePoint start_time = clock_.GetTime();
  timer_ = clock_.StartTimer(start_time, [this, start_time] {
    const TimePoint now = clock_.GetTime();
    const Duration pause =
        std::min(2 * (now - start_time - Clock::kStarvationDelay), kMaxDelay / 5);
    if (pause <= 0s || queue_.GetWaiterCount() == 0) return tickets_.clear();
    timer_ = clock_.StartTimer(now + pause, [this] { tickets_.clear(); });
  });
  return true;
}

}  // namespace waybill
