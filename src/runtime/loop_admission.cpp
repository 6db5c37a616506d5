#include "runtime/loop_admission.h"

#include <sched.h>

#include <cstdlib>

namespace waybill {
namespace {

int Env(const char* name, int value) { return getenv(name) ? atoi(getenv(name)) : value; }
const size_t kStartsPerIteration = Env("WB_STARTS", 8);
const int kYield = Env("WB_YIELD", 0);
const int kFactor = Env("WB_FACTOR", 0);
const Duration kFree = Env("WB_FREE", 0) * 1us;
// A gateway then still has time for another replica.
constexpr Duration kMaxDelay = 500ms;

}  // namespace

LoopAdmission::LoopAdmission(Clock& clock)
    : clock_(clock), queue_(clock, "the event loop", kStartsPerIteration, kMaxDelay) {}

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
    if (kYield && queue_.GetWaiterCount() > 0) sched_yield();
    const TimePoint now = clock_.GetTime();
    const Duration pause = kFactor ? kFactor * (clock_.GetSchedulingDelay() - kFree) :
        std::min(2 * (now - start_time - Clock::kStarvationDelay), kMaxDelay / 5);
    if (pause <= 0s || queue_.GetWaiterCount() == 0) return tickets_.clear();
    timer_ = clock_.StartTimer(now + pause, [this] { tickets_.clear(); });
  });
  return true;
}

}  // namespace waybill
