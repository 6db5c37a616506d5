#pragma once

#include <map>
#include <memory>
#include <string>

#include "backup/backup_tasks.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Runs the tasks of backups and restores for as long as a coordinator asks for them.
class BackupService {
 public:
  // A task ends this long after its last request. A coordinator takeover takes less.
  static constexpr Duration kLeaseDuration = 10s;

  BackupService(Runtime& runtime, ReplicaSet& replicas, TopologyWatcher& topology,
                const BackupOptions& options);

  void AddMethods(RpcServer& server);
  // Until then, requests get kUnavailable.
  void Start(NodeContext& context);

 private:
  struct JobKey {
    uint64_t request_id;
    proto::BackupTaskKind kind;
    HashRange hash_range;

    auto operator<=>(const JobKey&) const = default;
  };

  struct Job {
    proto::BackupTaskRequest request;
    proto::BackupTaskResponse response;
    TimePoint lease_end_time;
    Signal finished;
    TaskScope task;
  };

  Task<StatusOr<proto::BackupTaskResponse>> HandleTask(proto::BackupTaskRequest request);
  Task<> RunJob(Job& job);
  Task<> ExpireLeases();
  void RemoveIdleWorkers();
  template <typename Predicate>
  void StopJobs(Predicate predicate);

  Runtime& runtime_;
  ReplicaSet& replicas_;
  TopologyWatcher& topology_;
  const BackupOptions& options_;
  NodeContext* node_ = nullptr;
  std::map<std::string, DirectoryWorker> workers_;  // By the directory in the request.
  std::map<JobKey, std::shared_ptr<Job>> jobs_;
  TaskScope lease_task_;
};

}  // namespace waybill
