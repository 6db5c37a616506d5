// Internal to EventLoop.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "runtime/reactor.h"
#include "runtime/read_priority.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

class UringWriter;

// Destruction waits for the running jobs, discards the queued ones and runs no completion.
class ThreadPool final : public WorkerPool {
 public:
  explicit ThreadPool(Reactor& reactor);
  ~ThreadPool() override;

  void SubmitJob(Lane lane, Callback work, Callback on_done) override;
  Task<DurableWriteResult> TryWriteDurably(const std::shared_ptr<File>& file, uint64_t offset,
                                           std::string_view bytes) override;

  std::vector<LaneLoad> ListLaneLoads() const;
  // As destruction, but leaves the unfinished jobs of kept_lane to the destructor.
  void StopOtherLanes(Lane kept_lane);

 private:
  struct Job {
    Callback work;
    Callback on_done;
  };
  class LaneThreads;

  // Gives each lane one thread, and retries while the system refuses one.
  void StartFirstThreads();
  // Called on a worker thread.
  void QueueCompletion(std::unique_ptr<Job> job);
  void RunCompletions();

  Reactor& reactor_;
  bool has_requested_threads_ = false;
  TimerId retry_timer_;
  ReadPriority read_priority_;
  std::unique_ptr<UringWriter> uring_writer_;  // Created on first use.
  Notifier completion_notifier_;
  std::mutex completion_mutex_;
  std::vector<std::unique_ptr<Job>> completed_jobs_;
  std::vector<std::unique_ptr<Job>> finishing_jobs_;  // A member, to keep its capacity.
  std::vector<std::unique_ptr<LaneThreads>> lanes_;
};

}  // namespace waybill::internal
