#pragma once

#include "backup/backup_directory.h"
#include "backup/backup_options.h"
#include "backup/directory_worker.h"
#include "replica/replica_set.h"
#include "router/topology_watcher.h"

namespace waybill {

// What one task of a backup or a restore uses. The references outlive the task.
struct BackupTaskContext {
  // Waits for the node's transfer pacer.
  Task<> AcquireBytes(uint64_t byte_count) const {
    return node.transfers->GetPacer().WaitForBytes(byte_count);
  }

  // Whether a restore may store byte_count more bytes without endangering the clients' writes.
  bool HasSpaceFor(uint64_t byte_count) const {
    return node.store.GetDiskSpace().CheckDerivedDataFits(byte_count, /*margin_count=*/1).ok();
  }

  // The result may be destroyed at the next suspension.
  StatusOr<const ShardState*> FindState(HashRange hash_range, LogIndex min_version) const {
    for (const ShardState* state : replicas.ListStates()) {
      if (state->GetHashRange().Contains(hash_range) && state->CheckServing().ok() &&
          state->GetVersion() >= min_version) {
        return state;
      }
    }
    return absl::UnavailableError("the shard has been split or moved");
  }

  NodeContext& node;
  ReplicaSet& replicas;
  TopologyWatcher& topology;
  DirectoryWorker& worker;
  const BackupOptions& options;
  BackupDirectory directory;
  std::string name;
  // The task's progress. Its range is where the task begins.
  proto::BackupTaskResponse& response;
};

}  // namespace waybill
