#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/operations/backup_task_client.h"

namespace waybill {

// Gives each hash range of a backup or a restore to a replica of its shard, until all are done. A
// range is only ever cut, when its shard has been split, so the ranges always cover every hash
// once.
class BackupRanges {
 public:
  using FileErrors = google::protobuf::RepeatedPtrField<std::string>;

  // If progress has no ranges, it starts from the beginning. is_inherited is that of BackupRun.
  BackupRanges(Clock& clock, BackupTaskClient& client, const proto::BackupProgress& progress,
               bool is_inherited);

  // Precedes the task that begins a backup, which creates the directory. Fails if release 1 would
  // reuse the files of a finished backup, and no node could verify them.
  Task<Status> CheckDirectory(proto::BackupTaskRequest request);
  // request lacks only the range. Keeps the cause of the last failed attempt in last_error.
  Task<Status> RunTasks(proto::BackupTaskRequest request, Status& last_error);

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
    uint64_t shard_byte_count = 0;
    int failure_count = 0;  // Since the last attempt that made progress.
    // The fewest bytes that a failed attempt at a backup has left to copy.
    uint64_t min_remaining_byte_count = UINT64_MAX;
    Backoff backoff = BackupTaskClient::kRetryBackoff;
    TimePoint retry_time = TimePoint::min();
    bool may_be_from_release_1 = false;  // Whether such a node may have finished the range.
  };

  void StartTasks(const proto::BackupTaskRequest& request, Status& last_error, TaskScope& tasks);
  void CutRange(RangeState& range, uint64_t last_hash);
  NodeId ChooseNode(NodeSet nodes, const RangeState& range) const;
  // Asks each release 1 node to stop the tasks of these operations. Fails unless each confirms that
  // or refuses the connection.
  Task<Status> DrainRelease1Nodes(std::vector<uint64_t> request_ids, Status& last_error);
  Task<> RunTask(RangeState& range, proto::Process node, proto::BackupTaskRequest request,
                 Status& last_error);
  // Release 1 reuses a file of the right size without reading it, so upgraded nodes read them.
  Task<Status> VerifyReusedParts(proto::BackupTaskRequest request, Status& last_error);
  // Takes ranges until none is left or one has failed.
  Task<> VerifyRanges(proto::BackupTaskRequest request, size_t node_index,
                      std::vector<proto::RangeProgress>& ranges, Status& last_error);
  Task<StatusOr<std::string>> FindLatestBackup(proto::BackupTaskRequest request);
  // Whether the directory had no parts when this backup began.
  Task<bool> IsFirstBackup(proto::BackupTaskRequest request);
  size_t CountDoneRanges() const;

  Clock& clock_;
  BackupTaskClient& client_;
  FileErrors file_errors_;
  std::map<uint64_t, RangeState> ranges_;  // By first hash.
  std::map<NodeId, int> task_counts_;
  // The nodes that may still run a task of this backup which nobody polls.
  std::set<NodeId> abandoned_node_ids_;
  const bool is_resumed_;  // Whether an earlier appender has logged the end of the check.
  // Whether an earlier appender may have left a task on any node. Those of releases 1 and 2 start
  // tasks before they log the end of the check.
  const bool may_have_earlier_tasks_;
  bool is_directory_new_;  // False if that is unknown.
  ShardId unavailable_shard_id_ = 0;
  Status error_;
  Signal task_ended_;
};

}  // namespace waybill
