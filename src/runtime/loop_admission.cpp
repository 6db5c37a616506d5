#include "runtime/loop_admission.h"

namespace waybill {
namespace {

constexpr size_t kStartsPerIteration = 8;
// Above a scheduler's time slice, so a longer iteration means that CPU time is scarce.
constexpr Duration kMaxIterationTime = 10ms;

}  // namespace

LoopAdmission::LoopAdmission(Clock& clock, Duration max_delay)
    : clock_(clock), queue_(clock, "the event loop", kStartsPerIteration, max_delay) {}

LoopAdmission::~LoopAdmission() {
  if (!tickets_.empty()) clock_.CancelTimer(timer_);
}

bool LoopAdmission::TryStart() {
  std::optional<AdmissionQueue::Ticket> ticket = queue_.TryAcquire();
  if (!ticket) return false;
  HoldTicket(*std::move(ticket));
  return true;
}

Task<Status> LoopAdmission::WaitForStart(AdmissionRequest request) {
  CO_ASSIGN_OR_RETURN(AdmissionQueue::Ticket ticket, co_await queue_.Acquire(request));
  HoldTicket(std::move(ticket));
  co_return OkStatus();
}

void LoopAdmission::HoldTicket(AdmissionQueue::Ticket ticket) {
  if (tickets_.empty()) {
    const TimePoint now = clock_.GetTime();
    timer_ = clock_.StartTimer(now, [this, now] { EndIteration(now); });
  }
  tickets_.push_back(std::move(ticket));
}

// A loop that always has a lookup to start never blocks, and so takes CPU time from the other
// threads and processes on a commit's path.
void LoopAdmission::EndIteration(TimePoint start_time) {
  const TimePoint now = clock_.GetTime();
  const Duration delay =
      std::min(2 * (now - start_time - kMaxIterationTime), 10 * kMaxIterationTime);
  if (delay <= 0s || queue_.GetWaiterCount() == 0) return tickets_.clear();
  timer_ = clock_.StartTimer(now + delay, [this] { tickets_.clear(); });
}

}  // namespace waybill
