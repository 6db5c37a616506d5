#pragma once

#include <condition_variable>
#include <mutex>

namespace waybill::internal {

// Divides a saturated disk between lanes. While a job that an acknowledgement needs is running,
// each other lane has one blocking read at a time, so it neither fills the disk's queue nor
// starves. The kernel cannot do this: the request limits of cloud disks and cgroups ignore I/O
// priorities.
class ReadPriority {
 public:
  // The state of one yielding lane.
  struct LaneReads {
    ReadPriority& priority;
    size_t read_count = 0;
    std::condition_variable may_read;
  };

  // Held during a read that may block. It has no effect on a thread that does not yield.
  class ReadSlot {
   public:
    ReadSlot();
    ReadSlot(const ReadSlot&) = delete;
    ReadSlot& operator=(const ReadSlot&) = delete;
    ~ReadSlot();
  };

  void BeginUrgentJob();
  void EndUrgentJob();
  // Applies to the calling thread, which must end before this object does.
  void MakeThreadYield(bool is_background);

 private:
  std::mutex mutex_;
  size_t urgent_job_count_ = 0;
  LaneReads interactive_reads_{*this};
  LaneReads background_reads_{*this};
};

}  // namespace waybill::internal
