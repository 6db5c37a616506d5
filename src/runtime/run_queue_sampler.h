// Internal to EventLoop.
#pragma once

#include <cstdint>
#include <optional>

#include "runtime/clock.h"
#include "runtime/file_descriptor.h"

namespace waybill::internal {

// Reads the kernel's scheduler statistics of the thread that first calls it.
class RunQueueSampler {
 public:
  // The thread's mean wait for a CPU, for each time that it got one since the last sample. Absent
  // until a sample is due, and on a kernel without CONFIG_SCHED_INFO.
  std::optional<Duration> TakeSample(TimePoint now);

 private:
  std::optional<FileDescriptor> file_;
  TimePoint due_time_;
  Duration total_wait_{};
  int64_t total_slice_count_ = 0;
};

}  // namespace waybill::internal
