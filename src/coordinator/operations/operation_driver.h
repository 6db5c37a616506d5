#pragma once

#include <map>
#include <optional>

#include "coordinator/backup/backup_monitor.h"
#include "coordinator/backup/backup_run.h"
#include "coordinator/node_tracker.h"
#include "coordinator/operations/layout.h"
#include "coordinator/operations/outage_monitor.h"
#include "coordinator/operations/progress.h"
#include "coordinator/topology_changer.h"

namespace waybill {

void LogCommand(const proto::TopologyCommand& command, uint64_t operation_id);

// Carries out the operations in the log while this coordinator is the appender, and starts
// rebuilds. It remembers only timers and rates, so any coordinator can continue its work.
class OperationDriver {
 public:
  OperationDriver(Runtime& runtime, const LogFollower& follower, const Appender& appender,
                  const NodeTracker& node_tracker, TopologyChanger& topology_changer,
                  RpcClient& rpc);

  void Start() { tasks_.Spawn(RunLoop()); }
  // Ends an idle wait, after an operation has changed.
  void WakeUp() { wake_up_.NotifyAll(); }

  // Returns once a new appender has had the time to hear from every running node.
  Task<> WaitForHeartbeats() const;
  ClusterView MakeView() const;

  // The command that would start a new operation for spec, or the reason for its refusal.
  Task<StatusOr<proto::TopologyCommand>> PlanOperation(proto::OperationSpec spec);

  proto::OperationStatus MakeStatus(const proto::Operation& operation) const;
  // Adds the operations, the loads and the reason why rebuilds are suspended.
  void FillClusterStatus(proto::ClusterStatusResponse& response) const;

 private:
  // What is forgotten when this coordinator stops being the appender.
  struct RunState {
    uint64_t history_id = 0;
    OutageMonitor outage_monitor;
    // How often each node and incarnation was lost as a target, since the last idle time. Its
    // evidence of failed links disappears with the rollback of its move.
    std::map<std::pair<NodeId, LogIndex>, uint32_t> loss_counts;
    std::vector<NodeId> lost_target_ids;  // At the last observation.
    ProgressTracker progress_tracker;
    TimePoint next_observation_time = TimePoint::min();
    TimePoint next_replan_time = TimePoint::min();
    // Why a lost node's replicas cannot be rebuilt.
    std::string rebuild_refusal;
    std::map<uint64_t, std::unique_ptr<BackupRun>> backup_runs;  // By operation id.
    std::unique_ptr<BackupMonitor> backup_monitor;
  };

  bool IsAppender() const;
  proto::OperationStatus MakeProgress(const ClusterView& view,
                                      const proto::Operation& operation) const;
  bool HasUnfinishedOperations() const;
  Task<> RunLoop();
  void RecordLostNodes();
  Task<> StartRebuilds();
  Task<> StartSurplusRemoval();
  // The lost nodes that have replicas, and no operation that moves them.
  std::vector<NodeId> ListNodesToRebuild();
  // Returns the commands that record the progress of the backups and restores.
  std::vector<proto::TopologyCommand> AdvanceBackups();
  // Each returns whether it has appended a command.
  Task<bool> AdvanceOperations();
  Task<bool> ReplanOperation(uint64_t operation_id);
  Task<bool> SubmitCommand(proto::TopologyCommand command);
  Task<StatusOr<StepList>> RunPlanner(const ClusterView& view, const proto::OperationSpec& spec,
                                      uint64_t operation_id);

  Runtime& runtime_;
  const LogFollower& follower_;
  const ClusterState& state_;
  const Appender& appender_;
  const NodeTracker& node_tracker_;
  TopologyChanger& topology_changer_;
  RpcClient& rpc_;
  RunState run_;
  Signal wake_up_;
  TaskScope tasks_;
};

}  // namespace waybill
