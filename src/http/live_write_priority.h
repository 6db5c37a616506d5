#pragma once

#include <set>

#include "runtime/clock.h"

namespace waybill {

// How long a gateway's other requests pause while a shortage of CPU time delays its live batches.
// A backfill yields first, and then lookups. See journal/cpu-shortage.md.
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
  Duration ComputePause(Duration tolerated_latency, int gain) const;

  const Clock& clock_;
  std::multiset<TimePoint> start_times_;  // Of the batches in flight.
  Duration last_latency_{};
  TimePoint expiry_time_;  // Of last_latency_.
};

}  // namespace waybill
