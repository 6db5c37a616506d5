#pragma once

#include "coordinator_client/coordinator_client.h"
#include "simulation/cluster/simulated_cluster.h"

namespace waybill {

// The operator who changes the retention.
class RetentionClient {
 public:
  RetentionClient(World& world, SimulatedCluster& cluster);

  // Sets random durations at random intervals.
  void StartRandomChanges();
  // A request that has been sent still finishes.
  void StopRandomChanges() { loop_.CancelTasks(); }
  bool IsIdle() const { return requests_.IsEmpty(); }

  // Zero turns retention off.
  Task<Status> SetDuration(Duration duration, bool is_confirmed = true);

 private:
  Task<> RunRandomChanges();
  Task<> RunRandomChange();

  World& world_;
  Random& random_;
  Clock& clock_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  TaskScope requests_;
  TaskScope loop_;
};

}  // namespace waybill
