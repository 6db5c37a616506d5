#pragma once

#include <vector>

#include "runtime/admission_queue.h"

namespace waybill {

// Starts a few lookups in each iteration of the event loop. The loop polls its sockets between
// iterations, so a commit or a peer's message waits for those few, however many others are queued.
class LoopAdmission {
 public:
  LoopAdmission(Clock& clock, Duration max_delay)
      : clock_(clock), queue_(clock, "the event loop", kStartsPerIteration, max_delay) {}
  ~LoopAdmission() {
    if (!tickets_.empty()) clock_.CancelTimer(timer_);
  }

  // Returns whether a lookup may start now.
  bool TryStart() {
    std::optional<AdmissionQueue::Ticket> ticket = queue_.TryAcquire();
    if (!ticket) return false;
    HoldTicket(*std::move(ticket));
    return true;
  }

  Task<Status> WaitForStart(AdmissionRequest request) {
    CO_ASSIGN_OR_RETURN(AdmissionQueue::Ticket ticket, co_await queue_.Acquire(request));
    HoldTicket(std::move(ticket));
    co_return OkStatus();
  }

  const AdmissionQueue& GetQueue() const { return queue_; }

 private:
  static constexpr size_t kStartsPerIteration = 8;

  void HoldTicket(AdmissionQueue::Ticket ticket) {
    if (tickets_.empty()) {
      timer_ = clock_.StartTimer(clock_.GetTime(), [this] { tickets_.clear(); });
    }
    tickets_.push_back(std::move(ticket));
  }

  Clock& clock_;
  AdmissionQueue queue_;
  std::vector<AdmissionQueue::Ticket> tickets_;
  TimerId timer_;
};

}  // namespace waybill
