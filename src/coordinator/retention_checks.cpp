#include "coordinator/retention_checks.h"

#include <algorithm>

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

size_t ComputeMajoritySize(const Topology& topology,
                           absl::FunctionRef<bool(const proto::Process&)> is_up) {
  const proto::Topology& message = topology.GetMessage();
  const auto is_counted = [&](const proto::Process& process) {
    const auto is_hosted = [&](const proto::Shard& shard) {
      return FindAssignment(shard, process.id()) != nullptr;
    };
    return process.role() == proto::ROLE_NODE &&
           (std::ranges::count(message.drained_node_ids(), process.id()) == 0 || is_up(process) ||
            std::ranges::any_of(message.shards(), is_hosted));
  };
  return std::ranges::count_if(message.processes(), is_counted) / 2 + 1;
}

bool IsRunningMedianSafe(size_t running_count, size_t majority_size) {
  return running_count / 2 + 1 >= majority_size;
}

Status MakeMissingClocksError(size_t majority_size, size_t report_count) {
  return MakeError(StatusCode::kResourceExhausted,
                   "the current time needs the clocks of {} nodes, and {} have reported; start "
                   "the nodes that are down, or forget them",
                   majority_size, report_count);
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
