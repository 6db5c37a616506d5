#include "coordinator/backup/backup_task_client.h"

#include <set>

#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 3s;
// A node that is slow for a moment keeps its task.
constexpr Duration kUnreachableTimeout = 2s;
constexpr Duration kCallRetryDelay = 100ms;

}  // namespace

Task<Status> BackupTaskClient::RunTask(proto::Process node, proto::BackupTaskRequest request,
                                       proto::BackupTaskResponse& response,
                                       const Status* interruption) {
  response.clear_is_finished();
  for (TimePoint reply_time = clock_.GetTime(); !response.is_finished();) {
    if (interruption != nullptr && !interruption->ok()) co_return *interruption;
    StatusOr<proto::BackupTaskResponse> reply = co_await rpc_.Call(
        kRunBackupTaskMethod, {node.rpc_address(), node.id()}, request, kCallTimeout);
    request.clear_is_first_attempt();  // The next call may start the task again.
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
  Backoff backoff = kRetryBackoff;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (attempt > 0) co_await SleepFor(clock_, backoff.GetNextDelay());
    const std::vector<proto::Process> nodes = ListNodes();
    proto::BackupTaskResponse response;
    last_error = nodes.empty() ? absl::UnavailableError("no node is up")
                               : co_await RunTask(nodes[attempt % nodes.size()], request, response);
    if (last_error.ok()) co_return response;
    if (!IsRetryable(last_error)) co_return last_error;
  }
  co_return MakeExhaustedError(last_error);
}

Task<Status> BackupTaskClient::RunOnAllNodes(proto::BackupTaskRequest request, Duration timeout,
                                             ResponseHandler on_success) {
  Status error;
  TaskGroup tasks;
  for (const proto::Process& node : ListNodes()) {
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
  return nodes;
}

}  // namespace waybill
