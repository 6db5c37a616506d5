#pragma once

#include <list>

#include "common/status.h"
#include "runtime/latency_estimate.h"
#include "runtime/signal.h"

namespace waybill {

// Admits reads to a fixed number of workers, in arrival order. They wait here and not in the
// workers' queue, so that one whose turn comes too late never touches the disk.
class JobQueue {
 public:
  // Destroying it gives the worker to the next job.
  using Slot = std::shared_ptr<const void>;

  // A job is refused at once if it can expect to wait longer than max_delay.
  JobQueue(Clock& clock, size_t slot_count, size_t max_job_count, Duration max_delay)
      : clock_(clock),
        slot_count_(slot_count),
        max_job_count_(max_job_count),
        max_delay_(max_delay) {}

  // Fails with kResourceExhausted if AcquireSlot would fail at once.
  Status CheckCapacity() const;
  // Also fails after twice max_delay, because a stalled disk yields no estimate.
  Task<StatusOr<Slot>> AcquireSlot();

 private:
  void ReleaseSlot(TimePoint start_time);

  Clock& clock_;
  const size_t slot_count_;
  const size_t max_job_count_;
  const Duration max_delay_;
  size_t running_count_ = 0;
  std::list<Signal> waiters_;
  LatencyEstimate job_duration_;
};

}  // namespace waybill
