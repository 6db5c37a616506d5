#include "coordinator/operations/backup_task_client.h"

#include <algorithm>
#include <cerrno>
#include <set>
#include <system_error>

#include "manifest/upgrade_rules.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 3s;
// A node that is slow for a moment keeps its task.
constexpr Duration kUnreachableTimeout = 2s;
constexpr Duration kCallRetryDelay = 100ms;

// An older node removes the staged part of a paused release 1 copier when it begins, commits or
// aborts a backup, and it cannot verify a range.
bool IsUpgraded(const proto::Process& node) { return !IsOutdated(node, 3); }

// Also counts a node that is down.
bool HasUpgradedReplica(const ClusterView& view) {
  return std::ranges::any_of(view.shards, [&](const ShardView& shard) {
    return std::ranges::any_of(shard.replicas, [&](const ReplicaView& replica) {
      return IsUpgraded(*view.nodes[replica.GetNodeId()].process);
    });
  });
}

}  // namespace

Task<Status> BackupTaskClient::RunTask(proto::Process node, proto::BackupTaskRequest request,
                                       proto::BackupTaskResponse& response) {
  response.clear_is_finished();
  for (TimePoint reply_time = clock_.GetTime(); !response.is_finished();) {
    StatusOr<proto::BackupTaskResponse> reply = co_await rpc_.Call(
        kRunBackupTaskMethod, {node.rpc_address(), node.id()}, request, kCallTimeout);
    if (reply.ok()) {
      response = *std::move(reply);
      reply_time = clock_.GetTime();
      // For a node that restarts between two calls.
      if (request.has_range()) *request.mutable_range() = response.range();
    } else if (clock_.GetTime() < reply_time + kUnreachableTimeout) {
      co_await SleepFor(clock_, kCallRetryDelay);
    } else {
      co_return MakeError(StatusCode::kUnavailable, "{}: {}", node.name(), reply.status());
    }
  }
  if (response.error().empty()) co_return OkStatus();
  co_return MakeError(response.is_retryable() ? StatusCode::kUnavailable : StatusCode::kInternal,
                      "{}: {}", node.name(), response.error());
}

Task<StatusOr<proto::BackupTaskResponse>> BackupTaskClient::RunOnAnyNode(
    proto::BackupTaskRequest request, Status& last_error) {
  return RunOnListedNodes(&BackupTaskClient::ListNodes, std::move(request), 0, last_error);
}

Task<StatusOr<proto::BackupTaskResponse>> BackupTaskClient::RunOnUpgradedNode(
    proto::BackupTaskRequest request, size_t first_index, Status& last_error) {
  return RunOnListedNodes(&BackupTaskClient::ListUpgradedNodes, std::move(request), first_index,
                          last_error);
}

Task<StatusOr<proto::BackupTaskResponse>> BackupTaskClient::RunOnListedNodes(
    NodeLister list_nodes, proto::BackupTaskRequest request, size_t first_index,
    Status& last_error) {
  Backoff backoff = kRetryBackoff;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (attempt > 0) co_await SleepFor(clock_, backoff.GetNextDelay());
    const std::vector<proto::Process> nodes = (this->*list_nodes)();
    if (list_nodes == &BackupTaskClient::ListUpgradedNodes && !HasUpgradedReplica(MakeView())) {
      // The abort of release 1 leaves the manifests.
      co_return MakeError(
          StatusCode::kFailedPrecondition,
          "every node that could check the backup has been rolled back; repeat the backup, and if "
          "this attempt is listed, remove it with `waybill backup delete {} {}`",
          request.directory(), request.name());
    }
    proto::BackupTaskResponse response;
    last_error = nodes.empty() ? absl::UnavailableError("no node is up")
                               : co_await RunTask(nodes[(first_index + attempt) % nodes.size()],
                                                  request, response);
    if (last_error.ok()) co_return response;
    if (!IsRetryable(last_error)) co_return last_error;
  }
  co_return MakeExhaustedError(last_error);
}

Task<Status> BackupTaskClient::RunOnAllNodes(proto::BackupTaskRequest request, Duration timeout,
                                             ResponseHandler on_success) {
  Status error;
  TaskGroup tasks;
  const std::vector<proto::Process> nodes = ListNodes();
  for (const proto::Process& node : nodes) {
    // Such a node only stops its tasks, and leaves the directory to the upgraded ones.
    if (request.kind() == proto::BACKUP_TASK_KIND_ABORT_BACKUP && !IsUpgraded(node) &&
        IsUpgraded(nodes.front())) {
      request.set_kind(proto::BACKUP_TASK_KIND_ABORT_RESTORE);
    }
    tasks.Spawn(RunAndRecordError(node, request, on_success, error));
  }
  co_await tasks.WaitForAll(clock_, clock_.GetTime() + timeout);
  co_return error;
}

Task<> BackupTaskClient::RunAndRecordError(proto::Process node, proto::BackupTaskRequest request,
                                           const ResponseHandler& on_success, Status& error) {
  proto::BackupTaskResponse response;
  const Status status = co_await RunTask(std::move(node), std::move(request), response);
  if (status.ok() && on_success) on_success(response);
  if (!IsRetryable(status)) error.Update(status);
}

Task<Status> BackupTaskClient::RunOnNode(NodeId node_id, proto::BackupTaskRequest request,
                                         Status& last_error, bool is_process_optional) {
  Backoff backoff = kRetryBackoff;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (attempt > 0) co_await SleepFor(clock_, backoff.GetNextDelay());
    const proto::Process node = *MakeView().GetTopology().FindProcess(node_id);
    if (node.role() != proto::ROLE_NODE) co_return OkStatus();
    proto::BackupTaskResponse response;
    last_error = co_await RunTask(node, request, response);
    if (is_process_optional &&
        GetMessage(last_error).ends_with(std::generic_category().message(ECONNREFUSED))) {
      last_error = OkStatus();
    }
    if (!IsRetryable(last_error)) co_return last_error;
  }
  co_return MakeExhaustedError(last_error);
}

Status BackupTaskClient::MakeExhaustedError(const Status& last_error) {
  return MakeError(StatusCode::kInternal, "{} attempts failed, the last one on {}",
                   kMaxAttemptCount, last_error);
}

std::vector<proto::Process> BackupTaskClient::ListNodes() const {
  const ClusterView view = MakeView();
  std::set<NodeId> ids;
  for (const ShardView& shard : view.shards) {
    for (const ReplicaView& replica : shard.replicas) {
      if (view.nodes[replica.GetNodeId()].is_up) ids.insert(replica.GetNodeId());
    }
    for (const NodeId id : shard.ListSourceNodes()) ids.insert(id);
  }
  std::vector<proto::Process> nodes;
  nodes.reserve(ids.size());
  for (const NodeId id : ids) nodes.push_back(*view.nodes[id].process);
  std::ranges::stable_partition(nodes, IsUpgraded);
  return nodes;
}

std::vector<proto::Process> BackupTaskClient::ListUpgradedNodes() const {
  std::vector<proto::Process> nodes = ListNodes();
  std::erase_if(nodes, [](const proto::Process& node) { return !IsUpgraded(node); });
  return nodes;
}

}  // namespace waybill
