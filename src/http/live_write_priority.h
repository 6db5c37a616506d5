#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "runtime/clock.h"

namespace waybill {

// How long a gateway's other requests pause while its live batches are slow. A backfill yields
// first. Lookups follow only if this machine lacks CPU time. See journal/cpu-shortage.md.
class LiveWritePriority {
 public:
  explicit LiveWritePriority(const Clock& clock) : clock_(clock) {}

  void StartBatch(TimePoint start_time) { start_times_.insert(start_time); }
  // Once for each StartBatch. confirmation_time excludes the wait for a failed shard, and is absent
  // if no shard has confirmed rows.
  void EndBatch(TimePoint start_time, std::optional<TimePoint> confirmation_time);
  // latency excludes the wait for a failed shard.
  void RecordBackfill(Duration latency);

  Duration GetBackfillPause() const;
  Duration GetLookupPause() const;

 private:
  struct LatencySample {
    Duration latency{};
    TimePoint expiry_time;
  };

  // That of the last live batch, or the age of an older one in flight. Zero without recent ones.
  Duration GetLatency() const;
  // The lowest one of the last one or two minutes with live batches.
  Duration GetBaseLatency() const { return std::min(min_latency_, previous_min_latency_); }

  const Clock& clock_;
  std::multiset<TimePoint> start_times_;  // Of the live batches in flight.
  LatencySample last_live_batch_;
  LatencySample last_backfill_;
  TimePoint failure_expiry_time_;  // Until then, a batch in flight may wait for a failed shard.
  Duration min_latency_{};
  Duration previous_min_latency_{};
  std::optional<TimePoint> base_interval_end_time_;
};

}  // namespace waybill
