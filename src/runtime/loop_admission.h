#pragma once

#include "runtime/admission_queue.h"

namespace waybill {

// Starts a few lookups in each iteration of the event loop. The loop polls its sockets between
// iterations, so a commit or a peer's message waits for those few, however many others are queued.
class LoopAdmission {
 public:
  // After 500 ms a gateway still has time for another replica.
  explicit LoopAdmission(Clock& clock)
      : clock_(clock), queue_(clock, "the event loop", /*capacity=*/8, 500ms, 8192) {}
  ~LoopAdmission() { clock_.CancelTimer(timer_); }

  // Returns whether a lookup may start now.
  bool TryStart() { return HoldTicket(queue_.TryAcquire()); }
  Task<Status> WaitForStart(AdmissionRequest request) {
    CO_ASSIGN_OR_RETURN(AdmissionQueue::Ticket ticket, co_await queue_.Acquire(request));
    HoldTicket(std::move(ticket));
    co_return OkStatus();
  }
  const AdmissionQueue& GetQueue() const { return queue_; }

 private:
  // A loop that always has a lookup to start never blocks. After a long iteration it therefore
  // pauses, for the other threads and processes on a commit's path.
  bool HoldTicket(AdmissionQueue::Ticket ticket) {
    if (!ticket) return false;
    tickets_.push_back(std::move(ticket));
    if (tickets_.size() > 1) return true;
    const TimePoint start_time = clock_.GetTime();
    timer_ = clock_.StartTimer(start_time, [this, start_time] {
      const TimePoint now = clock_.GetTime();
      const auto pause =
          std::min<Duration>(2 * (now - start_time - Clock::kStarvationDelay), 100ms);
      if (pause <= 0s || queue_.GetWaiterCount() == 0) return tickets_.clear();
      timer_ = clock_.StartTimer(now + pause, [this] { tickets_.clear(); });
    });
    return true;
  }

  Clock& clock_;
  AdmissionQueue queue_;
  std::vector<AdmissionQueue::Ticket> tickets_;
  TimerId timer_;
};

}  // namespace waybill
