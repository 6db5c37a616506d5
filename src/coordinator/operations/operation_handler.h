#pragma once

#include "coordinator/failover/dispatcher.h"
#include "coordinator/operations/operation_driver.h"
#include "coordinator/request_handler.h"
#include "coordinator/retention_driver.h"
#include "manifest/api_keys.h"
#include "rpc/rpc_server.h"
#include "runtime/admission_queue.h"

namespace waybill {

// Serves an operator's requests about operations, settings, API keys, retention and stopping a
// node.
class OperationHandler {
 public:
  using VersionCheck = std::function<Task<Status>(ClusterVersion)>;  // May be null.

  OperationHandler(Runtime& runtime, const ClusterState& state, Dispatcher& dispatcher,
                   const RequestHandler& request_handler, TopologyChanger& topology_changer,
                   OperationDriver& driver, const NodeTracker& node_tracker,
                   RetentionDriver& retention_driver, VersionCheck check_log_versions);

  void AddMethods(RpcServer& server);

 private:
  // serve runs on the appender, with a current state. It fails with kFailedPrecondition if the
  // state has changed under it, and then runs again.
  template <typename Request, typename Response>
  using ServeFunction = Task<StatusOr<Response>> (OperationHandler::*)(const Request&);

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleRequest(Method<Request, Response> method,
                                         ServeFunction<Request, Response> serve, Request request);

  Task<StatusOr<proto::OperationResponse>> SubmitOperation(
      const proto::SubmitOperationRequest& request);
  Task<StatusOr<proto::OperationResponse>> CancelOperation(
      const proto::CancelOperationRequest& request);
  Task<StatusOr<proto::UpdateSettingsResponse>> UpdateSettings(
      const proto::UpdateSettingsRequest& request);
  Task<StatusOr<proto::UpdateKeysResponse>> UpdateKeys(const proto::UpdateKeysRequest& request);
  Task<StatusOr<proto::AddUsedOffsetsResponse>> AddUsedOffsets(
      const proto::AddUsedOffsetsRequest& request);
  Task<StatusOr<proto::FinalizeUpgradeResponse>> FinalizeUpgrade(
      const proto::FinalizeUpgradeRequest& request);
  // Returns the names of the nodes that have not reported topology_version within timeout.
  Task<std::vector<std::string>> WaitForPropagation(
      LogIndex topology_version, Duration timeout,
      LogIndex NodeTracker::Heartbeat::* reported_version =
          &NodeTracker::Heartbeat::topology_version);
  Task<StatusOr<proto::UpdateRetentionResponse>> UpdateRetention(
      const proto::UpdateRetentionRequest& request) {
    return retention_driver_.UpdateRetention(request);
  }

  StatusOr<const proto::Operation*> FindOperation(uint64_t id) const;
  proto::OperationResponse MakeResponse(const proto::Operation& operation) const;
  Task<StatusOr<proto::OperationResponse>> AppendOperation(proto::TopologyCommand command);

  Runtime& runtime_;
  const ClusterState& state_;
  Dispatcher& dispatcher_;
  const RequestHandler& request_handler_;
  TopologyChanger& topology_changer_;
  OperationDriver& driver_;
  const NodeTracker& node_tracker_;
  RetentionDriver& retention_driver_;
  const VersionCheck check_log_versions_;
  // Submissions take turns, so that each is checked against all earlier ones.
  bool is_submitting_ = false;
  Signal submission_ended_;
  // Each change takes a record, and the appender treats a command that waits long as a failure of
  // etcd.
  AdmissionQueue key_changes_{runtime_.clock, "a change of the API keys", 1,
                              kKeyPropagationTimeout};
};

}  // namespace waybill
