#include "runtime/read_priority.h"

#include "runtime/clock.h"

namespace waybill::internal {
namespace {

constexpr Duration kMaxWait = 100ms;

thread_local ReadPriority* yield_target = nullptr;

}  // namespace

void ReadPriority::BeginUrgentJob() {
  const std::lock_guard lock(mutex_);
  ++urgent_job_count_;
}

void ReadPriority::EndUrgentJob() {
  const std::lock_guard lock(mutex_);
  if (--urgent_job_count_ == 0) idle_.notify_all();
}

void ReadPriority::MakeThreadYield() { yield_target = this; }

void ReadPriority::WaitForUrgentJobs() {
  if (yield_target == nullptr) return;
  std::unique_lock lock(yield_target->mutex_);
  yield_target->idle_.wait_for(lock, kMaxWait, [] { return yield_target->urgent_job_count_ == 0; });
}

}  // namespace waybill::internal
