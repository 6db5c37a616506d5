#include "simulation/cluster/phases.h"

namespace waybill {
namespace {

constexpr Duration kOperationTimeout = 60s;
constexpr Duration kPollInterval = 250ms;
// The steps of a move take about a second.
constexpr DurationRange kAimedFaultDuration = {500ms, 2s};

void WaitUntilDone(SimulationRun& run,
                   const std::function<std::optional<std::string>()>& find_unfinished_work) {
  const Duration deadline = run.world.GetElapsedTime() + kOperationTimeout;
  while (const auto work = find_unfinished_work()) {
    if (run.world.GetElapsedTime() >= deadline) {
      run.verdict.ReportLivenessViolation("operation", "after {} s, {}", kOperationTimeout / 1s,
                                          *work);
    }
    if (run.HasFailed()) return;
    run.RunFor(kPollInterval);
  }
}

Task<Status> SubmitOperation(SimulationRun& run, proto::OperationSpec spec) {
  co_return (co_await run.operation_client.SubmitOperation(std::move(spec))).status();
}

// Returns once the operation that moves the replicas of node has started.
void StartReplacement(SimulationRun& run, const Server& node) {
  if (run.random.DrawBool(0.7)) {
    run.RequireSuccess("operation", [&] {
      return run.operation_client.UpdateSettings({.rebuild_delay = kShortRebuildDelay});
    });
    run.Require(
        "operation", [&] { return !run.operation_checker.ListUnfinishedIds().empty(); },
        kRecoveryTimeout, "no rebuild has started");
    return;
  }
  const std::vector<Server*> targets = run.operation_client.ListReplacements(node);
  proto::OperationSpec spec = MakeNodeSpec(proto::OPERATION_KIND_REPLACE_NODE, node);
  spec.set_target_node_name(run.random.DrawElement(targets)->GetName());
  run.RequireSuccess("operation", [&] { return SubmitOperation(run, spec); });
}

// A rebuild is then cancelled, unless it finishes first.
void ReturnNodeEarly(SimulationRun& run, Server& node) {
  run.RunFor(run.random.DrawDuration({0ms, 500ms}));
  node.is_held_down = false;
  run.cluster.StartServer(node);
  run.RunFor(run.random.DrawDuration(kAimedFaultDuration));
  run.StopClients();
  FinishOperations(run);
}

}  // namespace

void FinishOperations(SimulationRun& run) {
  if (!run.scenario.HasOperations()) return;
  WaitUntilDone(run, [&] { return run.operation_checker.FindUnfinishedWork(); });
  if (run.HasFailed()) return;
  run.operation_checker.CheckReplicaCounts();
  const auto is_unfenced = [](const Server* node) {
    return node->is_forgotten && node->IsRunning();
  };
  run.Require(
      "fence", [&] { return std::ranges::none_of(run.cluster.GetNodes(), is_unfenced); },
      kRecoveryTimeout, "a forgotten node has not exited");
  run.cluster.RemoveForgottenNodes();
  run.WaitUntilReady();
}

void CheckNodeLoss(SimulationRun& run) {
  std::vector<Server*> nodes = run.cluster.GetNodes();
  std::erase_if(nodes, [&](const Server* node) {
    return !run.manifest_checker.HasReplicaOn(*node) ||
           run.operation_client.ListReplacements(*node).empty();
  });
  if (nodes.empty()) return;
  Server& node = *run.random.DrawElement(nodes);
  spdlog::info("fault: the permanent loss of {}", node.GetName());
  node.is_held_down = true;
  node.process.LosePower();
  run.fault_injector.StartAimedFaults();
  StartReplacement(run, node);
  run.workload.StartClients();
  if (run.random.DrawBool(0.2)) return ReturnNodeEarly(run, node);
  run.RunFor(run.random.DrawDuration(kAimedFaultDuration));
  run.StopClients();
  WaitUntilDone(run, [&] {
    return run.manifest_checker.HasReplicaOn(node)
               ? fmt::format("the lost {} has a replica", node.GetName())
               : run.operation_checker.FindUnfinishedWork();
  });
  run.world.IncrementCounter("recovery.lost_node_replaced");
  // It comes back, to be fenced or to delete the parts of its released replicas.
  if (run.random.DrawBool(0.5)) {
    run.RequireSuccess("operation", [&] {
      return SubmitOperation(run, MakeNodeSpec(proto::OPERATION_KIND_FORGET_NODE, node));
    });
  }
  node.is_held_down = false;
  run.cluster.StartServer(node);
  FinishOperations(run);
}

}  // namespace waybill
