#pragma once

#include "simulation/cluster/damage_injector.h"
#include "simulation/cluster/duplicate_process.h"

namespace waybill {

// Injects the scenario's faults at random times. Each one ends by itself after a random duration.
class FaultInjector {
 public:
  FaultInjector(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                ManifestChecker& manifest_checker, DamageInjector& damage,
                DuplicateProcess& duplicate);

  // Has no effect if the scenario has no faults.
  void StartFaults();
  // Lets a StepFaultInjector strike, without any random fault.
  void StartAimedFaults();
  bool IsActive() const { return is_active_; }
  // Injects no more faults, and ends those in progress.
  void StopFaults();
  // Makes node unavailable in a random way, until StopFaults.
  void DisableNode(Server& node);
  // Makes every coordinator unavailable, until StopFaults.
  void DisableCoordinators();
  // Powers node off and replaces its disk's contents. Returns false, and does nothing, if the other
  // replicas could not restore everything.
  bool ReplaceDisk(Server& node, const DiskSnapshot& contents);
  // Whether a loss of node's disk would be the only kind of data loss, or the only node with any.
  bool MayLoseData(const Server& node) const;
  void InjectServerFault(FaultKind kind, Server& server);
  // From its peers, from the other role's processes, or from both; a coordinator also from the log.
  void CutOffServer(Server& server);

 private:
  Server& GetNodeOrLast(size_t index) const;
  void ScheduleNextFault();
  void InjectFault(FaultKind kind);
  void PartitionServers();
  void InjectDiskFault(FaultKind kind, Server& node);
  void InjectDataLoss(FaultKind kind, Server& node);
  void CutLinks(Server& server, const std::vector<Server*>& peers);
  // Runs end_fault after a random duration, unless the faults stop first.
  void ScheduleFaultEnd(Callback end_fault);
  Server& DrawServer();

  World& world_;
  Random& random_;
  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  ManifestChecker& manifest_checker_;
  DamageInjector& damage_;
  DuplicateProcess& duplicate_;
  bool is_active_ = false;
  bool has_random_faults_ = false;
};

}  // namespace waybill
