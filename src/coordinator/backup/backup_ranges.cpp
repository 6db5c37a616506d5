#include "coordinator/backup/backup_ranges.h"

#include <algorithm>
#include <utility>

#include "common/disk_reserve.h"
#include "coordinator/backup/backup_status.h"
#include "manifest/quorum.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr int kMaxTasksPerNode = 2;
constexpr Duration kSchedulingInterval = 200ms;
// Covers a write whose first attempt times out.
constexpr Duration kStopTimeout = 6s;
constexpr int kMaxFileErrorCount = 12;
constexpr size_t kMaxFileErrorSize = 2 * kKiB;

void AddFileErrors(const proto::BackupTaskResponse& report, BackupRanges::FileErrors& errors) {
  for (const std::string& error : report.file_errors()) {
    std::string text = error.substr(0, kMaxFileErrorSize);
    if (errors.size() < kMaxFileErrorCount && std::count(errors.begin(), errors.end(), text) == 0) {
      errors.Add(std::move(text));
    }
  }
}

// Those of nodes on which a restore may run. None if it could leave the shard without a quorum of
// replicas that accept writes.
NodeSet SelectNodesWithSpace(const ClusterView& view, NodeSet nodes) {
  // More than a task stores until the reports of the other replicas have stopped it.
  constexpr uint64_t kReportLagBytes = 4096 * kMiB;
  const auto get_spare_bytes = [&](NodeId id) {
    const NodeView& node = view.nodes[id];
    const uint64_t kept_bytes =
        ComputeReserveBytes(node.stored_byte_count) + ComputeMarginBytes(node.stored_byte_count);
    return node.available_byte_count - std::min(node.available_byte_count, kept_bytes);
  };
  const auto lacks_space = [&](NodeId id) { return get_spare_bytes(id) == 0; };
  nodes.erase(std::ranges::remove_if(nodes, lacks_space).begin(), nodes.end());
  if (!HasWriteQuorum(nodes.size())) return {};
  NodeSet ranking = nodes;
  std::ranges::stable_sort(ranking, std::greater(), get_spare_bytes);
  // A task checks only its own disk, so near the limit that must not be much larger than the
  // second one.
  const uint64_t quorum_bytes = get_spare_bytes(ranking[1]);
  const uint64_t tolerance = ComputeMarginBytes(view.nodes[ranking[1]].stored_byte_count) / 2;
  if (quorum_bytes < kReportLagBytes && get_spare_bytes(ranking[0]) > quorum_bytes + tolerance) {
    return ReplaceNode(nodes, ranking[0], 0);
  }
  return nodes;
}

}  // namespace

BackupRanges::BackupRanges(Clock& clock, BackupTaskClient& client,
                           const proto::BackupProgress& progress)
    : clock_(clock), client_(client), file_errors_(progress.file_errors()) {
  const auto& ranges = progress.ranges();
  if (ranges.empty()) ToProto(HashRange(), ranges_[0].report.mutable_range()->mutable_hash_range());
  for (const proto::RangeProgress& range : ranges) {
    proto::BackupTaskResponse& report = ranges_[range.hash_range().first()].report;
    *report.mutable_range() = range;
    *report.mutable_counts() = range.counts();
  }
  for (auto& [first_hash, range] : ranges_) {
    range.may_have_started = progress.phase() != proto::BACKUP_PHASE_CHECKING;
  }
}

Task<Status> BackupRanges::RunTasks(proto::BackupTaskRequest request, Status& last_error) {
  TaskScope tasks;
  while (error_.ok() && CountDoneRanges() < ranges_.size()) {
    file_errors_ = ListFileErrors();  // The next attempt at a range replaces its report.
    if (request.kind() == proto::BACKUP_TASK_KIND_RESTORE_RANGE) InterruptTasksWithoutSpace();
    StartTasks(request, last_error, tasks);
    co_await task_ended_.WaitUntil(clock_, clock_.GetTime() + kSchedulingInterval);
  }
  co_return error_;
}

void BackupRanges::StartTasks(const proto::BackupTaskRequest& request, Status& last_error,
                              TaskScope& tasks) {
  const auto is_pending = [](const auto& element) {
    return element.second.node_id == 0 && !element.second.report.range().is_done();
  };
  unavailable_shard_id_ = full_shard_id_ = 0;
  if (std::ranges::none_of(ranges_, is_pending)) return;
  const ClusterView view = client_.MakeView();
  const bool is_restore = request.kind() == proto::BACKUP_TASK_KIND_RESTORE_RANGE;
  // CutRange adds the element that the loop visits next.
  for (auto& element : ranges_) {
    if (!is_pending(element)) continue;
    auto& [first_hash, range] = element;
    const ShardView& shard = view.GetShardOfHash(first_hash);
    CutRange(range, shard.message->hash_range().last());
    range.shard_byte_count = shard.totals.byte_count;
    const NodeSet source_nodes = shard.ListSourceNodes();
    const NodeSet nodes = is_restore ? SelectNodesWithSpace(view, source_nodes) : source_nodes;
    if ((is_restore ? !HasWriteQuorum(source_nodes.size()) : source_nodes.empty()) ||
        !shard.message->restoring_replica_ids().empty()) {
      unavailable_shard_id_ = shard.GetId();
    } else if (nodes.empty()) {
      full_shard_id_ = shard.GetId();
    } else if (clock_.GetTime() >= range.retry_time) {
      range.node_id = ChooseNode(nodes, range);
      if (range.node_id == 0) continue;
      range.interruption = OkStatus();
      tasks.Spawn(RunTask(range, *view.nodes[range.node_id].process, request, last_error));
    }
  }
}

void BackupRanges::InterruptTasksWithoutSpace() {
  const ClusterView view = client_.MakeView();
  for (auto& [first_hash, range] : ranges_) {
    if (range.node_id == 0) continue;
    const ShardView& shard = view.GetShardOfHash(first_hash);
    const NodeSet nodes = shard.ListSourceNodes();
    // Without a quorum it stores nothing, and a node that is down reports no space.
    if (!HasWriteQuorum(nodes.size()) || !ContainsNode(nodes, range.node_id)) continue;
    if (ContainsNode(SelectNodesWithSpace(view, nodes), range.node_id)) continue;
    range.interruption =
        MakeError(StatusCode::kResourceExhausted, "{}: too little disk space for shard {}",
                  view.nodes.GetName(range.node_id), shard.GetId());
  }
}

// A restore's position does not depend on the hash range, so both halves can resume from it.
void BackupRanges::CutRange(RangeState& range, uint64_t last_hash) {
  proto::RangeProgress& lower = *range.report.mutable_range();
  if (lower.hash_range().last() <= last_hash) return;
  proto::RangeProgress& upper = *ranges_[last_hash + 1].report.mutable_range();
  ToProto(HashRange{last_hash + 1, lower.hash_range().last()}, upper.mutable_hash_range());
  if (lower.has_position()) *upper.mutable_position() = lower.position();
  ranges_[last_hash + 1].may_have_started = range.may_have_started;
  lower.mutable_hash_range()->set_last(last_hash);
  range.failure_count = 0;
}

// Returns 0 if the range has to wait.
NodeId BackupRanges::ChooseNode(NodeSet nodes, const RangeState& range) const {
  const auto count_tasks = [this](NodeId id) {
    const auto found = task_counts_.find(id);
    return found == task_counts_.end() ? 0 : found->second;
  };
  // The first replica is usually the writer.
  std::ranges::reverse(nodes);
  const NodeId id = range.failure_count == 0 ? std::ranges::min(nodes, {}, count_tasks)
                                             : nodes[range.failure_count % nodes.size()];
  return count_tasks(id) < kMaxTasksPerNode ? id : 0;
}

Task<> BackupRanges::RunTask(RangeState& range, proto::Process node,
                             proto::BackupTaskRequest request, Status& last_error) {
  *request.mutable_range() = range.report.range();
  if (std::exchange(range.may_have_started, true)) request.clear_is_first_attempt();
  const uint64_t initial_event_count = CountRestoredEvents(request.range().counts());
  ++task_counts_[node.id()];
  const Status status = co_await client_.RunTask(node, request, range.report, &range.interruption);
  if (!range.interruption.ok() && !range.report.is_finished()) {
    request.set_should_stop(true);
    co_await StopTask(range, std::move(request));
  }
  --task_counts_[node.id()];
  range.node_id = 0;
  task_ended_.NotifyAll();
  if (status.ok()) co_return;

  last_error = status;
  proto::BackupTaskResponse& report = range.report;
  // Copied parts are no measure: under load every attempt finds new ones, and a node may crash
  // before it reports them.
  const bool has_backup_progressed = report.has_remaining_byte_count() &&
                                     report.remaining_byte_count() < range.min_remaining_byte_count;
  if (has_backup_progressed) range.min_remaining_byte_count = report.remaining_byte_count();
  // The parts that a backup has copied stay in the directory, but a restore repeats its last rows.
  if (report.counts().copied_byte_count() > 0) {
    *report.mutable_range()->mutable_counts() = report.counts();
  }
  if (has_backup_progressed || CountRestoredEvents(report.range().counts()) > initial_event_count) {
    range.failure_count = 0;
    range.backoff.Reset();
  }
  range.retry_time = clock_.GetTime() + range.backoff.GetNextDelay();
  if (!IsRetryable(status)) {
    error_.Update(status);
  } else if (++range.failure_count >= BackupTaskClient::kMaxAttemptCount) {
    error_.Update(BackupTaskClient::MakeExhaustedError(status));
  }
}

Task<> BackupRanges::StopTasks(proto::BackupTaskRequest request) {
  request.set_should_stop(true);
  TaskGroup tasks;
  for (auto& [first_hash, range] : ranges_) {
    if (range.node_id != 0) tasks.Spawn(StopTask(range, request));
  }
  co_await tasks.WaitForAll(clock_, clock_.GetTime() + kStopTimeout);
}

Task<> BackupRanges::StopTask(RangeState& range, proto::BackupTaskRequest request) {
  const proto::Process node = *client_.MakeView().GetTopology().FindProcess(range.node_id);
  *request.mutable_range() = range.report.range();
  proto::BackupTaskResponse report;
  (co_await client_.RunTask(node, std::move(request), report)).IgnoreError();
  // A node without the task has no range.
  if (report.has_range()) range.report = std::move(report);
}

bool BackupRanges::HasCompleteCounts() const {
  return std::ranges::all_of(ranges_, [](const auto& element) {
    const proto::BackupTaskResponse& report = element.second.report;
    return !element.second.may_have_started || report.range().is_done() ||
           (report.is_finished() && report.has_complete_counts());
  });
}

size_t BackupRanges::CountDoneRanges() const {
  return std::ranges::count_if(
      ranges_, [](const auto& element) { return element.second.report.range().is_done(); });
}

BackupRanges::FileErrors BackupRanges::ListFileErrors() const {
  FileErrors errors = file_errors_;
  for (const auto& [first_hash, range] : ranges_) AddFileErrors(range.report, errors);
  return errors;
}

void BackupRanges::FillCheckpoint(proto::BackupProgress& progress) const {
  *progress.mutable_file_errors() = ListFileErrors();
  for (const auto& [first_hash, range] : ranges_) {
    *progress.add_ranges() = range.report.range();
    AddCounts(range.report.range().counts(), *progress.mutable_counts());
  }
}

void BackupRanges::FillSummary(proto::BackupProgress& progress) const {
  uint64_t remaining_byte_count = 0;
  for (const auto& [first_hash, range] : ranges_) {
    const proto::BackupTaskResponse& report = range.report;
    AddCounts(report.counts(), *progress.mutable_counts());
    if (report.range().is_done()) continue;
    remaining_byte_count +=
        report.has_remaining_byte_count() ? report.remaining_byte_count() : range.shard_byte_count;
  }
  progress.set_remaining_byte_count(remaining_byte_count);
  if (progress.phase() != proto::BACKUP_PHASE_COPYING) return;
  progress.set_activity(
      fmt::format("{} of {} hash ranges are done", CountDoneRanges(), ranges_.size()));
  if (unavailable_shard_id_ != 0) {
    *progress.mutable_activity() +=
        fmt::format("; waiting for the replicas of shard {}", unavailable_shard_id_);
  }
  if (full_shard_id_ != 0) {
    *progress.mutable_activity() +=
        fmt::format("; waiting for disk space on the replicas of shard {}", full_shard_id_);
  }
}

}  // namespace waybill
