#pragma once

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/operation_checker.h"

namespace waybill {

// The donor is any promoted replica of the shard. The subject is the node whose replica the step
// changes, and otherwise the shard's newest replica.
enum class Role : uint8_t { kDonor, kSubject, kWriter, kCoordinator };
inline constexpr std::array<std::string_view, 4> kRoleNames = {"donor", "subject", "writer",
                                                               "coordinator"};
inline constexpr std::array<std::string_view, 4> kAimedFaultNames = {"kill", "pause", "cut_off",
                                                                     "destroy"};

// Aims faults at the processes that take part in a step of an operation, before the shard's next
// step. Each one counts as "aimed.OPERATION.STEP.ROLE.FAULT".
class StepFaultInjector {
 public:
  StepFaultInjector(World& world, const Scenario& scenario, const ManifestChecker& manifest_checker,
                    FaultInjector& fault_injector);

  void HandleStep(proto::OperationKind operation_kind, const Step& step);

 private:
  // Indexes kAimedFaultNames.
  enum class AimedFault : uint8_t { kKill, kPause, kCutOff, kDestroy };

  void InjectFault(proto::OperationKind operation_kind, const Step& step);
  // Null if no process has role.
  Server* SelectTarget(Role role, const Step& step);
  // Returns false if the cluster could not afford fault.
  bool InjectServerFault(AimedFault fault, Server& server);

  World& world_;
  Random& random_;
  const Scenario& scenario_;
  const ManifestChecker& manifest_checker_;
  FaultInjector& fault_injector_;
  // The steps that await their fault, by a serial number.
  std::map<uint64_t, Step> pending_steps_;
  uint64_t step_count_ = 0;
};

}  // namespace waybill
