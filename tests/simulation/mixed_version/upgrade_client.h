#pragma once

#include "coordinator_client/coordinator_client.h"
#include "simulation/mixed_version/release_selector.h"

namespace waybill {

// The operator who upgrades, rolls back and finalizes. It never waits until a restart is safe.
class UpgradeClient {
 public:
  UpgradeClient(SimulationRun& run, VersionChecker& checker, ReleaseSelector& selector);

  // The following two end with the faults, which must start before any simulated time passes.

  // Restarts random servers with the other release, and sends finalize requests. Unless
  // may_finalize, it sends them only while several processes are outdated.
  void StartRandomActions(bool may_finalize) { tasks_.Spawn(RunRandomActions(may_finalize)); }
  // Upgrades every server, then races a finalize with a rollback or a crash, until a finalize wins.
  void StartFinalizeRaces() { tasks_.Spawn(RunFinalizeRaces()); }
  bool IsIdle() const { return tasks_.IsEmpty(); }

  // Upgrades every server and sends one finalize request.
  Task<Status> FinishUpgrade();

 private:
  Task<> RunRandomActions(bool may_finalize);
  Task<> RunFinalizeRaces();
  Task<> RaceWithFinalize();
  Task<> UpgradeAllServers();
  // After a graceful stop, a crash or a power loss.
  Task<> RestartServer(Server& server, Release release);
  Task<> StopGracefully(Server& server);
  Task<> FinalizeAfter(Duration delay);
  Task<Status> FinalizeUpgrade();

  SimulationRun& run_;
  VersionChecker& checker_;
  ReleaseSelector& selector_;
  Clock& clock_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  TaskScope tasks_;
};

}  // namespace waybill
