#include "coordinator/log/log_follower.h"

#include "common/log.h"
#include "coordinator/log/checkpoint.h"

namespace waybill {
namespace {

Status ApplyRecords(ClusterState& state, const std::vector<StoredRecord>& records,
                    LogIndex last_index = std::numeric_limits<LogIndex>::max()) {
  for (const StoredRecord& record : records) {
    if (record.index != state.GetNextIndex() || record.index > last_index) break;
    RETURN_IF_ERROR(state.ApplyRecord(record.bytes));
  }
  return OkStatus();
}

}  // namespace

bool IsFrozenError(const Status& status) { return GetReason(status) == ErrorReason::kLogFrozen; }

LogFollower::LogFollower(Runtime& runtime, CoordinationLog& log, size_t retained_edits_per_shard,
                         Callbacks callbacks)
    : runtime_(runtime),
      log_(log),
      retained_edits_per_shard_(retained_edits_per_shard),
      callbacks_(std::move(callbacks)),
      state_(retained_edits_per_shard) {}

Task<StatusOr<bool>> LogFollower::ReadRecords() {
  if (needs_restore_) co_return co_await ContinueRestore();
  const LogIndex first_index =
      divergence_.ok() ? state_.GetNextIndex() : GetFirstIndex(GetEpoch(state_.GetIndex()) + 1);
  if (const auto records = GetPrefetchedRecords(state_.GetNextIndex());
      !records.empty() && divergence_.ok() && !has_fatal_error_) {
    AdvanceState([&] { return ApplyRecords(state_, records); });
    co_return true;
  }
  prefetcher_.reset();
  CO_ASSIGN_OR_RETURN(const std::vector<StoredRecord> records,
                      co_await log_.ReadRecords(first_index));
  if (records.empty()) co_return false;
  // An old copy may have replaced an empty log. Only a restore reads up to its head, which
  // LogConfirmation needs to tell its records from new ones.
  if (records.front().index != state_.GetNextIndex() || !state_.IsInitialized()) {
    needs_restore_ = true;
    if (GetEpoch(records.front().index) == GetEpoch(state_.GetIndex())) {
      prefetcher_.emplace(runtime_.clock, log_);
    }
    co_return true;
  }
  AdvanceState([&] { return ApplyRecords(state_, records); });
  // Only a read as long as the longest so far can have been cut short by the log's limit.
  max_read_record_count_ = std::max(max_read_record_count_, records.size());
  co_return records.size() == max_read_record_count_;
}

Task<StatusOr<bool>> LogFollower::ContinueRestore() {
  if (!restored_state_) {
    CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, co_await log_.ReadCheckpoint());
    if (is_loaded_ && checkpoint.head.index <= state_.GetIndex()) {
      needs_restore_ = false;  // The read was stale.
      co_return false;
    }
    restore_head_ = checkpoint.head;
    StatusOr<ClusterState> loaded = co_await LoadCheckpointOnWorkers(
        runtime_.workers, std::move(checkpoint), retained_edits_per_shard_);
    StopOnError(loaded.status());
    if (!loaded.ok()) co_return stop_status_;
    restored_state_ = *std::move(loaded);
  }

  if (restored_state_->GetIndex() < restore_head_.index) {
    const LogIndex next_index = restored_state_->GetNextIndex();
    std::vector<StoredRecord> records = GetPrefetchedRecords(next_index);
    if (records.empty()) {
      CO_ASSIGN_OR_RETURN(records, co_await log_.ReadRecords(next_index));
    }
    if (records.empty()) co_return false;
    if (records.front().index != next_index) {
      restored_state_.reset();
      prefetcher_.emplace(runtime_.clock, log_);
      co_return MakeError(StatusCode::kUnavailable,
                          "record {} was trimmed while the checkpoint was being restored",
                          next_index);
    }
    if (const Status status = ApplyRecords(*restored_state_, records, restore_head_.index);
        !status.ok()) {
      restored_state_.reset();
      prefetcher_.reset();
      // The log may have been replaced between the reads.
      if (status.code() != StatusCode::kFailedPrecondition) StopWithFatalError(status);
      co_return status;
    }
  }
  if (restored_state_->GetIndex() == restore_head_.index) AdoptRestoredState();
  co_return true;
}

std::vector<StoredRecord> LogFollower::GetPrefetchedRecords(LogIndex first_index) {
  return prefetcher_ ? prefetcher_->GetRecords(first_index) : std::vector<StoredRecord>();
}

void LogFollower::AdoptRestoredState() {
  if (GetEpoch(restored_state_->GetIndex()) > GetEpoch(state_.GetIndex())) {
    divergence_ = OkStatus();
  } else {
    StopOnError(restored_state_->CheckPosition(state_.GetPosition()));
  }
  if (divergence_.ok()) {
    AdvanceState([&] {
      state_ = *std::move(restored_state_);
      is_loaded_ = true;
      return OkStatus();
    });
    LogInfo("restored the cluster state", {{"record", state_.GetIndex()}});
    CheckHead(restore_head_);
  }
  needs_restore_ = false;
  restored_state_.reset();
}

void LogFollower::ApplyAppendedRecord(const proto::LogRecord& record, uint64_t checksum) {
  AdvanceState([&] { return state_.ApplyRecord(record, checksum); });
}

void LogFollower::AdvanceState(absl::FunctionRef<Status()> change) {
  if (has_fatal_error_ || !divergence_.ok()) return;
  const SharedTopology previous_topology = state_.GetTopology();
  const uint64_t previous_history_id = state_.GetHistoryId();
  StopOnError(change());
  if (has_fatal_error_) return;
  confirmation_.FollowState(state_);
  UpdateStopStatus();
  last_record_time_ = runtime_.clock.GetTime();
  if (state_.GetHistoryId() != previous_history_id) run_start_time_ = last_record_time_;
  if (state_.GetTopology() != previous_topology) callbacks_.on_topology_change();
  callbacks_.on_state_change();
}

void LogFollower::CheckHead(LogHead head) {
  if (head.index > state_.GetIndex() || head == GetHead()) return;
  MarkDiverged(
      MakeError(StatusCode::kFailedPrecondition,
                "the head in etcd is record {} with checksum {:016x}, but this coordinator has "
                "applied record {} with checksum {:016x}",
                head.index, head.record_checksum, state_.GetIndex(), state_.GetRecordChecksum()));
}

void LogFollower::StopOnError(const Status& status) {
  if (status.code() == StatusCode::kFailedPrecondition) {
    MarkDiverged(status);
  } else if (!status.ok()) {
    StopWithFatalError(status);
  }
}

void LogFollower::MarkDiverged(const Status& cause) {
  if (has_fatal_error_ || !divergence_.ok()) return;
  divergence_ = cause;
  UpdateStopStatus();
  callbacks_.on_divergence();
}

void LogFollower::UpdateStopStatus() {
  const std::string reason =
      divergence_.ok() ? state_.GetFreezeReason() : MakeFreezeReason(divergence_);
  const Status status = reason.empty()
                            ? OkStatus()
                            : MakeError(StatusCode::kUnavailable, ErrorReason::kLogFrozen,
                                        "commits are frozen: {}", reason);
  if (std::exchange(stop_status_, status) == status) return;
  status.ok() ? LogInfo("commits are no longer frozen")
              : LogError("commits are frozen", {{"reason", reason}});
}

void LogFollower::StopWithFatalError(const Status& error) {
  if (std::exchange(has_fatal_error_, true)) return;
  stop_status_ = MakeError(StatusCode::kUnavailable, "the coordinator is exiting: {}", error);
  callbacks_.on_fatal_error(error);
}

}  // namespace waybill
