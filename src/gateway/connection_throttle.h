#pragma once

#include <deque>

#include "runtime/clock.h"
#include "runtime/signal.h"
#include "runtime/task.h"

namespace waybill {

// A client that times out reconnects and sends its request again. Short of CPU time, those retries
// alone delay every request past the timeout, so none succeeds. While clients abandon connections
// and the event loop lags, this class lets new connections wait unread, which costs no CPU time.
// It admits the newest first, because their clients are the furthest from a timeout.
class ConnectionThrottle {
 public:
  explicit ConnectionThrottle(Clock& clock) : clock_(clock) {}

  // For a connection that has ended while its client waited for a response.
  void RecordAbandonedConnection();
  // If it returns false, the new connection must call WaitForAdmission.
  bool TryAdmitConnection();
  // Returns false if the connection has waited too long, and must be closed.
  Task<bool> WaitForAdmission();

 private:
  struct Waiter {
    TimePoint deadline;
    Future<bool> is_admitted;
  };

  Task<> ControlAdmissions();
  void ResumeWaiters();

  Clock& clock_;
  double abandoned_count_ = 0;  // It decays within about a second.
  bool is_controller_running_ = false;
  bool is_throttling_ = false;
  size_t free_slot_count_ = 0;  // Until the end of the current interval.
  std::deque<Waiter> waiters_;  // Oldest first.
  TaskScope tasks_;
};

}  // namespace waybill
