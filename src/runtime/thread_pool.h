// Internal to EventLoop.
#pragma once

#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/reactor.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

// Destruction waits for the running jobs, discards the queued ones and runs no completion.
class ThreadPool final : public WorkerPool {
 public:
  explicit ThreadPool(Reactor& reactor);
  ~ThreadPool() override;

  void SubmitJob(Lane lane, Callback work, Callback on_done) override;

 private:
  struct Job {
    Callback work;
    Callback on_done;
  };
  class LaneThreads;

  // Called on a worker thread.
  void QueueCompletion(std::unique_ptr<Job> job);
  void WaitForCompletions();
  void RunCompletions();

  Reactor& reactor_;
  // An eventfd. asio::post would wake the event loop while holding a mutex that the loop needs, so
  // a preempted low-priority worker could stall it.
  asio::posix::basic_stream_descriptor<Executor> completion_event_;
  const int completion_descriptor_;
  uint64_t completion_counter_ = 0;
  std::mutex completion_mutex_;
  std::vector<std::unique_ptr<Job>> completed_jobs_;
  std::vector<std::unique_ptr<LaneThreads>> lanes_;
};

}  // namespace waybill::internal
