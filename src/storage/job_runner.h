#pragma once

#include <functional>

#include "runtime/worker_pool.h"
#include "storage/file_operations.h"

namespace waybill {

// Runs the part store's worker jobs, and reports each failed sync before the job's caller resumes.
class JobRunner {
 public:
  JobRunner(WorkerPool& workers, std::function<void(const Status&)> on_sync_failure)
      : workers_(workers), on_sync_failure_(std::move(on_sync_failure)) {}

  // work returns a Status or a StatusOr, and follows the rules of RunOnWorker.
  template <typename Work>
  Task<std::invoke_result_t<Work&>> RunJob(Lane lane, Work work) const {
    auto result = co_await RunOnWorker(workers_, lane, std::move(work));
    if (IsSyncFailure(GetStatus(result))) on_sync_failure_(GetStatus(result));
    co_return result;
  }

 private:
  static Status GetStatus(const Status& status) { return status; }
  template <typename Value>
  static Status GetStatus(const StatusOr<Value>& result) {
    return result.status();
  }

  WorkerPool& workers_;
  std::function<void(const Status&)> on_sync_failure_;
};

}  // namespace waybill
