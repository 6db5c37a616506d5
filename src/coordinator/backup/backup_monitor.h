#pragma once

#include <map>
#include <string>

#include "coordinator/backup/backup_task_client.h"

namespace waybill {

// Finds out whether the latest successful backups are still in their directories, since `backup
// delete` and `backup prune` run without the cluster.
class BackupMonitor {
 public:
  BackupMonitor(Clock& clock, RpcClient& rpc, std::function<ClusterView()> make_view);

  // Empty unless the last search for the operation's backup has failed.
  std::string GetLookupError(uint64_t operation_id) const;

 private:
  struct FailedLookup {
    std::string error;
    TimePoint retry_time;
  };

  Task<> RunLoop();
  // From the latest backup to the first one that is found.
  Task<> LookUpBackups();

  Clock& clock_;
  BackupTaskClient client_;
  std::map<uint64_t, FailedLookup> failed_lookups_;  // By operation id.
  TaskScope task_;
};

}  // namespace waybill
