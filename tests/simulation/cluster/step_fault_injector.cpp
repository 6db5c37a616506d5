#include "simulation/cluster/step_fault_injector.h"

namespace waybill {
namespace {

constexpr size_t kNodeRoleCount = size_t(Role::kCoordinator);

}  // namespace

StepFaultInjector::StepFaultInjector(World& world, const Scenario& scenario,

                                     const ManifestChecker& manifest_checker,
                                     FaultInjector& fault_injector)
    : world_(world),
      random_(world.GetRandom()),
      scenario_(scenario),
      manifest_checker_(manifest_checker),
      fault_injector_(fault_injector) {}

void StepFaultInjector::HandleStep(proto::OperationKind operation_kind, const Step& step) {
  if (step.kind != StepKind::kStart && step.kind != StepKind::kCancel) {
    std::erase_if(pending_steps_, [&](const auto& pending) {
      return pending.second.hash_range.Overlaps(step.hash_range);
    });
  }
  const double probability = scenario_.faults.step_fault_probability;
  // These are so rare that a thousand seeds would otherwise miss some of their faults.
  const bool is_rare =
      step.kind == StepKind::kMerge || operation_kind == proto::OPERATION_KIND_REMOVE_REPLICA;
  if (!fault_injector_.IsActive() ||
      !random_.DrawBool(is_rare && probability > 0 ? 1 : probability))
    return;
  pending_steps_[++step_count_] = step;
  // The delays reach the reply to the append, the news of it, and the evidence for the next step.
  const auto max_delay = random_.DrawChoice<Duration>({1ms, 10ms, 50ms, 300ms});
  world_.ScheduleAfter(random_.DrawDuration({0ms, max_delay}),
                       [this, operation_kind, serial = step_count_] {
                         const auto pending = pending_steps_.extract(serial);
                         if (pending && fault_injector_.IsActive())
                           InjectFault(operation_kind, pending.mapped());
                       });
}

void StepFaultInjector::InjectFault(proto::OperationKind operation_kind, const Step& step) {
  auto role = Role(random_.DrawIndex(kRoleNames.size()));
  // A coordinator has no disk, and a node's is often spared.
  const AimedFault fault = role != Role::kCoordinator && random_.DrawBool(0.35)
                               ? AimedFault::kDestroy
                               : AimedFault(random_.DrawIndex(size_t(AimedFault::kDestroy)));
  Server* target = SelectTarget(role, step);
  // Many scenarios let only one node lose data, so it is looked for in the other roles too.
  for (size_t attempt = 1; attempt < kNodeRoleCount && fault == AimedFault::kDestroy &&
                           (target == nullptr || !fault_injector_.MayLoseData(*target));
       ++attempt) {
    role = Role((size_t(role) + 1) % kNodeRoleCount);
    target = SelectTarget(role, step);
  }
  if (target == nullptr || !target->IsRunning() || !InjectServerFault(fault, *target)) return;
  const std::string counter_name =
      fmt::format("aimed.{}.{}.{}.{}", GetOperationName(operation_kind), GetStepName(step.kind),
                  kRoleNames.at(size_t(role)), kAimedFaultNames.at(size_t(fault)));
  spdlog::info("fault: {} hit {}", counter_name, target->GetName());
  world_.IncrementCounter(counter_name);
}

Server* StepFaultInjector::SelectTarget(Role role, const Step& step) {
  const ShardModel& shard = manifest_checker_.GetShardForHash(
      random_.DrawChoice({step.hash_range.first, step.hash_range.last}));
  switch (role) {
    case Role::kDonor: {
      std::vector<Server*> nodes = shard.ListNodes();
      std::erase_if(nodes, [&](const Server* node) {
        return node == step.node || !shard.HasPromotedReplicaOn(*node);
      });
      return random_.DrawElement(nodes);
    }
    case Role::kSubject:
      return step.node != nullptr ? step.node : shard.replicas.back().node;
    case Role::kWriter:
      return shard.writer;
    case Role::kCoordinator:
      return manifest_checker_.FindAppender();
  }
  return nullptr;
}

bool StepFaultInjector::InjectServerFault(AimedFault fault, Server& server) {
  switch (fault) {
    case AimedFault::kKill:
      fault_injector_.InjectServerFault(
          random_.DrawChoice({FaultKind::kCrash, FaultKind::kPowerLoss}), server);
      return true;
    case AimedFault::kPause:
      fault_injector_.InjectServerFault(FaultKind::kPause, server);
      return true;
    case AimedFault::kCutOff:
      fault_injector_.CutOffServer(server);
      return true;
    case AimedFault::kDestroy:
      return fault_injector_.MayLoseData(server) && fault_injector_.ReplaceDisk(server, {});
  }
  return false;
}

}  // namespace waybill
