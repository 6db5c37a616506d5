#include "coordinator_client/retention_checks.h"

#include "event/timestamp.h"

namespace waybill {
namespace {

std::string DescribeRowCount(uint64_t min_count, uint64_t max_count) {
  if (min_count == max_count) return fmt::to_string(max_count);
  return min_count == 0 ? fmt::format("up to {}", max_count)
                        : fmt::format("{} to {}", min_count, max_count);
}

}  // namespace

std::string MakeDeletionWarning(const proto::RetentionPlan& plan) {
  if (plan.max_expired_row_count() == 0) return "";
  return fmt::format("this permanently deletes the events before {}: {} of {} stored events",
                     FormatTimestamp(plan.retention().cutoff_us()),
                     DescribeRowCount(plan.min_expired_row_count(), plan.max_expired_row_count()),
                     plan.total_row_count());
}

Status CheckCountsAreComplete(const Topology& topology, const proto::RetentionPlan& plan) {
  if (ReadCutoff(plan.retention()) <= topology.GetCutoff() ||
      !HasRestoringReplicas(topology.GetMessage())) {
    return OkStatus();
  }
  return absl::ResourceExhaustedError(
      "a recovery is still inserting events, so those that would expire cannot be counted; repeat "
      "the request when it has finished");
}

bool IsCopyingBackup(const proto::Operation& operation) {
  return operation.spec().kind() == proto::OPERATION_KIND_BACKUP &&
         operation.state() == proto::OPERATION_STATE_RUNNING &&
         operation.backup().phase() != proto::BACKUP_PHASE_COMMITTING;
}

Status CheckBackupConflict(const proto::RetentionPlan& plan, const proto::Operation& operation) {
  if (plan.max_expired_row_count() == 0 || !IsCopyingBackup(operation)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "operation {} is a backup, which needs the events that would expire; wait for "
                   "it or cancel it",
                   operation.id());
}

}  // namespace waybill
