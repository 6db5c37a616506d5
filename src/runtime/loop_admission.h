#pragma once

#include <functional>

#include "runtime/admission_queue.h"

namespace waybill {

// Starts a few lookups in each iteration of the event loop. The loop polls its sockets between
// iterations, so a commit or a peer's message waits for those few, however many others are queued.
class LoopAdmission {
 public:
  // After 500 ms a gateway still has time for another replica.
  explicit LoopAdmission(Clock& clock, std::function<Duration()> get_pause = nullptr)
      : clock_(clock), get_pause_(std::move(get_pause)), queue_(clock, "the event loop", /*capacity=*/8, 500ms, 8192) {}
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
  bool HoldTicket(AdmissionQueue::Ticket ticket);

  Clock& clock_;
  const std::function<Duration()> get_pause_;
  AdmissionQueue queue_;
  std::vector<AdmissionQueue::Ticket> tickets_;
  TimerId timer_;
};

}  // namespace waybill
