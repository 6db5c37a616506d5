#pragma once

#include <functional>
#include <memory>

#include "common/log.h"
#include "runtime/runtime.h"
#include "storage/file_operations.h"

namespace waybill {

inline Status GetStatus(const Status& status) { return status; }
template <typename Value>
Status GetStatus(const StatusOr<Value>& result) {
  return result.status();
}

// As RunOnWorker, and repeats work while it fails for a lack of space, so that a node which starts
// on a full disk waits instead of exiting. work returns a Status or a StatusOr.
template <typename Work>
Task<std::invoke_result_t<Work&>> RunStartUpJob(Runtime& runtime, Work work) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    auto result = co_await RunOnWorker(runtime.workers, Lane::kMetadata, work);
    if (!absl::IsResourceExhausted(GetStatus(result))) co_return result;
    if (is_first_attempt) LogWarning("waiting for space to start", {{"error", GetStatus(result)}});
    co_await SleepFor(runtime.clock, kStorageRetryDelay);
  }
}

// Runs the part store's worker jobs, and reports the first failed sync before the job's caller
// resumes. After it it runs no job: the parts that then fail may be durable, and must stay on the
// disk.
class JobRunner {
 public:
  JobRunner(WorkerPool& workers, std::function<void(const Status&)> on_sync_failure)
      : workers_(workers), on_sync_failure_(std::move(on_sync_failure)) {}

  // work returns a Status or a StatusOr, and follows the rules of RunOnWorker.
  template <typename Work>
  Task<std::invoke_result_t<Work&>> RunJob(Lane lane, Work work) const {
    CO_RETURN_IF_ERROR(GetSyncFailure());
    auto result = co_await RunOnWorker(workers_, lane, std::move(work));
    if (sync_failure_->ok() && IsSyncFailure(GetStatus(result))) {
      *sync_failure_ = GetStatus(result);
      on_sync_failure_(*sync_failure_);
    }
    co_return result;
  }

  // The first one of this runner and its copies, or OK.
  const Status& GetSyncFailure() const { return *sync_failure_; }

 private:
  WorkerPool& workers_;
  std::function<void(const Status&)> on_sync_failure_;
  std::shared_ptr<Status> sync_failure_ = std::make_shared<Status>();
};

}  // namespace waybill
