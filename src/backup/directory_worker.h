#pragma once

#include <memory>

#include "backup/limited_worker_pool.h"
#include "runtime/runtime.h"
#include "storage/job_runner.h"

namespace waybill {

// Runs a node's calls to one backup directory, which may hang or fail without affecting the node or
// other directories: they have their own threads, a timeout and a bounded queue, and a failed sync
// fails only its job.
class DirectoryWorker {
 public:
  static constexpr Duration kJobTimeout = 60s;
  static constexpr int64_t kMaxJobCount = 64;
  static constexpr size_t kMaxThreadCount = 8;

  explicit DirectoryWorker(Runtime& runtime, Duration job_timeout = kJobTimeout)
      : runtime_(runtime), job_timeout_(job_timeout) {}

  // work returns a Status or a StatusOr, and follows the rules of RunOnWorker. It must not hold a
  // part of the node's store, which it could pin forever. A timeout is kUnavailable. A full file
  // system is kInternal, because a retry would not help.
  template <typename Work>
  Task<std::invoke_result_t<Work&>> RunJob(Work work) {
    using Result = std::invoke_result_t<Work&>;
    if (GetJobCount() >= kMaxJobCount) co_return MakeTimeoutError();
    const Future<Result> future;
    TaskScope scope;
    scope.Spawn(StoreResult(future, RunOnWorker(*workers_, Lane::kBackup,
                                                [work = std::move(work), token = token_]() mutable {
                                                  return work();
                                                })));
    if (!co_await future.WaitUntil(runtime_.clock, runtime_.clock.GetTime() + job_timeout_)) {
      co_return MakeTimeoutError();
    }
    Result result = co_await future.TakeValue();
    const Status status = GetStatus(result);
    if (absl::IsResourceExhausted(status)) co_return absl::InternalError(status.message());
    co_return result;
  }

  // For an object that keeps files open between jobs. Closing a file can block too, so a job
  // destroys the object.
  template <typename Value, typename... Arguments>
  std::shared_ptr<Value> MakeShared(Arguments&&... arguments) {
    const auto destroy = [&all_workers = runtime_.workers, weak_workers = std::weak_ptr(workers_),
                          weak_token = std::weak_ptr(token_)](Value* pointer) {
      const std::shared_ptr<WorkerPool> workers = weak_workers.lock();
      (workers ? *workers : all_workers)
          .SubmitJob(
              Lane::kBackup,
              [value = std::unique_ptr<Value>(pointer), token = weak_token.lock()]() mutable {
                value.reset();
              },
              [] {});
    };
    return {new Value(std::forward<Arguments>(arguments)...), destroy};
  }

  // The queued and the running jobs, including those that have timed out.
  int64_t GetJobCount() const { return token_.use_count() - 1; }

 private:
  template <typename Result>
  static Task<> StoreResult(Future<Result> future, Task<Result> job) {
    future.SetValue(co_await job);
  }

  Status MakeTimeoutError() const {
    return MakeError(StatusCode::kUnavailable, "the backup file system did not answer within {} s",
                     job_timeout_ / 1s);
  }

  Runtime& runtime_;
  const Duration job_timeout_;
  const std::shared_ptr<WorkerPool> workers_ =
      std::make_shared<LimitedWorkerPool>(runtime_.workers, kMaxThreadCount);
  const std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace waybill
