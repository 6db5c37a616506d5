#include "coordinator/operations/backup_ranges.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "coordinator/operations/backup_status.h"
#include "manifest/quorum.h"
#include "manifest/upgrade_rules.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr int kMaxTasksPerNode = 2;
constexpr Duration kSchedulingInterval = 200ms;
constexpr int kMaxFileErrorCount = 12;
constexpr size_t kMaxFileErrorSize = 2 * kKiB;
constexpr std::string_view kUnverifiedReuseError =
    "a node with release 1 reuses the files of earlier backups without reading them, and no "
    "upgraded node is running that could verify them; upgrade a node and repeat the backup, or use "
    "an empty directory";
// The logged activity of a backup that has created its directory. Cluster version 1 allows no new
// field, and no release interprets this one.
constexpr std::string_view kNewDirectoryActivity = "writing the first backup of the directory";

void AddFileErrors(const proto::BackupTaskResponse& report, BackupRanges::FileErrors& errors) {
  for (const std::string& error : report.file_errors()) {
    std::string text = error.substr(0, kMaxFileErrorSize);
    if (errors.size() < kMaxFileErrorCount && std::count(errors.begin(), errors.end(), text) == 0) {
      errors.Add(std::move(text));
    }
  }
}

// Release 1 reuses a damaged file. After a pause it recreates a staged file that a commit has
// removed, and renames it, with zeros for the earlier bytes, over the part in the finished backup.
bool RunsRelease1(const proto::Process& process) { return IsOutdated(process, 2); }

NodeSet PreferUpgradedNodes(const ClusterView& view, const NodeSet& nodes,
                            ClusterVersion min_version) {
  NodeSet upgraded_nodes;
  for (const NodeId id : nodes) {
    if (!IsOutdated(*view.nodes[id].process, min_version)) upgraded_nodes.push_back(id);
  }
  return upgraded_nodes.empty() ? nodes : upgraded_nodes;
}

// Whether all replicas of some shard run release 1.
bool HasRelease1Shard(const ClusterView& view) {
  return std::ranges::any_of(view.shards, [&](const ShardView& shard) {
    return std::ranges::all_of(shard.replicas, [&](const ReplicaView& replica) {
      return RunsRelease1(*view.nodes[replica.GetNodeId()].process);
    });
  });
}

// Unlike the abort of a backup, this task stops the others without touching the directory.
proto::BackupTaskRequest MakeStopRequest(uint64_t request_id) {
  proto::BackupTaskRequest request;
  request.set_request_id(request_id);
  request.set_kind(proto::BACKUP_TASK_KIND_ABORT_RESTORE);
  return request;
}

Task<> StopTasks(BackupTaskClient& client, NodeId node_id, std::vector<uint64_t> request_ids,
                 Status& result, Status& last_error) {
  for (const uint64_t request_id : request_ids) {
    if (!result.ok()) break;
    result.Update(co_await client.RunOnNode(node_id, MakeStopRequest(request_id), last_error,
                                            /*is_process_optional=*/true));
  }
}

// The request ids of the backups that have failed or were cancelled since the last successful one
// into directory. Those of other paths count unless is_directory_new, since two paths can name the
// same directory.
std::vector<uint64_t> ListAbortedBackups(const ClusterView& view, const std::string& directory,
                                         bool is_directory_new) {
  std::vector<uint64_t> request_ids;
  for (const auto& [id, operation] : view.operations) {
    if (operation.spec().kind() != proto::OPERATION_KIND_BACKUP || !HasFinished(operation))
      continue;
    const bool has_same_path = operation.spec().directory() == directory;
    if (operation.state() == proto::OPERATION_STATE_DONE) {
      if (has_same_path) request_ids.clear();
    } else if (has_same_path || !is_directory_new) {
      request_ids.push_back(operation.request_id());
    }
  }
  return request_ids;
}

// Of any directory, since two paths can name the same one.
bool HasAbortedBackup(const ClusterView& view) {
  return std::ranges::any_of(view.operations, [](const auto& entry) {
    const proto::Operation& operation = entry.second;
    return operation.spec().kind() == proto::OPERATION_KIND_BACKUP && HasFinished(operation) &&
           operation.state() != proto::OPERATION_STATE_DONE;
  });
}

// Ids count from 1, and the table drops the oldest finished operations.
bool HasAllOperations(const ClusterView& view) {
  return !view.operations.empty() && view.operations.rbegin()->first == view.operations.size();
}

}  // namespace

BackupRanges::BackupRanges(Clock& clock, BackupTaskClient& client,
                           const proto::BackupProgress& progress, bool is_inherited)
    : clock_(clock),
      client_(client),
      file_errors_(progress.file_errors()),
      is_resumed_(progress.phase() != proto::BACKUP_PHASE_CHECKING),
      may_have_earlier_tasks_(is_resumed_ || is_inherited),
      is_directory_new_(progress.activity() == kNewDirectoryActivity) {
  const auto& ranges = progress.ranges();
  if (ranges.empty()) ToProto(HashRange(), ranges_[0].report.mutable_range()->mutable_hash_range());
  for (const proto::RangeProgress& range : ranges) {
    proto::BackupTaskResponse& report = ranges_[range.hash_range().first()].report;
    *report.mutable_range() = range;
    *report.mutable_counts() = range.counts();
  }
}

Task<Status> BackupRanges::RunTasks(proto::BackupTaskRequest request, Status& last_error) {
  const bool is_backup = request.kind() == proto::BACKUP_TASK_KIND_COPY_RANGE;
  // The log does not say which node has finished a range.
  if (client_.MakeView().GetTopology().GetMessage().cluster_version() == kMinClusterVersion) {
    for (auto& [first_hash, range] : ranges_) range.may_be_from_release_1 = true;
  }
  // Their staged files are gone already, so they must end before this backup verifies any part.
  if (is_backup) {
    auto request_ids =
        ListAbortedBackups(client_.MakeView(), request.directory(), is_directory_new_);
    CO_RETURN_IF_ERROR(co_await DrainRelease1Nodes(std::move(request_ids), last_error));
  }
  TaskScope tasks;
  while (error_.ok() && CountDoneRanges() < ranges_.size()) {
    file_errors_ = ListFileErrors();  // The next attempt at a range replaces its report.
    StartTasks(request, last_error, tasks);
    co_await task_ended_.WaitUntil(clock_, clock_.GetTime() + kSchedulingInterval);
  }
  if (!error_.ok() || !is_backup) co_return error_;
  if (may_have_earlier_tasks_) {
    CO_RETURN_IF_ERROR(
        co_await DrainRelease1Nodes(std::vector(1, request.request_id()), last_error));
  }
  for (const NodeId id : abandoned_node_ids_) {
    if (!RunsRelease1(*client_.MakeView().GetTopology().FindProcess(id))) continue;
    const Status status =
        co_await client_.RunOnNode(id, MakeStopRequest(request.request_id()), last_error);
    CO_RETURN_IF_ERROR(AddContext(status, "a node with release 1 may still be copying a part"));
  }
  co_return co_await VerifyReusedParts(std::move(request), last_error);
}

Task<Status> BackupRanges::VerifyReusedParts(proto::BackupTaskRequest request, Status& last_error) {
  std::vector<proto::RangeProgress> ranges;
  for (const auto& [first_hash, range] : ranges_) {
    if (range.may_be_from_release_1 && range.report.counts().reused_part_count() > 0) {
      ranges.push_back(range.report.range());
    }
  }
  if (ranges.empty()) co_return OkStatus();
  const size_t node_count = client_.ListUpgradedNodes().size();
  if (node_count == 0) {
    // The reused parts are then those of this backup's earlier attempts, which verified them.
    if (co_await IsFirstBackup(request)) co_return OkStatus();
    // The abort of release 1 leaves the manifests.
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "{}; remove this attempt with `waybill backup delete {} {}`",
                        kUnverifiedReuseError, request.directory(), request.name());
  }
  request.set_kind(proto::BACKUP_TASK_KIND_VERIFY_RANGE);
  TaskGroup tasks;
  for (size_t index = 0; index < node_count; ++index) {
    tasks.Spawn(VerifyRanges(request, index, ranges, last_error));
  }
  co_await tasks.WaitForAll();
  co_return error_;
}

Task<> BackupRanges::VerifyRanges(proto::BackupTaskRequest request, size_t node_index,
                                  std::vector<proto::RangeProgress>& ranges, Status& last_error) {
  while (error_.ok() && !ranges.empty()) {
    *request.mutable_range() = std::move(ranges.back());
    ranges.pop_back();
    error_.Update((co_await client_.RunOnUpgradedNode(request, node_index, last_error)).status());
  }
}

Task<Status> BackupRanges::CheckDirectory(proto::BackupTaskRequest request) {
  if (client_.MakeView().GetTopology().GetMessage().cluster_version() != kMinClusterVersion ||
      (!client_.ListUpgradedNodes().empty() && !HasAbortedBackup(client_.MakeView()))) {
    co_return OkStatus();
  }
  const StatusOr<std::string> latest_name = co_await FindLatestBackup(std::move(request));
  // An older node has no task for this, but its error names the missing identity file.
  is_directory_new_ =
      absl::StrContains(latest_name.status().message(), "is not a backup directory");
  if (latest_name.ok() && client_.ListUpgradedNodes().empty() &&
      HasRelease1Shard(client_.MakeView())) {
    co_return MakeError(StatusCode::kFailedPrecondition, "{}", kUnverifiedReuseError);
  }
  co_return OkStatus();
}

Task<StatusOr<std::string>> BackupRanges::FindLatestBackup(proto::BackupTaskRequest request) {
  request.clear_name();
  request.set_kind(proto::BACKUP_TASK_KIND_BEGIN_RESTORE);
  Status last_error;
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await client_.RunOnAnyNode(std::move(request), last_error));
  co_return response.name();
}

// If an older coordinator has begun the backup, only the log's other operations tell whether an
// aborted one has left parts.
Task<bool> BackupRanges::IsFirstBackup(proto::BackupTaskRequest request) {
  if (is_directory_new_ || !is_resumed_) co_return is_directory_new_;
  if (const ClusterView view = client_.MakeView();
      HasAbortedBackup(view) || !HasAllOperations(view)) {
    co_return false;
  }
  const StatusOr<std::string> latest_name = co_await FindLatestBackup(request);
  co_return latest_name.ok()
      ? *latest_name == request.name()
      : absl::StrContains(latest_name.status().message(), "has no complete backup");
}

// Any node may have a task, also one that has lost its replicas since. A silent one may be paused
// just before it publishes a part, which the end of its lease does not prevent.
Task<Status> BackupRanges::DrainRelease1Nodes(std::vector<uint64_t> request_ids,
                                              Status& last_error) {
  if (request_ids.empty()) co_return OkStatus();
  Status result;
  TaskGroup tasks;
  for (const ClusterView view = client_.MakeView();
       const proto::Process& process : view.GetTopology().GetMessage().processes()) {
    if (process.role() == proto::ROLE_NODE && RunsRelease1(process)) {
      tasks.Spawn(StopTasks(client_, process.id(), request_ids, result, last_error));
    }
  }
  co_await tasks.WaitForAll();
  co_return AddContext(result,
                       "a node with release 1 may still be copying a part; restart or forget that "
                       "node, or use an empty directory");
}

void BackupRanges::StartTasks(const proto::BackupTaskRequest& request, Status& last_error,
                              TaskScope& tasks) {
  const auto is_pending = [](const auto& element) {
    return element.second.node_id == 0 && !element.second.report.range().is_done();
  };
  unavailable_shard_id_ = 0;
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
    const NodeSet nodes = shard.ListSourceNodes();
    if ((is_restore ? !HasWriteQuorum(nodes.size()) : nodes.empty()) ||
        !shard.message->restoring_replica_ids().empty()) {
      unavailable_shard_id_ = shard.GetId();
    } else if (clock_.GetTime() >= range.retry_time) {
      // Release 2 restores equal times without regard to the stored ones.
      range.node_id = ChooseNode(PreferUpgradedNodes(view, nodes, is_restore ? 3 : 2), range);
      if (range.node_id == 0) continue;
      tasks.Spawn(RunTask(range, *view.nodes[range.node_id].process, request, last_error));
    }
  }
}

// A restore's position does not depend on the hash range, so both halves can resume from it.
void BackupRanges::CutRange(RangeState& range, uint64_t last_hash) {
  proto::RangeProgress& lower = *range.report.mutable_range();
  if (lower.hash_range().last() <= last_hash) return;
  proto::RangeProgress& upper = *ranges_[last_hash + 1].report.mutable_range();
  ToProto(HashRange{last_hash + 1, lower.hash_range().last()}, upper.mutable_hash_range());
  if (lower.has_position()) *upper.mutable_position() = lower.position();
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
  const uint64_t initial_event_count = CountRestoredEvents(request.range().counts());
  range.may_be_from_release_1 = RunsRelease1(node);
  ++task_counts_[node.id()];
  const Status status = co_await client_.RunTask(node, std::move(request), range.report);
  --task_counts_[node.id()];
  // The task continues on a node that is rolled back between two of its calls.
  range.may_be_from_release_1 |=
      RunsRelease1(*client_.MakeView().GetTopology().FindProcess(node.id()));
  range.node_id = 0;
  task_ended_.NotifyAll();
  if (status.ok()) co_return;

  last_error = status;
  proto::BackupTaskResponse& report = range.report;
  if (!report.is_finished()) abandoned_node_ids_.insert(node.id());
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
  if (is_directory_new_) progress.mutable_activity()->assign(kNewDirectoryActivity);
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
}

}  // namespace waybill
