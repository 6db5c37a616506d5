#include "coordinator/operations/progress.h"

#include "coordinator/backup/backup_status.h"
#include "coordinator/operations/operation_queries.h"

namespace waybill {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr size_t kMaxSampleCount = 16;

ByteCounts CountBytes(const ClusterView& view, const proto::Operation& operation) {
  if (IsBackupOrRestore(operation.spec())) return CountBackupBytes(view, operation);
  ByteCounts counts;
  for (const proto::OperationStep& step : operation.steps()) {
    const ReplicaView* target =
        IsInProgress(step) ? view.GetShardOfHash(step.hash()).FindReplica(step.target_node_id())
                           : nullptr;
    if (step.is_done() || (target != nullptr && !target->IsSeeding())) {
      counts.copied_byte_count += step.byte_count();
    } else if (target != nullptr && target->report != nullptr) {
      counts.copied_byte_count += target->report->copied_byte_count();
      counts.remaining_byte_count += target->report->missing_byte_count();
    } else if (operation.state() == proto::OPERATION_STATE_RUNNING) {
      counts.remaining_byte_count += step.byte_count();
    }
  }
  return counts;
}

// Gives the hash if the shard has yet to be created, or has been replaced since.
std::string DescribeShard(const ClusterView& view, const proto::Operation& operation,
                          const proto::OperationStep& step) {
  const proto::OperationSpec& spec = operation.spec();
  if (spec.shard_ids_size() == 1) return fmt::format("shard {}", spec.shard_ids(0));
  const proto::Shard& shard = *view.GetShardOfHash(step.hash()).message;
  const bool is_current =
      (operation.id() == 0 || shard.creation_version() <= operation.version()) &&
      shard.hash_range().first() == step.hash() &&
      (operation.steps(0).kind() != proto::STEP_KIND_SPLIT || !IsPending(step)) &&
      (spec.shard_ids().empty() || operation.created_shard_ids().empty());
  return is_current ? fmt::format("shard {}", shard.id())
                    : fmt::format("the shard at hash {:016x}", step.hash());
}

std::string DescribeStep(const ClusterView& view, const proto::Operation& operation,
                         const proto::OperationStep& step) {
  const proto::OperationSpec& spec = operation.spec();
  if (step.kind() == proto::STEP_KIND_MERGE) {
    return fmt::format("merge shards {}", fmt::join(spec.shard_ids(), " and "));
  }
  if (step.kind() == proto::STEP_KIND_SPLIT) {
    if (step.is_done() && spec.shard_ids().empty()) {
      return fmt::format("split a shard at hash {:016x}", step.hash());
    }
    const ShardId id =
        spec.shard_ids().empty() ? view.GetShardOfHash(step.hash()).GetId() : spec.shard_ids(0);
    return fmt::format("split shard {} at hash {:016x}", id, step.hash());
  }
  const std::string shard = DescribeShard(view, operation, step);
  const auto get_name = [&](NodeId id) { return view.nodes.GetName(id); };
  if (step.source_node_id() == 0) {
    return fmt::format("add a replica of {} on {}", shard, get_name(step.target_node_id()));
  }
  if (step.target_node_id() == 0) {
    return fmt::format("remove the replica of {} from {}", shard, get_name(step.source_node_id()));
  }
  return fmt::format("move {} from {} to {}", shard, get_name(step.source_node_id()),
                     get_name(step.target_node_id()));
}

}  // namespace

void ProgressTracker::SampleProgress(const ClusterView& view, TimePoint now) {
  std::erase_if(samples_, [&](const auto& entry) {
    const auto operation = view.operations.find(entry.first);
    return operation == view.operations.end() || HasFinished(operation->second);
  });
  for (const auto& [id, operation] : view.operations) {
    if (HasFinished(operation)) continue;
    std::deque<Sample>& samples = samples_[id];
    if (!samples.empty() && now < samples.back().time + kSampleInterval) continue;
    const uint64_t copied_byte_count = CountBytes(view, operation).copied_byte_count;
    // The count falls when a target restarts or a move is rolled back.
    if (!samples.empty() && copied_byte_count < samples.back().copied_byte_count) samples.clear();
    samples.push_back({now, copied_byte_count});
    if (samples.size() > kMaxSampleCount) samples.pop_front();
  }
}

uint64_t ProgressTracker::ComputeRate(uint64_t operation_id) const {
  const auto found = samples_.find(operation_id);
  if (found == samples_.end() || found->second.size() < 2) return 0;
  const Sample& first = found->second.front();
  const Sample& last = found->second.back();
  return uint64_t(double(last.copied_byte_count - first.copied_byte_count) /
                  std::chrono::duration<double>(last.time - first.time).count());
}

proto::OperationStatus ProgressTracker::MakeStatus(const ClusterView& view,
                                                   const proto::Operation& operation) const {
  proto::OperationStatus status;
  *status.mutable_operation() = operation;
  for (const proto::OperationStep& step : operation.steps()) {
    status.add_step_descriptions(DescribeStep(view, operation, step));
  }
  if (IsBackupOrRestore(operation.spec())) DescribeBackupPhases(view, status);
  const ByteCounts counts = CountBytes(view, operation);
  status.set_copied_byte_count(counts.copied_byte_count);
  status.set_remaining_byte_count(counts.remaining_byte_count);
  if (!HasFinished(operation)) status.set_bytes_per_second(ComputeRate(operation.id()));
  return status;
}

}  // namespace waybill
