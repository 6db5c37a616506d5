// Everything that a seed chooses before the cluster starts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "node/node.h"
#include "simulation/world/simulated_log.h"

namespace waybill {

// Of a server, unless the scenario has FaultKind::kWallClockJump.
inline constexpr Duration kMaxWallClockError = 2s;

enum class FaultKind : uint8_t {
  kCrash,
  kPowerLoss,
  kCrashInsideJob,
  kMultiplePowerLoss,
  kTotalPowerLoss,
  kPause,
  kLinkCut,
  kOneWayLinkCut,
  kIsolation,
  kPartition,
  kConnectionReset,
  kSlowDisk,
  kSlowMachine,
  kLogOutage,
  kLogDisconnection,
  kWallClockJump,
  kDiskErrors,
  kFullDisk,
  kDiskWipe,
  kDiskRollback,
  kCorruption,
  kCoordinatorOutage,
  kStrayFile,
  kWrongDirectory,
  // These may destroy any copy on their node, so they strike only FaultOptions::damaged_node_index.
  kPartDamage,
  kAllPartsMissing,
  kAllPartsDamaged,
  kSegmentDamage,
  kJournalDamage,
  kDuplicateProcess,
};
inline constexpr size_t kFaultKindCount = size_t(FaultKind::kDuplicateProcess) + 1;

// Each runs once, after the random faults have ended and the replicas have converged.
enum class Phase : uint8_t {
  kCoordinatorOutage,
  kFullDisks,
  kReplicaLoss,
  kUnavailablePart,
  kDuplicateProcess,
  kLogLoss,
  kNodeLoss,           // Only with operations.
  kExpiryOnFullDisks,  // Only with retention.
};
inline constexpr size_t kPhaseCount = size_t(Phase::kExpiryOnFullDisks) + 1;

// What the operator does while the clients run.
enum class Action : uint8_t {
  kAddReplica,
  kRemoveReplica,
  kReplaceNode,
  kDrainNode,
  kUndrainNode,
  kSplitShard,
  kMergeShards,
  kRebalance,
  kForgetNode,
  kChangeSettings,
  kGracefulStop,
  kLongOutage,  // Only with faults. It outlasts kShortRebuildDelay in the longer runs.
};
inline constexpr size_t kActionCount = size_t(Action::kLongOutage) + 1;

// The lowest one that the product accepts.
inline constexpr std::chrono::milliseconds kShortRebuildDelay = 3s;

std::string_view GetFaultName(FaultKind kind);

struct FaultOptions {
  // A random subset, so that no kind always masks another.
  std::vector<FaultKind> kinds;
  // For each step of an operation: a fault is aimed at one of its processes.
  double step_fault_probability = 0;
  Duration mean_interval{};
  Duration max_duration{};
  bool starts_before_init = false;
  bool has_quorum_loss_phase = false;
  // If set, only this node loses data, which is the loss of one replica of each shard.
  std::optional<size_t> damaged_node_index;
  // Whether an operator verifies, restores and purges while the faults strike.
  bool has_operator = false;
  std::vector<Phase> phases;
  // These apply for as long as faults are injected.
  NetworkOptions network;
  WorkerOptions workers;
  LogOptions log;
};

struct WorkloadOptions {
  Duration duration{};
  Duration mean_write_interval{};
  Duration mean_read_interval{};
  size_t shipment_count = 0;
  size_t max_batch_size = 0;
  double resend_probability = 0;  // For each event of a batch.
  // For each batch: it is also sent through a second node, without waiting for the first.
  double concurrent_retry_probability = 0;
  double erasure_probability = 0;  // For each batch: it consists of erasures.
};

struct OperationOptions {
  // A random subset. Empty in a run without operations.
  std::vector<Action> actions;
  Duration mean_interval{};
  double cancel_probability = 0;  // For each operation.
};

struct Scenario {
  bool HasFaults() const { return !faults.kinds.empty() || faults.step_fault_probability > 0; }
  bool HasOperations() const { return !operations.actions.empty(); }

  size_t shard_count = 0;
  size_t node_count = 0;
  // These nodes register after Init, and get replicas only from operations.
  size_t spare_node_count = 0;
  size_t rack_count = 3;
  int64_t max_clock_drift_ppm = 0;
  Duration min_clock_step{};
  Duration disk_check_interval = 250ms;
  // Without names and addresses.
  NodeOptions node;
  CoordinatorOptions coordinator;
  NetworkOptions network;
  LogOptions log;
  DiskOptions disk;
  WorkloadOptions workload;
  FaultOptions faults;
  OperationOptions operations;
  // Whether an operator changes the retention while the clients run.
  bool has_retention = false;
  bool has_feed_consumer = false;
};

// The result has no operations.
Scenario DrawScenario(Random& random);
// Gives most scenarios spare nodes, further racks, operations and faults that are aimed at them.
Scenario AddOperations(Random& random, Scenario scenario);
Scenario AddRetention(Random& random, Scenario scenario);
// Applies the three functions above.
Scenario DrawCompleteScenario(Random& random);
// Gives some scenarios erasures, and some a consumer of the feed. Both need cluster version 4.
Scenario AddChanges(Random& random, Scenario scenario);
std::string DescribeScenario(const Scenario& scenario);

}  // namespace waybill
