#pragma once

#include <functional>
#include <memory>

#include "common/log.h"
#include "runtime/runtime.h"
#include "storage/file_operations.h"
#include "storage/path_guard.h"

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
    auto result = co_await RunOnWorker(runtime.workers, Lane::kSync, work);
    if (!absl::IsResourceExhausted(GetStatus(result))) co_return result;
    if (is_first_attempt) LogWarning("waiting for space to start", {{"error", GetStatus(result)}});
    co_await SleepFor(runtime.clock, kStorageRetryDelay);
  }
}

// Runs the part store's worker jobs, each between two checks of guard. Reports the first failed
// sync or changed path before the job's caller resumes. After it it runs no job: the parts that
// then fail may be durable, and must stay on the disk.
class JobRunner {
 public:
  JobRunner(WorkerPool& workers, SharedPathGuard guard,
            std::function<void(const Status&)> on_fatal_error)
      : workers_(workers), guard_(std::move(guard)), on_fatal_error_(std::move(on_fatal_error)) {}

  // work returns a Status or a StatusOr, and follows the rules of RunOnWorker.
  template <typename Work, typename Result = std::invoke_result_t<Work&>>
  Task<Result> RunJob(Lane lane, Work work) const {
    CO_RETURN_IF_ERROR(GetFatalError());
    auto guarded_work = [guard = guard_, work = std::move(work)]() mutable -> Result {
      RETURN_IF_ERROR(guard->CheckPaths());
      Result result = work();
      if (GetStatus(result).ok()) RETURN_IF_ERROR(guard->CheckPaths());
      return result;
    };
    Result result = co_await RunOnWorker(workers_, lane, std::move(guarded_work));
    ReportIfFatal(GetStatus(result));
    co_return result;
  }

  void ReportIfFatal(const Status& status) const {
    if (!fatal_error_->ok() || !(IsSyncFailure(status) || absl::IsAborted(status))) return;
    *fatal_error_ = status;
    on_fatal_error_(status);
  }

  // The first one of this runner and its copies, or OK.
  const Status& GetFatalError() const { return *fatal_error_; }
  const PathGuard& GetGuard() const { return *guard_; }

 private:
  WorkerPool& workers_;
  SharedPathGuard guard_;
  std::function<void(const Status&)> on_fatal_error_;
  std::shared_ptr<Status> fatal_error_ = std::make_shared<Status>();
};

}  // namespace waybill
