#pragma once

#include "coordinator_client/coordinator_client.h"
#include "simulation/cluster/operation_checker.h"

namespace waybill {

// The operator who changes the topology and the settings, and stops nodes.
class OperationClient {
 public:
  OperationClient(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                  const ManifestChecker& manifest_checker, const OperationChecker& checker,
                  Verdict& verdict);

  // Takes one of actions after another, at random intervals.
  void StartRandomActions(std::vector<Action> actions);
  // The actions that have begun still finish, and start the nodes that they have stopped.
  void StopRandomActions();
  // Also abandons the actions that have begun, none of which may have stopped a node.
  void CancelActions();
  bool IsIdle() const { return actions_.IsEmpty(); }

  // Returns the id of the operation. A refusal is kInvalidArgument or kNotFound.
  Task<StatusOr<uint64_t>> SubmitOperation(proto::OperationSpec spec);
  Task<Status> UpdateSettings(Settings settings);
  // Whether node could take over the replica of source without sharing a rack with another one.
  bool CanReceiveReplica(const ShardModel& shard, const Server& node, const Server* source) const;
  // The nodes that could take over every replica of source.
  std::vector<Server*> ListReplacements(const Server& source) const;

 private:
  Task<> RunRandomActions(std::vector<Action> actions);
  Task<> RunAction(Action action);
  proto::OperationSpec DrawSpec(proto::OperationKind kind);
  // Prefers the nodes for which is_preferred holds, so that few requests are refused.
  Server& DrawNode(const std::function<bool(const Server&)>& is_preferred);
  Task<> SubmitAndCancel(proto::OperationKind kind);
  Task<> CancelOperation(uint64_t id);
  Task<> ForgetNode();
  Task<> ChangeSettings();
  Task<> StopNodeGracefully();
  Task<> CauseLongOutage();
  Task<> TakeOutOfService(Server& node);
  // Repeats request after retryable errors, a bounded number of times.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> Call(Method<Request, Response> method, Request request);

  World& world_;
  Random& random_;
  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  const ManifestChecker& manifest_checker_;
  const OperationChecker& checker_;
  Verdict& verdict_;
  Clock& clock_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  bool is_stopping_node_ = false;
  TaskScope actions_;
  TaskScope loop_;
};

proto::OperationSpec MakeNodeSpec(proto::OperationKind kind, const Server& node);

}  // namespace waybill
