#include "backup/backup_service.h"

#include <algorithm>

#include "common/log.h"
#include "manifest/backup_features.h"

namespace waybill {
namespace {

constexpr Duration kReplyDelay = 500ms;
// Each request has its own timeout, and a job may make thousands, as to read the erasures.
constexpr Duration kBucketJobTimeout = 1h;
constexpr size_t kMaxJobCount = 16;

// A restore that waits for disk space continues, perhaps under another coordinator.
void MarkStopped(proto::BackupTaskResponse& response) {
  response.set_is_finished(true);
  response.set_is_retryable(true);
  response.set_error("the task was stopped");
}

}  // namespace

BackupService::BackupService(Runtime& runtime, ReplicaSet& replicas, TopologyWatcher& topology,
                             const BackupOptions& options)
    : runtime_(runtime), replicas_(replicas), topology_(topology), options_(options) {}

void BackupService::AddMethods(RpcServer& server) {
  server.AddMethod(kRunBackupTaskMethod, [this](proto::BackupTaskRequest request) {
    return HandleTask(std::move(request));
  });
}

void BackupService::Start(NodeContext& context) { node_ = &context; }

void BackupService::RemoveIdleWorkers() {
  std::erase_if(workers_, [this](const auto& worker) {
    return worker.second.GetJobCount() == 0 && std::ranges::none_of(jobs_, [&](const auto& job) {
             return job.second->request.directory() == worker.first;
           });
  });
}

// A handler may still hold a stopped job.
template <typename Predicate>
void BackupService::StopJobs(Predicate predicate) {
  std::erase_if(jobs_, [&](const auto& element) {
    Job& job = *element.second;
    if (!predicate(job)) return false;
    job.task.CancelTasks();
    return true;
  });
}

Task<StatusOr<proto::BackupTaskResponse>> BackupService::HandleTask(
    proto::BackupTaskRequest request) {
  if (node_ == nullptr) co_return absl::UnavailableError("the node is starting");
  const JobKey key{request.request_id(), request.kind(), FromProto(request.range().hash_range())};
  const bool should_stop = request.should_stop();
  if (key.kind == proto::BACKUP_TASK_KIND_ABORT_BACKUP ||
      key.kind == proto::BACKUP_TASK_KIND_ABORT_RESTORE) {
    StopJobs([&](const Job& job) {
      return job.request.request_id() == key.request_id && job.request.kind() != key.kind;
    });
  }
  if (!jobs_.contains(key)) {
    if (should_stop) {
      proto::BackupTaskResponse response;
      MarkStopped(response);
      co_return response;
    }
    if (jobs_.size() >= kMaxJobCount) {
      co_return MakeError(StatusCode::kResourceExhausted, "the node is running {} backup tasks",
                          jobs_.size());
    }
    Job& job = *(jobs_[key] = std::make_shared<Job>());
    job.request = std::move(request);
    job.task.Spawn(RunJob(job));
  }
  const std::shared_ptr<Job> job = jobs_[key];
  if (should_stop) {
    job->request.set_should_stop(true);
    // The task may wait long for its directory or its pacer before it notices.
    if (job->response.has_complete_counts() && !job->response.is_finished()) {
      MarkStopped(job->response);
    }
  }
  Clock& clock = runtime_.clock;
  job->lease_end_time = clock.GetTime() + kLeaseDuration;
  if (lease_task_.IsEmpty()) lease_task_.Spawn(ExpireLeases());
  if (co_await job->finished.WaitUntil(clock, clock.GetTime() + kReplyDelay,
                                       [&] { return job->response.is_finished(); })) {
    StopJobs([&](const Job& other) { return &other == job.get(); });
  }
  co_return job->response;
}

Task<> BackupService::RunJob(Job& job) {
  proto::BackupTaskResponse& response = job.response;
  *response.mutable_range() = job.request.range();
  *response.mutable_counts() = job.request.range().counts();
  response.set_has_complete_counts(job.request.is_first_attempt());
  RemoveIdleWorkers();
  const std::string& location = job.request.directory();
  const Duration timeout =
      IsBucketLocation(location) ? kBucketJobTimeout : DirectoryWorker::kJobTimeout;
  DirectoryWorker& worker = workers_.try_emplace(location, runtime_, timeout).first->second;
  const BackupTaskRunner runner(*node_, replicas_, topology_, worker, options_);
  const Status status = co_await runner.RunTask(job.request, response);
  if (status.ok()) {
    response.mutable_range()->set_is_done(true);
    *response.mutable_range()->mutable_counts() = response.counts();
  } else {
    LogWarning("a backup task failed", {{"task", proto::BackupTaskKind_Name(job.request.kind())},
                                        {"directory", job.request.directory()},
                                        {"error", status}});
    response.mutable_error()->assign(GetMessage(status));
    response.set_is_retryable(IsRetryable(status) || job.request.should_stop());
  }
  response.set_is_finished(true);
  job.finished.NotifyAll();
}

Task<> BackupService::ExpireLeases() {
  Clock& clock = runtime_.clock;
  while (!jobs_.empty()) {
    co_await SleepFor(clock, kLeaseDuration / 10);
    StopJobs([&](const Job& job) { return job.lease_end_time <= clock.GetTime(); });
  }
}

}  // namespace waybill
