#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/signal.h"

namespace waybill {

// Clients that time out reconnect. Accepting and closing their connections can take all the CPU
// time of a starved process, so that every later client times out too. This leaves the excess to
// the kernel, which drops it. See journal/starvation.md.
class AcceptPacer {
 public:
  // listener may become null.
  AcceptPacer(Clock& clock, const std::unique_ptr<Listener>& listener)
      : clock_(clock), listener_(listener) {}

  // Call it for each connection whose client has left before its first response.
  void RecordWastedConnection();

 private:
  Task<> PaceAccepts();

  Clock& clock_;
  const std::unique_ptr<Listener>& listener_;
  TimePoint waste_end_time_ = TimePoint::min();  // A leaky bucket, which is empty from then on.
  TaskScope tasks_;
};

}  // namespace waybill
