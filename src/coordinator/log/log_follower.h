#pragma once

#include <functional>
#include <optional>

#include "coordinator/log/coordination_log.h"
#include "coordinator/log/log_confirmation.h"
#include "coordinator/log/record_prefetcher.h"
#include "manifest/cluster_state.h"
#include "runtime/runtime.h"

namespace waybill {

// Whether status, possibly relayed by another coordinator, says that commits are frozen.
bool IsFrozenError(const Status& status);

// Keeps a ClusterState at a prefix of the log. Within an epoch, the state only advances along one
// history. At most one call that returns a Task may be in progress.
class LogFollower {
 public:
  struct Callbacks {
    std::function<void()> on_topology_change;
    std::function<void()> on_divergence;
    // The log is corrupt, or needs a newer binary.
    std::function<void(Status)> on_fatal_error;
    std::function<void()> on_state_change = [] {};
  };

  LogFollower(Runtime& runtime, CoordinationLog& log, size_t retained_edits_per_shard,
              Callbacks callbacks);

  const ClusterState& GetState() const { return state_; }
  LogConfirmation& GetConfirmation() { return confirmation_; }
  LogHead GetHead() const { return {state_.GetIndex(), state_.GetRecordChecksum()}; }
  // False until the first checkpoint has been restored.
  bool IsLoaded() const { return is_loaded_; }
  // When the state last advanced, and when its history id last changed.
  TimePoint GetLastRecordTime() const { return last_record_time_; }
  TimePoint GetRunStartTime() const { return run_start_time_; }

  // Makes one read, and applies the result. The value tells whether to read again at once.
  Task<StatusOr<bool>> ReadRecords();
  // Applies the record that this process has appended.
  void ApplyAppendedRecord(const proto::LogRecord& record, uint64_t checksum);
  // Diverges if head, the result of a guarded write, contradicts the state.
  void CheckHead(LogHead head);

  // Why the log does not continue the state, or OK. The state then waits for a later epoch.
  const Status& GetDivergence() const { return divergence_; }
  // Permanent.
  void StopWithFatalError(const Status& error);
  bool HasFatalError() const { return has_fatal_error_; }
  // A retryable error after a fatal error, a divergence or a frozen record. Otherwise OK.
  const Status& GetStopStatus() const { return stop_status_; }

 private:
  // Loads the checkpoint if necessary, and makes one read towards its head.
  Task<StatusOr<bool>> ContinueRestore();
  void AdoptRestoredState();
  // Empty without a prefetcher_, or if it lacks the record at first_index.
  std::vector<StoredRecord> GetPrefetchedRecords(LogIndex first_index);
  // Runs change, which advances the state, and then announces what has changed.
  void AdvanceState(absl::FunctionRef<Status()> change);
  void StopOnError(const Status& status);
  void MarkDiverged(const Status& cause);
  void UpdateStopStatus();

  Runtime& runtime_;
  CoordinationLog& log_;
  const size_t retained_edits_per_shard_;
  const Callbacks callbacks_;
  ClusterState state_;
  LogConfirmation confirmation_;
  bool is_loaded_ = false;
  bool needs_restore_ = true;
  std::optional<ClusterState> restored_state_;
  LogHead restore_head_;
  // From a restore that trimming has overtaken, until the state has caught up.
  std::optional<RecordPrefetcher> prefetcher_;
  size_t max_read_record_count_ = 1;
  TimePoint last_record_time_;
  TimePoint run_start_time_;
  Status divergence_;
  bool has_fatal_error_ = false;
  Status stop_status_;
};

}  // namespace waybill
