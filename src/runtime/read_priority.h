#pragma once

#include <array>
#include <condition_variable>
#include <mutex>

namespace waybill::internal {

// Divides a saturated disk between lanes. While a job that an acknowledgement needs is running,
// each other lane has one blocking read at a time, so it neither fills the disk's queue nor
// starves. The request limits of cloud disks and cgroups ignore the kernel's I/O priorities.
class ReadPriority {
 public:
  // Held during a read that may block. It has no effect on a thread that does not yield.
  struct ReadSlot {
    ReadSlot() {
      if (own_lane == nullptr) return;
      std::unique_lock lock(own_lane->owner.mutex_);
      own_lane->may_read.wait(
          lock, [] { return own_lane->read_count == 0 || own_lane->owner.urgent_job_count_ == 0; });
      ++own_lane->read_count;
    }
    ReadSlot(const ReadSlot&) = delete;
    ~ReadSlot() {
      if (own_lane == nullptr) return;
      const std::lock_guard lock(own_lane->owner.mutex_);
      if (--own_lane->read_count == 0) own_lane->may_read.notify_one();
    }
  };

  void AddUrgentJobs(int job_count) {
    const std::lock_guard lock(mutex_);
    urgent_job_count_ += job_count;
    if (urgent_job_count_ > 0) return;
    for (LaneReads& lane : lanes_) lane.may_read.notify_all();
  }
  // Applies to the calling thread, which must end before this object does.
  void MakeThreadYield(bool is_background) { own_lane = &lanes_[is_background]; }

 private:
  struct LaneReads {
    ReadPriority& owner;
    size_t read_count;
    std::condition_variable may_read;
  };

  static inline thread_local LaneReads* own_lane = nullptr;
  std::mutex mutex_;
  int urgent_job_count_ = 0;
  std::array<LaneReads, 2> lanes_{{{*this}, {*this}}};
};

}  // namespace waybill::internal
