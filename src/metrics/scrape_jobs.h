#pragma once

#include <memory>

#include "common/status.h"
#include "runtime/worker_pool.h"

namespace waybill {

// Runs the slow steps of scrapes on a worker, so that they do not delay the event loop. A job
// outlives a cancelled scrape, so the limit is on the jobs.
class ScrapeJobs {
 public:
  static constexpr int kMaxJobCount = 16;

  explicit ScrapeJobs(WorkerPool& workers) : workers_(workers) {}
  ScrapeJobs(const ScrapeJobs&) = delete;
  ScrapeJobs& operator=(const ScrapeJobs&) = delete;

  // As RunOnWorker. Fails with kResourceExhausted at the limit.
  template <typename Work>
  Task<StatusOr<std::invoke_result_t<Work&>>> RunJob(Work work) const {
    if (job_guard_.use_count() > kMaxJobCount) {
      co_return MakeError(StatusCode::kResourceExhausted, "{} other scrapes are in progress",
                          kMaxJobCount);
    }
    co_return co_await RunOnWorker(
        workers_, Lane::kCompute,
        [guard = job_guard_, work = std::move(work)]() mutable { return work(); });
  }

 private:
  WorkerPool& workers_;
  std::shared_ptr<const void> job_guard_ = std::make_shared<char>();  // Each job has a copy.
};

}  // namespace waybill
