#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "runtime/worker_pool.h"

namespace waybill {

// Passes at most max_running_count jobs at a time to another pool and queues the rest, so that jobs
// which hang leave that pool's other threads free. It must be owned by a std::shared_ptr.
class LimitedWorkerPool final : public WorkerPool,
                                public std::enable_shared_from_this<LimitedWorkerPool> {
 public:
  LimitedWorkerPool(WorkerPool& workers, size_t max_running_count)
      : workers_(workers), max_running_count_(max_running_count) {}

  void SubmitJob(Lane lane, Callback work, Callback on_done) override {
    queued_jobs_.push_back({lane, std::move(work), std::move(on_done)});
    StartNextJob();
  }

 private:
  struct Job {
    Lane lane;
    Callback work;
    Callback on_done;
  };

  void StartNextJob() {
    if (queued_jobs_.empty() || running_count_ == max_running_count_) return;
    Job job = std::move(queued_jobs_.front());
    queued_jobs_.pop_front();
    ++running_count_;
    workers_.SubmitJob(job.lane, std::move(job.work),
                       [self = shared_from_this(), on_done = std::move(job.on_done)]() mutable {
                         --self->running_count_;
                         self->StartNextJob();
                         on_done();
                       });
  }

  WorkerPool& workers_;
  const size_t max_running_count_;
  size_t running_count_ = 0;
  std::deque<Job> queued_jobs_;
};

}  // namespace waybill
