// Internal to EventLoop.
#pragma once

#include <list>
#include <thread>
#include <vector>

#include "runtime/reactor.h"
#include "runtime/read_priority.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

class UringWriter;

// Destruction waits for the running jobs, discards the queued ones and runs no completion.
class ThreadPool final : public WorkerPool {
 public:
  static constexpr size_t kMaxThreadCount = 16;  // Of a lane.

  explicit ThreadPool(Reactor& reactor, size_t max_background_thread_count = kMaxThreadCount);
  ~ThreadPool() override;

  void SubmitJob(Lane lane, Callback work, Callback on_done) override;
  Task<DurableWriteResult> TryWriteDurably(const std::shared_ptr<File>& file, uint64_t offset,
                                           std::string_view bytes) override;
  std::vector<LaneLoad> ListLaneLoads() const;
  // As destruction, but leaves the unfinished jobs of kept_lane to the destructor.
  void StopOtherLanes(std::optional<Lane> kept_lane);

 private:
  // Each job's work and completion. Threads pass them by splicing, so no capture is moved.
  using JobList = std::list<std::pair<Callback, Callback>>;
  struct LaneState {
    std::vector<std::thread> threads;
    size_t max_thread_count = kMaxThreadCount;
    std::atomic<size_t> unfinished_job_count = 0;
    std::mutex mutex;
    std::condition_variable condition;
    JobList jobs;
    bool is_stopping = false;
  };

  void StartThreads();
  void RunJobs(Lane lane);
  JobList TakeCompletedJobs();
  void RunCompletions();

  Reactor& reactor_;
  TimerId retry_timer_;
  ReadPriority read_priority_;
  std::unique_ptr<UringWriter> uring_writer_;  // Created on first use.
  Notifier completion_notifier_{reactor_, [this] { RunCompletions(); }};
  std::mutex completion_mutex_;
  JobList completed_jobs_;
  std::array<LaneState, size_t(Lane::kBackup) + 1> lanes_;
};

}  // namespace waybill::internal
