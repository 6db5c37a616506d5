#pragma once

#include <functional>

#include "coordinator/operations/cluster_view.h"
#include "rpc/rpc_client.h"
#include "runtime/backoff.h"

namespace waybill {

// Runs the tasks of a backup or a restore on the nodes. An error names its node, and is retryable
// if another attempt may succeed.
class BackupTaskClient {
 public:
  using ResponseHandler = std::function<void(const proto::BackupTaskResponse&)>;

  // A task that fails this often in a row fails its operation. The delays add up to six minutes.
  static constexpr int kMaxAttemptCount = 20;
  static constexpr Backoff kRetryBackoff{100ms, 30s};

  BackupTaskClient(Clock& clock, RpcClient& rpc, std::function<ClusterView()> make_view)
      : clock_(clock), rpc_(rpc), make_view_(std::move(make_view)) {}

  ClusterView MakeView() const { return make_view_(); }

  // Keeps the node's last report in response. If *interruption becomes an error, it returns that,
  // and leaves the node's task running.
  Task<Status> RunTask(proto::Process node, proto::BackupTaskRequest request,
                       proto::BackupTaskResponse& response, const Status* interruption = nullptr);
  // Tries the nodes in turn. Keeps the cause of the last failed attempt in last_error.
  Task<StatusOr<proto::BackupTaskResponse>> RunOnAnyNode(proto::BackupTaskRequest request,
                                                         Status& last_error);
  // Makes one attempt on each node that is up, and waits until timeout at most. Returns the first
  // error that is not retryable. Calls on_success with the response of each task that succeeds.
  Task<Status> RunOnAllNodes(proto::BackupTaskRequest request, Duration timeout,
                             ResponseHandler on_success = nullptr);

  // The error of an operation whose task has used up its attempts.
  static Status MakeExhaustedError(const Status& last_error);

 private:
  // Those that are up and have a replica.
  std::vector<proto::Process> ListNodes() const;
  Task<> RunAndRecordError(proto::Process node, proto::BackupTaskRequest request,
                           const ResponseHandler& on_success, Status& error);

  Clock& clock_;
  RpcClient& rpc_;
  const std::function<ClusterView()> make_view_;
};

}  // namespace waybill
