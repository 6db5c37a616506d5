#pragma once

#include "coordinator/commit_cohorts.h"
#include "coordinator/failover/dispatcher.h"
#include "coordinator/median_wall_times.h"
#include "coordinator/name_guard.h"
#include "coordinator/node_tracker.h"
#include "coordinator/operations/operation_driver.h"
#include "coordinator/traffic_tracker.h"
#include "coordinator/update_pacer.h"
#include "coordinator_client/relay_calls.h"

namespace waybill {

// Turns each request into a command, and the state after its record into the response.
class RequestHandler {
 public:
  using StatusSource = std::function<void(proto::ClusterStatusResponse&)>;

  RequestHandler(Runtime& runtime, LogFollower& follower, Dispatcher& dispatcher,
                 NodeTracker& node_tracker, TrafficTracker& traffic_tracker,
                 const OperationDriver& operation_driver, StatusSource add_host_status);

  Task<StatusOr<proto::InitResponse>> HandleInit(proto::InitRequest request);
  Task<StatusOr<proto::RegisterResponse>> HandleRegister(proto::RegisterRequest request);
  Task<StatusOr<proto::RemoveCoordinatorResponse>> HandleRemoveCoordinator(
      proto::RemoveCoordinatorRequest request);
  Task<StatusOr<proto::CommitResponse>> HandleCommit(proto::CommitRequest request);
  Task<StatusOr<proto::CommitGroupResponse>> HandleCommitGroup(proto::CommitGroupRequest request);
  Task<StatusOr<proto::AcceptLossResponse>> HandleAcceptLoss(proto::AcceptLossRequest request);
  Task<StatusOr<proto::ResolvePartsResponse>> HandleResolveParts(
      proto::ResolvePartsRequest request);
  Task<StatusOr<proto::SyncResponse>> HandleSync(proto::SyncRequest request);
  Task<StatusOr<proto::ClusterStatusResponse>> HandleClusterStatus(
      proto::ClusterStatusRequest request);

  // Requests never wait for this: the server checks their cluster id only from then on.
  Status CheckInitialized() const;
  void FillHeader(proto::CoordinatorResponseHeader* header) const;

 private:
  Status CheckLoaded() const;
  void SetPosition(proto::Topology& topology) const;
  // Null unless sender is a current incarnation.
  const proto::Process* FindSender(const proto::Incarnation& sender) const;
  Status CheckSyncRequest(const proto::SyncRequest& request) const;
  bool CanAnswerWithoutWrite(const proto::SyncRequest& request) const;
  Task<StatusOr<proto::SyncResponse>> MakeSyncResponse(const proto::SyncRequest& request,
                                                       bool is_current);
  Task<Status> AdmitUpdate(const proto::Incarnation& sender, size_t update_size);
  Status CheckCanUpdate(const proto::Incarnation& sender) const;

  Clock& clock_;
  LogFollower& follower_;
  const ClusterState& state_;
  Dispatcher& dispatcher_;
  NodeTracker& node_tracker_;
  TrafficTracker& traffic_tracker_;
  const OperationDriver& operation_driver_;
  const StatusSource add_host_status_;
  ClusterTimeSource cluster_time_{node_tracker_, clock_};
  UpdatePacer update_pacer_;
  CommitCohorts cohorts_;
  NameGuard name_guard_;
};

}  // namespace waybill
