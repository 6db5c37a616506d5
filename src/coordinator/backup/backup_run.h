#pragma once

#include <optional>

#include "coordinator/backup/backup_ranges.h"

namespace waybill {

// Carries out one backup or restore from its progress in the log, for as long as this coordinator
// is the appender. It appends nothing itself: its owner calls Advance and appends the result.
class BackupRun {
 public:
  BackupRun(Clock& clock, RpcClient& rpc, std::function<ClusterView()> make_view,
            const proto::Operation& operation);

  // operation is the log's current version. Returns the version that should replace it, if any.
  std::optional<proto::Operation> Advance(const proto::Operation& operation);
  // The current progress, without the ranges.
  proto::BackupProgress MakeSummary() const;

 private:
  bool IsBackup() const { return spec_.kind() == proto::OPERATION_KIND_BACKUP; }
  // Whether it is a restore with kRestoreCountsFeature.
  bool HasRestoreCounts() const;
  proto::BackupTaskRequest MakeRequest(proto::BackupTaskKind kind) const;
  proto::BackupProgress MakeCheckpoint() const;
  proto::Operation MakeFinishedOperation(proto::Operation operation,
                                         proto::OperationState state) const;
  Task<> StoreResult(Task<Status> task);
  Task<Status> RunBackup();
  Task<Status> CommitBackup();
  Task<StatusOr<proto::BackupTaskResponse>> FindBackup();
  Task<Status> RunRestore();
  Status CheckRestoreIsComplete() const;
  // Fails if it stays unknown whether the backup has published its descriptor.
  Task<Status> AbortTasks();
  Task<> ConfirmAbort(Status& result);

  Clock& clock_;
  const proto::OperationSpec spec_;
  const uint64_t request_id_;
  const int64_t start_time_us_;
  // Without the ranges and the counts.
  proto::BackupProgress progress_;
  BackupTaskClient client_;
  BackupRanges ranges_;
  Status last_error_;  // Of an attempt that is repeated.

  // The state of the operation for which task_ was started.
  std::optional<proto::OperationState> task_state_;
  std::optional<Status> result_;
  proto::BackupPhase logged_phase_;
  Signal phase_logged_;
  TimePoint next_checkpoint_time_ = TimePoint::min();
  TaskScope task_;
};

}  // namespace waybill
