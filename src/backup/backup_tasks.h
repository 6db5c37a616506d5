#pragma once

#include "backup/task_context.h"

namespace waybill {

// Runs one task of proto::BackupTaskKind on the node.
class BackupTaskRunner {
 public:
  BackupTaskRunner(NodeContext& node, ReplicaSet& replicas, TopologyWatcher& topology,
                   DirectoryWorker& worker, const BackupOptions& options)
      : node_(node), replicas_(replicas), topology_(topology), worker_(worker), options_(options) {}

  // Keeps the progress and the results in response.
  Task<Status> RunTask(const proto::BackupTaskRequest& request,
                       proto::BackupTaskResponse& response) const;

 private:
  Task<StatusOr<BackupDirectory>> OpenDirectory(const proto::BackupTaskRequest& request) const;

  NodeContext& node_;
  ReplicaSet& replicas_;
  TopologyWatcher& topology_;
  DirectoryWorker& worker_;
  const BackupOptions& options_;
};

}  // namespace waybill
