#pragma once

#include <vector>

#include "runtime/admission_queue.h"

namespace waybill {

// Starts a few lookups in each iteration of the event loop. The loop polls its sockets between
// iterations, so a commit or a peer's message waits for those few, however many others are queued.
class LoopAdmission {
 public:
  explicit LoopAdmission(Clock& clock);
  ~LoopAdmission() { clock_.CancelTimer(timer_); }

  // Returns whether a lookup may start now.
  bool TryStart() { return HoldTicket(queue_.TryAcquire()); }
  Task<Status> WaitForStart(AdmissionRequest request);
  const AdmissionQueue& GetQueue() const { return queue_; }

 private:
  bool HoldTicket(AdmissionQueue::Ticket ticket);

  Clock& clock_;
  AdmissionQueue queue_;
  std::vector<AdmissionQueue::Ticket> tickets_;
  TimerId timer_;
};

}  // namespace waybill
