#include "query/job_queue.h"

#include <absl/cleanup/cleanup.h>

namespace waybill {

Status JobQueue::CheckCapacity() const {
  const size_t job_count = running_count_ + waiters_.size();
  if (job_count < slot_count_) return OkStatus();
  const Duration expected_delay = job_duration_.GetMean(clock_.GetTime()).value_or(Duration()) *
                                  int64_t(job_count + 1 - slot_count_) / int64_t(slot_count_);
  if (job_count < max_job_count_ && expected_delay <= max_delay_) return OkStatus();
  return MakeError(StatusCode::kResourceExhausted, "{} reads are already waiting for the disk",
                   job_count);
}

Task<StatusOr<JobQueue::Slot>> JobQueue::AcquireSlot() {
  CO_RETURN_IF_ERROR(CheckCapacity());
  const auto waiter = waiters_.emplace(waiters_.end());
  const absl::Cleanup leave_queue = [&] {
    waiters_.erase(waiter);
    if (!waiters_.empty()) waiters_.front().NotifyAll();
  };
  if (!co_await waiter->WaitUntil(clock_, clock_.GetTime() + 2 * max_delay_, [&] {
        return waiter == waiters_.begin() && running_count_ < slot_count_;
      })) {
    co_return MakeError(StatusCode::kResourceExhausted, "the read waited {} ms for the disk",
                        2 * max_delay_ / 1ms);
  }
  ++running_count_;
  co_return Slot(this,
                 [this, start_time = clock_.GetTime()](const void*) { ReleaseSlot(start_time); });
}

void JobQueue::ReleaseSlot(TimePoint start_time) {
  --running_count_;
  job_duration_.AddSample(start_time, clock_.GetTime());
  if (!waiters_.empty()) waiters_.front().NotifyAll();
}

}  // namespace waybill
