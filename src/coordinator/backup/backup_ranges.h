#pragma once

#include <map>
#include <string>

#include "coordinator/backup/backup_task_client.h"

namespace waybill {

// Gives each hash range of a backup or a restore to a replica of its shard, until all are done. A
// range is only ever cut, when its shard has been split, so the ranges always cover every hash
// once.
class BackupRanges {
 public:
  using FileErrors = google::protobuf::RepeatedPtrField<std::string>;

  // If progress has no ranges, it starts from the beginning.
  BackupRanges(Clock& clock, BackupTaskClient& client, const proto::BackupProgress& progress);

  // request lacks only the range. Keeps the cause of the last failed attempt in last_error.
  Task<Status> RunTasks(proto::BackupTaskRequest request, Status& last_error);

  // After RunTasks has ended or was cancelled: fetches the final counts of the running restore
  // tasks.
  Task<> StopTasks(proto::BackupTaskRequest request);
  // Whether the counts of a restore include every row that it has inserted.
  bool HasCompleteCounts() const;

  // A bounded sample of the files that the tasks of a restore could not read.
  FileErrors ListFileErrors() const;
  // Adds the ranges and their counts, as far as a successor could resume from them.
  void FillCheckpoint(proto::BackupProgress& progress) const;
  // Adds the current counts, the remaining bytes and the activity.
  void FillSummary(proto::BackupProgress& progress) const;

 private:
  struct RangeState {
    proto::BackupTaskResponse report;  // Its range is the checkpoint.
    NodeId node_id = 0;                // Not 0 while a task is running.
    Status interruption;               // An error ends the running task.
    bool may_have_started = false;
    uint64_t shard_byte_count = 0;
    int failure_count = 0;  // Since the last attempt that made progress.
    // The fewest bytes that a failed attempt at a backup has left to copy.
    uint64_t min_remaining_byte_count = UINT64_MAX;
    Backoff backoff = BackupTaskClient::kRetryBackoff;
    TimePoint retry_time = TimePoint::min();
  };

  void StartTasks(const proto::BackupTaskRequest& request, Status& last_error, TaskScope& tasks);
  // Ends the running restore tasks that SelectNodesWithSpace would not start.
  void InterruptTasksWithoutSpace();
  void CutRange(RangeState& range, uint64_t last_hash);
  NodeId ChooseNode(NodeSet nodes, const RangeState& range) const;
  Task<> RunTask(RangeState& range, proto::Process node, proto::BackupTaskRequest request,
                 Status& last_error);
  Task<> StopTask(RangeState& range, proto::BackupTaskRequest request);
  size_t CountDoneRanges() const;

  Clock& clock_;
  BackupTaskClient& client_;
  FileErrors file_errors_;
  std::map<uint64_t, RangeState> ranges_;  // By first hash.
  std::map<NodeId, int> task_counts_;
  ShardId unavailable_shard_id_ = 0;
  ShardId full_shard_id_ = 0;  // A restore waits for its disk space.
  Status error_;
  Signal task_ended_;
};

}  // namespace waybill
