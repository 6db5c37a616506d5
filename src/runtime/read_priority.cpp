#include "runtime/read_priority.h"

namespace waybill::internal {
namespace {

thread_local ReadPriority::LaneReads* own_lane = nullptr;

}  // namespace

ReadPriority::ReadSlot::ReadSlot() {
  if (own_lane == nullptr) return;
  std::unique_lock lock(own_lane->priority.mutex_);
  own_lane->may_read.wait(
      lock, [] { return own_lane->read_count == 0 || own_lane->priority.urgent_job_count_ == 0; });
  ++own_lane->read_count;
}

ReadPriority::ReadSlot::~ReadSlot() {
  if (own_lane == nullptr) return;
  const std::lock_guard lock(own_lane->priority.mutex_);
  if (--own_lane->read_count == 0) own_lane->may_read.notify_one();
}

void ReadPriority::BeginUrgentJob() {
  const std::lock_guard lock(mutex_);
  ++urgent_job_count_;
}

void ReadPriority::EndUrgentJob() {
  const std::lock_guard lock(mutex_);
  if (--urgent_job_count_ > 0) return;
  interactive_reads_.may_read.notify_all();
  background_reads_.may_read.notify_all();
}

void ReadPriority::MakeThreadYield(bool is_background) {
  own_lane = is_background ? &background_reads_ : &interactive_reads_;
}

}  // namespace waybill::internal
