#pragma once

#include <condition_variable>
#include <mutex>

namespace waybill::internal {

// Makes the file reads of other workers wait while a job that an acknowledgement needs is running.
// The kernel cannot do this: the request limits of cloud disks and cgroups ignore I/O priorities.
class ReadPriority {
 public:
  void BeginUrgentJob();
  void EndUrgentJob();
  // Applies to the calling thread, which must end before this object does.
  void MakeThreadYield();

  // Call it before a read that may block. The wait is bounded, so that no reader starves.
  static void WaitForUrgentJobs();

 private:
  std::mutex mutex_;
  std::condition_variable idle_;
  size_t urgent_job_count_ = 0;
};

}  // namespace waybill::internal
