#pragma once

#include "simulation/cluster/feed_consumer.h"
#include "simulation/cluster/operation_client.h"
#include "simulation/cluster/operator_client.h"
#include "simulation/cluster/retention_client.h"
#include "simulation/cluster/rpc_observer.h"
#include "simulation/cluster/step_fault_injector.h"
#include "simulation/cluster/workload.h"

namespace waybill {

// The limit of most liveness checks, in simulated time without faults.
inline constexpr Duration kRecoveryTimeout = 30s;

// The cluster of one seed, with its clients, injectors and checkers, and the steps that the phases
// share. Each step returns early at a violation.
struct SimulationRun {
  SimulationRun(World& world, Scenario drawn_scenario);

  bool HasFailed() const { return verdict.GetViolation().has_value(); }
  // Also checks the disks at intervals.
  void RunFor(Duration duration);
  void CheckDisks();
  // Reports a liveness violation of check unless predicate holds within timeout.
  void Require(std::string_view check, const std::function<bool()>& predicate, Duration timeout,
               std::string_view failure);
  // Repeats the task that start_attempt returns until it succeeds, for up to kRecoveryTimeout.
  void RequireSuccess(std::string_view check, const std::function<Task<Status>()>& start_attempt);
  // Exports every event through node, or through random nodes if it is null.
  void RequireExport(std::string_view check, Server* node, proto::Consistency consistency);

  // Waits until Init has finished and every node is ready.
  void WaitUntilReady();
  void StopClients();
  // Turns retention off, and waits until every shard has the last cutoff.
  void StopRetention();
  // find_defect describes what a node has yet to repair or remove, or returns nothing.
  void WaitUntilNoNodeHas(
      const std::function<std::optional<std::string>(const Server&)>& find_defect);
  // Every node accepts writes for every shard, and resending each unconfirmed event succeeds.
  void CheckFinalWrites();
  // Every replica gets an intact copy of each live part, no live part has an expired event, and no
  // node keeps any other file.
  void CheckConvergence();

  World& world;
  Random& random;
  const Scenario scenario;
  Verdict verdict;
  FrameObserver on_frame;  // May be null.
  // Receives each file that a backup publishes, with its path in the directory. May be null.
  std::function<void(std::string_view path, std::string_view bytes)> on_backup_file;
  EventModel model;
  SimulatedCluster cluster;
  ManifestChecker manifest_checker;
  ReplicaChecker replica_checker;
  QuarantineChecker quarantine_checker;
  OperationChecker operation_checker;
  Workload workload;
  FeedConsumer feed_consumer{world, cluster, model, manifest_checker, verdict};
  OperationClient operation_client;
  OperatorClient operator_client;
  RetentionClient retention_client;
  DamageInjector damage_injector;
  DuplicateProcess duplicate_process;
  FaultInjector fault_injector;
  StepFaultInjector step_fault_injector;
  TaskScope init_request;
};

}  // namespace waybill
