#pragma once

#include <set>

#include "runtime/clock.h"

namespace waybill {

// How long a gateway's other requests pause while its live batches are slow. A backfill yields
// first. Lookups follow only if this machine lacks CPU time. See journal/cpu-shortage.md.
class LiveWritePriority {
 public:
  explicit LiveWritePriority(const Clock& clock) : clock_(clock) {}

  void StartBatch(TimePoint start_time) { start_times_.insert(start_time); }
  // Once for each StartBatch.
  void EndBatch(TimePoint start_time);

  Duration GetBackfillPause() const;
  Duration GetLookupPause() const;

 private:
  // That of the last batch, or the age of an older one in flight. Zero without recent batches.
  Duration GetLatency() const;
  // The part of that latency which a shortage of CPU time can explain. It may be negative.
  Duration EstimateCpuDelay() const;

  const Clock& clock_;
  std::multiset<TimePoint> start_times_;  // Of the batches in flight.
  Duration last_latency_{};
  TimePoint expiry_time_;  // Of last_latency_.
};

}  // namespace waybill
