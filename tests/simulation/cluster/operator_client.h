#pragma once

#include "proto/repair.pb.h"
#include "router/erasure_methods.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/quarantine_checker.h"
#include "simulation/cluster/replica_checker.h"

namespace waybill {

// Sends an operator's requests to the nodes, and checks each answer against the disks and the
// model. A method fails if its request does, which a fault may cause.
class OperatorClient {
 public:
  OperatorClient(World& world, SimulatedCluster& cluster, EventModel& model,
                 const ManifestChecker& manifest_checker, ReplicaChecker& replica_checker,
                 QuarantineChecker& quarantine_checker, Verdict& verdict);

  // Sends one random request after another.
  void StartRandomRequests() { tasks_.Spawn(RunRandomRequests()); }
  void StopRandomRequests() { tasks_.CancelTasks(); }

  Task<Status> VerifyReplica(Server& node, ShardId shard_id);
  // Restores the entry twice. The refusal of another cluster's entry counts as a success.
  Task<Status> RestoreEntry(Server& node, std::string entry_id);
  // An empty entry_id selects all entries.
  Task<Status> PurgeEntries(Server& node, std::string entry_id, bool allows_data_loss);
  Task<StatusOr<proto::PurgeErasedRowsResponse>> PurgeErasedRows(
      Server& node, const proto::PurgeErasedRowsRequest& request);

 private:
  Task<> RunRandomRequests();
  // Repeats request until its job has finished.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> RunJob(Method<Request, Response> method, const Server& node,
                                  Request request);
  void CheckRestoredRows(std::string_view rows, const proto::SalvageResponse& response);

  World& world_;
  Random& random_;
  SimulatedCluster& cluster_;
  EventModel& model_;
  const ManifestChecker& manifest_checker_;
  ReplicaChecker& replica_checker_;
  QuarantineChecker& quarantine_checker_;
  Verdict& verdict_;
  RpcClient rpc_;
  // The node names and entry ids of the purges that allowed data loss.
  std::set<std::pair<std::string, std::string>> discarded_entries_;
  TaskScope tasks_;
};

}  // namespace waybill
