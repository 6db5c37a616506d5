#include "coordinator/backup/backup_run.h"

#include <tuple>

#include "coordinator/backup/backup_status.h"
#include "coordinator/operations/scheduler.h"
#include "manifest/backup_features.h"
#include "manifest/restore_counts.h"
#include "manifest/verification_schedule.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// A node that is slower is checked when it gets a range.
constexpr Duration kCheckTimeout = 10s;
// A task that is not reached ends with its lease, and the next backup removes the lock.
constexpr Duration kAbortTimeout = 3s;
// Bounded, because no other backup can start meanwhile, and a directory may never answer.
constexpr Duration kCommitAbortTimeout = 30s;
constexpr Duration kCheckpointInterval = 2s;

}  // namespace

BackupRun::BackupRun(Clock& clock, RpcClient& rpc, std::function<ClusterView()> make_view,
                     const proto::Operation& operation)
    : clock_(clock),
      spec_(operation.spec()),
      request_id_(operation.request_id()),
      start_time_us_(operation.start_time_us()),
      progress_(operation.backup()),
      client_(clock, rpc, std::move(make_view)),
      ranges_(clock, client_, operation.backup()),
      logged_phase_(progress_.phase()) {
  progress_.clear_ranges();
  progress_.clear_counts();
  progress_.clear_activity();
  progress_.clear_file_errors();
  if (!IsBackup() && logged_phase_ == proto::BACKUP_PHASE_CHECKING) {
    progress_.set_start_version(operation.version());
  }
}

std::optional<proto::Operation> BackupRun::Advance(const proto::Operation& operation) {
  const bool is_cancelling = operation.state() == proto::OPERATION_STATE_CANCELLING;
  if (std::exchange(task_state_, operation.state()) != operation.state()) {
    task_.CancelTasks();
    result_.reset();
    task_.Spawn(StoreResult(is_cancelling ? AbortTasks()
                            : IsBackup()  ? RunBackup()
                                          : RunRestore()));
  }
  if (std::exchange(logged_phase_, operation.backup().phase()) != operation.backup().phase()) {
    phase_logged_.NotifyAll();
  }
  if (is_cancelling) {
    if (!result_) return std::nullopt;
    proto::Operation finished = MakeFinishedOperation(
        operation, operation.error().empty() ? proto::OPERATION_STATE_CANCELLED
                                             : proto::OPERATION_STATE_FAILED);
    if (IsBackup() && progress_.has_totals()) {
      // The cancellation or the error came after the descriptor, so the directory lists the backup.
      finished.set_state(proto::OPERATION_STATE_DONE);
      finished.clear_error();
    } else if (!result_->ok()) {
      finished.set_error(
          fmt::format("{}{}backup {} may be complete all the same; check `waybill backup list`: {}",
                      operation.error(), operation.error().empty() ? "" : "; ", progress_.name(),
                      FormatError(*result_)));
    }
    return finished;
  }
  if (result_ && result_->ok())
    return MakeFinishedOperation(operation, proto::OPERATION_STATE_DONE);
  if (!result_ && progress_.phase() == logged_phase_ && clock_.GetTime() < next_checkpoint_time_) {
    return std::nullopt;
  }
  next_checkpoint_time_ = clock_.GetTime() + kCheckpointInterval;
  proto::Operation updated = operation;
  *updated.mutable_backup() = MakeCheckpoint();
  if (result_) FailOperation(updated, FormatError(*result_));
  if (updated.SerializeAsString() == operation.SerializeAsString()) return std::nullopt;
  return updated;
}

proto::BackupProgress BackupRun::MakeCheckpoint() const {
  proto::BackupProgress progress = progress_;
  if (progress.phase() != proto::BACKUP_PHASE_CHECKING) ranges_.FillCheckpoint(progress);
  return progress;
}

proto::BackupProgress BackupRun::MakeSummary() const {
  proto::BackupProgress progress = progress_;
  ranges_.FillSummary(progress);
  std::string& activity = *progress.mutable_activity();
  if (task_state_ == proto::OPERATION_STATE_CANCELLING) {
    activity = "stopping the nodes' tasks";
    return progress;
  }
  if (activity.empty()) activity = "checking the files";
  if (!last_error_.ok()) activity += "; an attempt failed on " + FormatError(last_error_);
  return progress;
}

proto::Operation BackupRun::MakeFinishedOperation(proto::Operation operation,
                                                  proto::OperationState state) const {
  proto::BackupProgress& progress = *operation.mutable_backup() = MakeSummary();
  progress.clear_activity();
  progress.clear_start_version();
  progress.clear_remaining_byte_count();
  if (!IsBackup()) progress.set_has_incomplete_counts(!ranges_.HasCompleteCounts());
  operation.set_state(state);
  operation.set_finish_time_us(clock_.GetWallTimeUs());
  return operation;
}

bool BackupRun::HasRestoreCounts() const {
  return !IsBackup() && client_.MakeView().GetTopology().HasFeature(kRestoreCountsFeature);
}

proto::BackupTaskRequest BackupRun::MakeRequest(proto::BackupTaskKind kind) const {
  proto::BackupTaskRequest request;
  request.set_request_id(request_id_);
  request.set_kind(kind);
  request.set_directory(spec_.directory());
  request.set_name(progress_.name());
  request.set_start_version(progress_.start_version());
  request.set_min_erasure_record_count(progress_.source().erasure_record_count());
  request.set_is_expiry_held(true);
  request.set_allows_other_tzdata(spec_.allows_other_tzdata());
  request.set_tie_order(spec_.tie_order());
  const ClusterView view = client_.MakeView();
  if (IsBackup() && view.GetTopology().HasFeature(kVerificationScheduleFeature)) {
    request.set_should_verify_all(!spec_.allows_sampling());
    request.set_allows_sampling(spec_.allows_sampling());
    for (const auto& cluster : view.GetTopology().GetMessage().settings().source_clusters()) {
      proto::BackupSource& source = *request.add_sources();
      source.set_cluster_id(cluster.cluster_id());
      source.set_erasure_record_time_us(cluster.last_backup_time_us());
    }
  }
  if (spec_.has_filter()) *request.mutable_filter() = spec_.filter();
  return request;
}

Task<> BackupRun::StoreResult(Task<Status> task) { result_ = co_await task; }

Task<Status> BackupRun::RunBackup() {
  if (progress_.phase() == proto::BACKUP_PHASE_CHECKING) {
    const auto begin_request = MakeRequest(proto::BACKUP_TASK_KIND_BEGIN_BACKUP);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await client_.RunOnAnyNode(begin_request, last_error_));
    if (response.has_source()) {
      *progress_.mutable_source() = response.source();
    } else {
      CO_RETURN_IF_ERROR(co_await client_.RunOnAllNodes(
          MakeRequest(proto::BACKUP_TASK_KIND_CHECK_LOCK), kCheckTimeout));
    }
    progress_.set_phase(proto::BACKUP_PHASE_COPYING);
  }
  // A successor must know that nodes may have tasks.
  while (logged_phase_ == proto::BACKUP_PHASE_CHECKING) co_await phase_logged_.Wait();
  CO_RETURN_IF_ERROR(
      co_await ranges_.RunTasks(MakeRequest(proto::BACKUP_TASK_KIND_COPY_RANGE), last_error_));
  if (!progress_.has_source()) co_return co_await CommitBackup();
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "this cluster's erasures are now recorded in {0}, but no backup was made: "
                      "{0} holds the backups of cluster {1:016x}, from which this one was "
                      "restored; back up to another directory. If that cluster is still in use, "
                      "undo this by appending .lost to the names of the new files in {0}/erasures",
                      spec_.directory(), progress_.source().cluster_id());
}

// The log gets the ranges first, so that every coordinator commits the same ones, and none copies a
// range after the commit has removed the lock.
Task<Status> BackupRun::CommitBackup() {
  progress_.set_phase(proto::BACKUP_PHASE_COMMITTING);
  while (logged_phase_ != proto::BACKUP_PHASE_COMMITTING) co_await phase_logged_.Wait();
  proto::BackupTaskRequest request = MakeRequest(proto::BACKUP_TASK_KIND_COMMIT_BACKUP);
  request.set_start_time_us(start_time_us_);
  for (const auto checkpoint = MakeCheckpoint(); const auto& range : checkpoint.ranges()) {
    proto::BackupManifestReference& reference = *request.add_manifests();
    *reference.mutable_hash_range() = range.hash_range();
    reference.set_checksum(range.manifest_checksum());
  }
  CO_ASSIGN_OR_RETURN(const auto response, co_await client_.RunOnAnyNode(request, last_error_));
  *progress_.mutable_totals() = response.totals();
  co_return OkStatus();
}

// One node may see an outdated copy of the directory, so the latest backup is the latest that any
// node sees, and so are the erasures. That node then fails the check of the descriptor.
Task<StatusOr<proto::BackupTaskResponse>> BackupRun::FindBackup() {
  const auto request = MakeRequest(proto::BACKUP_TASK_KIND_BEGIN_RESTORE);
  CO_ASSIGN_OR_RETURN(auto latest, co_await client_.RunOnAnyNode(request, last_error_));
  const auto get_rank = [](const proto::BackupTaskResponse& response) {
    return std::tuple(response.name(), response.has_source(),
                      response.source().erasure_record_count());
  };
  const auto keep_latest = [&](const proto::BackupTaskResponse& response) {
    if (get_rank(response) > get_rank(latest)) latest = response;
  };
  CO_RETURN_IF_ERROR(co_await client_.RunOnAllNodes(request, kCheckTimeout, keep_latest));
  co_return latest;
}

Task<Status> BackupRun::RunRestore() {
  if (progress_.phase() == proto::BACKUP_PHASE_CHECKING) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await FindBackup());
    progress_.set_name(response.name());
    *progress_.mutable_totals() = response.totals();
    if (response.has_source()) *progress_.mutable_source() = response.source();
    CO_RETURN_IF_ERROR(co_await client_.RunOnAllNodes(
        MakeRequest(proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR), kCheckTimeout));
    progress_.set_phase(proto::BACKUP_PHASE_COPYING);
  }
  // A successor must not choose a later backup once an event of this one has been inserted.
  while (logged_phase_ != proto::BACKUP_PHASE_COPYING) co_await phase_logged_.Wait();
  proto::BackupTaskRequest request = MakeRequest(proto::BACKUP_TASK_KIND_RESTORE_RANGE);
  request.set_is_first_attempt(true);
  CO_RETURN_IF_ERROR(co_await ranges_.RunTasks(std::move(request), last_error_));
  co_return CheckRestoreIsComplete();
}

Status BackupRun::CheckRestoreIsComplete() const {
  const proto::BackupProgress progress = MakeCheckpoint();
  const uint64_t read_count = CountRestoredEvents(progress.counts());
  const uint64_t expected_count = progress.totals().row_count();
  const uint64_t omitted_count = progress.counts().omitted_count();
  std::string omissions;
  if (omitted_count > 0) {
    omissions = fmt::format(
        "a node of release 3 has omitted {} events, because they cannot keep their order among "
        "equal times; run `waybill upgrade finalize`, and repeat the restore",
        omitted_count);
  }
  // A node that restarts loses its file_errors, but the counts are part of its checkpoint.
  const bool has_read_all_rows = spec_.has_filter() ? progress.counts().file_error_count() == 0
                                                    : read_count + omitted_count == expected_count;
  if (has_read_all_rows && progress.file_errors().empty()) {
    return omissions.empty() ? OkStatus() : absl::FailedPreconditionError(omissions);
  }
  std::string message = fmt::format(
      "backup {} is damaged or unreadable: {} of its {} events were restored, and `waybill backup "
      "verify` lists "
      "every such file",
      progress.name(), read_count, expected_count);
  for (const std::string& error : progress.file_errors()) message.append("; ").append(error);
  if (!omissions.empty()) message.append("; ").append(omissions);
  return absl::DataLossError(message);
}

Task<Status> BackupRun::AbortTasks() {
  if (HasRestoreCounts()) {
    co_await ranges_.StopTasks(MakeRequest(proto::BACKUP_TASK_KIND_RESTORE_RANGE));
  }
  const auto request = MakeRequest(IsBackup() ? proto::BACKUP_TASK_KIND_ABORT_BACKUP
                                              : proto::BACKUP_TASK_KIND_ABORT_RESTORE);
  // In an earlier phase, a descriptor with this name is that of another backup.
  const bool is_committing = progress_.phase() == proto::BACKUP_PHASE_COMMITTING;
  const auto keep_totals = [this, is_committing](const proto::BackupTaskResponse& response) {
    if (is_committing && response.has_totals()) *progress_.mutable_totals() = response.totals();
  };
  (co_await client_.RunOnAllNodes(request, kAbortTimeout, keep_totals)).IgnoreError();
  if (!is_committing || progress_.has_totals()) co_return OkStatus();
  Status result = MakeError(StatusCode::kUnavailable, "no node has read the directory within {} s",
                            kCommitAbortTimeout / 1s);
  TaskGroup tasks;
  tasks.Spawn(ConfirmAbort(result));
  co_await tasks.WaitForAll(clock_, clock_.GetTime() + kCommitAbortTimeout);
  if (result.ok() && !progress_.has_totals() && IsBucketLocation(spec_.directory())) {
    co_return absl::UnavailableError("the bucket may still complete the descriptor's upload");
  }
  co_return result;
}

Task<> BackupRun::ConfirmAbort(Status& result) {
  const auto response =
      co_await client_.RunOnAnyNode(MakeRequest(proto::BACKUP_TASK_KIND_ABORT_BACKUP), last_error_);
  if (response.ok() && response->has_totals()) *progress_.mutable_totals() = response->totals();
  result = response.status();
}

}  // namespace waybill
