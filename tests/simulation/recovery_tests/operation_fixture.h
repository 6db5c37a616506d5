#pragma once

#include "coordinator_client/coordinator_client.h"
#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {

// One shard on three nodes, and a spare node in each rack.
class OperationFixture : public RecoveryFixture {
 protected:
  explicit OperationFixture(const std::function<void(Scenario&)>& adjust_scenario = nullptr);

  // Repeats the request while it is retryable. Returns when the operation has finished.
  Task<Status> RunOperation(proto::OperationSpec spec);
  Task<Status> SplitShard(int shard_index);
  Task<Status> MergeFirstShards();
  Task<Status> ReplaceNode(const Server& node);
  // The other node in the rack of node.
  Server& GetRackPeer(const Server& node);
  Task<proto::ClusterStatusResponse> FetchStatus();
  // Sets topology_ to the coordinators' current one.
  void RefreshTopology() { topology_ = world_.RunTask(FetchStatus()).topology(); }

  template <typename Request, typename Response>
  StatusOr<Response> CallNode(Method<Request, Response> method, const Server& node,
                              const Request& request) {
    return world_.RunTask(rpc_.Call(method, {node.GetAddress()}, request, 10s));
  }

  RpcClient rpc_;
  CoordinatorClient coordinators_;
};

}  // namespace waybill
