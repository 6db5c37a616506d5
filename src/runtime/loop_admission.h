#pragma once

#include <functional>

#include "runtime/admission_queue.h"

namespace waybill {

// Starts a few requests in each iteration of the event loop. The loop polls its sockets between
// iterations, so a commit or a peer's message waits for those few, however many others are queued.
class LoopAdmission {
 public:
  static constexpr size_t kLookupCapacity = 8;
  // After this long a gateway still has time for another replica.
  static constexpr Duration kMaxDelay = 500ms;

  // Requests that cost capacity in all start together. The next ones wait for get_pause().
  explicit LoopAdmission(Clock& clock, size_t capacity = kLookupCapacity,
                         std::function<Duration()> get_pause = nullptr)
      : clock_(clock),
        get_pause_(std::move(get_pause)),
        queue_(clock, "the event loop", capacity, kMaxDelay, 1024 * capacity) {}
  ~LoopAdmission() { clock_.CancelTimer(timer_); }

  // Returns whether a request with a cost of 1 may start now.
  bool TryStart() { return HoldTicket(queue_.TryAcquire()); }
  Task<Status> WaitForStart(AdmissionRequest request) {
    CO_ASSIGN_OR_RETURN(AdmissionQueue::Ticket ticket, co_await queue_.Acquire(request));
    HoldTicket(std::move(ticket));
    co_return OkStatus();
  }
  const AdmissionQueue& GetQueue() const { return queue_; }

 private:
  bool HoldTicket(AdmissionQueue::Ticket ticket);
  void EndIteration(TimePoint start_time);

  Clock& clock_;
  const std::function<Duration()> get_pause_;
  AdmissionQueue queue_;
  std::vector<AdmissionQueue::Ticket> tickets_;
  TimerId timer_;
};

}  // namespace waybill
